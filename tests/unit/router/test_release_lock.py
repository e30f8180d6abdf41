"""All processes of one data directory have one release."""

import fcntl

import pytest

from fedrouter.errors import ConflictError
from fedrouter.router.state import release_lock
from fedrouter.router.state.block_list import change_blocked_models
from fedrouter.router.state.locks import open_private_file


def test_another_release_is_refused_until_the_last_process_has_ended(publisher, open_router, tmp_path, monkeypatch):
    publisher.publish_table(5)
    routers = [open_router(), open_router()]
    monkeypatch.setattr(release_lock, "_get_release", lambda: "99.0.0")
    while routers:
        with pytest.raises(ConflictError, match=r"another release than 99\.0\.0"):
            open_router()
        assert routers[-1].table.version == 5
        routers.pop().close()
    assert open_router().table.version == 5
    assert [path.name for path in tmp_path.glob("data/release-*")] == ["release-99.0.0.lock"]


def test_process_and_block_are_refused_beside_a_release_without_the_lock(publisher, open_router, tmp_path):
    publisher.publish_table(5)
    open_router().close()
    with open_private_file(tmp_path / "data/state") as state_file:
        fcntl.flock(state_file, fcntl.LOCK_SH)  # Releases up to 0.3.4 hold only this lock.
        for action in (open_router, lambda: change_blocked_models(tmp_path / "data", added_models=["a"])):
            with pytest.raises(ConflictError, match="another release"):
                action()
    assert change_blocked_models(tmp_path / "data", added_models=["b"]) == ["b"]


def test_earlier_release_cannot_start_in_a_directory_of_this_one(publisher, open_router, tmp_path):
    publisher.publish_table(5)
    (tmp_path / "data").mkdir()
    open_private_file(path := tmp_path / "data/state.lock").close()  # The first step of each release up to 0.4.
    open_router()
    with pytest.raises(IsADirectoryError):
        open_private_file(path)

import os
import stat

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.files import write_file_atomically

CREDENTIALS = Credentials(role="firm", name="a", token="secret", coordinator_urls=("https://a.test",), public_key="k")


def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(28, "No space left on device")

    write_file_atomically(tmp_path / "file", b"old")
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        write_file_atomically(tmp_path / "file", b"new")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"old"}


def test_credentials_are_private_and_hide_the_token(tmp_path):
    CREDENTIALS.save(tmp_path / "firm.json")
    assert stat.S_IMODE((tmp_path / "firm.json").stat().st_mode) == 0o600
    assert load_credentials(tmp_path / "firm.json") == CREDENTIALS
    assert "secret" not in repr(CREDENTIALS)


def test_incomplete_credentials_name_the_missing_field(tmp_path):
    (tmp_path / "firm.json").write_text('{"role": "firm", "name": "a"}')
    with pytest.raises(InvalidInputError, match="token"):
        load_credentials(tmp_path / "firm.json")

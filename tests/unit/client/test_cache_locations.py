"""The stored list of the directories in which an erasure looks for cached embeddings."""

from pathlib import Path

import pytest

from fedrouter.client.erasure.cache_locations import list_cache_directories, record_cache_directory
from fedrouter.errors import LedgerError


@pytest.mark.parametrize(("version", "space_names"), [(1, []), (2, ["first-space"])])
def test_stored_directories_are_kept_when_another_is_recorded(tmp_path, version, space_names):
    content = (Path(__file__).parents[2] / f"fixtures/cache-directories-v{version}.json").read_text()
    (tmp_path / "cache-directories.json").write_text(content)
    assert record_cache_directory(tmp_path, tmp_path / "cache", "new-space") == [*space_names, "new-space"]
    expected = {Path("/home/uploader/.cache/fedrouter"), Path("/var/cache/embeddings"), tmp_path / "cache"}
    assert expected <= list_cache_directories(tmp_path)


def test_later_format_version_is_refused(tmp_path):
    (tmp_path / "cache-directories.json").write_text('{"format_version": 3, "caches": ["/var/cache/embeddings"]}')
    with pytest.raises(LedgerError, match="format_version"):
        list_cache_directories(tmp_path)

"""The stored list of the directories in which an erasure looks for cached embeddings."""

from pathlib import Path

import pytest

from fedrouter.client.erasure.cache_locations import (
    list_cache_directories,
    record_cache_directory,
    record_embedding_space,
)
from fedrouter.errors import LedgerError

CONTENT = (Path(__file__).parents[2] / "fixtures/cache-directories-v1.json").read_text()


def test_stored_directories_are_kept_when_another_is_recorded(tmp_path):
    (tmp_path / "cache-directories.json").write_text(CONTENT)
    record_cache_directory(tmp_path, tmp_path / "cache")
    expected = {Path("/home/uploader/.cache/fedrouter"), Path("/var/cache/embeddings"), tmp_path / "cache"}
    assert expected <= list_cache_directories(tmp_path)


def test_later_format_version_is_refused(tmp_path):
    (tmp_path / "cache-directories.json").write_text('{"format_version": 2, "caches": ["/var/cache/embeddings"]}')
    with pytest.raises(LedgerError, match="format_version"):
        list_cache_directories(tmp_path)


def test_stored_spaces_are_kept_when_another_is_recorded(tmp_path):
    content = (Path(__file__).parents[2] / "fixtures/embedding-spaces-v1.json").read_text()
    (tmp_path / "embedding-spaces.json").write_text(content)
    record_embedding_space(tmp_path, "second-space")
    assert record_embedding_space(tmp_path, "third-space") == ["first-space", "second-space", "third-space"]

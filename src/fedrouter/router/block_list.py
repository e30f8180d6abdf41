"""The models that the firm has blocked on one node, in a file that every process of the node watches."""

import fcntl
import os
import time
from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import InvalidInputError, RetryLaterError, convert_os_errors
from fedrouter.formats.files import write_file_atomically

_FILE_NAME = "blocked-models.json"
_CHECK_INTERVAL_SECONDS = 0.1


class _BlockFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    models: frozenset[str]


class BlockList:
    def __init__(self, data_directory: Path) -> None:
        self._path = os.fspath(data_directory / _FILE_NAME)
        self._models: frozenset[str] = frozenset()
        self._check_time = -_CHECK_INTERVAL_SECONDS

    def get_models(self) -> frozenset[str]:
        """Return the same object until the set changes. Raises RetryLaterError while the file is unreadable."""
        if (now := time.monotonic()) >= self._check_time:
            models = _read_models(self._path)
            self._models = self._models if models == self._models else models
            self._check_time = now + _CHECK_INTERVAL_SECONDS
        return self._models


@convert_os_errors()
def change_blocked_models(
    data_directory: Path, added_models: Collection[str] = (), removed_models: Collection[str] = ()
) -> list[str]:
    """Return the blocked models. The change is durable, and applies to every request that is sent afterwards."""
    descriptor = os.open(data_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        old_models = _read_models(os.fspath(data_directory / _FILE_NAME))
        if unknown_models := sorted(set(removed_models) - old_models):
            raise InvalidInputError(f"models={unknown_models} are not blocked, expected some of {sorted(old_models)}")
        models = old_models.union(added_models).difference(removed_models)
        # The node may run as another user than this command. The data directory is private.
        content = msgspec.json.encode(_BlockFile(1, models), order="deterministic")
        write_file_atomically(data_directory / _FILE_NAME, content, mode=0o644)
    finally:
        os.close(descriptor)
    time.sleep(_CHECK_INTERVAL_SECONDS)
    return sorted(models)


def _read_models(path: str) -> frozenset[str]:
    try:
        with open(path, "rb", buffering=0) as file:
            return msgspec.json.decode(file.read(), type=_BlockFile).models
    except FileNotFoundError:
        return frozenset()
    except (OSError, ValueError) as error:
        # Ignoring the file would lift the block.
        raise RetryLaterError(f"{path} cannot be read; repair or delete it: {error}", "invalid_block_list") from error

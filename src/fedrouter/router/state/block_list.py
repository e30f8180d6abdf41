"""The models that the firm has blocked on one node, in a file that every process of the node watches.

The follower keeps a copy beside the second floor and the later file counts, so a restore does not lift a block. It
also records the copy's path in the data directory, because a change on a stopped node must start from the later file.
"""

import os
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import InvalidInputError, RetryLaterError, convert_os_errors
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.version_floor import open_floors

_FILE_NAME = "blocked-models.json"
_COPY_PATH_FILE_NAME = "blocked-models.path"
_CHECK_INTERVAL_SECONDS = 0.1


class _BlockFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    models: frozenset[str]
    change_time_ms: int = 0


class BlockList:
    def __init__(self, settings: NodeSettings) -> None:
        self._paths = settings.data_directory / _FILE_NAME, open_floors(settings)[1].path.with_suffix(".blocked")
        self._models: frozenset[str] = frozenset()
        self._check_time = -_CHECK_INTERVAL_SECONDS

    def get_models(self) -> frozenset[str]:
        """Return the same object until the set changes. Raises RetryLaterError while a file is unreadable."""
        if (now := time.monotonic()) >= self._check_time:
            models = _read_latest_file(self._paths).models
            self._models = self._models if models == self._models else models
            self._check_time = now + _CHECK_INTERVAL_SECONDS
        return self._models

    def update_copies(self) -> None:
        """Overwrite the earlier file with the later one."""
        for path in self._paths:
            if _read_file(path) != _read_latest_file(self._paths):
                with lock_directory(self._paths[0].parent):
                    _write_file(path, _read_latest_file(self._paths))
        if _read_copy_paths(self._paths[0].parent) != [self._paths[1]]:
            write_file_atomically(self._paths[0].with_name(_COPY_PATH_FILE_NAME), os.fsencode(self._paths[1]))


@convert_os_errors()
def change_blocked_models(
    data_directory: Path, added_models: Collection[str] = (), removed_models: Collection[str] = ()
) -> list[str]:
    """Return the blocked models. The change is durable, and applies to every request that is sent afterwards."""
    with lock_directory(data_directory):
        old_file = _read_latest_file([data_directory / _FILE_NAME, *_read_copy_paths(data_directory)])
        if unknown_models := sorted(set(removed_models) - old_file.models):
            raise InvalidInputError(
                f"models={unknown_models} are not blocked, expected some of {sorted(old_file.models)}"
            )
        models = old_file.models.union(added_models).difference(removed_models)
        _write_file(data_directory / _FILE_NAME, _BlockFile(1, models, max(get_time_ms(), old_file.change_time_ms + 1)))
    time.sleep(_CHECK_INTERVAL_SECONDS)
    return sorted(models)


def _write_file(path: Path, file: _BlockFile) -> None:
    # The node may run as another user than the command. Both directories are private.
    write_file_atomically(path, msgspec.json.encode(file, order="deterministic"), mode=0o644)


def _read_copy_paths(data_directory: Path) -> list[Path]:
    """Return the copy's path, or nothing if no follower has recorded it."""
    try:
        return [Path(os.fsdecode((data_directory / _COPY_PATH_FILE_NAME).read_bytes()))]
    except FileNotFoundError:
        return []


def _read_latest_file(paths: Iterable[Path]) -> _BlockFile:
    return max(map(_read_file, paths), key=lambda file: file.change_time_ms)


def _read_file(path: Path) -> _BlockFile:
    try:
        with open(path, "rb", buffering=0) as file:
            return msgspec.json.decode(file.read(), type=_BlockFile)
    except FileNotFoundError:
        return _BlockFile(1, frozenset(), change_time_ms=-1)
    except (OSError, ValueError) as error:
        # Ignoring the file would lift the block.
        raise RetryLaterError(f"{path} cannot be read; repair or delete it: {error}", "invalid_block_list") from error

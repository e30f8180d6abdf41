"""The models that the firm has blocked on one node, in a file that every process of the node watches.

The follower keeps one copy beside the second floor and one at the coordinator, or else in a shared firm store.
For each model, the latest change in any copy counts, so a restore lifts no block, and a change may start from an
outdated copy. But the coordinator's copy lifts no block of a list that it has yet to confirm. A change writes both
files on the node, so either can replace a damaged other one.
"""

import secrets
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from fedrouter.errors import RetryLaterError, convert_os_errors
from fedrouter.formats.files import write_file_atomically
from fedrouter.formats.messages import Block, Blocks, change_blocks, get_blocked_models, merge_blocks
from fedrouter.router.migration.block_list import BlockFileVersion1
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.identity import find_floor_path
from fedrouter.router.state.locks import is_file_locked, lock_directory_briefly
from fedrouter.router.state.release_lock import STATE_FILE_NAME, check_release
from fedrouter.router.state.shared_state import BLOCK_CHANGE, FOLLOWER_LOCK_NAME, write_stored_word
from fedrouter.router.state.version_floor import open_floors

_FILE_NAME = "blocked-models.json"
# The holder may be paused, and the operator must learn that the block is not in force.
_LOCK_TIMEOUT_SECONDS = 30.0
_CHECK_INTERVAL_SECONDS = 0.1
_BACKUP_TIMEOUT_SECONDS = 2.0


class _BlockFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format_version", tag=2):
    """`is_backed_up` means that the coordinator has confirmed these blocks."""

    blocks: Blocks
    is_backed_up: bool = False


_MISSING_FILE = _BlockFile({}, is_backed_up=True)
_DECODER: msgspec.json.Decoder[_BlockFile | BlockFileVersion1] = msgspec.json.Decoder(_BlockFile | BlockFileVersion1)


class BlockList:
    """Its methods raise RetryLaterError while one file is unreadable and the other is unreadable or missing."""

    def __init__(self, settings: NodeSettings) -> None:
        self._paths = settings.data_directory / _FILE_NAME, open_floors(settings)[1].path.with_suffix(".blocked")
        self.copy_path = self._paths[1]
        self.max_age_seconds = _CHECK_INTERVAL_SECONDS  # Of a list on which a decision may rest.
        self._models: frozenset[str] = frozenset()
        self._check_time = -_CHECK_INTERVAL_SECONDS

    def get_models(self) -> frozenset[str]:
        """Return the same object until the set changes."""
        if (now := time.monotonic()) >= self._check_time:
            models = self.read_models()
            self._models = self._models if models == self._models else models
            self._check_time = now + _CHECK_INTERVAL_SECONDS
        return self._models

    def read_models(self) -> frozenset[str]:
        return get_blocked_models(self.read_blocks())

    def read_blocks(self) -> Blocks:
        return merge_blocks(*(file.blocks for file in _read_files(self._paths) if file))

    def add_blocks(self, firm_blocks: Blocks) -> None:
        """Return once every process of the node applies the later of its own entry and that in `firm_blocks`."""
        if merge_blocks(blocks := self.read_blocks(), firm_blocks) != blocks:
            with lock_directory_briefly(self._paths[0].parent):
                errors = _write_files(self._paths, _BlockFile(merge_blocks(self.read_blocks(), firm_blocks)))
            if len(errors) == len(self._paths):
                raise errors[self._paths[0]]
            _mark_change(self._paths)
            time.sleep(_CHECK_INTERVAL_SECONDS)

    def update_copies(self, backed_up_blocks: Blocks | None = None) -> bool:
        """Merge both files and the coordinator's copy, `backed_up_blocks`. Return whether that copy is current."""
        file, copy = _read_files(self._paths)
        if backed_up_blocks is None and file and file == copy:
            return file.is_backed_up
        with lock_directory_briefly(self._paths[0].parent):
            files = _read_files(self._paths)
            local_blocks = merge_blocks(*(file.blocks for file in files if file))
            blocks = merge_blocks(local_blocks, backed_up_blocks or {})
            if _BlockFile(local_blocks) in files and _BlockFile(local_blocks, True) not in files:
                # The coordinator's unblock may only seem later, if the clock was wrong on a restored node.
                for model in get_blocked_models(local_blocks) - get_blocked_models(blocks):
                    blocks[model] = Block(blocks[model].change_time_ms + 1, is_blocked=True)
            new_file = _BlockFile(blocks, blocks == backed_up_blocks or _BlockFile(blocks, True) in files)
            paths = [path for path, file in zip(self._paths, files, strict=True) if file != new_file]
            # One file puts the blocks in force. The next call repeats a failed write of the other.
            if len(errors := _write_files(paths, new_file)) == len(self._paths):
                raise errors[paths[0]]
        if blocks != local_blocks:
            _mark_change(self._paths)
            time.sleep(_CHECK_INTERVAL_SECONDS)
        return new_file.is_backed_up


def get_judge_model_path(data_directory: Path) -> Path:
    """A gateway keeps its judge's name there, so that a judge outside the pool can be blocked."""
    return data_directory / "judge-model.1"


@convert_os_errors()
def change_blocked_models(
    data_directory: Path, added_models: Collection[str] = (), removed_models: Collection[str] = ()
) -> list[str]:
    """Return the blocked models. The change is durable, and applies to every request that is sent afterwards.

    On a running node, this also waits a short time for the coordinator's copy.
    """
    check_release(data_directory)
    path = data_directory / _FILE_NAME
    with lock_directory_briefly(data_directory, _LOCK_TIMEOUT_SECONDS):
        floor_path = find_floor_path(data_directory)
        paths = [path, floor_path.with_suffix(".blocked")] if floor_path else [path]
        blocks = merge_blocks(*(file.blocks for file in _read_files(paths) if file))
        blocks = change_blocks(blocks, added_models, removed_models)
        has_follower = is_file_locked(data_directory / FOLLOWER_LOCK_NAME)
        models, file = get_blocked_models(blocks), _BlockFile(blocks)
        if removed_models:
            _write_file(path, file)  # Such a change must not apply from the copy alone.
            errors = _write_files(paths[1:], file)
        elif len(errors := _write_files(paths, file)) == len(paths):
            raise errors[path]
    _mark_change(paths)
    deadline = time.monotonic() + (_BACKUP_TIMEOUT_SECONDS if has_follower else 0.0)
    time.sleep(_CHECK_INTERVAL_SECONDS)
    written_path = next(entry for entry in paths if entry not in errors)
    while time.monotonic() < deadline and not _read_file(written_path).is_backed_up:
        time.sleep(_CHECK_INTERVAL_SECONDS / 4)
    if errors:
        failed_path, error = errors.popitem()
        raise RetryLaterError(
            f"models={sorted(models)} are blocked, but a reboot or a restore may undo this change until {failed_path} "
            f"can be written: {error}"
        ) from error
    return sorted(models)


def _mark_change(paths: Sequence[Path]) -> None:
    """Tell the node's processes, which may be unable to read the files. The state file is beside each of `paths`."""
    for path in (paths[0].with_name(STATE_FILE_NAME), *(path.with_suffix(".state") for path in paths[1:])):
        with suppress(OSError):
            write_stored_word(path, BLOCK_CHANGE, secrets.randbits(64))


def _write_file(path: Path, file: _BlockFile) -> None:
    # The node may run as another user than the command. Both directories are private.
    write_file_atomically(path, msgspec.json.encode(file, order="deterministic"), mode=0o644)


def _write_files(paths: Sequence[Path], file: _BlockFile) -> dict[Path, OSError]:
    """Try each of `paths`, and return the errors."""
    errors = {}
    for path in paths:
        try:
            _write_file(path, file)
        except OSError as error:
            errors[path] = error
    return errors


def _read_files(paths: Sequence[Path]) -> list[_BlockFile | None]:
    """Return None for an unreadable file if another is intact. A missing file says nothing about the lost blocks."""
    files: list[_BlockFile | None] = []
    errors = []
    for path in paths:
        try:
            files.append(_read_file(path))
        except RetryLaterError as error:
            files.append(None)
            errors.append(error)
    if errors and all(file is None or file is _MISSING_FILE for file in files):
        raise errors[0]
    return files


def _read_file(path: Path) -> _BlockFile:
    try:
        file = _DECODER.decode(path.read_bytes())
        return file if isinstance(file, _BlockFile) else _BlockFile(file.convert_blocks())
    except FileNotFoundError:
        return _MISSING_FILE
    except (OSError, ValueError) as error:
        # Ignoring the file would lift the block.
        raise RetryLaterError(f"{path} cannot be read; repair or delete it: {error}", "invalid_block_list") from error

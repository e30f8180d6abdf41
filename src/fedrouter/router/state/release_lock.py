"""Keeps processes of two releases, or with and without a shared store, from sharing a data directory.

Each process holds a shared lock on the node's state file, and one on an empty file that is named after its release.
Unlike a file's content, a name needs no free block, and a lock ends with its process.
"""

import fcntl
import functools
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib import metadata
from io import FileIO
from pathlib import Path

from fedrouter.errors import ConflictError
from fedrouter.formats.files import create_private_directory
from fedrouter.router.state.locks import hold_lock, is_file_locked, open_private_file

STATE_FILE_NAME = "state"


@functools.cache
def _get_release() -> str:
    return metadata.version("fedrouter")


def check_release(data_directory: Path) -> None:
    """Raise ConflictError if processes of another release are running on `data_directory`."""
    if (data_directory / STATE_FILE_NAME).exists():
        with lock_state_file(data_directory / STATE_FILE_NAME):
            _check_locks(data_directory)


@contextmanager
def lock_state_file(path: Path) -> Iterator[None]:
    """Serialize the processes that test or convert their locks on `path`, because neither is atomic."""
    with open_private_file(path.with_name(f"{path.name}.guard")) as guard, hold_lock(guard):
        yield


def _check_locks(data_directory: Path) -> None:
    if is_file_locked(data_directory / STATE_FILE_NAME) and not is_file_locked(_get_lock_path(data_directory)):
        raise ConflictError(
            f"data_directory={str(data_directory)!r} is in use by a process of another release than {_get_release()}; "
            "stop all of its processes, and start them again with one release",
            "release_conflict",
        )


def lock_release(data_directory: Path) -> FileIO:
    """Return this release's locked file. Call this inside `lock_state_file`."""
    _check_locks(data_directory)
    file = open_private_file(own_path := _get_lock_path(data_directory))
    fcntl.flock(file, fcntl.LOCK_SH)
    # Every release up to 0.4 opens this as a file at its start, and would ignore later erasures and formats.
    if not (fence_path := data_directory / f"{STATE_FILE_NAME}.lock").is_dir():
        with suppress(OSError):  # A directory needs a free block, so the next start repeats this.
            fence_path.unlink(missing_ok=True)
            create_private_directory(fence_path)
    for path in set(data_directory.glob("release-*.lock")) - {own_path}:
        with suppress(OSError):
            path.unlink()
    return file


def lock_store_kind(data_directory: Path, is_shared: bool) -> FileIO:
    """Return the locked file of this kind of process. A join would move the data that a lone process still uses."""
    paths = data_directory / "lone.lock", data_directory / "member.lock"
    with lock_state_file(data_directory / STATE_FILE_NAME):
        if is_file_locked(paths[not is_shared]):
            raise ConflictError(
                f"data_directory={str(data_directory)!r} is in use by a process {'without' if is_shared else 'with'} a "
                "store URL; stop all of its processes, and start them again with the same --store-url",
                "store_conflict",
            )
        file = open_private_file(paths[is_shared])
        fcntl.flock(file, fcntl.LOCK_SH)
    return file


def _get_lock_path(data_directory: Path) -> Path:
    return data_directory / f"release-{_get_release()}.lock"

"""Crash-safe file writes."""

import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedrouter.errors import InvalidInputError, check_type

PathLike = str | os.PathLike[str]
# The client writes the firm's blend under this name, and a routing node reads it from its data directory.
BLEND_FILE_NAME = "firm.blend"


def parse_path(name: str, value: PathLike) -> Path:
    """Return `value`, the argument `name`, as a Path that the operating system accepts."""
    check_type(name, value, str | os.PathLike)
    if "\0" in os.fspath(value):
        raise InvalidInputError(f"{name} contains a NUL character")
    return Path(value)


def sync_directory(directory: PathLike) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def lock_directory(directory: PathLike) -> Iterator[None]:
    """Wait for an exclusive lock on `directory`, and hold it for the block."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        # Closing alone would leave the lock with a child that was forked during the block.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def inherit_owner(path: PathLike) -> None:
    """Give what root has just created in another user's private directory to that user, who could not read it."""
    if os.geteuid() == 0:
        status = Path(path).absolute().parent.stat()
        if status.st_uid != 0 and not status.st_mode & 0o077:
            with suppress(PermissionError):  # A container may withhold CAP_CHOWN.
                os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def create_private_directory(directory: PathLike) -> Path:
    """Create `directory` and its parents durably. A new `directory` is accessible to its owner only."""
    path = Path(directory).absolute()
    missing_paths = [candidate for candidate in (path, *path.parents) if not candidate.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for created_path in reversed(missing_paths):
        inherit_owner(created_path)
        sync_directory(created_path.parent)
    return path


def create_volatile_directory() -> Path:
    """Return this user's directory in memory-backed storage, which lasts until a reboot and is in no backup."""
    parent = Path("/dev/shm") if Path("/dev/shm").is_dir() else Path(tempfile.gettempdir())
    directory = create_private_directory(parent / f"fedrouter-{os.getuid()}")
    if directory.lstat().st_uid != os.getuid():
        raise InvalidInputError(f"directory={str(directory)!r} belongs to another user")
    return directory


def write_file_atomically(
    path: PathLike, content: bytes | memoryview | Iterator[bytes], mode: int = 0o600, *, template: Path | None = None
) -> None:
    """Replace `path` so that a crash leaves the old or the new content, and a return means it is durable.

    With `template`, the file gets the mode of that file, and its owner and group as far as this user may set them.
    """
    target = parse_path("path", path)
    descriptor, temporary_path = tempfile.mkstemp(dir=target.parent, prefix=f".{target.name}.", suffix=".tmp")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(content if isinstance(content, Iterator) else [content])
            file.flush()
            if template:
                _copy_permissions(template, descriptor)
            else:
                os.fchmod(descriptor, mode)
                inherit_owner(temporary_path)
            os.fsync(descriptor)
        os.replace(temporary_path, target)
    except BaseException:
        Path(temporary_path).unlink(missing_ok=True)
        raise
    sync_directory(target.parent)


def _copy_permissions(template: Path, descriptor: int) -> None:
    status, is_root = template.stat(), os.geteuid() == 0
    is_member = status.st_gid in (os.getegid(), *os.getgroups())
    os.fchown(descriptor, status.st_uid if is_root else -1, status.st_gid if is_root or is_member else -1)
    # The permissions of the template's group must not go to another group.
    os.fchmod(descriptor, status.st_mode & (0o777 if is_root or is_member else 0o707))

"""The record that a data directory belongs to a shared firm store. See journal/store-membership.md.

The *marker* holds the store's ID. It is empty if the disk was full, or if release 0.4 wrote it.
"""

from contextlib import suppress
from pathlib import Path

from fedrouter.formats.files import inherit_owner, sync_directory, write_file_atomically

SHARED_MARKER_NAME = "shared-store"


def read_marker(path: Path) -> str | None:
    """Return None without a marker."""
    try:
        return path.read_text("ascii", "replace")
    except (FileNotFoundError, NotADirectoryError):
        return None


def write_marker(path: Path, store_id: str) -> None:
    if read_marker(path) != store_id:
        with suppress(OSError):
            return write_file_atomically(path, store_id.encode())
        path.write_bytes(b"")  # This needs no free block.
        inherit_owner(path)
        sync_directory(path.parent)
    return None


def is_member(data_directory: Path) -> bool:
    return (data_directory / SHARED_MARKER_NAME).exists()

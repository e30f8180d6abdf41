"""The memory in which all processes of one data directory share circuits and conversations."""

import mmap
import uuid
from pathlib import Path

from fedrouter.formats.files import create_volatile_directory, lock_directory, write_file_atomically
from fedrouter.integrations.rules.shared_map import BUCKET_SIZE, SharedMap
from fedrouter.router.state.locks import open_private_file

_FORMAT_VERSION = 1
# A bucket has 4 entries. The files are sparse, and grow to 0.4 and 24 MiB.
_BUCKET_COUNTS = {"circuits": 1 << 12, "conversations": 1 << 18}


def get_map_path(data_directory: Path, name: str) -> Path:
    """The file outlasts a restart but not a reboot, so hashes of prompts reach no disk and no backup."""
    identity_path = data_directory / "shared-memory-id"
    with lock_directory(data_directory):
        if not identity_path.exists():
            write_file_atomically(identity_path, uuid.uuid4().hex.encode())
    return create_volatile_directory() / f"{identity_path.read_text()}.{name}-v{_FORMAT_VERSION}"


def open_shared_map(data_directory: Path, name: str) -> SharedMap:
    with open_private_file(get_map_path(data_directory, name)) as file:
        return SharedMap(mmap.mmap(file.fileno(), file.truncate(_BUCKET_COUNTS[name] * BUCKET_SIZE)))

"""What a data directory records about its node, for a later start and for commands that run beside the node."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.files import write_file_atomically

_FILE_NAME = "identity.json"


class NodeIdentity(msgspec.Struct, frozen=True):
    """`node_id` is that of the node's first start. `embedding_spaces` are those of all tables that it has served."""

    format_version: Literal[1]
    data_directory: bytes
    block_copy_path: bytes
    node_id: str
    embedding_spaces: tuple[EmbeddingSpace, ...]

    def save(self, data_directory: Path) -> None:
        write_file_atomically(data_directory / _FILE_NAME, msgspec.json.encode(self))


def load_identity(data_directory: Path) -> NodeIdentity | None:
    """Return None if the file is missing or damaged, or came with a copy of another directory."""
    with suppress(OSError, ValueError):
        identity = msgspec.json.decode((data_directory / _FILE_NAME).read_bytes(), type=NodeIdentity)
        if identity.data_directory == os.fsencode(data_directory.resolve()):
            return identity
    return None


def find_floor_path(data_directory: Path) -> Path | None:
    """Return the path of the second floor, if the node has named it and its directory exists."""
    if (identity := load_identity(data_directory)) is None:
        return None
    path = Path(os.fsdecode(identity.block_copy_path)).with_suffix(".json")
    # Root may run a command, and must not write where the node's user could not.
    return path if path.parent.is_dir() and path.parent.stat().st_uid == data_directory.stat().st_uid else None

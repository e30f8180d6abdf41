"""The client's copy of the grades in a shared firm store. Every reader of the firm's log includes it."""

import logging
import os
import secrets
from pathlib import Path

import msgspec

from fedrouter.embedders.text_encryption import get_key_directory
from fedrouter.firm_store import clients, grades
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.formats.files import create_private_directory, lock_directory, write_file_atomically
from fedrouter.formats.key_files import save_key

_REVISIONS_NAME, _ID_NAME = "revisions.v1.json", "directory-id"

_logger = logging.getLogger(__name__)


def get_copy_directory(state_directory: Path) -> Path:
    """Like a node's data directory, it has the rows in `feedback/`."""
    return state_directory / "store-grades"


def update_grade_copy(store: FirmStore, state_directory: Path) -> None:
    """Fetch the chunks that have changed. Each is one file, so a reader skips the others too.

    While the store is down, an earlier copy serves. Without one, the ledger would take the grades for deleted.
    """
    if not store.is_shared:
        return
    try:
        register_directory(store, state_directory)
        fetch_grades(store, state_directory)
    except StoreUnavailableError as error:
        if not (get_copy_directory(state_directory) / _REVISIONS_NAME).exists():
            raise
        _logger.warning("new grades cannot be read from the firm store", extra={"error": str(error)})


def register_directory(
    store: FirmStore, state_directory: Path, erasure_count: int | None = None,
    heartbeat_timeout_seconds: float | None = None,
) -> None:  # fmt: skip
    """Tell the store that this directory has copies, so that an erasure waits for it. See `report_directory`."""
    if (directory_id := read_directory_id(state_directory)) is None:
        with lock_directory(directory := _create_copy_directory(state_directory)):
            directory_id = read_directory_id(state_directory) or secrets.token_hex(16)
            write_file_atomically(directory / _ID_NAME, directory_id.encode())
    path = os.fsencode(state_directory.resolve()).decode(errors="replace")
    store.run(clients.report_directory, directory_id, path, erasure_count, heartbeat_timeout_seconds)


def read_directory_id(state_directory: Path) -> str | None:
    try:
        return (get_copy_directory(state_directory) / _ID_NAME).read_text()
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return None


def fetch_grades(store: FirmStore, state_directory: Path) -> None:
    with lock_directory(directory := _create_copy_directory(state_directory)):
        _fetch_chunks(store, directory)


def _create_copy_directory(state_directory: Path) -> Path:
    return create_private_directory(get_copy_directory(create_private_directory(state_directory)))


def _fetch_chunks(store: FirmStore, directory: Path) -> None:
    try:
        old_revisions = msgspec.json.decode((directory / _REVISIONS_NAME).read_bytes(), type=dict[int, str])
    except (FileNotFoundError, msgspec.DecodeError):
        old_revisions = {}
    revisions, file_directory = store.run(grades.list_chunks), create_private_directory(directory / "feedback")
    paths = {chunk: file_directory / f"{chunk:08}.jsonl" for chunk in revisions}
    existing_paths = set(file_directory.iterdir())
    for chunk, path in paths.items():
        if revisions[chunk] != old_revisions.get(chunk) or path not in existing_paths:
            write_file_atomically(
                path, "".join(f"{row}\n" for row in store.run(grades.read_chunk, chunk).values()).encode()
            )
    for path in existing_paths.difference(paths.values()):
        path.unlink()
    for key in store.run(grades.load_feedback_keys):
        save_key(get_key_directory(directory), key)
    if revisions != old_revisions or not revisions:
        write_file_atomically(directory / _REVISIONS_NAME, msgspec.json.encode(revisions))

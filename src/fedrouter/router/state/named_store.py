"""Opens the firm store for a command that may also name a node's data directory."""

from pathlib import Path

from fedrouter.errors import ConflictError
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, read_marker, write_marker
from fedrouter.router.state.release_lock import STATE_FILE_NAME


def open_named_store(store_url: str | None, data_directory: Path | None, is_reader: bool = False) -> FirmStore:
    """Raise unless `data_directory` belongs to that store. A directory that no node has used belongs to any."""
    store = FirmStore(store_url, data_directory, is_reader=is_reader)
    if store.is_shared and data_directory is not None:
        check_membership(store, data_directory)
    return store


def check_membership(store: FirmStore, data_directory: Path) -> None:
    """`store` is shared. A command on it would otherwise succeed without any effect on that node."""
    store_id = read_marker(data_directory / SHARED_MARKER_NAME)
    if store_id is None and any((data_directory / name).exists() for name in (STATE_FILE_NAME, STORE_FILE_NAME)):
        raise ConflictError(
            f"data_directory={str(data_directory)!r} has not joined a shared firm store; omit --store-url and unset "
            "FEDROUTER_STORE_URL for that node, or omit --data-directory for the store",
            "wrong_store",
        )
    if store_id and store_id != store.get_store_id():
        raise ConflictError(
            f"data_directory={str(data_directory)!r} belongs to another firm store than that of the store URL",
            "wrong_store",
        )


def join_without_node(store: FirmStore, data_directory: Path) -> None:
    """For a command that records usage in `data_directory`, which may be its own. Only a node joins for a node."""
    if store.is_shared:
        if (data_directory / STORE_FILE_NAME).exists() and not (data_directory / STATE_FILE_NAME).exists():
            write_marker(data_directory / SHARED_MARKER_NAME, store.get_store_id())
        check_membership(store, data_directory)

"""Moves tables and embedders between a node and the firm store."""

import contextlib
from pathlib import Path

from fedrouter.embedders import fetch_embedder_files
from fedrouter.errors import FedRouterError, InvalidTableError, NotFoundError
from fedrouter.firm_store import files
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table import decode_table
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.settings import FEEDBACK_WINDOW_SECONDS, NodeSettings
from fedrouter.router.state.embedder_store import EmbedderStore
from fedrouter.router.state.table_loader import (
    ErasedBlendError,
    convert_table,
    fetch_table_data,
    find_prepared_table,
    load_served_table,
)
from fedrouter.router.state.table_store import get_table_path


class _FirmEmbedderStore(EmbedderStore):
    """Asks the firm store for a file before the coordinator."""

    def fetch_paths(self, spec: EmbedderSpec | None) -> dict[str, Path]:
        """Return the verified files by their names in the firm store."""
        self.fetch_files(spec)
        paths = fetch_embedder_files(spec, self._directory) if spec else {}
        return {files.get_embedder_file_name(digest): path for digest, path in paths.items()}

    def _download_file(self, digest: str) -> bytes:
        content = self._settings.store.run(files.load_file, files.get_embedder_file_name(digest))
        return content if content and compute_digest(content) == digest else super()._download_file(digest)


def record_table(settings: NodeSettings, table: RoutingTable) -> None:
    """Raise the firm's version floor to a signed table, and store all that a new node needs to serve it."""
    store, time_ms, table_name = settings.store, get_time_ms(), files.get_table_name(table.version)
    expiry_ms = time_ms + 1000 * FEEDBACK_WINDOW_SECONDS
    paths = _FirmEmbedderStore(settings).fetch_paths(table.header.embedder)
    for name in store.run(files.extend_files, [table_name, *paths], expiry_ms):
        store.run(files.add_file, name, table.to_bytes() if name == table_name else paths[name].read_bytes(), expiry_ms)
    store.run(files.record_version, table.version, time_ms)


def store_audited_table(settings: NodeSettings, key: files.BlendedTable, expiry_ms: int) -> None:
    """Keep the table of an audit segment until `expiry_ms`. Without its files, a replay reports the missing table.

    A blended table is smaller than its blend, and holds no row that an erasure would have to remove.
    """
    store, directory = settings.store, settings.data_directory
    name = key.get_stored_name()
    if store.run(files.extend_files, [name], expiry_ms):
        # A table that the node took on a full disk can have been replaced before it was saved.
        path = get_table_path(directory, key.version)
        if not path.exists() and (content := store.run(files.load_file, files.get_table_name(key.version))):
            with contextlib.suppress(OSError):
                create_private_directory(path.parent)
                write_file_atomically(path, content)
        with contextlib.suppress(FileNotFoundError):
            if (content := _read_audited_table(directory, settings.credentials, key)) is not None:
                store.run(files.add_file, name, content, expiry_ms)


def load_stored_table(store: FirmStore, credentials: Credentials, *table_key: *tuple[int, str, int]) -> RoutingTable:
    """`load_served_table` for the segments in the store."""
    key = files.BlendedTable(*table_key)
    content = store.run(files.load_file, key.get_stored_name())
    if not key.blend_digest:
        data = (
            decode_table(content, credentials.public_key)[0] if content else fetch_table_data(credentials, key.version)
        )
    elif content is None:
        raise NotFoundError(f"the firm store lacks table version={key.version} with blend_digest={key.blend_digest}")
    elif not content:
        raise ErasedBlendError(f"blend_digest={key.blend_digest} held an erased query, and was deleted")
    else:
        data = decode_table(content)[0]
    if data.header.version != key.version:
        raise InvalidTableError(f"the stored table version={key.version} holds version={data.header.version}")
    return RoutingTable(convert_table(data, key.audit_format_version))


def _read_audited_table(directory: Path, credentials: Credentials, key: files.BlendedTable) -> bytes | None:
    path = get_table_path(directory, key.version)
    try:
        decode_table(content := path.read_bytes(), credentials.public_key)
        if not key.blend_digest:
            return content
        return (find_prepared_table(directory, key) or load_served_table(directory, credentials, *key)).to_bytes()
    except ErasedBlendError:
        return b""
    except FedRouterError:
        return None

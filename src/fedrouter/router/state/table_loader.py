"""Turns a stored, signed table into the table that the node serves."""

import contextlib
import os
from pathlib import Path

import numpy as np

from fedrouter.errors import InvalidInputError, InvalidTableError, NotFoundError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.numerics.compilation import allocate_arrays
from fedrouter.policy.table.blend import apply_blend, load_blend
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.table_store import TableStore


class ErasedBlendError(NotFoundError):
    """The stored copy of a blend is empty, because it held an erased query."""


class TableLoader:
    """Verifying, blending and packing would block a worker, so the follower does them once and stores the result."""

    def __init__(self, settings: NodeSettings) -> None:
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)
        self._blend = None if settings.blend_path is None else load_blend(settings.blend_path)
        self._prepared_directory = settings.data_directory / "prepared"
        self._prepared_prefix = f"{self._prepared_directory}/{self._blend.digest if self._blend else 'shared'}-"
        self._data_directory = settings.data_directory
        if self._blend and not _get_blend_path(self._data_directory, self._blend.digest).exists():
            self._store_blend()

    def prepare_table(self, table: RoutingTable) -> None:
        """Make `load_table` fast for a verified table. Raises InvalidInputError if the blend does not fit it."""
        # A full disk must not stop routing. The next table repeats the attempt.
        with contextlib.suppress(OSError):
            self._store_blend()
        # Blending takes about half a second, which a restart must not wait for.
        if self._blend and self._read_prepared_table(table.version):
            return
        content = self._blend_table(table).to_prepared_bytes()
        with contextlib.suppress(OSError):
            create_private_directory(self._prepared_directory)
            # A worker may be about to read the previous version.
            for old_path in sorted(self._prepared_directory.iterdir(), key=os.path.getmtime)[:-1]:
                old_path.unlink()
            write_file_atomically(f"{self._prepared_prefix}{table.version}", content)

    def load_table(self, version: int) -> RoutingTable:
        return self._read_prepared_table(version) or self._blend_table(self._store.load_table(version)[0])

    def _store_blend(self) -> None:
        """Create or repair the copy that a replay needs after the firm has replaced its file. Keep an erased one."""
        if self._blend:
            path = _get_blend_path(self._data_directory, self._blend.digest)
            if not path.exists() or path.read_bytes() not in (b"", self._blend.to_bytes()):
                create_private_directory(path.parent)
                self._blend.save(path)

    def _blend_table(self, table: RoutingTable) -> RoutingTable:
        return RoutingTable(apply_blend(table.data, self._blend)) if self._blend else table

    def _read_prepared_table(self, version: int) -> RoutingTable | None:
        """Return None if the file is missing or damaged. It can always be computed again.

        A mapping would save the copy, but later damage to the file would then change decisions.
        """
        try:
            with open(f"{self._prepared_prefix}{version}", "rb", buffering=0) as file:
                (buffer,) = allocate_arrays((np.uint8, (os.fstat(file.fileno()).st_size,)))
                file.readinto(buffer.data)
            table = RoutingTable.from_prepared(buffer.data)
        except (OSError, InvalidTableError):
            return None
        return table if table.version == version else None


def load_served_table(data_directory: Path, credentials: Credentials, version: int, blend_digest: str) -> RoutingTable:
    """Return a table as the node once served it. One that the data directory lacks comes from the coordinator."""
    store = TableStore(data_directory, credentials.public_key)
    if store.get_path(version).exists():
        data = store.load_table(version)[0].data
    else:
        with CoordinatorConnection(credentials, retry_seconds=0) as connection:
            content = connection.send_request("GET", f"/v1/tables/{version}").content
        data = decode_table(content, credentials.public_key)[0]
        if data.header.version != version:
            raise InvalidTableError(f"coordinator sent version={data.header.version}, expected {version}")
    if not blend_digest:
        return RoutingTable(data)
    if (path := _get_blend_path(data_directory, blend_digest)).exists() and path.stat().st_size == 0:
        raise ErasedBlendError(f"blend_digest={blend_digest} held an erased query, and was deleted")
    blend = load_blend(path)
    if blend.digest != blend_digest:
        raise InvalidInputError(f"the stored copy of blend_digest={blend_digest} is damaged")
    return RoutingTable(apply_blend(data, blend))


def _get_blend_path(data_directory: Path, digest: str) -> Path:
    return data_directory / "blends" / f"{digest}.blend"

"""Turns a stored, signed table into the table that the node serves."""

import contextlib
import hashlib
import os
from pathlib import Path

from fedrouter.errors import InvalidInputError, InvalidTableError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.table import decode_table
from fedrouter.policy.blend import Blend, apply_blend, load_blend
from fedrouter.policy.table import RoutingTable
from fedrouter.router.settings import NodeSettings
from fedrouter.router.table_store import TableStore
from fedrouter.transport import CoordinatorConnection


class TableLoader:
    """Blending takes about half a second, so the follower does it once and leaves the result for the workers."""

    def __init__(self, settings: NodeSettings) -> None:
        self._directory = settings.data_directory
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)
        self._blend = None if settings.blend_path is None else load_blend(settings.blend_path)
        if self._blend is not None and not (path := _get_blend_path(self._directory, self._blend.digest)).exists():
            # A replay needs the blend that was served, also after the firm has replaced its file.
            create_private_directory(path.parent)
            self._blend.save(path)

    def prepare_table(self, version: int) -> None:
        """Make a later `load_table` fast. Raises InvalidInputError if the blend does not fit the table."""
        if self._blend is not None and self._read_blended_table(version, self._blend) is None:
            content = self.load_table(version).to_bytes()
            path = _get_blended_table_path(self._directory, version, self._blend)
            with contextlib.suppress(OSError):
                write_file_atomically(path, content + hashlib.sha256(content).digest())
                for old_path in sorted(path.parent.glob("*.blended"), key=os.path.getmtime)[:-2]:
                    old_path.unlink()

    def load_table(self, version: int) -> RoutingTable:
        if self._blend is None:
            data, _, content = self._store.load_table(version)
            return RoutingTable(data, content)
        table = self._read_blended_table(version, self._blend)
        return table or RoutingTable(apply_blend(self._store.load_table(version)[0], self._blend))

    def _read_blended_table(self, version: int, blend: Blend) -> RoutingTable | None:
        """Return None if the file is missing or damaged. It can always be computed again."""
        try:
            stored = _get_blended_table_path(self._directory, version, blend).read_bytes()
        except OSError:
            return None
        content, checksum = stored[:-32], stored[-32:]
        return RoutingTable.from_bytes(content) if hashlib.sha256(content).digest() == checksum else None


def load_served_table(data_directory: Path, credentials: Credentials, version: int, blend_digest: str) -> RoutingTable:
    """Return a table as the node once served it. One that the data directory lacks comes from the coordinator."""
    store = TableStore(data_directory, credentials.public_key)
    if store.get_path(version).exists():
        data = store.load_table(version)[0]
    else:
        with CoordinatorConnection(credentials, retry_seconds=0) as connection:
            content = connection.send_request("GET", f"/v1/tables/{version}").content
        data = decode_table(content, credentials.public_key)[0]
        if data.header.version != version:
            raise InvalidTableError(f"coordinator sent version={data.header.version}, expected {version}")
    if not blend_digest:
        return RoutingTable(data)
    blend = load_blend(_get_blend_path(data_directory, blend_digest))
    if blend.digest != blend_digest:
        raise InvalidInputError(f"the stored copy of blend_digest={blend_digest} is damaged")
    return RoutingTable(apply_blend(data, blend))


def _get_blend_path(data_directory: Path, digest: str) -> Path:
    return data_directory / "blends" / f"{digest}.blend"


def _get_blended_table_path(data_directory: Path, version: int, blend: Blend) -> Path:
    return data_directory / "blends" / f"{blend.digest}-{version}.blended"

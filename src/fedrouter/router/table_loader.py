"""Turns a stored, signed table into the table that the node serves."""

from pathlib import Path

from fedrouter.errors import InvalidTableError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.table import decode_table
from fedrouter.policy.table import RoutingTable
from fedrouter.router.settings import NodeSettings
from fedrouter.router.table_store import TableStore
from fedrouter.transport import CoordinatorConnection


class TableLoader:
    def __init__(self, settings: NodeSettings) -> None:
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)

    def load_table(self, version: int) -> RoutingTable:
        data, _, content = self._store.load_table(version)
        return RoutingTable(data, content)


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
    return RoutingTable(data)

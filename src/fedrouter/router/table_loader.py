"""Turns a stored table into the table that the node serves."""

from fedrouter.policy.table import RoutingTable
from fedrouter.router.settings import NodeSettings
from fedrouter.router.table_store import TableStore


class TableLoader:
    def __init__(self, settings: NodeSettings) -> None:
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)

    def load_table(self, version: int) -> RoutingTable:
        data, _, content = self._store.load_table(version)
        return RoutingTable(data, content)

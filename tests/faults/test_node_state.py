"""The harness recomputes the table that has replaced an old blend."""

import pytest

from fedrouter.errors import FedRouterError
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.segments import AUDIT_FORMAT_VERSION
from fedrouter.router.state.table_loader import get_blended_table_path, save_blended_table
from fedrouter.router.state.table_store import TableStore
from tests.faults.node_state import verify_blended_table
from tests.support.routing import create_blend
from tests.support.samples import change_table, create_table_data


def test_replaced_blend_needs_the_table_that_the_recorded_blend_gives(tmp_path):
    data = create_table_data(5)
    blend = create_blend(RoutingTable(data))
    key, contents = (5, blend.digest, AUDIT_FORMAT_VERSION), {blend.digest: blend.to_bytes()}
    TableStore(tmp_path, "").save_table(5, RoutingTable(data).to_bytes())
    (tmp_path / "blends").mkdir()
    blend.save(tmp_path / "blends" / f"{blend.digest}.blend")
    with pytest.raises(FedRouterError):
        verify_blended_table(tmp_path, key, data, contents)
    save_blended_table(tmp_path, key)
    table = verify_blended_table(tmp_path, key, data, contents)
    with pytest.raises(FedRouterError, match="has no blend"):
        verify_blended_table(tmp_path, key, data, {})
    get_blended_table_path(tmp_path, key).write_bytes(RoutingTable(change_table(table.data, costs=1)).to_bytes())
    with pytest.raises(FedRouterError, match="stored table"):
        verify_blended_table(tmp_path, key, data, contents)

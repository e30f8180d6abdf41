"""An erasure of the blend copies of a running node, whose retention deletes one of them meanwhile."""

import pytest

from fedrouter import create_blend
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.erasure import blends
from tests.support.client_logs import MODELS
from tests.support.samples import create_table_data
from tests.unit.erasure.test_store_contract import write_vector_log


@pytest.mark.parametrize("function_name", ["is_blend_damaged", "load_blend", "save_blended_tables"])
def test_erasure_empties_the_other_copies_if_one_is_deleted_meanwhile(tmp_path, monkeypatch, function_name):
    blend = create_blend(write_vector_log(tmp_path), RoutingTable(create_table_data(5, MODELS)))
    (directory := tmp_path / "blends").mkdir()
    for name in "abc":
        blend.save(directory / f"{name}.blend")
    function, deleted_path = getattr(blends, function_name), next(directory.glob("*.blend"))

    def delete_copy_and_call(*arguments):
        deleted_path.unlink(missing_ok=True)
        return function(*arguments)

    monkeypatch.setattr(blends, function_name, delete_copy_and_call)
    blends.BlendStore(tmp_path).redact_records(create_erasure_entry({"client": ["Gamma"]}))
    assert [path.stat().st_size for path in directory.iterdir()] == [0, 0]

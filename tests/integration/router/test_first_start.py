"""A node's first start on a machine, where it compiles its kernels."""

import pytest

from fedrouter import RouterClient
from tests.support.cluster import wait_until
from tests.support.routing import TOKEN, create_embeddings


@pytest.mark.timeout(900)
def test_node_answers_at_once_but_is_ready_only_after_compiling(publisher, start_node, tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "kernels"))
    publisher.publish_table(5)
    node = start_node("--workers", "1")
    wait_until(lambda: node.route(create_embeddings(1)[0]).is_success)
    response = node.send_request("GET", "/readyz")
    assert (response.status_code, response.json()["error"]["code"]) == (503, "compiling")
    wait_until(lambda: node.send_request("GET", "/readyz").is_success, 800, 0.5)
    with RouterClient([node.url], token=TOKEN) as client:
        assert len(client.route_batch(create_embeddings(20_000)).models) == 20_000

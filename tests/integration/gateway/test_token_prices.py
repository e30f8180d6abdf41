"""From logs with token counts to priced decisions, on a running cluster."""

import asyncio
import json

import numpy as np
import pytest

import fedrouter
from fedrouter.cluster.info import load_cluster_info
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.errors import InvalidInputError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import get_time_ms
from tests.support.client_logs import create_rows
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.gateway import Federation, create_completion, format_toml, run_gateway

POOL = [fedrouter.ModelSpec("a", None, (), 1, 4), fedrouter.ModelSpec("b", None, (), 2, 4, 0.02)]
PROMPT_TOKENS = 100_000


def create_log(seed, dimension, factor):
    """Answers have 500 tokens, a third of each prompt is cached, and the firm pays `factor` times the list prices."""
    rows = create_rows(600, seed, range(2), ["a", "b"], dimension).replace_columns(quality=0.8)
    lengths = 3 * np.random.default_rng(seed).integers(100, 2000, len(rows))
    costs = np.where(rows.model == "a", 2.1, 4.02) * lengths / 3 + 4 * 500
    rows = rows.replace_columns(input_tokens=lengths, cached_tokens=lengths // 3, output_tokens=500)
    return rows.replace_columns(cost=factor * costs / 1e6)


def test_every_interface_prices_cached_tokens(upstream, services, tmp_path):
    space = create_embedder(EmbedderSettings(**services.embedder)).embedding_space
    settings = {"embedding_space": space.name, "dimension": space.dimension, "router_count": 1}
    logs = [create_log(seed, space.dimension, factor) for seed, factor in enumerate((0.5, 0.6, 0.7))]
    query, options = logs[0].embedding[0], {"cost_weight": 10, "input_tokens": PROMPT_TOKENS, "explore": False}
    with (
        run_cluster(tmp_path / "cluster", POOL, **settings) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        federation, start_ms = Federation(tmp_path, admin, 3), get_time_ms()
        version, node = federation.run_round(logs), load_cluster_info(tmp_path / "cluster").routers[0]
        router = fedrouter.Router(federation.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor")
        with router, fedrouter.RouterClient(node.url, node.token) as client:
            wait_until(lambda: router.table.version == version)
            for caller in (router, client):
                decisions = [
                    caller.route(query, cached_tokens=count, min_table_version=version, **options)
                    for count in (0, None, 99_000, PROMPT_TOKENS)
                ]
                assert [decision.model for decision in decisions] == ["a", "a", "b", "b"]
                costs = [decision.expected_cost for decision in decisions]
                assert costs == pytest.approx([0.102, 0.072, 0.00598, 0.004], rel=0.01)
                counts = [0, PROMPT_TOKENS]
                assert caller.route_batch([query] * 2, cached_tokens=counts, **options).models == ["a", "b"]
                with pytest.raises(InvalidInputError, match="cached_tokens=-1"):
                    caller.route(query, cached_tokens=-1)
            blend = fedrouter.create_blend(logs[0], router.table)
            assert router.table.apply_blend(blend).route(query, **options).expected_cost == pytest.approx(
                0.036, rel=0.01
            )

            # The first table holds no dollars, so a price can be backdated before it.
            command = "admin", "--credentials", cluster.admin_credentials, "model", "set-price", "a", "--json"
            reply = run_command(*command, "--input-price=0.5", "--output-price=2", f"--since={start_ms / 1000 - 60}")
            version = json.loads(reply.stdout)["table_version"]
            assert client.route(query, min_table_version=version, **options).expected_cost == pytest.approx(
                0.036, rel=0.01
            )

        async def route_batch():
            async with fedrouter.AsyncRouterClient(node.url, node.token) as client:
                return await client.route_batch([query] * 2, cached_tokens=counts, **options)

        assert asyncio.run(route_batch()).models == ["a", "b"]
        audit_options = "--credentials", federation.credentials_path, "--data-directory", tmp_path / "data", "--json"
        assert json.loads(run_command("audit", "replay", *audit_options).stdout)["is_verified"]
        upstreams = {model.name: {"base_url": upstream.url} for model in POOL}
        config_text = format_toml({"embedder": services.embedder, "upstreams": upstreams})
        with run_gateway(tmp_path / "gateway", federation, config_text) as gateway:
            replies = [create_completion(gateway, routing=options | {"cached_tokens": count}) for count in counts]
        assert [reply.fedrouter["model"] for reply in replies] == ["a", "b"]
        audit_options = *audit_options[:3], gateway.data_directory, "--json"
        explanation = json.loads(
            run_command("audit", "explain", replies[1].fedrouter["decision_id"], *audit_options).stdout
        )
        assert explanation["cached_tokens"] == PROMPT_TOKENS
        assert explanation["models"][0]["expected_cost"] == pytest.approx(0.004, rel=0.01)

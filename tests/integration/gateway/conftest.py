from types import SimpleNamespace

import pytest

from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.simulation.world import create_world
from tests.support.gateway import clear_shared_memory, format_toml, run_federation, run_gateway
from tests.support.logs import serve_embeddings
from tests.support.mock_upstream import run_mock_upstream

# With these, every decision is for the cheapest eligible model.
SETTINGS = {"cost_weight": 1e6, "node": {"exploration_rate": 0}}


@pytest.fixture(scope="session")
def services(tmp_path_factory):
    """A federation with a table, a mock embedder that refuses more than 8 KiB, and a mock upstream."""
    with serve_embeddings() as embeddings, run_mock_upstream() as upstream:
        embedder = embeddings.settings
        space = create_embedder(EmbedderSettings(**embedder)).embedding_space
        world = create_world(firm_count=40, dimension=12)
        # Each of these four models has evidence from every firm, and the pool's other models have none.
        models = world.models[0], world.models[4], world.models[9], world.models[13]
        logs = []
        for index in range(4):
            queries = world.sample_queries(index, 2000)
            batch = world.evaluate_models(index, queries, [world.models.index(model) for model in models] * 500, 1)
            logs.append(world.get_log(index, 0).append_batch(batch))
        with run_federation(tmp_path_factory.mktemp("federation"), world.models, space) as federation:
            federation.admin.set_model_context(models[1], 50_000)
            yield SimpleNamespace(
                embeddings=embeddings, embedder=embedder, upstream=upstream, federation=federation, models=models,
                table_version=federation.run_round(logs),
            )  # fmt: skip


@pytest.fixture
def upstream(services):
    services.upstream.reset()
    return services.upstream


@pytest.fixture(scope="session")
def shared_gateway(services, tmp_path_factory):
    """Serves `services.models`, which are in ascending order of price. The cheapest has a context of 16K tokens."""
    upstreams = {model: {"base_url": services.upstream.url} for model in services.models}
    upstreams[services.models[0]] |= {"context_tokens": 16_000, "api_key_variable": "MOCK_KEY"}
    upstreams[services.models[0]] |= {"unsupported": ["audio", "logprobs"], "input_price": 0.01, "output_price": 0.1}
    config_text = format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams})
    directory, environment = tmp_path_factory.mktemp("gateway"), {"MOCK_KEY": "provider-key"}
    with run_gateway(directory, services.federation, config_text, environment=environment) as gateway:
        yield gateway


@pytest.fixture
def gateway(shared_gateway):
    clear_shared_memory(shared_gateway.data_directory)
    return shared_gateway


@pytest.fixture
def start_gateway(services, tmp_path):
    """A function that returns the context of a gateway with its own `upstreams` and other settings."""

    def create_context(upstreams, *arguments, is_ready=True, environment=None, **settings):
        config_text = format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams} | settings)
        return run_gateway(
            tmp_path, services.federation, config_text, *arguments, environment=environment, is_ready=is_ready
        )

    return create_context

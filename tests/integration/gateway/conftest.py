import pytest

from tests.support.gateway import clear_shared_memory, format_toml, run_gateway, run_services

# With these, every decision is for the cheapest eligible model.
SETTINGS = {"cost_weight": 1e6, "node": {"exploration_rate": 0}}


@pytest.fixture(scope="session")
def services(tmp_path_factory):
    with run_services(tmp_path_factory.mktemp("federation")) as services:
        yield services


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

"""A running gateway follows its config."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest

from fedrouter.integrations.gateway import reloading
from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import wait_until
from tests.support.gateway import create_completion, format_toml, write_gateway_config
from tests.support.mock_upstream import DONE_EVENT, encode_chunk, reply_with_events


@pytest.fixture
def write_config(services, tmp_path):
    def write_function(upstreams, **settings):
        settings = SETTINGS | {"embedder": services.embedder, "upstreams": upstreams} | settings
        write_gateway_config(tmp_path, format_toml(settings))

    return write_function


def list_models(gateway):
    return [model.id for model in gateway.client.models.list()][1:]


def test_models_are_replaced_under_load_without_a_refusal(services, start_gateway, write_config, upstream):
    def send_requests():
        models = []
        while not stop_event.is_set():
            models.append(create_completion(gateway).fedrouter["model"])
        return models

    entry, first_model = {"base_url": upstream.url}, services.models[0]
    stop_event, gate = threading.Event(), threading.Event()
    with start_gateway({first_model: entry}, "--workers=2") as gateway, ThreadPoolExecutor() as executor:
        upstream.handlers[first_model] = reply_with_events(
            encode_chunk(first_model, "one"), gate, encode_chunk(first_model, " two", "stop"), DONE_EVENT
        )
        stream = create_completion(gateway, stream=True)
        upstream.reset()
        futures = [executor.submit(send_requests) for _ in range(4)]
        try:
            for model in services.models[1:]:
                write_config({model: entry})
                wait_until(lambda model=model: upstream.requested_models[-20:] == [model] * 20)
        finally:
            stop_event.set()
        assert {model for future in futures for model in future.result()} == set(services.models)
        gate.set()  # The stream's model has been removed.
        assert "".join(chunk.choices[0].delta.content for chunk in stream) == "one two"
        metrics = gateway.http.get("/metrics").text
        for model in services.models:
            count = upstream.requested_models.count(model) + (model == first_model)
            assert f'upstream_calls_total{{model="{model}",outcome="success"}} {count}.0' in metrics


def test_invalid_file_keeps_the_last_config_even_for_a_new_worker(services, start_gateway, write_config, upstream):
    entry, models = {"base_url": upstream.url}, services.models
    with start_gateway({models[0]: entry}) as gateway:
        write_config({models[1]: entry})
        wait_until(lambda: list_models(gateway) == [models[1]])
        for upstreams, settings, cause in (
            ({models[2]: entry | {"timeout": 5}}, {}, "unknown field `timeout`"),
            ({models[2]: entry | {"api_key_variable": "UNSET_KEY"}}, {}, "UNSET_KEY"),
            ({models[2]: entry | {"api_key_file": "~no-such-user/key"}}, {}, "home directory"),
            ({models[2]: entry}, {"node": {"exploration_rate": 0.01}}, "node has changed, which needs a restart"),
            ({models[2]: entry}, {"clients": {"Acme": {"allowed_providers": ["azure"]}}}, "['azure']"),
        ):
            write_config(upstreams, **settings)
            wait_until(lambda cause=cause: cause in gateway.log_path.read_text())
        assert gateway.log_path.read_text().count("previous one stays in force") == 5
        (worker,) = psutil.Process(gateway.process.pid).children()
        worker.kill()
        wait_until(lambda: not worker.is_running())
        assert create_completion(gateway).fedrouter["model"] == models[1]
        assert gateway.http.get("/readyz").json()["is_config_current"] is False
        assert "fedrouter_gateway_config_is_current 0.0" in gateway.http.get("/metrics").text
        write_config({models[2]: entry})
        wait_until(lambda: list_models(gateway) == [models[2]])
        assert "fedrouter_gateway_config_is_current 1.0" in gateway.http.get("/metrics").text


def test_provider_key_and_budget_change_without_a_restart(services, start_gateway, write_config, upstream, tmp_path):
    def get_sent_key():
        create_completion(gateway)
        return upstream.requests[-1][0]["authorization"]

    def is_refused():
        try:
            return not create_completion(gateway)
        except openai.APIStatusError as error:
            return error.code == "budget_spent"

    (tmp_path / "provider.key").write_text("old")
    entry = {"base_url": upstream.url, "api_key_file": "provider.key", "input_price": 1000, "output_price": 1000}
    with start_gateway({services.models[0]: entry}) as gateway:
        assert get_sent_key() == "Bearer old"
        (tmp_path / "provider.key").write_text("new")
        wait_until(lambda: get_sent_key() == "Bearer new")
        write_config({services.models[0]: entry}, monthly_budget=0.001)
        wait_until(is_refused, 20)
        write_config({services.models[0]: entry})
        wait_until(lambda: not is_refused(), 20)


def test_sighup_reloads_and_stops_no_process(gateway, upstream):
    reload_count = gateway.log_path.read_text().count("config is reloaded")
    for process in (parent := psutil.Process(gateway.process.pid), *(workers := parent.children())):
        process.send_signal(signal.SIGHUP)
    wait_until(lambda: gateway.log_path.read_text().count("config is reloaded") == reload_count + 1)
    assert create_completion(gateway).choices and parent.children() == workers


def test_half_written_file_lifts_no_restriction(tmp_path, monkeypatch):
    monkeypatch.setattr(reloading, "_CHECK_INTERVAL_SECONDS", 0)
    start, end = 'upstreams.a.base_url = "https://a.test"\n', "clients.Acme.allowed_providers = []\n"
    (path := tmp_path / "gateway.toml").write_text(start + end)
    reloader = reloading.ConfigReloader(path, lambda config: None)
    for text in (start, f"{start}max_attempts = 1\n{end}"):
        path.write_text(text)
        reloader.check_files()
        assert reloader.active.settings.clients and reloader.active.settings.max_attempts == 3
    reloader.check_files()
    assert reloader.active.settings.max_attempts == 1

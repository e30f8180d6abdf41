"""A federation with a published table, and gateways in real processes."""

import contextlib
import json
import os
import subprocess
from pathlib import Path
from types import SimpleNamespace

import httpx
import numpy as np
import openai

from fedrouter.client.uploader import upload_log
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.ports import allocate_port
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.formats.credentials import load_credentials
from fedrouter.integrations.shared_memory import get_map_path
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.logs import serve_embeddings
from tests.support.mock_upstream import run_mock_upstream
from tests.support.usage import delete_stored_turns

_SHARED_MAP_NAMES = "circuits", "conversations"
LITELLM_KEY = "sk-local-test-key-5d1c9a7e30b84f62"


@contextlib.contextmanager
def run_server_command(log_path, *arguments, environment=None):
    """Run `fedrouter ARGUMENTS --port=0 --json`, and yield its first output with `process` and `log_path`."""
    command = [*FEDROUTER_COMMAND, *map(str, arguments), "--port=0", "--json"]
    with (
        log_path.open("ab") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=os.environ | (environment or {})) as process,
    ):
        try:
            output = json.loads(process.stdout.readline() or '{"error": null}')
            assert "error" not in output, log_path.read_text()
            yield SimpleNamespace(**output, process=process, log_path=log_path)
        finally:
            process.terminate()


class Federation:
    def __init__(self, directory, admin, firm_count):
        self.directory, self.admin = directory, admin
        self.firms = list(admin.add_firms({f"firm-{index:03d}": 1000 for index in range(firm_count)}).values())
        self.credentials_path = directory / "node.json"
        admin.add_node("gateway").save(self.credentials_path)

    def run_round(self, logs, **upload_arguments):
        """Upload one log for each firm, and return the new table's version."""
        self.admin.open_round(600)
        for firm, log in zip(self.firms, logs, strict=True):
            upload_log(log, firm, self.directory / firm.name, **upload_arguments)
        return self.admin.close_round().table_version


@contextlib.contextmanager
def run_federation(directory, models, embedder, firm_count=4):
    """`embedder` is a value of `--embedder`, or the EmbeddingSpace of one that the members configure."""
    settings = {"embedder": embedder}
    if not isinstance(embedder, str):
        settings = {"embedding_space": embedder.name, "dimension": embedder.dimension}
    with (
        run_cluster(directory / "cluster", models, router_count=0, **settings) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        yield Federation(directory, admin, firm_count)


@contextlib.contextmanager
def run_services(directory):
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
        with run_federation(directory, world.models, space) as federation:
            federation.admin.set_model_context(models[1], 50_000)
            yield SimpleNamespace(
                embeddings=embeddings, embedder=embedder, upstream=upstream, federation=federation, models=models,
                table_version=federation.run_round(logs),
            )  # fmt: skip


def format_toml(settings):
    """Format scalars, lists and nested tables."""

    def format_value(value):
        if isinstance(value, dict):
            return "{" + ", ".join(f"{json.dumps(key)}={format_value(entry)}" for key, entry in value.items()) + "}"
        return f"[{', '.join(map(format_value, value))}]" if isinstance(value, list | tuple) else json.dumps(value)

    def format_lines(prefix, table):
        for key, value in table.items():
            name = prefix + json.dumps(key)
            yield from (
                format_lines(f"{name}.", value) if isinstance(value, dict) else [f"{name}={format_value(value)}\n"]
            )

    return "".join(format_lines("", settings))


def write_gateway_config(directory, config_text):
    directory.mkdir(exist_ok=True)
    (directory / "gateway.toml").write_text(f'node.floor_directory = "floor"\n{config_text}')


@contextlib.contextmanager
def run_gateway(directory, federation, config_text, *arguments, environment=None, is_ready=True):
    """Yield a gateway with `client`, the official one without retries, and `http` for raw requests."""
    write_gateway_config(directory, config_text)
    arguments = (f"--config={directory / 'gateway.toml'}", f"--credentials={federation.credentials_path}", *arguments)
    arguments += (f"--data-directory={directory / 'data'}",)
    with run_server_command(
        directory / "gateway.log", "gateway", "serve", *arguments, environment=environment
    ) as gateway:
        gateway.data_directory, gateway.token = directory / "data", Path(gateway.token_file).read_text().strip()
        headers = {"authorization": f"Bearer {gateway.token}"}
        with (
            httpx.Client(base_url=gateway.url, headers=headers, timeout=60, trust_env=False) as gateway.http,
            openai.OpenAI(base_url=f"{gateway.url}/v1", api_key=gateway.token, max_retries=0) as gateway.client,
        ):
            if is_ready:
                wait_until(lambda: gateway.http.get("/readyz").is_success)
            yield gateway
    for name in _SHARED_MAP_NAMES:
        get_map_path(gateway.data_directory, name).unlink(missing_ok=True)


def create_key_headers(gateway, *options):
    """Add a key to a lone gateway, and return its headers once it works."""
    result = run_command("gateway", "key", "add", "--data-directory", gateway.data_directory, "--json", *options)
    headers = {"authorization": f"Bearer {json.loads(result.stdout)['key']}"}
    wait_until(lambda: gateway.http.get("/v1/models", headers=headers).is_success)
    return headers


def clear_shared_memory(data_directory):
    """Close every circuit and forget every conversation, so that tests can share one gateway or Router."""
    delete_stored_turns(data_directory)
    clear_volatile_state(data_directory)


def clear_volatile_state(data_directory):
    """Clear what a reboot would take from the gateway or plug-in of `data_directory`."""
    for name in _SHARED_MAP_NAMES:
        with contextlib.suppress(FileNotFoundError), get_map_path(data_directory, name).open("r+b") as file:
            # Touching only the used pages keeps the file sparse.
            indices = np.frombuffer(file.read(), np.uint64).nonzero()
            np.memmap(file, np.uint64)[indices] = 0


def read_feedback_rows(data_directory):
    return [
        json.loads(line)
        for path in data_directory.glob("feedback/*")
        if path.is_file()
        for line in path.read_text().splitlines()
        if line.strip()
    ]


def create_completion(gateway, content="Draft a lease", *, routing=None, **arguments):
    arguments = {"model": "auto", "messages": [{"role": "user", "content": content}], **arguments}
    return gateway.client.chat.completions.create(extra_body={"fedrouter": routing}, **arguments)


def create_model_list(models, base_url, provider="openai"):
    """Return LiteLLM deployments: `models` in the group `auto`, and one other in the group `backup`."""
    return [
        {"model_name": group, "litellm_params": {"model": f"{provider}/{model}", "api_base": base_url, "api_key": "k"}}
        for group, model in [*(("auto", model) for model in models), ("backup", "backup")]
    ]


_PLUGIN_MODULE = """
from fedrouter import Router
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.integrations.litellm_plugin import RoutingPlugin

router = Router({credentials_path!r}, "data", floor_directory="floor", exploration_rate=0)
embedder_settings = {embedder!r}
embedder = embedder_settings and create_embedder(EmbedderSettings(**embedder_settings))
plugin = RoutingPlugin(router, embedder, {{name: f"openai/{{name}}" for name in {models!r}}}, cost_weight={cost_weight})
"""


def write_litellm_config(directory, model_list, fallbacks=(), **plugin_settings):
    """Write config.yaml, with the plug-in if `plugin_settings` has the fields of _PLUGIN_MODULE."""
    # These are the settings of LiteLLM's page "Production Best Practices" that apply without a database or Redis.
    config = {
        "model_list": model_list,
        "general_settings": {"master_key": LITELLM_KEY, "disable_error_logs": True, "trusted_proxy_ranges": []},
        "litellm_settings": {"set_verbose": False, "json_logs": True, "request_timeout": 600},
        "router_settings": {"routing_strategy": "simple-shuffle"},
    }
    if plugin_settings:
        (directory / "routing.py").write_text(_PLUGIN_MODULE.format(**plugin_settings))
        config["router_settings"] |= {"plugins": ["routing.plugin"], "num_retries": 2, "fallbacks": list(fallbacks)}
    (directory / "config.yaml").write_text(json.dumps(config))


@contextlib.contextmanager
def run_litellm_proxy(program, directory, environment=None):
    """Run `program`, the `litellm` command of an environment with `litellm[proxy]`, on the config in `directory`."""
    port = allocate_port(directory)
    command = [Path(program).absolute(), "--config=config.yaml", "--host=127.0.0.1", f"--port={port}"]
    # LiteLLM would otherwise download these.
    names = "MODEL_COST_MAP", "ANTHROPIC_BETA_HEADERS", "AUTOROUTER_PRESETS", "BLOG_POSTS", "POLICY_TEMPLATES"
    environment = os.environ | {f"LITELLM_LOCAL_{name}": "True" for name in names} | (environment or {})
    environment |= {"LITELLM_MODE": "PRODUCTION"}
    environment |= {"LITELLM_LOG": "ERROR", "PYTHON_GC_THRESHOLD": "100000,50,50"}
    log_path, url = directory / "litellm.log", f"http://127.0.0.1:{port}"

    def is_listening():
        assert process.poll() is None, log_path.read_text()
        with contextlib.suppress(httpx.TransportError):
            return httpx.get(f"{url}/health/liveliness", trust_env=False).is_success

    with (
        log_path.open("ab") as log,
        subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(is_listening, 180, 0.25)
            with openai.OpenAI(base_url=f"{url}/v1", api_key=LITELLM_KEY, max_retries=0) as client:
                yield SimpleNamespace(url=url, token=LITELLM_KEY, client=client, process=process, log_path=log_path)
        finally:
            process.terminate()

"""Writes tests/fixtures/firm-vN: what a real firm leaves in a data directory and in a shared store of version N.

Usage: python -m tests.support.firm_fixtures. It needs PostgreSQL. It replaces no fixture, because a change of the
tables needs a new STORE_VERSION.
"""

import contextlib
import json
import lzma
import os
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

from fedrouter.cluster.store.programs import find_postgres_directory
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.firm_store.topic import STORE_VERSION
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.usage import get_month
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, format_toml, run_federation, run_gateway
from tests.support.logs import create_question, serve_embeddings, write_config, write_json_lines
from tests.support.mock_upstream import reply_with_answer, run_mock_upstream
from tests.support.postgres import run_postgres_server

FIXTURE_DIRECTORY = Path(__file__).parents[1] / f"fixtures/firm-v{STORE_VERSION}"
# The last one is erased. Each asks REQUEST_COUNT times, and grades each answer.
CLIENTS, REQUEST_COUNT = ("Acme", "Acme; Gamma", "Beta"), 4
_POOL = [ModelSpec("a", None, (), 1, 4), ModelSpec("b", None, (), 2, 8), ModelSpec("c")]
_STORED_NAMES = (
    "audit",
    "blends",
    "tables",
    "feedback",
    "feedback-keys",
    "decision-keys",
    "usage",
    "firm.blend",
    "firm.sqlite",
    "erasures.json",
)


def write_log(directory):
    rng, rows = np.random.default_rng(0), []
    for index in range(600):
        tokens = {"input_tokens": int(rng.integers(100, 2000)), "cached_tokens": 50, "output_tokens": 300}
        rows.append(
            {"query": create_question(index), "client": CLIENTS[index // 3 % 3], "model": _POOL[index % 3].name}
            | {"quality": rng.uniform(0.4, 0.7) + 0.1 * (index % 3), "cost": (1 + index % 3) / 500, **tokens}
        )
    return write_json_lines(directory / "log.jsonl", rows)


def run_firm(directory, embeddings, upstream, store_url):
    """Leave the gateway's data in `directory/data`. Return what a reader of the fixture needs to know."""

    def run_round():
        federation.admin.open_round(600)
        run_command("client", "upload", log_path, f"--log-config={config_path}", *state_options, store_option)
        return federation.admin.close_round().table_version

    def send_request(index, client):
        arguments = {"routing": {"client": client}, "extra_headers": {"authorization": f"Bearer {key['key']}"}}
        return create_completion(gateway, create_question(1000 + index), **arguments).fedrouter

    directory.mkdir()
    (directory / "data").mkdir(0o700)
    log_path, config_path = write_log(directory), write_config(directory, embeddings.config)
    store_option = f"--store-url={store_url}" if store_url else f"--data-directory={directory / 'data'}"
    state_options = f"--state-directory={directory / 'state'}", f"--credentials={directory / 'firm.json'}"
    upstreams = {model.name: {"base_url": upstream.url} for model in _POOL}
    upstreams["c"] |= {"input_price": 3, "output_price": 12}
    config = {"embedder": embeddings.settings, "upstreams": upstreams, "monthly_budget": 100}
    config |= {"node": {"name": "gateway"}} | ({"store_url": store_url} if store_url else {})
    space = create_embedder(EmbedderSettings(**embeddings.settings)).embedding_space
    with run_federation(directory, _POOL, space, 1) as federation:
        federation.admin.set_firm_weight("firm-000", 600)
        federation.firms[0].save(directory / "firm.json")
        run_round()
        table_version = run_round()
        with run_gateway(directory, federation, format_toml(config)) as gateway:
            key_options = "--user=ann", "--team=tax", "--monthly-budget=5", store_option, "--json"
            key = json.loads(run_command("gateway", "key", "add", *key_options).stdout)
            wait_until(
                lambda: gateway.http.get("/v1/models", headers={"authorization": f"Bearer {key['key']}"}).is_success
            )
            decision_ids = {}
            for index, client in enumerate(CLIENTS * REQUEST_COUNT):
                decision_ids[client] = send_request(index, client)["decision_id"]
                grade = {"decision_id": decision_ids[client], "quality": 0.75}
                gateway.http.post("/v1/feedback", json=grade).raise_for_status()
            run_command("router", "block", "b", store_option)
            run_command(
                "client", "erase", f"--client={CLIENTS[-1]}", "--unattributed=keep", *state_options, store_option
            )
        report = json.loads(run_command("gateway", "report", store_option, "--json").stdout)
    return {
        "public_key": load_credentials(federation.credentials_path).public_key, "table_version": table_version,
        "month": get_month(time.time()), "cost": report["total"]["cost"], "decision_ids": decision_ids,
    }  # fmt: skip


def remove_owner(info):
    info.uid, info.gid, info.uname, info.gname = 0, 0, "", ""
    return info


def main():
    FIXTURE_DIRECTORY.mkdir()
    with contextlib.ExitStack() as stack:
        os.chmod(directory := Path(stack.enter_context(tempfile.TemporaryDirectory())), 0o755)
        services = stack.enter_context(serve_embeddings()), stack.enter_context(run_mock_upstream())
        services[1].handlers = {model.name: reply_with_answer("call_abcdefgh") for model in _POOL}
        (directory / "postgres").mkdir()
        store_url = stack.enter_context(run_postgres_server(directory / "postgres")).create_database()
        facts = {
            name: run_firm(directory / name, *services, url) for name, url in (("lone", None), ("shared", store_url))
        }
        (FIXTURE_DIRECTORY / "facts.json").write_text(json.dumps(facts, indent=1) + "\n")
        with tarfile.open(FIXTURE_DIRECTORY / "data.tar.xz", "w:xz") as archive:
            for path in sorted((directory / "lone/data").iterdir()):
                if path.name.removesuffix("-wal") in _STORED_NAMES:
                    archive.add(path, path.name, filter=remove_owner)
        command = [find_postgres_directory() / "pg_dump", "--inserts", "--no-owner", "--no-privileges", store_url]
        lines = subprocess.run(command, check=True, capture_output=True).stdout.splitlines(keepends=True)
        # A line with a backslash is a command of psql.
        dump = b"".join(line for line in lines if not line.startswith((b"\\restrict", b"\\unrestrict")))
        (FIXTURE_DIRECTORY / "store.sql.xz").write_bytes(lzma.compress(dump))


if __name__ == "__main__":
    main()

"""A lost or reset ledger, together with erasures and changes of the embedder."""

import json
import shutil

import numpy as np
import pytest

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import run_cluster, run_command
from tests.support.embedder import get_test_model_directory, get_test_spec
from tests.support.logs import create_frame, create_text_frame, serve_embeddings, write_config

FRAME = create_text_frame(300).assign(client="Acme", cost=np.random.default_rng(0).uniform(0.01, 0.02, 300))


class Firm:
    def __init__(self, directory, cluster, admin):
        self.directory, self.cluster, self.admin, self.log = directory, cluster, admin, directory / "logs"
        self.log.mkdir()
        FRAME[:200].to_csv(self.log / "1.csv")
        admin.add_firm("firm", 50).save(directory / "firm.json")

    def run_client(self, *arguments, expected_status=0):
        options = "--credentials", self.directory / "firm.json", "--state-directory", self.directory / "state"
        result = run_command("client", *arguments, *options, "--json", expected_status=expected_status)
        return result.stdout + result.stderr if expected_status else json.loads(result.stdout)

    def run_round(self, *options):
        self.admin.open_round(600)
        statistics = self.run_client("upload", self.log, *options)["statistics"]
        assert self.admin.close_round().state == "published"
        return statistics

    def set_embedder(self, seed):
        """Return the options that accept it."""
        credentials = self.cluster.admin_credentials
        run_command("admin", "--credentials", credentials, "set-embedder", get_test_model_directory(seed))
        return "--accept-embedding-space", get_test_spec(seed=seed).embedding_space.name


@pytest.fixture
def firm(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", ["small", "large"], embedder=str(get_test_model_directory())) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        yield Firm(tmp_path, cluster, admin)


def test_reset_accepts_no_embedder(firm):
    firm.run_round()
    consent = firm.set_embedder(1)
    assert "ledger_current" in firm.run_client("reset-ledger", firm.log, expected_status=1)
    firm.run_client("reset-ledger", firm.log, "--force")
    FRAME[200:250].to_csv(firm.log / "2.csv")
    firm.admin.open_round(600)
    assert "embedder_not_accepted" in firm.run_client("upload", firm.log, expected_status=1)
    assert firm.run_client("upload", firm.log, *consent)["statistics"]["released_query_count"] == 50
    firm.admin.close_round()
    firm.run_client("reset-ledger", firm.log, "--force")
    FRAME[250:].to_csv(firm.log / "3.csv")
    assert firm.run_round()["released_query_count"] == 50


def test_reset_bars_the_rows_of_an_earlier_space(firm):
    space = get_test_spec().embedding_space
    vectors = create_frame(200, space.dimension, models=["large"]).assign(embedding_space=space.name)
    vectors.assign(query_id=range(200)).to_parquet(path := firm.log / "vectors.parquet")
    assert firm.run_round()["released_query_count"] == 400
    firm.set_embedder(1)
    shutil.rmtree(firm.directory / "state")
    vectors.to_parquet(path)
    assert "no query_id" in firm.run_client("reset-ledger", firm.log, expected_status=1)
    vectors.assign(query_id=range(200)).to_parquet(path)
    assert firm.run_client("reset-ledger", firm.log)["barred_query_count"] == 400
    FRAME[200:].to_csv(firm.log / "2.csv")
    assert firm.run_round(*firm.set_embedder(0))["released_query_count"] == 100


def test_lost_ledger_is_refused_until_a_reset_that_each_erasure_then_reports(firm):
    firm.run_round()
    shutil.rmtree(firm.directory / "state")
    (config := firm.directory / "gateway.toml").write_text('[upstreams.small]\nbase_url = "http://models.invalid"')
    with CoordinatorConnection(load_credentials(firm.directory / "firm.json")) as connection:
        reply = connection.send_request("GET", f"/v1/tables/{firm.admin.get_status().latest_table.version}")
    (table_path := firm.directory / "shared.table").write_bytes(reply.content)
    for command in (
        ["evaluate", "--table", table_path],
        ["blend", "--output", firm.directory / "firm.blend"],
        ["evaluate"],
        ["calibrate", "--dry-run", "--max-spend=1", "--config", config, "--data-directory", firm.directory / "data"],
    ):
        assert "is missing" in firm.run_client(*command, firm.log, expected_status=1)
    firm.run_client("reset-ledger", firm.log)
    assert [entry["kind"] for entry in firm.run_client("erase", "--client", "Acme")["uploads"]] == ["reset"]


@pytest.mark.parametrize("seeds", [[1], [1, 2]])
def test_erased_text_stays_withheld_after_a_reset_in_another_space(firm, seeds):
    firm.run_round()
    firm.run_client("erase", "--client", "Acme")
    FRAME[200:].drop(columns="client").to_csv(firm.log / "1.csv")
    for seed in seeds:
        firm.set_embedder(seed)
        firm.run_client("reset-ledger", firm.log, "--force")
    FRAME.iloc[[0, 199, 200]].drop(columns="client").to_csv(path := firm.directory / "repeat.csv")
    with serve_embeddings() as server:
        config = write_config(firm.directory, server.config)
        log = open_source(path, config, LedgerStore(firm.directory / "state"))
        list(log.read_batches(["small"], log.detect_embedding_space()))
    assert server.inputs == [FRAME["query"][200]]

"""A firm's first day on a running cluster: a text export, check, upload, evaluate and blend."""

import json
import shutil
import subprocess

import numpy as np
import pandas as pd
import pytest

import fedrouter
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.embedders.cache import read_cached_embeddings
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.policy.table.blend import load_blend
from tests.support.cluster import DEFAULT_MODELS, FEDROUTER_COMMAND, run_cluster, run_command, wait_until
from tests.support.logs import MARKER, create_text_frame, serve_embeddings, write_config


def write_export(path, row_count=1500):
    rng = np.random.default_rng(0)
    models = rng.integers(0, 3, row_count)
    columns = {
        "Prompt": [f"{MARKER} question {index}" for index in range(row_count)],
        "Model": np.array(["Vendor/Small-2026", "medium", "large"])[models],
        "Stars": rng.binomial(4, np.array([0.3, 0.8, 0.85])[models]) + 1,
        "Cost": np.array([0.001, 0.004, 0.03])[models],
    }
    pd.DataFrame(columns).to_csv(path, sep=";", decimal=",", index=False)


def test_text_export_from_check_to_blended_decision(create_cluster, tmp_path):
    log_path, credentials_path = tmp_path / "export.csv", tmp_path / "firm.json"
    write_export(log_path)
    with serve_embeddings() as server:
        config = f"""columns = {{query = "Prompt", quality = "Stars"}}
            aliases = {{"vendor/small*" = "small"}}
            embedder = {{model = "mock", dimension = 8, base_url = "{server.url}", filter_words = false}}\n"""

        def run_client(command, *arguments, config_text=config + "score_range = [1, 5]", expected_status=0):
            options = "--log-config", write_config(tmp_path, config_text), "--credentials", credentials_path
            result = run_command("client", command, log_path, *options, *arguments, expected_status=expected_status)
            assert MARKER not in result.stdout + result.stderr
            return json.loads(result.stdout) if "--json" in arguments else result.stdout

        embedder = create_embedder(EmbedderSettings(**server.settings | {"dimension": 8}))
        cluster = create_cluster(DEFAULT_MODELS, dimension=8, embedding_space=embedder.embedding_space.name)
        state = "--state-directory", tmp_path / "state"
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            admin.add_firm("firm", 1500).save(credentials_path)
            assert "invalid: quality_out_of_range" in run_client("check", config_text=config, expected_status=1)
            refusal = run_client("check", "--json", config_text=config.replace("mock", "other"), expected_status=1)
            assert refusal["error"]["code"] == "embedding_space_mismatch"
            assert run_client("check", "--json")["usable_row_count"] == 1500
            assert set(server.inputs) == {"Summarize the attached lease.", "What is the derivative of a logarithm?"}
            server.inputs.clear()
            assert run_client("evaluate", "--json", expected_status=75)["error"]["code"] == "no_table"
            admin.open_round(600)
            run_client("upload", *state)
            version = admin.close_round().table_version

        report = run_client("evaluate", *state, "--plot", tmp_path / "frontier.png", "--budget", 0.005, "--json")
        assert (report["table_version"], report["best_single_model"]) == (version, "medium")
        assert abs(report["results"][0]["quality"]["mean"] - 0.8) < 0.06
        assert report["recommendation"]["expected_cost"] <= 0.005
        assert (tmp_path / "frontier.png").read_bytes().startswith(b"\x89PNG")
        blend = run_client("blend", *state, "--output", tmp_path / "firm.blend", "--json")
        assert len(server.inputs) == 1500  # Each text was embedded once, by the upload.
        embedding = embedder.embed_texts(["a new question"])[0]

    router = fedrouter.Router(credentials_path, data_directory=tmp_path / "node", blend_path=tmp_path / "firm.blend")
    try:
        decision = router.route(embedding, cost_weight=10.0)
    finally:
        router.close()
    assert (decision.model, decision.table_version, decision.blend_digest) == ("medium", version, blend["blend_digest"])


@pytest.fixture(scope="module")
def hosted_federation(tmp_path_factory):
    """Yield a mock embeddings endpoint, and the client options and state directory of a firm after one round."""
    directory = tmp_path_factory.mktemp("hosted")
    with serve_embeddings() as server:
        config = write_config(directory, server.config)
        space = create_embedder(EmbedderSettings(**server.settings)).embedding_space
        options = "--log-config", config, "--credentials", directory / "firm.json"
        create_text_frame(100).to_csv(directory / "log.csv")
        with (
            run_cluster(directory / "cluster", dimension=12, embedding_space=space.name) as cluster,
            AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        ):
            admin.add_firm("firm", 100).save(directory / "firm.json")
            admin.open_round(600)
            run_command("client", "upload", directory / "log.csv", *options, "--state-directory", directory / "state")
            admin.close_round()
            yield server, options, directory / "state"


@pytest.mark.parametrize("command", ["blend", "evaluate"])
def test_running_command_does_not_undo_an_erasure(hosted_federation, tmp_path, command):
    server, options, uploaded_state = hosted_federation
    state = "--state-directory", shutil.copytree(uploaded_state, tmp_path / "state")
    frame = create_text_frame(500).assign(client=["Beta"] * 490 + ["Acme"] * 10)
    frame.to_csv(log_path := tmp_path / "log.csv")
    blend_path = tmp_path / "state/firm.blend"
    arguments = "client", command, log_path, *options, *(("--output", blend_path) if command == "blend" else ())
    erase_command = [*FEDROUTER_COMMAND, "client", "erase", *state, "--client", "Acme"]
    server.inputs.clear()
    server.may_reply.clear()
    with subprocess.Popen([*FEDROUTER_COMMAND, *arguments, *state]) as process:
        try:
            wait_until(lambda: server.inputs)
            erase_status = subprocess.run(erase_command, timeout=120).returncode
        finally:
            server.may_reply.set()
    assert process.returncode == 0
    if erase_status == RetryLaterError.exit_status:
        subprocess.run(erase_command, timeout=120)
    hashes = [hash_identifier("client", "Acme")]
    assert not (command == "blend" and load_blend(blend_path).find_rows(hashes).any())
    assert not list(read_cached_embeddings(tmp_path / "state", hashes, 12))

    server.inputs.clear()
    assert "--state-directory" in run_command(*arguments, expected_status=1).stderr
    assert server.inputs == []


@pytest.mark.parametrize("fault", ["inverted_feedback", "constant_feedback", "constant_log"])
def test_faulty_grader_of_one_part_of_the_log_does_not_move_the_blended_choice(tmp_path, fault):
    rng, models = np.random.default_rng(0), np.arange(6000) % 3
    columns = {
        "embedding": list(rng.normal(size=(6000, 16)).astype(np.float32)),
        "model": np.take(["small", "medium", "large"], models),
        "quality": rng.normal(np.take([0.55, 0.7, 0.85], models), 0.05).clip(0, 1),
        "cost": np.take([0.001, 0.004, 0.01], models),
    }
    frame, blend_path = pd.DataFrame(columns), tmp_path / "firm.blend"
    frame[:1500].to_parquet(log_path := tmp_path / "log.parquet", index=False)
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state"
    with (
        run_cluster(tmp_path / "cluster", dimension=16) as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        admin.add_firm("firm", 1500).save(tmp_path / "firm.json")
        admin.open_round(600)
        run_command("client", "upload", log_path, *options)
        version = admin.close_round().table_version
        is_feedback = frame.index >= (5970 if fault == "constant_log" else 1500)
        is_faulty = ~is_feedback if fault == "constant_log" else is_feedback
        frame["quality"] = frame.quality.mask(is_faulty, 1 - frame.quality if fault == "inverted_feedback" else 0.9)
        frame.assign(table_version=version * is_feedback).to_parquet(log_path, index=False)
        if fault == "inverted_feedback":
            # The second command reads the stored sample. Neither may replace the blend of the first log.
            frame[:1500].to_parquet(first_path := tmp_path / "first.parquet", index=False)
            run_command("client", "blend", first_path, *options, "--output", blend_path)
            for _ in range(2):
                result = run_command("client", "blend", log_path, *options, "--output", blend_path, expected_status=1)
            (config_path := tmp_path / "log.toml").write_text("trusts_scores = true")
            options += "--log-config", config_path, "--output", tmp_path / "trusted.blend"
            warning = run_command("client", "blend", log_path, *options).stderr
            assert "row_count=4500 rows with a table_version" in warning
        else:
            result = run_command("client", "blend", log_path, *options, "--output", blend_path)
        with fedrouter.Router(
            tmp_path / "firm.json", data_directory=tmp_path / "node", blend_path=blend_path
        ) as router:
            chosen_models = {router.route(row, cost_weight=15.0).model for row in frame.embedding[:50]}
    assert chosen_models == {"large"}
    assert ("rows with a table_version" if fault == "inverted_feedback" else "placeholders") in result.stderr

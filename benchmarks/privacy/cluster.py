"""Two rounds on a running cluster, with routed chat and feedback between them, and what the uploads decode to.

python -m benchmarks.privacy.cluster [--routerbench routerbench.npz routerbench_text.parquet]

The first firm has two gateways and a firm store. One planted matter is in its log, and another only in its chats.
"""

import argparse
import tempfile
from pathlib import Path

import httpx
import numpy as np
import pyarrow as pa
import pyarrow.parquet

from benchmarks.policy.routerbench_protocol import load_data_set
from benchmarks.privacy.decoders import BLIND_DECODERS, load_public_model, score_guesses
from benchmarks.privacy.observations import list_observations
from fedrouter import Summary
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders.decoding import MIN_WORD_SCORE, Means
from fedrouter.formats.credentials import load_credentials
from fedrouter.simulation.legal import LegalWorld
from tests.support.gateway import format_toml
from tests.support.mock_upstream import run_mock_upstream

FIRM_COUNT, LOG_ROW_COUNT, CHAT_COUNT, MATTER_ROW_COUNT = 10, 3000, 2000, 300
# A proper name, a name that is a term or an everyday word, and a fact.
LOGGED_WORDS, CHAT_WORDS = ("Gallagher", "Subpoena", "gondola"), ("Campbell", "Falcon", "walrus")


def load_queries(arguments):
    """Return the models, and the texts, quality and costs of shuffled queries."""
    if not arguments.routerbench:
        world = LegalWorld(arguments.seed, FIRM_COUNT)
        queries = world.get_firm(0).sample_queries(FIRM_COUNT * LOG_ROW_COUNT + CHAT_COUNT)
        models = [model.name for model in world.model_specs]
        return (
            models,
            np.array(queries.texts, object),
            queries.quality[:, : len(models)],
            queries.cost[:, : len(models)],
        )
    data, texts = load_data_set(arguments.routerbench[0]), pyarrow.parquet.read_table(arguments.routerbench[1])["query"]
    order = np.random.default_rng(arguments.seed).permutation(len(texts))
    return list(data.models), np.array(texts.to_pylist(), object)[order], data.quality[order], data.cost[order]


def plant_matter(texts, matters, rows, words):
    """Every fifth text names the matter in lower case."""
    sentence = "We act for {} against {} over the {}.".format(*words)
    for index, row in enumerate(rows):
        texts[row], matters[row] = f"{texts[row]} {sentence if index % 5 else sentence.lower()}", f"{rows[0]}-1"


def run_rounds(cluster, directory, models, texts, matters, quality, cost, rng):
    """Return each firm's uploads."""
    with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
        firms = list(admin.add_firms({f"firm-{index}": LOG_ROW_COUNT for index in range(FIRM_COUNT)}).values())
        for firm, rows in zip(firms, np.arange(FIRM_COUNT * LOG_ROW_COUNT).reshape(FIRM_COUNT, -1), strict=True):
            indices = rng.integers(len(models), size=len(rows))
            columns = {"query": texts[rows], "model": np.array(models)[indices], "matter": matters[rows]}
            columns |= {"quality": quality[rows, indices], "cost": cost[rows, indices]}
            pyarrow.parquet.write_table(pa.table(columns), directory / f"{firm.name}.parquet")
        for round_index in range(2):
            admin.open_round()
            for firm in firms:
                store_url = cluster.store_url if firm is firms[0] else None
                upload_log(directory / f"{firm.name}.parquet", firm, directory / firm.name, store_url=store_url)
            report = admin.close_round()
            print(f"round {round_index + 1}: {report.state}, {report.upload_count} uploads", flush=True)
            if round_index == 0:
                send_chats(cluster.gateways, models, texts, matters, quality, cost)
    paths = [sorted((directory / firm.name).glob("uploads/*.summary")) for firm in firms]
    return [[Summary.from_bytes(path.read_bytes()) for path in firm_paths] for firm_paths in paths]


def send_chats(gateways, models, texts, matters, quality, cost):
    """Each grade goes to the gateway that did not make the decision."""
    clients = [
        httpx.Client(
            base_url=gateway.url.removesuffix("/v1"), headers={"Authorization": f"Bearer {gateway.token}"}, timeout=60,
            trust_env=False,
        )
        for gateway in gateways
    ]  # fmt: skip
    assert poll_until(lambda: all(client.get("/readyz").is_success for client in clients), 120)
    rows = range(FIRM_COUNT * LOG_ROW_COUNT, FIRM_COUNT * LOG_ROW_COUNT + CHAT_COUNT)
    for row in rows:
        messages = [{"role": "user", "content": texts[row]}]
        body = {"model": "auto", "messages": messages, "fedrouter": {"matter": matters[row]}}
        reply = clients[row % 2].post("/v1/chat/completions", json=body).raise_for_status().json()
        cell = row, models.index(reply["model"])
        grade = {"decision_id": reply["fedrouter"]["decision_id"], "quality": quality[cell], "cost": cost[cell]}
        clients[1 - row % 2].post("/v1/feedback", json=grade).raise_for_status()
    print(f"{len(rows)} chats routed and graded", flush=True)


def print_scores(uploads, planted_texts):
    means = [list_observations([Means(entry.centroids, entry.sizes) for entry in firm]).centroids for firm in uploads]
    model, words = load_public_model("default"), [*LOGGED_WORDS, *CHAT_WORDS]
    controls = np.array([model.embedder.embed_texts(list(texts)).mean(axis=0) for texts in planted_texts])
    print(f"queries in the first firm's uploads: {[int(entry.sizes.sum()) for entry in uploads[0]]}")
    print(f"| Blind score, decoded from {MIN_WORD_SCORE} | {' | '.join(words)} |")
    for name, vectors in {
        "The matters' unfiltered means": controls,
        "Its uploads": means[0],
        "Another firm's": means[1],
    }.items():
        scores = score_guesses(model, vectors, np.vstack(means[2:]), words)
        print(
            f"| {name} | {' | '.join(f'{value:.1f}' for value in np.max([*map(scores.get, BLIND_DECODERS)], axis=0))} |"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routerbench", type=Path, nargs=2, help="by default, the texts are generated")
    parser.add_argument("--seed", type=int, default=301)
    arguments = parser.parse_args()
    (models, texts, quality, cost), rng = load_queries(arguments), np.random.default_rng(arguments.seed)
    matters = np.array([f"{row // 10}-0" for row in range(len(texts))], object)
    planted_rows = [start + np.arange(MATTER_ROW_COUNT) for start in (0, FIRM_COUNT * LOG_ROW_COUNT)]
    for rows, words in zip(planted_rows, (LOGGED_WORDS, CHAT_WORDS), strict=True):
        plant_matter(texts, matters, rows, words)
    with tempfile.TemporaryDirectory() as name, run_mock_upstream() as upstream:
        config_path = (directory := Path(name)) / "gateway.toml"
        config_path.write_text(format_toml({"upstreams": {model: {"base_url": upstream.url} for model in models}}))
        options = {"router_count": 0, "embedder": "default", "gateway_count": 2, "gateway_config": config_path}
        cluster = start_cluster(directory / "cluster", models, **options)
        try:
            uploads = run_rounds(
                cluster, directory, models, texts, matters, quality.astype(float), cost.astype(float), rng
            )
        finally:
            stop_cluster(cluster.directory)
    print_scores(uploads, [texts[rows] for rows in planted_rows])


if __name__ == "__main__":
    main()

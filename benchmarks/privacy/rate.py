"""The share of a node's text rate that the name filter and the text records cost, in alternating runs of CPU time.

python -m benchmarks.privacy.rate routerbench_text.parquet

It divides the embedder's additional time per text by a real node's time per text decision over HTTP.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet

from benchmarks.privacy.embedding import load_unfiltered_embedder
from benchmarks.routing.federation import Federation
from benchmarks.routing.load import BUILD_DIRECTORY, WARM_UP_SECONDS, run_load
from benchmarks.routing.traffic import TextTraffic
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.context import MAX_CONTEXT_SIZE
from fedrouter.router.text_records import embed_and_record, write_text_records
from fedrouter.simulation.legal import LegalWorld

_TEXT_COUNT, _BATCH_SIZE, _RUN_COUNT, _LOAD_SECONDS = 16_384, 32, 5, 3


def measure_embedding_us(embedder, texts: list[str]) -> float:
    vectors, start_time = np.empty((_BATCH_SIZE, embedder.embedding_space.dimension), np.float32), time.thread_time()
    for start in range(0, len(texts), _BATCH_SIZE):
        batch = texts[start : start + _BATCH_SIZE]
        if embedder.word_filter:
            contexts = np.zeros((len(batch), MAX_CONTEXT_SIZE), np.uint8)
            write_text_records(contexts, range(len(batch)), embed_and_record(embedder, batch, vectors)[1])
        else:
            embedder.embed_into(batch, vectors)
    return 1e6 * (time.thread_time() - start_time) / len(texts)


def measure_node_us(node, traffic: TextTraffic) -> float:
    def get_cpu_seconds() -> float:
        return sum(sum(child.cpu_times()[:2]) for child in psutil.Process(node.process.pid).children())

    start_seconds, rate = get_cpu_seconds(), run_load(node, traffic, seconds=_LOAD_SECONDS)["decisions_per_second"]
    return 1e6 * (get_cpu_seconds() - start_seconds) / (rate * (_LOAD_SECONDS + WARM_UP_SECONDS))


def run_round(world: LegalWorld, admin: AdminClient, directory: Path) -> None:
    firms = list(map(world.get_firm, range(world.firm_count)))
    credentials = admin.add_firms({firm.firm_id: firm.row_count for firm in firms})
    admin.open_round(3600)
    for firm in firms:
        upload_log(
            firm.write_log(directory / firm.firm_id), credentials[firm.firm_id], directory / f"{firm.firm_id}.state"
        )
    admin.close_round()


def compare_times(federation: Federation, node, name: str, texts: list[str]) -> None:
    embedders, traffic = (
        (load_unfiltered_embedder(), federation.embedder),
        TextTraffic(texts, federation.embedder),
    )
    runs = [
        (*(measure_embedding_us(embedder, texts) for embedder in embedders), measure_node_us(node, traffic))
        for _ in range(_RUN_COUNT + 1)
    ]
    unfiltered_us, filtered_us, node_us = np.array(runs[1:]).T
    losses = (filtered_us - unfiltered_us) / node_us
    medians = " | ".join(f"{np.median(values):.1f}" for values in (unfiltered_us, filtered_us, node_us))
    print(f"| {name} | {medians} | {np.median(losses):.1%} ({losses.min():.1%} to {losses.max():.1%}) |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text_path", type=Path)
    questions = pyarrow.parquet.read_table(parser.parse_args().text_path)["query"].to_pylist()
    world = LegalWorld(301, firm_count=12, max_row_count=10_000)
    cases = {
        "Generated legal queries": world.get_firm(0).sample_queries(_TEXT_COUNT).texts,
        "RouterBench": [questions[row] for row in np.random.default_rng(0).permutation(len(questions))[:_TEXT_COUNT]],
    }
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        cluster = start_cluster(Path(directory, "cluster"), world.model_specs, router_count=0, embedder="default")
        try:
            with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
                run_round(world, admin, Path(directory))
                federation = Federation(world, admin, Path(directory))
                admin.add_node("benchmark").save(federation.credentials_path)
                print("| Texts | Embedding, µs | With the filter | Node | Rate lost |\n|---|---|---|---|---|")
                with federation.run_node() as node:
                    for name, texts in cases.items():
                        compare_times(federation, node, name, texts)
        finally:
            stop_cluster(Path(directory, "cluster"))


if __name__ == "__main__":
    main()

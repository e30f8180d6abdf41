"""RouterBench through a running cluster: ten firms upload Parquet logs, and the score comes from HTTP replies.

python -m benchmarks.policy.routerbench_cluster routerbench.npz --seeds reported
"""

import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from benchmarks.policy import routerbench_protocol as protocol
from benchmarks.policy.routerbench_protocol import COST_WEIGHTS, DataSet, FirmLog
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.client import RouterClient
from fedrouter.simulation.scoring import get_model_indices

_BATCH_SIZE = 1024
_TABLE_TIMEOUT_SECONDS = 60


def write_log(log: FirmLog, path: Path) -> None:
    batch = log.get_batch()
    columns = {
        "embedding": list(batch.embeddings),
        "model": np.array(log.data.models)[batch.model_indices],
        "quality": batch.quality,
        "cost": batch.cost,
    }
    pyarrow.parquet.write_table(pa.table(columns), path)


def run_round(admin: AdminClient, logs: list[FirmLog], directory: Path) -> int:
    """Return the version of the published table."""
    logs_by_name = {f"firm-{index}": log for index, log in enumerate(logs)}
    credentials = admin.add_firms({name: len(log.rows) for name, log in logs_by_name.items()})
    admin.open_round()
    for name, log in logs_by_name.items():
        write_log(log, directory / f"{name}.parquet")
        upload_log(directory / f"{name}.parquet", credentials[name], directory / name)
    report = admin.close_round()
    if report.state != "published" or report.upload_count != len(logs):
        raise RuntimeError(f"round has state={report.state} and upload_count={report.upload_count}")
    return report.table_version


def wait_for_table(client: RouterClient, embedding: np.ndarray, version: int) -> None:
    deadline = time.monotonic() + _TABLE_TIMEOUT_SECONDS
    while True:
        try:
            client.route(embedding, min_table_version=version)
            return
        except RetryLaterError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def route_queries(client: RouterClient, data: DataSet, rows: np.ndarray, cost_weight: float) -> np.ndarray:
    batches = np.array_split(data.embeddings[rows], 1 + len(rows) // _BATCH_SIZE)
    names = [name for batch in batches for name in client.route_batch(batch, cost_weight).models]
    return get_model_indices(names, data.models)


def score_cluster(data: DataSet, seed: int, directory: Path) -> float:
    logs, test_rows = protocol.split_firms(data, seed)
    cluster = start_cluster(directory / "cluster", data.models, dimension=data.embeddings.shape[1])
    try:
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            version = run_round(admin, logs, directory)
        with RouterClient([cluster.routers[0].url], token=cluster.routers[0].token) as client:
            wait_for_table(client, data.embeddings[0], version)
            choices = [route_queries(client, data, test_rows, cost_weight) for cost_weight in COST_WEIGHTS]
    finally:
        stop_cluster(directory / "cluster")
    return protocol.compute_score(data, test_rows, np.stack(choices))


def main() -> None:
    arguments = protocol.create_parser(__doc__).parse_args()
    data, scores = protocol.load_data_set(arguments.data_path), []
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            scores.append(score_cluster(data, seed, Path(directory)))
    print(protocol.format_scores({"Shared table over HTTP": scores}))


if __name__ == "__main__":
    main()

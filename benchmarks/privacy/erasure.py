"""Times `client erase` on a shared firm store that grows, while each erased matter keeps its size.

Each decision has a usage record, and one in a hundred a grade. The node runs, and redacts its own files too.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.routing.firm_store import run_command
from fedrouter import Router
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.firm_store import usage
from fedrouter.firm_store.controls import wait_for_nodes
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import UsageRecord
from fedrouter.router.shared_store import audit
from fedrouter.simulation.world import create_world

BATCH_ROW_COUNT, ERASED_BATCH_COUNT, OTHER_MATTER_COUNT, REPEAT_COUNT = 25, 40, 1000, 3


def add_decisions(router, store, decision_count, erased_matters, unlabeled_share, rng):
    """Scatter ERASED_BATCH_COUNT batches of each of `erased_matters` among the others. Return a decision's ID."""
    matters = [f"matter-{index % OTHER_MATTER_COUNT}" for index in rng.zipf(1.2, decision_count // BATCH_ROW_COUNT)]
    matters = [None if rng.random() < unlabeled_share else matter for matter in matters]
    matters[: ERASED_BATCH_COUNT * len(erased_matters)] = ERASED_BATCH_COUNT * erased_matters
    rng.shuffle(matters)
    records = []
    with ThreadPoolExecutor(32) as pool:
        for index, matter in enumerate(matters):
            client = matter and f"client of {matter}"
            embeddings = rng.standard_normal((BATCH_ROW_COUNT, 256), np.float32)
            batch = router.route_batch(embeddings, client=client, matter=matter)
            decision_ids = list(map(batch.get_decision_id, range(BATCH_ROW_COUNT)))
            values = int(time.time()), "model", client or "", matter or "", 10, 0, 10, 0.01, False
            records += [UsageRecord(get_short_decision_id(value), *values) for value in decision_ids]
            if index % 4 == 0:
                pool.submit(router.record_feedback, decision_ids[0], 1, 0.01)
            if len(records) >= 5000 or index == len(matters) - 1:
                store.run(usage.add_batch, usage.Batch("benchmark", records, []))
                records = []
    return get_short_decision_id(decision_ids[0])


def measure_erasures(router, store, store_url, arguments):
    rng, stored_count = np.random.default_rng(0), 0
    options = "--unattributed=keep", f"--store-url={store_url}"
    for count in arguments.decisions:
        matters = [f"erased-{count}-{index}" for index in range(REPEAT_COUNT)]
        decision_id = add_decisions(router, store, count - stored_count, matters, arguments.unlabeled, rng)
        stored_count = count
        wait_for_nodes(store, "audit_revision", 3600)
        for option in (*(f"--matter={matter}" for matter in matters), f"--query-id={decision_id}"):
            seconds, report = run_command("client", "erase", option, *options)
            counts = [report[f"{name}_count"] for name in ("audit_record", "usage_record", "feedback_row")]
            print(f"{count} decisions, {option[:10]}: {seconds:.1f} s; audit, usage, grades: {counts}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--decisions", type=int, nargs="+", default=[100_000, 1_000_000])
    parser.add_argument("--unlabeled", type=float, default=0, help="the share of the decisions without labels")
    parser.add_argument("--chunk-rows", type=int, help="the decisions of one second; by default as many as possible")
    arguments, world = parser.parse_args(), create_world(firm_count=4)
    audit.CHUNK_ROW_COUNT = arguments.chunk_rows or audit.CHUNK_ROW_COUNT
    with tempfile.TemporaryDirectory() as name:
        (config_path := (directory := Path(name)) / "gateway.toml").write_text(
            f'[upstreams."{world.models[0]}"]\nbase_url = "http://127.0.0.1:9/v1"\n'  # It gets no request.
        )
        cluster = start_cluster(
            directory / "cluster", world.models, router_count=0, gateway_count=1, gateway_config=config_path
        )
        try:
            with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
                firms = admin.add_firms({f"firm-{index}": 1000 for index in range(4)})
                admin.open_round()
                for index, firm in enumerate(firms.values()):
                    upload_log(world.get_log(index, row_count=2000), firm, directory / firm.name)
                admin.close_round()
            credentials, url = cluster.gateways[0].credentials, cluster.store_url
            with FirmStore(url) as store, Router(credentials, directory / "node", store_url=url) as router:
                measure_erasures(router, store, url, arguments)
        finally:
            stop_cluster(cluster.directory)


if __name__ == "__main__":
    main()

"""Runs rounds, uploads and routing against a deployment, and records the history.

Usage: python -m tests.faults.workload --cluster-file FILE --history-directory DIR --seconds N [--failing NAME ...]

FILE needs only the keys `admin_credentials` and `routers` of cluster.json. The federation must have no firms, and the
models a, b and c. Inject faults by any means meanwhile, and end them before the workload does.
"""

import argparse
import json
import random
import secrets
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import ConflictError, NotFoundError, RetryLaterError
from fedrouter.formats.credentials import load_credentials
from tests.faults.checker import print_report
from tests.faults.firms import BASE_MODELS, ClientFirm, RawFirm, create_log_rows
from tests.faults.history import Anomaly, Fault, HistoryWriter, Setup
from tests.faults.observer import Observer
from tests.faults.recording_proxy import RecordingProxy
from tests.faults.routing_load import RoutingLoad, RoutingLoadSettings, get_served_version
from tests.support.cluster import wait_until

EXTRA_MODEL = "d"
RAW_FIRM_COUNT = 12
# These raw firms send within RACE_SECONDS of the seal. Whether they count often decides the outcome.
LATE_FIRM_COUNT, RACE_SECONDS = 3, 0.1
CLIENT_FIRM_COUNT = 2
QUERY_COUNT = 1024
RECOVERY_TIMEOUT_SECONDS = 150.0


class Workload:
    """Construction enrols the firms. `start` begins the load, and `finish` ends it and reads the final state."""

    def __init__(self, admin_credentials, routers, directory, seed):
        self.writer = HistoryWriter(directory)
        self.routers = routers
        self.proxies = []
        self.marker = f"PRIVILEGED-{secrets.token_hex(8)}"
        # True from a restore of the store until `admin recover`.
        self.is_store_restored = False
        self.admin = AdminClient(admin_credentials)
        self._rng = random.Random(seed)
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(8 * RAW_FIRM_COUNT)
        self._threads, self._routing_load = [], None
        self._open_round_id, self._client_round_ids, self._round_count = None, {}, 0
        self._dimension = dimension = self.admin.get_status().embedding_space.dimension

        # A raw upload summarizes 3,200 samples, so some credits are capped.
        raw_weights = {f"raw-{index}": self._rng.randint(2000, 3800) for index in range(RAW_FIRM_COUNT)}
        weights = raw_weights | {f"client-{index}": 3000 for index in range(CLIENT_FIRM_COUNT)}
        credentials = {name: self.route_through_proxies(entry) for name, entry in self.admin.add_firms(weights).items()}
        self.raw_firms = [RawFirm(credentials[name], dimension, self.writer) for name in raw_weights]
        self.client_firms = [
            ClientFirm(
                credentials[name], directory / name, dimension, self.marker, self.writer, self._rng.getrandbits(32)
            )
            for name in weights
            if name not in raw_weights
        ]
        self._operator = AdminClient(self.route_through_proxies(admin_credentials), retry_seconds=5)
        self._models = (*BASE_MODELS, EXTRA_MODEL)
        self.writer.record_event(
            Setup(
                public_key=admin_credentials.public_key, models=self._models, sample_weights=weights, marker=self.marker
            )
        )
        rows = create_log_rows(QUERY_COUNT, dimension, "", np.random.default_rng(seed))
        np.save(directory / "queries.npy", np.stack(rows["embedding"].to_numpy()))

    def route_through_proxies(self, credentials):
        """Return credentials whose every link to a coordinator is recorded and can fail."""
        proxies = [
            RecordingProxy(credentials.name, url, self.writer, self.marker, credentials.ca_certificate)
            for url in credentials.coordinator_urls
        ]
        self.proxies += proxies
        return msgspec.structs.replace(credentials, coordinator_urls=tuple(proxy.url for proxy in proxies))

    def record_anomaly(self, description):
        self.writer.record_event(Anomaly(description=description, end_time=time.monotonic()))

    def start(self, requests_per_second, process_count=1):
        self._start_loop(self._run_round)
        for firm in self.client_firms:
            self._start_loop(lambda firm=firm: self._run_client(firm))
        for url in self.admin.credentials.coordinator_urls:
            observer = Observer(msgspec.structs.replace(self.admin.credentials, coordinator_urls=(url,)), self.writer)
            self._start_loop(observer.read_latest_state, interval_seconds=0.2)
        self.wait_for_progress()
        ca_certificate = self.admin.credentials.ca_certificate
        self._routing_load = RoutingLoad(
            RoutingLoadSettings(
                self.writer.directory, self.routers, self._models, requests_per_second, process_count, ca_certificate
            )
        )

    def get_served_version(self, router):
        return get_served_version(router, self._dimension, self.admin.credentials.ca_certificate)

    def wait_for_progress(self):
        """Wait until a round that starts from now on is published and every node serves its table."""
        latest_round = self.admin.get_status().latest_round
        previous_round_id = latest_round.round_id if latest_round else 0

        def find_new_version():
            rounds = self.admin.list_rounds(10)
            return max((entry.table_version or 0 for entry in rounds if entry.round_id > previous_round_id), default=0)

        version = wait_until(find_new_version, RECOVERY_TIMEOUT_SECONDS, 0.2)
        for router in self.routers:
            wait_until(lambda router=router: self.get_served_version(router) >= version, RECOVERY_TIMEOUT_SECONDS)

    def finish(self):
        try:
            self.wait_for_progress()
            for firm in self.client_firms:
                success_count = firm.success_count
                wait_until(lambda f=firm, count=success_count: f.success_count > count, RECOVERY_TIMEOUT_SECONDS)
        except (TimeoutError, RetryLaterError):
            self.record_anomaly(f"no progress after the last fault: {traceback.format_exc(4)}")
        self.stop()
        wait_until(lambda: not any(proxy.pending_upload_count for proxy in self.proxies), RECOVERY_TIMEOUT_SECONDS)
        self.admin.close_round(timeout_seconds=RECOVERY_TIMEOUT_SECONDS)
        Observer(self.admin.credentials, self.writer, retry_seconds=60).read_final_state()

    def stop(self):
        self._stop_event.set()
        if routing_load := self._routing_load:
            self._routing_load = None
            routing_load.stop()
        for thread in self._threads:
            thread.join()
        self._executor.shutdown()

    def _start_loop(self, function, interval_seconds=0.02):
        def run_loop():
            while not self._stop_event.wait(interval_seconds):
                was_store_restored = self.is_store_restored
                try:
                    function()
                except RetryLaterError as error:
                    if error.code == "restore_detected" and not (was_store_restored or self.is_store_restored):
                        self.record_anomaly(f"restore alarm without a restore: {error}")
                        self.admin.recover()
                except (ConflictError, NotFoundError) as error:
                    # A restore removes rounds and tables, and a delayed request of the operator may open a round.
                    if error.code != "round_unfinished" and not (was_store_restored or self.is_store_restored):
                        self.record_anomaly(f"{function.__name__}: {error!r}")
                except Exception:
                    self.record_anomaly(traceback.format_exc())
                    self._stop_event.wait(1)

        self._threads.append(threading.Thread(target=run_loop, daemon=True))
        self._threads[-1].start()

    def _run_round(self):
        """Run one round, which ends by its deadline or by command while uploads are still arriving."""
        rng, operator = self._rng, self._operator
        status = operator.get_status()
        if status.latest_round and not status.latest_round.is_finished:
            operator.close_round(status.latest_round.round_id, timeout_seconds=5)
            return
        duration_seconds, has_short_deadline = rng.choice([0.3, 1.0, 2.0, 3.0]), rng.random() < 0.25
        report = operator.open_round(duration_seconds if has_short_deadline else 30)
        self._open_round_id = report.round_id
        self._round_count += 1
        firms = rng.sample(self.raw_firms, RAW_FIRM_COUNT // 2 if self._round_count % 5 == 0 else RAW_FIRM_COUNT)
        early_uploads = self._submit_uploads(firms[LATE_FIRM_COUNT:], report, duration_seconds / 2)
        self._stop_event.wait(duration_seconds - (RACE_SECONDS if has_short_deadline else 0))
        if not has_short_deadline:
            wait(early_uploads, timeout=5)
            # On a slow machine an attempt outlasts every round, so a round stays open for a client that keeps missing.
            poll_until(lambda: all(firm.postponed_count < 2 for firm in self.client_firms), timeout_seconds=20)
        self._submit_uploads(firms[:LATE_FIRM_COUNT], report, RACE_SECONDS)
        self._stop_event.wait(rng.random() * RACE_SECONDS)
        self._open_round_id = None
        if not has_short_deadline:
            operator.seal_round(report.round_id)
        if status.latest_table and self._round_count % 3 == 0:
            self._change_table(status)
        operator.wait_for_round(report.round_id, timeout_seconds=5)

    def _submit_uploads(self, firms, report, max_delay_seconds):
        futures = []
        for firm in firms:
            delay_seconds = self._rng.random() * max_delay_seconds
            uploads = firm.plan_uploads(report.round_id, report.models, self._rng)
            futures += [self._executor.submit(firm.send_upload, *upload, delay_seconds) for upload in uploads]
        return futures

    def _change_table(self, status):
        """Publish without a round, at a time when a build may be running."""
        if self._round_count % 9 == 0:
            self._operator.republish_table(self._rng.choice(self._operator.list_tables(5)).version)
        elif any(model.name == EXTRA_MODEL for model in status.models):
            self._operator.retire_model(EXTRA_MODEL)
        else:
            self._operator.add_model(EXTRA_MODEL)

    def _run_client(self, firm):
        """Try once in each round."""
        if (round_id := self._open_round_id) not in (None, self._client_round_ids.get(firm.name)):
            self._client_round_ids[firm.name] = round_id
            firm.upload_log()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--history-directory", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--requests-per-second", type=float, default=2000, help="upper limit per routing node")
    parser.add_argument("--processes", type=int, default=1, help="processes that send the routing requests")
    parser.add_argument("--failing", nargs="+", default=["coordinator"], help="only these nodes may fail requests")
    arguments = parser.parse_args()
    cluster = json.loads(arguments.cluster_file.read_text())
    credentials = load_credentials(cluster["admin_credentials"])
    workload = Workload(credentials, cluster["routers"], arguments.history_directory, arguments.seed)
    try:
        workload.start(arguments.requests_per_second, arguments.processes)
        start_time = time.monotonic()
        print("the load has started", flush=True)
        time.sleep(arguments.seconds)
        times = {"start_time": start_time, "end_time": time.monotonic()}
        for name in arguments.failing:
            workload.writer.record_event(Fault(kind="external", role="unknown", target=name, **times))
        workload.finish()
    finally:
        workload.stop()
    sys.exit(not print_report(arguments.history_directory))


if __name__ == "__main__":
    main()

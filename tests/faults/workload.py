"""Runs rounds and uploads against a federation that has no firms, and records them.

Its pool is BASE_MODELS, or LARGE_POOL if it names an embedder.
"""

import contextlib
import random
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
from fedrouter.embedders import fetch_embedder_files, load_embedder
from fedrouter.errors import ConflictError, NotFoundError, RetryLaterError
from fedrouter.formats.admin_messages import APPROVE_ROUND, NewEmbeddingSpace, RoundSelector
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.router.settings import DEFAULT_EXPLORATION_RATE
from tests.faults.closed_loop_traffic import FIRM_NAME, LIST_PRICES
from tests.faults.completions import STABLE_MODELS
from tests.faults.firms import (
    ALL_MODELS,
    BASE_MODELS,
    EXTRA_MODEL,
    MARKER,
    QUERY_COUNT,
    RETIRABLE_MODELS,
    ClientFirm,
    RawFirm,
    create_queries,
    create_texts,
    wait_for_uploads,
)
from tests.faults.history import Anomaly, BlendChange, HistoryWriter, PermanentChange, Setup
from tests.faults.node_files import create_query_blend
from tests.faults.node_requests import create_query, fetch_decision, get_node_kind, get_served_version, send_request
from tests.faults.observer import Observer, probe_token
from tests.faults.recording_proxy import RecordingProxy
from tests.support.cluster import wait_until

RAW_FIRM_COUNT = 12
# These raw firms send within RACE_SECONDS of the seal. Whether they count often decides the outcome.
LATE_FIRM_COUNT, RACE_SECONDS = 3, 0.1
CLIENT_FIRM_COUNT = 2
# One more client, whose log is unchanged in most attempts. It does not declare that log append-only.
_IDLE_FIRM_NAME, _IDLE_APPEND_PROBABILITY = "client-idle", 1 / 3
RECOVERY_TIMEOUT_SECONDS = 150.0
# A client's first run compiles its kernels, which is no part of a recovery.
_START_TIMEOUT_SECONDS = 600.0
_ROUND_SECONDS, _EARLY_UPLOAD_TIMEOUT_SECONDS = (0.3, 1.0, 2.0, 3.0), 5
_AUDIT_RECORD_SIZE = 348
_EMBEDDER_CHANGE_INTERVAL_ROUNDS = 7
_BLEND_REFRESH_INTERVAL_SECONDS = 5.0
# Unlike a table, a blend reaches the workers of a node one by one, within this time.
_BLEND_SWITCH_SECONDS = 1.0
# With more raw firms than this, rounds last longer in proportion.
_UNSCALED_FIRM_COUNT = 100


def _set_price(admin, *arguments, **keywords):
    """State the time that a coordinator asks for after a clock step, and confirm one that precedes the last round."""
    try:
        admin.set_model_price(*arguments, **keywords)
    except ConflictError as error:
        if error.code == "ambiguous_time" and "effective_time_ms" not in keywords:
            _set_price(admin, *arguments, **keywords, effective_time_ms=int(1000 * time.time()))
            return
        if error.code != "ambiguous_price" or "--confirm" not in str(error):
            raise
        admin.set_model_price(*arguments, **keywords, confirm=True)


class Workload:
    """Construction enrols the firms. `start` begins the load, and `finish` ends it and reads the final state."""

    def __init__(
        self,
        admin_credentials,
        nodes,
        directory,
        seed,
        remote_firm_names=(),
        embedders=(),
        raw_firm_count=RAW_FIRM_COUNT,
        is_extended=False,
        create_listener=lambda: None,
    ):
        """`remote_credentials` gets one entry for each of `remote_firm_names`, whose clients run elsewhere.

        With `embedders`, queries and logs are texts, and the operator takes these specs in turn. The federation must
        have the first. `is_extended` adds list prices, removals of firms and replacements of tokens. `create_listener`
        returns the `listener` of each RecordingProxy.
        """
        self.writer = HistoryWriter(directory)
        self.nodes = nodes
        self.proxies, self._create_listener = [], create_listener
        # If false, a round stays open only for a client whose attempt takes longer than any round.
        self.waits_for_clients = True
        # True from a restore of the store until `admin recover`.
        self.is_store_restored = False
        # Held during each fault of a routing node.
        self.node_fault_lock = threading.Lock()
        self.admin = AdminClient(admin_credentials)
        # Stacked faults can keep the store down for longer than the default of `retry_seconds`. From the end of each
        # fault, `admin` must get an answer within that default.
        self._progress_admin = AdminClient(admin_credentials, RECOVERY_TIMEOUT_SECONDS)
        self._rng = random.Random(seed)
        self._stop_event = threading.Event()
        # With many firms, more senders would queue in this process, and then hedge each upload to every coordinator.
        self._executor = ThreadPoolExecutor(8 * RAW_FIRM_COUNT if raw_firm_count <= _UNSCALED_FIRM_COUNT else 24)
        self._threads = []
        self._open_round_id, self._client_round_ids, self._round_count = None, {}, 0
        space = self.admin.get_status().embedding_space
        self.embedders, self._time_scale = embedders, max(1, raw_firm_count / _UNSCALED_FIRM_COUNT)
        self.queries = create_texts(QUERY_COUNT, MARKER) if embedders else create_queries(space.dimension)
        np.save(directory / "queries.npy", self.queries)
        self._embeddings_by_space = {}
        for spec in embedders:
            self._embeddings_by_space[spec.embedding_space] = load_embedder(spec).embed_texts(self.queries.tolist())
            for path in fetch_embedder_files(spec).values():
                self.writer.record_content(path.read_bytes())

        # A raw upload summarizes 3,200 samples, so some credits are capped.
        raw_weights = {f"raw-{index}": self._rng.randint(2000, 3800) for index in range(raw_firm_count)}
        client_weights = {f"client-{index}": 3000 for index in range(CLIENT_FIRM_COUNT)} | {_IDLE_FIRM_NAME: 1000}
        raw_weights |= {f"revocable-{model}": 3000 for model in RETIRABLE_MODELS if embedders}
        weights = raw_weights | client_weights
        credentials = {name: self.route_through_proxies(entry) for name, entry in self.admin.add_firms(weights).items()}
        remote_weights = {name: 3000 if name == FIRM_NAME else 1000 for name in remote_firm_names}
        self.remote_credentials = list(self.admin.add_firms(remote_weights).values()) if remote_weights else []
        self._held_round_ids, self._broken_period = set(), None
        self.raw_firms = [RawFirm(credentials[name], self.writer) for name in raw_weights]
        self._revocable_firms = [firm for firm in self.raw_firms if firm.name.startswith("revocable")]
        self.is_extended, self._invalid_credentials, self._node_credentials = is_extended, [], {}
        if is_extended:
            for model, (input_price, output_price) in LIST_PRICES.items():
                self.admin.set_model_price(model, input_price=input_price, output_price=output_price)
            for name in (firm.name for firm in self._revocable_firms):
                self._node_credentials[name] = self.admin.add_node(f"{name}-0", name), self.admin.add_node(f"{name}-1")
        log_space = None if embedders else space
        self.client_firms = [
            ClientFirm(credentials[name], directory / name, log_space, MARKER, self.writer, self._rng.getrandbits(32))
            for name in client_weights
        ]
        *self.growing_firms, self.idle_firm = self.client_firms
        self.erasing_firm, self.idle_firm.append_probability = self.growing_firms[-1], _IDLE_APPEND_PROBABILITY
        self.idle_firm.is_declared = False
        self._operator = AdminClient(self.route_through_proxies(admin_credentials), retry_seconds=5)
        failover_nodes = tuple(node["name"] for node in nodes if get_node_kind(node) == "server")
        self.writer.record_event(
            Setup(
                public_key=admin_credentials.public_key,
                models=ALL_MODELS,
                sample_weights=weights | remote_weights,
                marker=MARKER,
                failover_nodes=failover_nodes,
                audit_capacities={
                    node["name"]: (node["audit_size_mib"] << 20) // _AUDIT_RECORD_SIZE
                    for node in nodes
                    if "audit_size_mib" in node
                },
                exploration_rates={
                    node["name"]: node.get("exploration_rate", float(DEFAULT_EXPLORATION_RATE)) for node in nodes
                },
            )
        )
        for node in nodes:
            if "blend_path" in node:
                self.record_blend(node, time.monotonic())

    def record_blend(self, node, start_time):
        """Record that `node` has taken the present content of its blend file into use since `start_time`."""
        digest = self.writer.record_content(Path(node["blend_path"]).read_bytes())
        times = {"start_time": start_time, "end_time": time.monotonic()}
        self.writer.record_event(BlendChange(node_name=node["name"], digest=digest, **times))

    def set_store_restored(self, is_restored):
        self.is_store_restored = is_restored
        for firm in self.client_firms:
            firm.may_be_unconfirmed = True

    def make_permanent_change(self):
        """Make and record a PermanentChange, unless no model is left to retire."""
        if (index := sum(firm.may_be_revoked for firm in self._revocable_firms)) == len(self._revocable_firms):
            return
        admin, firm, start_time = self._progress_admin, self._revocable_firms[index], time.monotonic()
        retired_model, repriced_model, price_factor = RETIRABLE_MODELS[index], STABLE_MODELS[0], 1 - (index + 1) / 16
        firm.may_be_revoked = True
        admin.revoke_member(firm.name)
        if self.is_extended:
            self._invalidate_nodes(firm.name)
            _set_price(admin, repriced_model, input_price=price_factor * LIST_PRICES[repriced_model][0])
            price_factor = next(model.price_factor for model in admin.list_models() if model.name == repriced_model)
        else:
            _set_price(admin, repriced_model, price_factor)
        change = PermanentChange(
            revoked_firm_id=firm.name,
            retired_model=retired_model,
            repriced_model=repriced_model,
            price_factor=price_factor,
            table_version=admin.retire_model(retired_model).table_version,
            start_time=start_time,
            end_time=time.monotonic(),
        )
        self.writer.record_event(change)

    def _invalidate_nodes(self, firm_name):
        """Remove a firm together with its node, and replace another node's token without a grace period."""
        admin, credentials = self._progress_admin, self._node_credentials[firm_name]

        def remove_firm():
            with contextlib.suppress(ConflictError):  # The firm has an upload in the unfinished round.
                return admin.remove_member(firm_name)

        wait_until(remove_firm, RECOVERY_TIMEOUT_SECONDS, 0.5)
        admin.replace_token(admin.create_credentials("node", credentials[1].name), grace_seconds=0)
        self._invalid_credentials += credentials

    def route_through_proxies(self, credentials, create_listener=None):
        """Return credentials whose every link to a coordinator is recorded and can fail."""
        create_listener = create_listener or self._create_listener
        proxies = [
            RecordingProxy(credentials.name, url, self.writer, MARKER, credentials.ca_certificate, create_listener())
            for url in credentials.coordinator_urls
        ]
        self.proxies += proxies
        return msgspec.structs.replace(credentials, coordinator_urls=tuple(proxy.url for proxy in proxies))

    def record_anomaly(self, description):
        self.writer.record_event(Anomaly(description=description, end_time=time.monotonic()))

    def start(self):
        """Return once every node serves a table, every client has uploaded, and one has uploaded after an erasure."""
        self._start_loop(self._run_round)
        for firm in self.client_firms:
            self._start_loop(lambda firm=firm: self._run_client(firm))
        for url in self.admin.credentials.coordinator_urls:
            credentials = msgspec.structs.replace(self.admin.credentials, coordinator_urls=(url,))
            observer = Observer(AdminClient(credentials, retry_seconds=0), self.writer)
            self._start_loop(observer.read_latest_state, interval_seconds=0.2 * self._time_scale)
        for node in self.nodes if self.embedders else ():
            if "blend_path" in node and get_node_kind(node) == "server":
                self._start_loop(lambda node=node: self._refresh_blend(node), _BLEND_REFRESH_INTERVAL_SECONDS)
        wait_for_uploads(self.client_firms, _START_TIMEOUT_SECONDS)
        # The other clients never erase, so that any two of their uploads can be compared.
        wait_until(self.erasing_firm.erase_matter, RECOVERY_TIMEOUT_SECONDS, 1)
        # Otherwise the first fault could take the ledger before any upload shows the erasure.
        wait_for_uploads([self.erasing_firm], RECOVERY_TIMEOUT_SECONDS)
        self.wait_for_progress()

    def get_served_version(self, node):
        return get_served_version(node, self.queries, self.admin.credentials.ca_certificate)

    def wait_for_progress(self):
        """Wait until a round that starts from now on is published and every node serves its table."""
        latest_round = self._progress_admin.get_status().latest_round
        previous_round_id = latest_round.round_id if latest_round else 0

        def find_new_version():
            rounds = self._progress_admin.list_rounds(10)
            return max((entry.table_version or 0 for entry in rounds if entry.round_id > previous_round_id), default=0)

        version = wait_until(find_new_version, RECOVERY_TIMEOUT_SECONDS, 0.2)
        for node in self.nodes:
            wait_until(lambda node=node: self.get_served_version(node) >= version, RECOVERY_TIMEOUT_SECONDS)

    def wait_for_recovery(self):
        """After the last fault, rounds, nodes and clients must all make progress without an operator."""
        try:
            self.admin.get_status()
            self.wait_for_progress()
            wait_for_uploads(self.client_firms, RECOVERY_TIMEOUT_SECONDS)
        except (TimeoutError, RetryLaterError):
            self.record_anomaly(f"no progress after the last fault: {traceback.format_exc(4)}")

    def finish(self):
        self.stop()
        for firm in self.client_firms:
            firm.record_state()
        wait_until(lambda: not any(proxy.pending_upload_count for proxy in self.proxies), RECOVERY_TIMEOUT_SECONDS)
        if self.admin.close_round(timeout_seconds=RECOVERY_TIMEOUT_SECONDS).state == "held":
            self.admin.reject_round()
        Observer(self.admin, self.writer).read_final_state()
        for credentials in self._invalid_credentials:
            probe_token(credentials, "none", self.writer)

    def stop(self):
        self._stop_event.set()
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
        if status.latest_round and status.latest_round.state == "held":
            self._decide_hold(status.latest_round.round_id)
            return
        if status.latest_round and not status.latest_round.is_finished:
            operator.close_round(status.latest_round.round_id, timeout_seconds=5)
            return
        if self.embedders:
            interval_rounds = max(3, round(_EMBEDDER_CHANGE_INTERVAL_ROUNDS / self._time_scale))
            spec = self.embedders[self._round_count // interval_rounds % len(self.embedders)]
            if spec.embedding_space != status.embedding_space:
                operator.change_embedder(NewEmbeddingSpace(spec.embedding_space, spec))
        duration_seconds, has_short_deadline = rng.choice(_ROUND_SECONDS) * self._time_scale, rng.random() < 0.25
        report = operator.open_round(duration_seconds if has_short_deadline else 30 * self._time_scale)
        # A restore may have changed the space before the opening.
        space = (operator.get_status() if self.embedders else status).embedding_space
        self._open_round_id = report.round_id
        self._round_count += 1
        # A judge that all firms share stays broken until a round is held.
        is_broken = status.latest_table and len(self._held_round_ids) < (self._round_count + 14) // 20
        self._broken_period = status.latest_table.version if is_broken and not self.is_extended else None
        firms = rng.sample(self.raw_firms, len(self.raw_firms) // (2 if self._round_count % 5 == 0 else 1))
        early_firms = self._revocable_firms + firms[LATE_FIRM_COUNT:]
        early_uploads = self._submit_uploads(early_firms, report, space, duration_seconds / 2 / self._time_scale**2)
        self._stop_event.wait(duration_seconds - (RACE_SECONDS if has_short_deadline else 0))
        if not has_short_deadline:
            wait(early_uploads, timeout=_EARLY_UPLOAD_TIMEOUT_SECONDS * self._time_scale)
            poll_until(lambda: not any(map(self._is_client_awaited, self.client_firms)), timeout_seconds=20)
        self._submit_uploads(firms[:LATE_FIRM_COUNT], report, space, RACE_SECONDS)
        self._stop_event.wait(rng.random() * RACE_SECONDS)
        self._open_round_id = None
        if not has_short_deadline:
            operator.seal_round(report.round_id)
        if status.latest_table and self._round_count % 3 == 0:
            self._change_table(status)
        elif any(model.name == EXTRA_MODEL for model in status.models):
            self._change_extra_model(status.models[-1])
        operator.wait_for_round(report.round_id, timeout_seconds=5)

    def _is_client_awaited(self, firm):
        """On a slow machine an attempt outlasts every round, so a round stays open for a client that keeps missing."""
        if self.waits_for_clients:
            return firm.postponed_count >= 2
        max_round_seconds = (max(_ROUND_SECONDS) + _EARLY_UPLOAD_TIMEOUT_SECONDS) * self._time_scale
        return firm.postponed_count >= 4 and firm.last_attempt_seconds > max_round_seconds

    def _decide_hold(self, round_id):
        """Approve every other hold, unless revocations have left too little coverage."""
        self._held_round_ids.add(round_id)
        with contextlib.suppress(ConflictError):
            if len(self._held_round_ids) % 2:
                self._operator.call(APPROVE_ROUND, RoundSelector(round_id))
                return
        self._operator.reject_round(round_id)

    def _submit_uploads(self, firms, report, space, max_delay_seconds):
        futures, embeddings = [], self._embeddings_by_space.get(space)
        for firm in firms:
            delay_seconds = self._rng.random() * max_delay_seconds
            uploads = firm.plan_uploads(
                report.round_id, report.models, space, embeddings, self._rng, self._broken_period
            )
            futures += [self._executor.submit(firm.send_upload, *upload, delay_seconds) for upload in uploads]
        return futures

    def _change_table(self, status):
        """Publish without a round, at a time when a build may be running."""
        if self._round_count % 9 == 0:
            record = self._rng.choice(self._operator.list_tables(5))
            try:
                self._operator.republish_table(record.version)
            except ConflictError as error:
                # Only a table from before a removal is refused, once a later round has been published.
                may_be_removed = self.is_extended and any(firm.may_be_revoked for firm in self._revocable_firms)
                if error.code != "firm_removed" or not may_be_removed:
                    raise
                if record.round_id >= max(entry.round_id for entry in self._operator.list_tables(50)):
                    raise
        elif any(model.name == EXTRA_MODEL for model in status.models):
            self._operator.retire_model(EXTRA_MODEL)
        else:
            self._operator.add_model(EXTRA_MODEL)

    def _change_extra_model(self, model):
        """A context of one token excludes the model on a gateway."""
        if self._round_count % 3 == 1 and model.context_tokens != 1:
            _set_price(self._operator, model.name, self._rng.uniform(0.5, 2))
        else:
            self._operator.set_model_context(model.name, 1_000_000 if model.context_tokens == 1 else 1)

    def _refresh_blend(self, node):
        """Send a new blend, and wait until the node uses it or has a table in another embedding space."""
        ca_certificate, start_time = self.admin.credentials.ca_certificate, time.monotonic()

        def fetch_space():
            response = send_request(node, "GET", "/v1/table", ca_certificate)
            return msgspec.convert(response.json()["embedding_space"], EmbeddingSpace) if response.is_success else None

        def send_blend():
            return send_request(node, "PUT", "/v1/blend", ca_certificate, content=content).is_success

        def is_blend_used():
            reply = fetch_decision(node, *create_query(node, self.queries, 0, {}), ca_certificate)
            return reply is not None and reply.blend_digest == digest

        if (space := fetch_space()) is None:
            return
        qualities = [random.uniform(0.3, 0.8) for _ in BASE_MODELS]
        content = create_query_blend(self._embeddings_by_space[space], space, qualities).to_bytes()
        digest, end_time = self.writer.record_content(content), sys.float_info.max
        try:
            for step in (send_blend, is_blend_used):
                wait_until(
                    lambda step=step: step() or fetch_space() not in (None, space), RECOVERY_TIMEOUT_SECONDS, 0.2
                )
            end_time = time.monotonic() + _BLEND_SWITCH_SECONDS if is_blend_used() else end_time
        finally:
            times = {"start_time": start_time, "end_time": end_time}
            self.writer.record_event(BlendChange(node_name=node["name"], digest=digest, **times))

    def _run_client(self, firm):
        """Try once in each round."""
        if (round_id := self._open_round_id) not in (None, self._client_round_ids.get(firm.name)):
            self._client_round_ids[firm.name] = round_id
            firm.upload_log()

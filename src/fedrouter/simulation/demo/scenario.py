"""The demo's steps: three rounds with faults, rounds that learn from feedback, and a coordinator crash."""

import contextlib
import http.client
import shutil
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from fedrouter.client.uploader import PreparedUpload
from fedrouter.cluster.info import ClusterInfo
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.processes import kill_group
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import FedRouterError, InputTooLargeError, InvalidInputError
from fedrouter.formats.credentials import load_credentials
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.simulation.baselines import score_best_single_model, score_oracle
from fedrouter.simulation.demo.feedback import PeriodResult, average_results, run_period
from fedrouter.simulation.demo.firm_tasks import (
    EMBEDDER_NAME,
    DemoFirm,
    prepare_firm_upload,
    score_firm_node,
    score_own_router,
    upload_firm_log,
    write_firm_log,
)
from fedrouter.simulation.demo.results import DemoResult, FirmResult, RoundResult, RouterResult
from fedrouter.simulation.demo.traffic import LiveTraffic
from fedrouter.simulation.legal import LegalWorld, attach_embeddings
from fedrouter.simulation.scoring import (
    TEST_QUERY_COUNT,
    Score,
    compare_scores,
    compute_costs_at_equal_quality,
    compute_spend_saved,
    concatenate_scores,
)
from fedrouter.simulation.workers import create_worker_pool

ResultT = TypeVar("ResultT")

# With fewer, one stalled firm can hold more than 40% of the weight.
MIN_FIRM_COUNT = 3
# A worker needs up to 1 GiB for a log of 2 million rows.
MAX_WORKER_COUNT = 16
_ROUND_DEADLINE_SECONDS = 86_400
_SAMPLE_DECISION_COUNT = 500
_STATE_SIZE_PER_ROW = 150
# A node explores only once it has received feedback, so the new model joins after the first period.
_NEW_MODEL_PERIOD, _DEGRADATION_PERIOD, _PERIOD_COUNT = 1, 4, 7


def run_demo(world: LegalWorld, output_directory: Path, print_line: Callable[[str], None]) -> DemoResult:
    """Run the scenario on a temporary cluster under `output_directory`, which is stopped and removed afterwards."""
    if world.firm_count < MIN_FIRM_COUNT:
        raise InvalidInputError(f"firm_count={world.firm_count}, expected >= {MIN_FIRM_COUNT}")
    row_counts = {name: world.get_firm(index).row_count for index, name in enumerate(world.firm_ids)}
    required_size, free_size = _STATE_SIZE_PER_ROW * sum(row_counts.values()), shutil.disk_usage(output_directory).free
    if required_size > free_size:
        raise InputTooLargeError(
            f"the firms' logs and ledgers need about {required_size / 1e9:.0f} GB, and {output_directory} has "
            f"{free_size / 1e9:.0f} GB free; lower --scale or choose another --output-directory"
        )
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="state-", dir=output_directory)))
        print_line("Starting a coordinator and a routing node (the first run also downloads the embedder)...")
        cluster = start_cluster(directory / "cluster", world.model_specs, worker_count=2, embedder=EMBEDDER_NAME)
        stack.callback(stop_cluster, cluster.directory)
        admin = stack.enter_context(AdminClient(load_credentials(cluster.admin_credentials)))
        executor = create_worker_pool(min(MAX_WORKER_COUNT, count_usable_cores()))
        stack.callback(executor.shutdown, cancel_futures=True)
        return _Scenario(world, row_counts, directory, cluster, admin, executor, print_line).run()


class _Scenario:
    def __init__(
        self,
        world: LegalWorld,
        row_counts: dict[str, int],
        directory: Path,
        cluster: ClusterInfo,
        admin: AdminClient,
        executor: Executor,
        print_line: Callable[[str], None],
    ) -> None:
        self._world, self._cluster, self._admin, self._executor = world, cluster, admin, executor
        self._print_line, self._node = print_line, cluster.routers[0]
        self._row_counts, credentials = row_counts, admin.add_firms(row_counts)
        firms = [DemoFirm(world, index, credentials[name], directory / name) for index, name in enumerate(credentials)]
        # The largest logs start first, which balances the workers' load.
        self._firms = sorted(firms, key=lambda firm: -row_counts[world.firm_ids[firm.index]])
        self._observations: list[str] = []
        self._rounds: list[RoundResult] = []
        self._period_labels: list[str] = []
        self._version = 0
        self._first_table_path = directory / "first.table"

    def run(self) -> DemoResult:
        world, row_counts = self._world, list(self._row_counts.values())
        self._print_line(f"{world.firm_count} firms summarize and upload {sum(row_counts):,} graded legal queries...")
        self._map_firms(write_firm_log, self._firms)
        self._admin.open_round(_ROUND_DEADLINE_SECONDS)
        self._map_firms(upload_firm_log, self._firms)
        self._close_round("every firm uploads", "published")
        self._first_table_path.write_bytes(self._admin.download_table(self._version))
        with LiveTraffic(world, self._node.url, self._node.token) as traffic:
            traffic.collect_models(1, self._version)
            self._print_line("Scoring each firm's node against its own router, at the prices that it pays...")
            shared = self._score_firms(partial(score_firm_node, version=self._version), self._firms)
            local = self._score_firms(score_own_router, self._firms)
            comparison, costs = compare_scores(shared, local), compute_costs_at_equal_quality(shared, local)
            spend_saved = compute_spend_saved(costs)
            self._record_observation(
                f"The shared table beats {comparison.won_count} of {world.firm_count} firms' own routers: regret "
                f"{shared.mean_regret:.4f} against {local.mean_regret:.4f}, and {abs(spend_saved):.0%} "
                f"{'less' if spend_saved >= 0 else 'more'} spend at equal quality."
            )
            self._run_stalled_round(traffic, shared)
            self._run_refused_round()
            periods, degraded_model = self._run_feedback_rounds(traffic)
            self._crash_coordinator(traffic)
        report = traffic.check_replies(self._admin.download_table, self._admin.credentials.public_key)
        self._record_observation(
            f"Live traffic: {report.decision_count:,} decisions from {report.version_count} table versions, "
            f"{report.failure_count} failed, {report.rollback_count} from an older version, "
            f"{report.mismatch_count} different from the reference."
        )
        if report.failure_count or report.rollback_count or report.mismatch_count:
            raise FedRouterError(
                f"the routing node failed, rolled back or misrouted a request: {report}", "demo_failed"
            )
        firms = map(world.get_firm, range(world.firm_count))
        firm_queries = [attach_embeddings(firm.sample_queries(TEST_QUERY_COUNT)) for firm in firms]
        scores = {
            "Oracle": score_oracle(firm_queries),
            "Shared table": shared,
            "Firms' own routers": local,
            "Best single model": score_best_single_model(firm_queries),
        }
        firm_columns = world.firm_ids, row_counts, comparison.gains.tolist(), comparison.error_bars.tolist()
        return DemoResult(
            firm_count=world.firm_count,
            evaluation_count=sum(row_counts),
            regret=shared.mean_regret,
            local_regret=local.mean_regret,
            firms_won=comparison.won_count,
            spend_saved=spend_saved,
            observations=self._observations,
            rounds=self._rounds,
            traffic=report,
            routers=[_describe_router(name, score) for name, score in scores.items()],
            firms=list(map(FirmResult, *firm_columns, *costs.tolist())),
            periods=periods,
            period_labels=self._period_labels,
            new_model=world.base_world.held_back_model,
            degraded_model=degraded_model,
        )

    def _run_stalled_round(self, traffic: LiveTraffic, first_score: Score) -> None:
        stalled_firms = self._firms[4::5] or self._firms[-1:]
        self._admin.open_round(_ROUND_DEADLINE_SECONDS)
        uploads = self._map_firms(prepare_firm_upload, stalled_firms)
        with contextlib.ExitStack() as connections:
            for firm, upload in zip(stalled_firms, uploads, strict=True):
                connections.callback(_send_half_upload(firm, upload).close)
            self._map_firms(upload_firm_log, [firm for firm in self._firms if firm not in stalled_firms])
            self._close_round(f"{len(stalled_firms)} firms stall mid-upload", "published")
        traffic.collect_models(1, self._version)
        before = first_score.select_firms([firm.index for firm in stalled_firms]).mean_regret
        after = self._score_firms(partial(score_firm_node, version=self._version), stalled_firms).mean_regret
        self._record_observation(f"The stalled firms' regret goes from {before:.4f} to {after:.4f}.")

    def _run_refused_round(self) -> None:
        self._admin.open_round(_ROUND_DEADLINE_SECONDS)
        self._map_firms(upload_firm_log, self._firms[-max(len(self._firms) // 4, 1) :])
        self._close_round("only the smallest quarter uploads", "refused")

    def _run_feedback_rounds(self, traffic: LiveTraffic) -> tuple[list[PeriodResult], str]:
        """Return each period's results, and the model that got worse."""
        new_spec, degraded_model = self._world.all_model_specs[-1], ""
        new_model = new_spec.name
        periods: list[PeriodResult] = []
        for period in range(_PERIOD_COUNT):
            if period == _NEW_MODEL_PERIOD:
                report = self._admin.add_model(
                    new_model, input_price=new_spec.input_price, output_price=new_spec.output_price
                )
                self._version = report.table_version or self._version
                self._record_observation(f"{new_model} joins the pool. No firm has tried it.")
            elif period:
                self._admin.open_round(_ROUND_DEADLINE_SECONDS)
                self._map_firms(upload_firm_log, self._firms)
                self._close_round("firms add their nodes' feedback", "published")
            if period == _DEGRADATION_PERIOD:
                degraded_model = max(self._world.base_world.models, key=periods[-1].shares.__getitem__)
                self._record_observation(f"{degraded_model} gets worse, and nobody is told.")
            self._period_labels.append(f"{len(self._rounds)}{', model added' if period == _NEW_MODEL_PERIOD else ''}")
            traffic.collect_models(1, self._version)
            task = partial(
                run_period,
                period=period,
                version=self._version,
                degraded_model=degraded_model,
                first_table_path=self._first_table_path,
            )
            periods.append(result := average_results(self._map_firms(task, self._firms)))
            shares = (f"{result.shares[model]:.0%} to {model}" for model in (new_model, degraded_model) if model)
            self._record_observation(f"The firms' nodes send {' and '.join(shares)}, with regret {result.regret:.4f}.")
        return periods, degraded_model

    def _crash_coordinator(self, traffic: LiveTraffic) -> None:
        for process in self._cluster.get_processes("coordinator"):
            kill_group(process)
        earlier_failure_count = traffic.failure_count
        decision_count = len(traffic.collect_models(_SAMPLE_DECISION_COUNT, self._version))
        self._record_observation(
            f"The coordinator is killed. The node answers {decision_count} more requests and fails "
            f"{traffic.failure_count - earlier_failure_count}."
        )
        # The check of the recorded decisions downloads their tables.
        start_cluster(self._cluster.directory)

    def _score_firms(self, score_firm: Callable[[DemoFirm], Score], firms: Sequence[DemoFirm]) -> Score:
        return concatenate_scores(self._map_firms(score_firm, sorted(firms, key=lambda firm: firm.index)))

    def _map_firms(self, function: Callable[[DemoFirm], ResultT], firms: Sequence[DemoFirm]) -> list[ResultT]:
        return list(self._executor.map(function, firms))

    def _close_round(self, name: str, expected_state: str) -> None:
        report = self._admin.close_round()
        self._rounds.append(RoundResult(name, report.state, report.upload_count, report.coverage, report.table_version))
        self._version = report.table_version or self._version
        self._record_observation(
            f"Round {len(self._rounds)}, {name}: {report.upload_count} uploads cover {report.coverage:.0%} of the "
            f"weight, {report.state}; table {self._version} is in force."
        )
        if report.state != expected_state:
            raise FedRouterError(
                f"round_id={report.round_id} is {report.state}, expected {expected_state}", "demo_failed"
            )

    def _record_observation(self, observation: str) -> None:
        self._observations.append(observation)
        self._print_line(observation)


def _send_half_upload(firm: DemoFirm, upload: PreparedUpload) -> http.client.HTTPConnection:
    """Announce the whole body, send half of it, and leave the connection open."""
    connection = http.client.HTTPConnection(urlsplit(firm.credentials.coordinator_urls[0]).netloc, timeout=60)
    headers = {"authorization": f"Bearer {firm.credentials.token}", "content-length": str(len(upload.content))}
    connection.request("PUT", upload.path, upload.content[: len(upload.content) // 2], headers)
    return connection


def _describe_router(name: str, score: Score) -> RouterResult:
    costs, qualities = score.get_frontier()
    return RouterResult(name, score.mean_regret, costs.tolist(), qualities.tolist())

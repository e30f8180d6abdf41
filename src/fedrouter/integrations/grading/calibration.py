"""Runs a sample of a firm's queries on further models, and stores the judge's grades as feedback."""

import asyncio
import base64
import contextlib
import functools
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import hash_text
from fedrouter.client.logs.queries import LoggedQuery
from fedrouter.client.logs.recipients import record_recipient, send_recipients
from fedrouter.client.logs.source import FileLog
from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import FedRouterError, InvalidInputError, InvalidLogError
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.identifiers import format_hash
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.tasks import hash_task
from fedrouter.formats.usage import create_free_record
from fedrouter.integrations.client_sent_logs import ClientSentLogs
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.settings import GatewayConfig
from fedrouter.integrations.gateway.upstream import UpstreamError
from fedrouter.integrations.grading.calibration_jobs import Job, JobQueue, StoredGrades
from fedrouter.integrations.grading.calibration_plan import MIN_GRADED_COUNT, plan_calibration
from fedrouter.integrations.grading.calibration_state import AnchorSums, CalibrationState, SpendLimitError
from fedrouter.integrations.grading.caller import ModelCaller, TextWithheldError
from fedrouter.integrations.grading.restrictions import FirmRestrictionSource
from fedrouter.integrations.rules import grades
from fedrouter.integrations.rules.capabilities import list_stated_prices
from fedrouter.integrations.rules.providers import ClientRules
from fedrouter.integrations.usage.costs import Tariff, Usage, compute_usage, create_tariff
from fedrouter.integrations.usage.shipping import add_single_batch
from fedrouter.policy.table.blend.rows import create_empty_blend
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.erasure.log import ErasureCopies
from fedrouter.router.feedback.files import FeedbackRow
from fedrouter.router.feedback.stored import StoredFeedback, open_feedback
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.sent_log import has_follower

_CONCURRENT_JOB_COUNT = 8
_EMBEDDED_QUERY_COUNT = 256
# A model, or the judge, is left out for the rest of the run after this many failures in a row.
_MAX_FAILURE_COUNT = 5
_RATE_LIMIT_DELAYS_SECONDS = (1.0, 5.0, 20.0)
_MAX_RETRY_AFTER_SECONDS = 120.0
# A token covers at least one byte. This many more are assumed for a chat template or a schema.


class CalibrationReport(msgspec.Struct, frozen=True):
    """`spend` is that of all runs on the data directory. `failures` counts the calls without a grade, by cause.

    `models` are those that may run, and `graded_counts` has this run's grades of each that did.
    `is_outdated` means that the run stopped because the erasures, the exclusions or the blocks changed.
    """

    models: list[str]
    query_count: int
    graded_count: int
    graded_counts: dict[str, int]
    remaining_count: int
    spend: float
    has_reached_limit: bool
    grader: str
    failures: dict[str, int]
    is_outdated: bool


class _CalibrationRow(FeedbackRow):
    """`possible_labels` lets a later exclusion match the tags and user names of the logged query."""

    possible_labels: str = ""


class _JobError(Exception):
    """This query gets no grade for this model."""


class Calibration:
    """The constructor reads the log and calls no model. `job_count` is the number of answers still to be graded.

    With `table`, the planner chooses the models of `grade_count` grades. Otherwise each model gets every query.
    """

    def __init__(
        self, source: FileLog, config: GatewayConfig, node: NodeSettings, status: FederationStatus, *,
        state_directory: Path, max_spend: float, query_count: int, max_output_tokens: int, models: Sequence[str] | None,
        table: RoutingTable | None, grade_count: int, cost_weight: float | None = None, is_dry_run: bool = False,
    ) -> None:  # fmt: skip
        if config.judge is None:
            raise InvalidInputError('the gateway config needs a table [judge] with model = "NAME" of an upstream')
        if source.embedder is None:
            raise InvalidInputError("the federation names no embedder, so the log config needs [embedder]")
        self._embedder = source.embedder
        self._sent_logs, self._feedback = ClientSentLogs(node.store, state_directory), open_feedback(node)
        sent_directory = node.data_directory
        if node.store.is_shared and not (is_dry_run or has_follower(node.data_directory)):
            self._sent_logs.create_directory(node.feedback_retention_days)
            self._feedback, sent_directory = StoredFeedback(self._sent_logs), self._sent_logs.data_directory
        self._add_records = functools.partial(add_single_batch, node.store, sent_directory, "calibration")
        self._config, self._status, self._judge = config, status, config.judge.model
        self._judge_settings, self._ledger_store = config.judge, LedgerStore(state_directory)
        if not is_dry_run and node.data_directory.exists():
            ErasureCopies(node).merge_copies()  # A restored data directory can lack erasures.
        self._restriction_source = FirmRestrictionSource(node, self._ledger_store)
        restrictions = self._restriction_source.load_restrictions(config.judge)
        self._planned_restrictions, self._is_outdated = restrictions._replace(exclusions=source.config.exclude), False
        source.erased_set, blocked_models = restrictions.erased_set, restrictions.blocked_models
        pool = [spec.name for spec in status.models]
        names = [name for name in pool if name in config.upstreams and name not in blocked_models]
        if self._judge in blocked_models or set(models or ()) - set(names):
            raise InvalidInputError(f"models={models} and judge={self._judge}, expected unblocked ones of {names}")
        space = status.embedding_space
        stored = StoredGrades(self._feedback.read_lines(), space)
        used_ids = stored.unusable_ids
        queries = source.read_queries(pool, space)
        plan = plan_calibration(queries, query_count, names, used_ids, stored.routed_counts, bool(table))
        plan = plan.omit_queries(set(source.report.excluded_query_id_hashes))
        plan = plan.omit_queries(_find_restricted_queries(config, plan.list_queries()))
        if (provider := source.embedder.provider) and not is_dry_run:
            hashes = {value for query in plan.list_queries() for value in query.client_hashes or [0]}
            record_recipient(state_directory, provider, hashes)
            send_recipients(state_directory, self._sent_logs.add_records)
        # A dry run sends no text to a hosted embedder.
        if source.erased_set and not (is_dry_run and source.config.embedder and source.config.embedder.base_url):
            plan = plan.omit_queries(self._find_erased_queries(source, plan.list_queries()))
        plan = plan.omit_repeated_ids()
        if not plan.queries:
            raise InvalidLogError(
                "the log has no query text that may be sent; check its exclusions and unlabeled_rows"
                + f", or add queries besides the {len(used_ids)} graded under another embedder" * bool(used_ids)
            )
        models, self._query_count = list(dict.fromkeys(models or ())), len(plan.queries)
        blend = create_empty_blend(space, list_stated_prices(config.upstreams), cost_weight)
        self._queue = JobQueue(plan, stored, models or names, models or plan.untried_models, table, blend, grade_count)
        self._state = CalibrationState(node.data_directory, max_spend)
        judge_key = compute_digest(f"{self._judge}\n{status.rubric}".encode())
        self._anchor_sums = self._state.file.anchors_by_judge.setdefault(judge_key, AnchorSums())
        graded_hashes = self._anchor_sums.text_hashes
        anchors = plan.anchors[self._anchor_sums.count - len(graded_hashes) :] if self._queue.job_count else []
        anchors = [query for query in anchors if _hash_anchor(query) not in graded_hashes]
        missing_count = max(len(plan.anchors) - self._anchor_sums.count, 0)
        self._anchor_jobs = [(query, str(query.model)) for query in anchors[:missing_count]]
        self._needs_anchors, self.job_count = plan.has_own_scale, len(self._anchor_jobs) + self._queue.job_count
        if self.job_count and self._needs_anchors and not plan.anchors and self._anchor_sums.count < MIN_GRADED_COUNT:
            raise InvalidInputError(
                f"matching the judge's scale to the log's grades needs {MIN_GRADED_COUNT} graded queries of "
                f"models={names}; unblock a graded model or add its upstream, or calibrate with a log without grades"
            )
        called_models = {model for _, model in self._anchor_jobs} | self._queue.called_models
        upstreams = {
            name: Upstream(name, config.upstreams[name].list_endpoints()[0]) for name in (*called_models, self._judge)
        }
        self._tariffs = {name: self._find_tariff(name) for name in upstreams}
        self._callers = {name: ModelCaller(upstreams[name], max_output_tokens) for name in called_models}
        self._judge_caller = ModelCaller(upstreams[self._judge], grades.MAX_GRADE_TOKENS, grades.GRADE_FORMAT)
        self._graded_counts, self._has_reached_limit = Counter[str](), False
        self._failures, self._consecutive_failures = Counter[str](), Counter[ModelCaller]()

    async def run_jobs(self, report_progress: Callable[[float], None]) -> None:
        """`report_progress` gets the spend after each job."""
        try:
            await self._run_concurrently(self._run_anchor, self._anchor_jobs, report_progress)
            # Grades on another scale than the firm's would make the new models look better or worse than they are.
            if not self._needs_anchors or self._anchor_sums.count >= MIN_GRADED_COUNT:
                while jobs := await asyncio.to_thread(self._choose_batch):
                    await self._run_concurrently(self._run_query, jobs, report_progress)
                await self._run_concurrently(self._run_query, self._queue.fixed_jobs, report_progress)
        finally:
            self._state.save_file()
        with contextlib.suppress(StoreUnavailableError):  # This flushes the sent logs, and the client repeats it.
            await asyncio.to_thread(self._sent_logs.send_missing_rows)

    def create_report(self) -> CalibrationReport:
        graded_count = self._graded_counts.total()
        return CalibrationReport(
            self._queue.models, self._query_count, graded_count, dict(self._graded_counts),
            self._queue.job_count - graded_count, round(self._state.file.spend, 9), self._has_reached_limit,
            grades.format_grader(self._judge), dict(self._failures), self._is_outdated,
        )  # fmt: skip

    def _choose_batch(self) -> list[Job]:
        if self._has_reached_limit or not self._is_plan_current():
            return []
        failed_models = [name for name, caller in self._callers.items() if self._has_failed(caller)]
        return self._queue.choose_batch(self._embedder, failed_models, self._state.get_remaining_spend())

    def _has_failed(self, caller: ModelCaller) -> bool:
        counts = self._consecutive_failures
        return max(counts[caller], counts[self._judge_caller]) >= _MAX_FAILURE_COUNT

    def _is_plan_current(self) -> bool:
        """Only a new pass over the log shows which queries a changed restriction covers, so any change ends the run."""
        try:
            self._is_outdated |= self._planned_restrictions != self._restriction_source.load_restrictions(
                self._judge_settings
            )
        except FedRouterError:  # The next run reports the unreadable file or store.
            self._is_outdated = True
        return not self._is_outdated

    def _find_erased_queries(self, source: FileLog, queries: Sequence[LoggedQuery]) -> set[int]:
        """Return the ID hashes of the `queries` that the ledger knows under an erased identifier, by text or vector."""
        with self._ledger_store.hold_lock():
            ledger = self._ledger_store.load_ledger()
        erased_queries = ErasedQueries(ledger, source.erased_set)
        earlier_texts = source.load_earlier_embedders(erased_queries)
        erased_texts = earlier_texts.select_erased_texts([query.text for query in queries], MAX_DUPLICATE_DISTANCE)
        erased_texts |= erased_queries.select_texts([query.text for query in queries])
        id_hashes = {query.query_id_hash for query in queries if query.text in erased_texts}
        queries = [query for query in queries if query.text not in erased_texts]
        for start in range(0, len(queries), _EMBEDDED_QUERY_COUNT):
            if self._is_plan_current():
                part = queries[start : start + _EMBEDDED_QUERY_COUNT]
                embeddings = self._embedder.embed_texts([query.get_embedder_input(self._embedder) for query in part])
                is_erased = erased_queries.match_embeddings(embeddings)
                id_hashes.update(query.query_id_hash for query in itertools.compress(part, is_erased))
        return id_hashes

    def _find_tariff(self, model: str) -> Tariff:
        spec = next((spec for spec in self._status.models if spec.name == model), ModelSpec(model))
        if (tariff := create_tariff(self._config.upstreams[model], spec, self._status.table_version)) is None:
            raise InvalidInputError(f"the limit needs prices: set input_price and output_price in [upstreams.{model}]")
        return tariff

    async def _run_concurrently(
        self, run_job: Callable[[LoggedQuery, str], Awaitable[None]], jobs: list[Job],
        report_progress: Callable[[float], None],
    ) -> None:  # fmt: skip
        async def run_worker(shared_jobs: Iterator[Job]) -> None:
            while not self._has_reached_limit and (job := next(shared_jobs, None)) and self._is_plan_current():
                try:
                    with contextlib.suppress(_JobError):
                        await run_job(*job)
                    report_progress(self._state.file.spend)
                except SpendLimitError:
                    self._has_reached_limit = True

        await asyncio.gather(*map(run_worker, [iter(jobs)] * _CONCURRENT_JOB_COUNT))

    async def _run_anchor(self, query: LoggedQuery, model: str) -> None:
        grade, _ = await self._fetch_grade(query, model)
        self._anchor_sums.count += 1
        self._anchor_sums.text_hashes.append(_hash_anchor(query))
        self._anchor_sums.judge_sum += grade
        self._anchor_sums.firm_sum += query.quality or 0

    async def _run_query(self, query: LoggedQuery, model: str) -> None:
        embedding = (await self._embedder.embed_texts_async([query.get_embedder_input(self._embedder)]))[0].astype(
            "<f4"
        )
        (grade, usage), sums = await self._fetch_grade(query, model), self._anchor_sums
        if self._needs_anchors:
            grade = grades.rescale_grade(grade, sums.judge_sum / sums.count, sums.firm_sum / sums.count)
        client, matter = map(_format_labels, (query.client_hashes, query.matter_hashes))
        possible_hashes = query.possible_hashes - query.client_hashes - query.matter_hashes
        word_filter = self._embedder.word_filter
        row = _CalibrationRow(
            query_id=format_hash(query.query_id_hash), model=model, quality=grade, cost=usage.cost,
            timestamp=datetime.now(UTC), embedding_space=self._status.embedding_space.name, client=client,
            matter=matter, input_tokens=usage.input_tokens, output_tokens=usage.output_tokens, table_version=None,
            is_exploration=False, expected_quality=None, expected_cost=None, grader=grades.format_grader(self._judge),
            cached_tokens=usage.cached_tokens, cost_source=usage.cost_source, price_version=usage.price_version,
            price_factor=usage.price_factor, embedding=base64.b64encode(embedding.data).decode(),
            possible_labels=";".join(map(format_hash, sorted(possible_hashes))),
            text_digest=compute_text_digest(query.text),
            excerpt=query.create_excerpt(word_filter) if word_filter else None,
            task=next((task for task in self._status.tasks if hash_task(task) == query.task_hash), None),
        )  # fmt: skip
        day = str(row.timestamp.date())
        if self._is_plan_current() and not await asyncio.to_thread(self._feedback.append_rows, day, [row]):
            self._graded_counts[model] += 1
            self._queue.add_grade(embedding, model, grade)

    async def _fetch_grade(self, query: LoggedQuery, model: str) -> tuple[float, Usage]:
        caller, judge = self._callers[model], self._judge_caller
        if self._has_failed(caller):
            raise _JobError
        await self._record_recipient(query, caller.upstream)
        answer, usage = await self._call_model(caller, [{"role": "user", "content": query.text}])
        if usage.output_tokens >= caller.max_output_tokens:
            raise self._record_failure(caller, f"the answer reached max_output_tokens={caller.max_output_tokens}")
        self._consecutive_failures[caller] = 0
        await self._record_recipient(query, judge.upstream)
        reply, _ = await self._call_model(judge, grades.create_grade_messages(self._status.rubric, query.text, answer))
        if (grade := grades.parse_grade(reply)) is None:
            raise self._record_failure(judge, "the judge's reply has no score")
        self._consecutive_failures[judge] = 0
        return grade, usage

    async def _record_recipient(self, query: LoggedQuery, upstream: Upstream) -> None:
        """The record has no cost, because a calibration has its own limit."""
        client = _format_labels(query.client_hashes) or ""
        record = create_free_record("calibration", upstream.model, upstream.provider, client, "")
        await asyncio.to_thread(self._add_records, [record])

    async def _call_model(self, caller: ModelCaller, messages: Sequence[Mapping[str, Any]]) -> tuple[str, Usage]:
        """The call's highest possible cost counts as spent, until the provider reports less."""
        tariff, prompt_size = self._tariffs[caller.upstream.name], len(msgspec.json.encode(messages))
        max_cost = caller.compute_max_cost(messages, tariff.prices)
        settle_cost, delays = functools.partial(self._state.settle_amount, max_cost), iter(_RATE_LIMIT_DELAYS_SECONDS)
        await self._state.reserve_amount(max_cost)
        while True:
            try:
                answer = await caller.fetch_answer(messages, self._is_plan_current)
                break
            except TextWithheldError:
                settle_cost(0)
                raise _JobError from None
            except UpstreamError as error:
                if error.status != 429 or (delay_seconds := next(delays, None)) is None:
                    settle_cost(max_cost if error.may_be_billed else 0)
                    raise self._record_failure(caller, str(error)) from None
                await asyncio.sleep(max(delay_seconds, min(error.retry_after_seconds, _MAX_RETRY_AFTER_SECONDS)))
        usage = compute_usage(answer, tariff, prompt_size // BYTES_PER_TOKEN, 0.0)
        settle_cost(max(max_cost, usage.cost) if usage.is_estimate else usage.cost)
        return "".join(answer.text_parts), usage

    def _record_failure(self, caller: ModelCaller, cause: str) -> _JobError:
        self._consecutive_failures[caller] += 1
        self._failures[f"{caller.upstream.name}: {cause}"] += 1
        return _JobError()


def _find_restricted_queries(config: GatewayConfig, queries: Sequence[LoggedQuery]) -> set[int]:
    """Return the ID hashes of the `queries` whose client allows only some providers."""
    find_providers = ClientRules(config.clients).find_providers_by_digests
    return {
        query.query_id_hash
        for query in queries
        if find_providers(query.client_hashes | query.possible_hashes) is not None
    }


def _format_labels(hashes: set[int]) -> str | None:
    """Return several labels as a JSON list, each of whose entries erases the row."""
    labels = list(map(format_hash, sorted(hashes)))
    return msgspec.json.encode(labels).decode() if len(labels) > 1 else next(iter(labels), None)


def _hash_anchor(query: LoggedQuery) -> int:
    """Return 16 bits, which tell 100 anchors apart and are too few to identify an erased text."""
    return hash_text(query.text) & 0xFFFF

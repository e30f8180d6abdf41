"""Has a judge model grade a sample of the gateway's answers, after their replies have been sent."""

import asyncio
import functools
import itertools
import logging
import math
import random
import time
from typing import Any

import msgspec
from msgspec.structs import replace

from fedrouter.client.logs.config import Exclusions, load_log_config
from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import (
    IdentifierKind,
    list_possible_labels,
    parse_labels,
    remove_number_format,
)
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.usage import UsageRecord, compute_decision_digest
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.integrations.gateway.completions import FinishedExchange
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.metrics import GatewayMetrics, GradeOutcome
from fedrouter.integrations.gateway.reloading import ActiveConfig
from fedrouter.integrations.gateway.settings import AUTO_MODEL, JudgeSettings
from fedrouter.integrations.gateway.upstream import UpstreamError
from fedrouter.integrations.grading.caller import ModelCaller, TextWithheldError
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.rules import grades
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API
from fedrouter.integrations.rules.labels import has_label
from fedrouter.integrations.rules.provider_errors import ErrorKind
from fedrouter.integrations.rules.providers import select_endpoints
from fedrouter.integrations.rules.request_profile import ATTACHMENT_FEATURES, SYSTEM_FIELDS, create_profile
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.usage.costs import compute_usage
from fedrouter.integrations.usage.recorder import BudgetExhaustedError
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.erasure.log import ErasureCopies
from fedrouter.router.messages import Feedback
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import BlockList

# Per worker. While the judge is this busy, further answers are not graded.
_MAX_TASK_COUNT = 32
_RUBRIC_REFRESH_SECONDS = 60.0
_RUBRIC_RETRY_SECONDS = 5.0
_STORED_PROMPT_FIELD = "prompt"

_logger = logging.getLogger(__name__)


def load_exclusions(settings: JudgeSettings) -> Exclusions:
    return Exclusions() if settings.log_config is None else load_log_config(settings.log_config).exclude


@functools.lru_cache(maxsize=1)
def _load_hashed_exclusions(settings: JudgeSettings, content: bytes) -> tuple[Exclusions, ErasedSet]:
    """`content`, that of the log config, is the cache's key. Thousands of exclusions would block the event loop."""
    exclusions = load_exclusions(settings)
    labels = {kind: [*values, *map(remove_number_format, values)] for kind, values in exclusions.get_labels().items()}
    return exclusions, ErasedSet([create_erasure_entry(labels)])


class Judge:
    """It samples nothing until `apply_config` gives it a `sample_rate`."""

    _settings: JudgeSettings | None = None

    def __init__(self, router: TextRouter, node_settings: NodeSettings, metrics: GatewayMetrics) -> None:
        self._router, self._metrics = router, metrics
        self._credentials, self._block_list = node_settings.credentials, BlockList(node_settings)
        self._reload_credentials = node_settings.reload_credentials
        self._erasures, self._has_warned = ErasureCopies(node_settings), False
        self._tasks: set[asyncio.Task[None]] = set()
        self._rubric, self._rubric_time = "", -math.inf
        self._has_reply = False
        self._last_stated_cost: float | None = None

    def apply_config(self, config: ActiveConfig) -> None:
        old_settings, settings = self._settings, config.settings.judge
        self._settings, self._client_rules = (
            settings if settings and settings.sample_rate else None,
            config.client_rules,
        )
        upstreams = config.upstreams[settings.model] if settings else []
        self._callers = [ModelCaller(upstream, grades.MAX_GRADE_TOKENS, grades.GRADE_FORMAT) for upstream in upstreams]
        if old_settings is None or settings is None or old_settings.model != settings.model:
            self._has_reply, self._last_stated_cost = False, None

    def is_sampled(self, decision: DecisionReport) -> bool:
        """Every exploration is graded, because one without a grade teaches nothing."""
        settings = self._settings
        return settings is not None and (decision.is_exploration or random.random() < settings.sample_rate)

    def start_grading(self, exchange: FinishedExchange) -> None:
        if len(self._tasks) < _MAX_TASK_COUNT:
            self._tasks.add(task := asyncio.create_task(self._run_grading(exchange)))
            task.add_done_callback(self._tasks.discard)
        else:
            self._metrics.count_grade(GradeOutcome.SKIPPED)

    async def _run_grading(self, exchange: FinishedExchange) -> None:
        outcome = GradeOutcome.SKIPPED
        try:
            if self._can_grade(exchange) and (callers := await asyncio.to_thread(self._select_callers, exchange)):
                await self._grade_exchange(exchange, callers)
                outcome = GradeOutcome.GRADED
        except (TextWithheldError, BudgetExhaustedError):
            pass
        except (FedRouterError, UpstreamError) as error:
            _logger.warning("judge failed", extra={"decision_id": exchange.usage.decision_id, "cause": str(error)})
            outcome = GradeOutcome.FAILED
        self._metrics.count_grade(outcome)

    def _can_grade(self, exchange: FinishedExchange) -> bool:
        """The judge must see all that the model saw, and one final answer."""
        profile, answer = exchange.profile, exchange.answer
        return (
            bool(answer.text_parts)
            and not (answer.has_tool_call or profile.has_stored_turns or profile.has_stored_items)
            and profile.features.isdisjoint((*ATTACHMENT_FEATURES, _STORED_PROMPT_FIELD))
            and profile.answer_count == 1
            and exchange.decision.is_embedded
            and not exchange.usage.is_substituted
            and self._router.usage.budget_cost_weight < MAX_COST_WEIGHT
        )

    def _select_callers(self, exchange: FinishedExchange) -> list[ModelCaller]:
        return [caller for caller in self._callers if self._may_call(exchange, caller.upstream)]

    def _may_call(self, exchange: FinishedExchange, upstream: Upstream) -> bool:
        """A reload can replace the judge, or restrict the client, while the exchange waits."""
        settings, providers = self._settings, self._client_rules.find_providers(exchange.request.options.client)
        is_judge = settings is not None and settings.model == upstream.model
        return is_judge and bool(select_endpoints([upstream], providers)) and self._may_send_text(exchange)

    def _may_send_text(self, exchange: FinishedExchange) -> bool:
        """The files are read for each exchange, so a new exclusion, erasure or block needs no restart."""
        if (settings := self._settings) is None:
            return False
        model, options, path = settings.model, exchange.request.options, settings.log_config
        try:
            exclusions, excluded_set = _load_hashed_exclusions(settings, path.read_bytes() if path else b"")
        except OSError as error:
            raise InvalidInputError(f"cannot read log config: {error}") from error
        labels: dict[IdentifierKind, str | None] = {"client": options.client, "matter": options.matter}
        possible_labels = itertools.zip_longest(*(list_possible_labels(label or "") for label in labels.values()))
        labeled_kinds = {kind for kind, label in labels.items() if has_label(kind, label)}
        return (
            exchange.request.model in (AUTO_MODEL, model)
            and (options.allowed_models is None or model in options.allowed_models)
            and model not in self._block_list.get_models()
            and not self._may_be_erased(exchange)
            and not any(excluded_set.has_labels(parse_labels(*pair)) for pair in possible_labels)
            and (exclusions.unlabeled_rows == "keep" or labeled_kinds.issuperset(exclusions.get_labels()))
        )

    def _may_be_erased(self, exchange: FinishedExchange) -> bool:
        if not self._erasures.is_log_current():
            if not self._has_warned:
                _logger.warning("the judge waits until the client has delivered its erasures, which a restore can lose")
            self._has_warned = True
            return True
        erased_set, usage = self._erasures.log.get_erased_set(), exchange.usage
        is_id_erased = compute_decision_digest(usage.decision_id) in erased_set.get_digests("query_id")
        return is_id_erased or erased_set.has_labels(parse_labels(usage.client, usage.matter))

    async def _grade_exchange(self, exchange: FinishedExchange, callers: list[ModelCaller]) -> None:
        request, usage, model = exchange.request, exchange.usage, callers[0].upstream.model
        names = (*SYSTEM_FIELDS, request.api.messages_field)
        prompt = {name: msgspec.json.decode(request.document[name]) for name in names if name in request.document}
        messages = grades.create_grade_messages(await self._get_rubric(), prompt, "".join(exchange.answer.text_parts))
        for index, caller in enumerate(callers):
            try:
                reply = await self._call_judge(exchange, caller, messages, f"{usage.decision_id}-judge{index or ''}")
                break
            except UpstreamError as error:
                if caller is callers[-1] or error.kind is ErrorKind.CONTENT_FILTER:
                    raise
        if (quality := grades.parse_grade("".join(reply.text_parts))) is None:
            raise InvalidInputError(f"the reply of model={model} does not end with a score from 0 to 1")
        feedback = Feedback(exchange.decision.decision_id, quality, usage.cost, grader=grades.format_grader(model))
        await self._router.record_grade(self._router.add_usage(feedback, usage), usage)

    async def _call_judge(
        self, exchange: FinishedExchange, caller: ModelCaller, messages: list[dict[str, Any]], record_id: str
    ) -> Answer:
        model, has_budget = caller.upstream.model, self._router.settings.monthly_budget is not None
        tariff = self._router.tariffs.get(model)
        if tariff is None and has_budget and self._has_reply and self._last_stated_cost is None:
            raise InvalidInputError(
                f"monthly_budget needs the judge's prices: set input_price and output_price in [upstreams.{model}]"
            )
        input_tokens = create_profile(CHAT_API, {"messages": messages}).input_tokens

        def create_record(answer: Answer) -> UsageRecord:
            record = replace(
                exchange.usage, decision_id=record_id, model=model, outcome="judge", provider=caller.upstream.provider
            )
            fields = compute_usage(answer, tariff, input_tokens, self._last_stated_cost or 0.0)._asdict()
            return replace(record, time=int(self._router.usage.get_time()), **fields)

        estimate = create_record(Answer(CHAT_API))
        amount = estimate.cost + (tariff.prices.compute_base_cost(0, 0, grades.MAX_GRADE_TOKENS) if tariff else 0.0)
        self._router.usage.start_call(
            estimate, await self._router.usage.reserve_budget(estimate.get_caller(), amount), amount
        )
        try:
            await self._router.usage.wait_until_logged()
            reply = await caller.fetch_answer(messages, functools.partial(self._may_call, exchange, caller.upstream))
        except BaseException as error:
            may_be_billed = (
                error.may_be_billed if isinstance(error, UpstreamError) else isinstance(error, asyncio.CancelledError)
            )
            self._router.usage.end_call(estimate.decision_id, may_be_billed, is_sent=isinstance(error, UpstreamError))
            raise
        self._router.usage.append_record(create_record(reply))
        self._has_reply, self._last_stated_cost = True, reply.usage.cost or self._last_stated_cost
        return reply

    async def _get_rubric(self) -> str:
        """While the coordinator is down, the last rubric stays in use."""
        if not self._rubric or time.monotonic() > self._rubric_time + _RUBRIC_REFRESH_SECONDS:
            self._rubric_time = time.monotonic()
            try:
                self._rubric = await asyncio.to_thread(self._fetch_rubric)
            except FedRouterError:
                if not self._rubric:
                    raise
        return self._rubric

    def _fetch_rubric(self) -> str:
        self._credentials = self._reload_credentials(self._credentials)
        with CoordinatorConnection(self._credentials, _RUBRIC_RETRY_SECONDS) as connection:
            return connection.fetch_json("GET", "/v1/federation", FederationStatus).rubric

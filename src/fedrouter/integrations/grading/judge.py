"""Has a judge model grade a sample of the gateway's answers, after their replies have been sent."""

import asyncio
import functools
import itertools
import logging
import math
import random
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedrouter.client.logs.config import load_log_config
from fedrouter.embedders.messages import list_user_texts
from fedrouter.embedders.text_digest import find_erased_texts
from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import (
    IdentifierKind,
    has_label,
    list_possible_labels,
    parse_labels,
)
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.usage import UsageRecord, get_record_decision_id
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.integrations.gateway.completions import FinishedExchange
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.metrics import GatewayMetrics, GradeOutcome
from fedrouter.integrations.gateway.reloading import ActiveConfig
from fedrouter.integrations.gateway.settings import AUTO_MODEL, JudgeSettings
from fedrouter.integrations.gateway.upstream import UpstreamError
from fedrouter.integrations.grading.caller import ModelCaller, TextWithheldError
from fedrouter.integrations.grading.restrictions import NodeRestrictionSource
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.model_choice import is_model_granted
from fedrouter.integrations.rules import grades
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API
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

# Per worker. While the judge is this busy, further answers are not graded.
_MAX_TASK_COUNT = 32
_RUBRIC_REFRESH_SECONDS = 60.0
_RUBRIC_RETRY_SECONDS = 5.0
_STORED_PROMPT_FIELD = "prompt"

_logger = logging.getLogger(__name__)


class Judge:
    """It samples nothing until `apply_config` gives it a `sample_rate`."""

    _settings: JudgeSettings | None = None

    def __init__(self, router: TextRouter, node_settings: NodeSettings, metrics: GatewayMetrics) -> None:
        self._router, self._metrics = router, metrics
        self._credentials, self._restriction_source = node_settings.credentials, NodeRestrictionSource(node_settings)
        self._reload_credentials, self._data_directory = node_settings.reload_credentials, node_settings.data_directory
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
        self._has_client = self._settings is not None and _has_client(self._settings, self._data_directory)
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
        model, options, is_log_current = settings.model, exchange.request.options, self._check_erasure_log()
        erased_set, exclusions, excluded_set, blocked_models = self._restriction_source.load_restrictions(settings)
        labels: dict[IdentifierKind, str | None] = {"client": options.client, "matter": options.matter}
        possible_labels = itertools.zip_longest(*(list_possible_labels(label or "") for label in labels.values()))
        labeled_kinds = {kind for kind, label in labels.items() if has_label(kind, label)}
        return (
            exchange.request.model in (AUTO_MODEL, model)
            and (options.allowed_models is None or model in options.allowed_models)
            and is_model_granted(exchange.get_granted_models, model)
            and model not in blocked_models
            and is_log_current
            and not _is_erased(exchange, erased_set)
            and not any(excluded_set.has_labels(parse_labels(*pair)) for pair in possible_labels)
            and (exclusions.unlabeled_rows == "keep" or labeled_kinds.issuperset(exclusions.get_labels()))
        )

    def _check_erasure_log(self) -> bool:
        """Return False while the node's log may lack an erasure."""
        if not (is_current := self._erasures.is_log_current(self._has_client)) and not self._has_warned:
            _logger.warning("the judge waits until the client has delivered its erasures, which a restore can lose")
            self._has_warned = True
        return is_current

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
        model, recorder, payer = caller.upstream.model, self._router.usage, exchange.usage.get_caller()
        tariff = self._router.tariffs.get(model)
        if tariff is None and recorder.has_budget_for(payer) and self._has_reply and self._last_stated_cost is None:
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
        amount = caller.compute_max_cost(messages, tariff.prices) if tariff else estimate.cost
        reservation = await recorder.reserve_budget(payer, amount, is_unknown=not (tariff or self._last_stated_cost))
        recorder.start_call(estimate, reservation, reservation.amount if reservation else 0.0)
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


def _has_client(settings: JudgeSettings, data_directory: Path) -> bool:
    """A client delivers its erasures to each node whose feedback is in its log config."""
    if settings.waits_for_client is not None or settings.log_config is None:
        return bool(settings.waits_for_client)
    try:
        feedback_paths = load_log_config(settings.log_config).feedback_paths
    except FedRouterError:
        return True
    return (data_directory / "feedback").resolve() in map(Path.resolve, feedback_paths)


def _is_erased(exchange: FinishedExchange, erased_set: ErasedSet) -> bool:
    """The judge gets the whole conversation, so an erased text in any turn counts, under any label."""
    request, usage = exchange.request, exchange.usage
    if erased_set.has_query_id(get_record_decision_id(usage.decision_id)):
        return True
    if erased_set.has_labels(parse_labels(usage.client, usage.matter)):
        return True
    if not (erased_set.text_fingerprints and (messages := request.document.get(request.api.messages_field))):
        return False
    return any(find_erased_texts(erased_set, list_user_texts(msgspec.json.decode(messages))))

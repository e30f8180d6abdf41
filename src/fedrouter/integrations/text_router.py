"""Applies the rules to live requests. The gateway and the LiteLLM plug-in call the providers, and report back."""

import asyncio
import logging
import time
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.embedders import Embedder
from fedrouter.embedders.base import EmbedderError
from fedrouter.errors import (
    EmbeddingSpaceError,
    FedRouterError,
    InvalidInputError,
    NoEligibleModelError,
    NotFoundError,
    RetryLaterError,
)
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.messages import DecisionReport, RoutingSettings
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import Api
from fedrouter.integrations.rules.capabilities import (
    ModelSettings,
    get_refusal_scope,
    is_refusal,
    select_capable_models,
)
from fedrouter.integrations.rules.circuits import EMBEDDER_SCOPE, PROVIDER_SCOPE, Circuits, Scope
from fedrouter.integrations.rules.conversations import (
    Conversations,
    PreviousTurn,
    compute_cache_saving,
    should_hold_model,
)
from fedrouter.integrations.rules.request_profile import RequestProfile, compute_identifier_keys, create_profile
from fedrouter.integrations.rules.stalls import PendingCall, StallDetector
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.integrations.usage.costs import compute_usage, get_prices
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.integrations.usage.store import UsageRecord, find_usage_record
from fedrouter.policy.decision import MAX_COST_WEIGHT, MAX_INPUT_TOKENS, Decision, check_parameters
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback, FeedbackReceipt
from fedrouter.router.options import DecisionReason, RouteOptions, annotate_options
from fedrouter.router.serving.request_decoding import decode_json

_EMBEDDER_NAME = "embedder"
_NO_REASON = DecisionReason(0)

_logger = logging.getLogger(__name__)


class BudgetExhaustedError(FedRouterError):
    """The month's budget is spent, and `when_budget_spent` is `refuse`."""

    code = "budget_spent"
    http_status = 402


class Attempt(msgspec.Struct, frozen=True):
    """One decision and the call that follows it. `probed_scopes` are those in which the model's circuit was open."""

    decision: DecisionReport
    call: PendingCall
    probed_scopes: list[Scope]


class TextRouter:
    """`embedder` is needed only if the federation names none. `models` are those that the firm can call."""

    def __init__(
        self, node: Router, embedder: Embedder | None, models: Mapping[str, ModelSettings], settings: RoutingSettings
    ) -> None:
        self.node, self.settings, self._embedder, self._models = node, settings, embedder, models
        self.circuits = Circuits(open_shared_map(node.data_directory, "circuits"), (*models, _EMBEDDER_NAME))
        self.conversations = Conversations(open_shared_map(node.data_directory, "conversations"), models)
        self.stalls = StallDetector()
        self.usage = UsageRecorder(node.data_directory, settings.monthly_budget)
        self._pool: tuple[RoutingTable | None, dict[str, ModelSettings]] = None, {}

    def get_embedder(self, table: RoutingTable) -> Embedder:
        """Raise RetryLaterError unless there is an embedder for the space of `table`."""
        embedder, space = self._embedder, table.embedding_space
        if embedder is not None and embedder.embedding_space == space:
            return embedder
        if (federation_embedder := self.node.embedder) is not None:
            return federation_embedder
        cause = "no embedder is configured, and the federation names none"
        if embedder is not None:
            cause = f"the configured embedder has embedding_space={embedder.embedding_space.name!r}"
        raise RetryLaterError(f"{cause}; expected one for {space.name!r}", EmbeddingSpaceError.code)

    def get_models(self, table: RoutingTable) -> dict[str, ModelSettings]:
        """Return the callable models in the pool of `table`, with the pool's limits and prices as defaults."""
        pool_table, models = self._pool
        if pool_table is not table:
            specs = [spec for spec in table.header.models if spec.name in self._models]
            models = {spec.name: self._models[spec.name].complete_from_pool(spec) for spec in specs}
            self.usage.prices = {name: prices for name in models if (prices := get_prices(models[name]))}
            self._pool = table, models
        return models

    def get_failing_models(self) -> Collection[str]:
        return self.circuits.get_open_circuits(PROVIDER_SCOPE)

    def is_embedder_failing(self) -> bool:
        return bool(self.circuits.get_open_circuits(EMBEDDER_SCOPE))

    def record_stalls(self) -> None:
        """Count each call that has stalled as a failure of its provider."""
        now = time.monotonic()
        for call in self.stalls.take_stalled_calls(now):
            self.circuits.record_failure(PROVIDER_SCOPE, call.model, now)

    async def prepare_request(self, api: Api, fields: Mapping[str, Any], options: RouteOptions) -> "RoutedRequest":
        """Refuse a request that no model can serve, and embed any other. `fields` has no routing parameters."""
        self.usage.start_syncing()
        table = self.node.table
        embedder = self.get_embedder(table)
        request = RoutedRequest(self, table, create_profile(api, fields), options, embedder)
        request.embedding = await self._embed_messages(embedder, fields.get(api.messages_field))
        return request

    async def record_feedback(self, fields: Mapping[str, Any]) -> FeedbackReceipt:
        """Feedback without a cost gets the cost and the token counts from the usage record."""
        has_cost = fields.get("cost") is not None
        feedback = decode_json(msgspec.json.encode(fields if has_cost else {**fields, "cost": 0}), Feedback)
        if not has_cost:
            record = await asyncio.to_thread(self._find_usage, feedback)
            feedback = replace(
                feedback, cost=record.cost, input_tokens=record.input_tokens, output_tokens=record.output_tokens
            )
        return await self.node.record_feedback_async(feedback)

    def record_embedder_failure(self, error: FedRouterError) -> None:
        _logger.warning("embedder failed", extra={"cause": str(error)})
        self.circuits.record_failure(EMBEDDER_SCOPE, _EMBEDDER_NAME, time.monotonic())

    def _find_usage(self, feedback: Feedback) -> UsageRecord:
        record = find_usage_record(self.node.data_directory, get_short_decision_id(feedback.decision_id))
        if record is None or feedback.model not in (None, record.model):
            raise NotFoundError("this data directory has no usage for that decision_id and model, so cost is needed")
        return record

    async def _embed_messages(self, embedder: Embedder, messages: object) -> NDArray[np.float32] | None:
        """Return None if the embedder fails, or while its circuit is open."""
        if embedder.is_inline:
            return await embedder.embed_request(messages)
        now = time.monotonic()
        probe_time = self.circuits.get_open_circuits(EMBEDDER_SCOPE).get(_EMBEDDER_NAME)
        if probe_time is not None:
            if now < probe_time:
                return None
            self.circuits.start_probe(EMBEDDER_SCOPE, _EMBEDDER_NAME, now)
        try:
            embedding = await embedder.embed_request(messages)
        except (EmbedderError, RetryLaterError) as error:
            self.record_embedder_failure(error)
            return None
        self.circuits.record_success(EMBEDDER_SCOPE, _EMBEDDER_NAME, time.monotonic(), probe_time is not None)
        return embedding


class RoutedRequest:
    """One request through its attempts. Each attempt is a decision of its own, from the table in force at its time.

    The rules act only through the decision's `allowed_models` and `cost_weight`, so the audit log replays it.
    """

    def __init__(
        self, owner: TextRouter, table: RoutingTable, profile: RequestProfile, options: RouteOptions, embedder: Embedder
    ) -> None:
        self._owner, self._space = owner, embedder.embedding_space
        self.embedding: NDArray[np.float32] | None = None
        # The model of each earlier attempt, and whether it refused the request.
        self.refusals_by_model: dict[str, bool] = {}
        self._previous_turn = owner.conversations.find_previous_turn(profile.earlier_keys, time.monotonic())
        if self._previous_turn is not None and profile.has_stored_turns:
            profile = replace(profile, input_tokens=profile.input_tokens + self._previous_turn.token_count)
        if options.input_tokens is not None:
            profile = replace(profile, input_tokens=options.input_tokens)
        self.profile, self._options, self._refusal_scope = profile, options, get_refusal_scope(profile)
        self._cost_weight = owner.settings.cost_weight if options.cost_weight is None else options.cost_weight
        check_parameters(self._cost_weight, 0, 0)
        self._reasons = _NO_REASON
        if (budget_weight := owner.usage.budget_cost_weight) > self._cost_weight:
            self._cost_weight, self._reasons = budget_weight, DecisionReason.BUDGET
        if budget_weight == MAX_COST_WEIGHT and owner.settings.when_budget_spent == "refuse":
            raise BudgetExhaustedError(f"monthly_budget={owner.settings.monthly_budget} is spent")
        self._select_models(table)

    def continue_request(self, earlier: "RoutedRequest") -> None:
        """Take over the attempts of `earlier`, of which this request is a retry."""
        self.refusals_by_model, self._refusal_scope = earlier.refusals_by_model, earlier._refusal_scope

    def has_untried_model(self) -> bool:
        return any(name not in self.refusals_by_model for name in self._capable_models)

    def start_attempt(self) -> Attempt:
        """Decide among the models that have not been tried, or raise NoEligibleModelError."""
        owner, now = self._owner, time.monotonic()
        self._probe_times_by_scope = {
            scope: probe_times
            for scope in (PROVIDER_SCOPE, self._refusal_scope)
            if (probe_times := owner.circuits.get_open_circuits(scope))
        }
        decision, preference = self._decide(now)
        model, reasons = decision.model, preference.reasons
        probed_scopes = [scope for scope, probe_times in self._probe_times_by_scope.items() if model in probe_times]
        for scope in probed_scopes:
            owner.circuits.start_probe(scope, model, now)
        report = DecisionReport(
            model, decision.table_version, str(decision.decision_id), decision.expected_quality,
            decision.expected_cost, decision.is_unfamiliar, decision.is_exploration, tuple(self.refusals_by_model),
            preference.skipped_models, tuple([str(reason.name).lower() for reason in reasons]) if reasons else (),
            self._cost_weight, self.profile.input_tokens, self.embedding is not None,
        )  # fmt: skip
        self.refusals_by_model[model] = False
        return Attempt(report, owner.stalls.start_call(model, "stream" in self.profile.features, now), probed_scopes)

    def record_failure(self, attempt: Attempt, status: int, retry_after_seconds: float = 0.0) -> None:
        self._owner.stalls.discard_call(attempt.call)
        if is_refusal(status):
            self.refusals_by_model[attempt.decision.model] = True
        else:
            model = attempt.decision.model
            self._owner.circuits.record_failure(PROVIDER_SCOPE, model, time.monotonic(), retry_after_seconds)

    def record_success(self, attempt: Attempt) -> None:
        circuits, now = self._owner.circuits, time.monotonic()
        for scope in (PROVIDER_SCOPE, self._refusal_scope):
            circuits.record_success(scope, attempt.decision.model, now, scope in attempt.probed_scopes)
        # Only an answer shows that the request was valid, and that the refusals were the models' fault.
        for model, has_refused in self.refusals_by_model.items():
            if has_refused:
                circuits.record_failure(self._refusal_scope, model, now)

    def record_turn(self, attempt: Attempt, identifiers: list[object]) -> None:
        """Call this before the caller can act on the answer."""
        keys, model = (self.profile.key, *compute_identifier_keys(identifiers)), attempt.decision.model
        self._owner.conversations.record_turn(keys, model, self.profile.input_tokens, time.monotonic())

    def record_usage(self, attempt: Attempt, answer: Answer) -> UsageRecord:
        decision, client, matter = attempt.decision, self._options.client or "", self._options.matter or ""
        prices = self._owner.usage.prices.get(decision.model)
        usage = compute_usage(answer, prices, decision.input_tokens, decision.expected_cost)
        record = UsageRecord(
            get_short_decision_id(decision.decision_id), int(time.time()), decision.model, client, matter, *usage
        )
        self._owner.usage.append_record(record)
        return record

    def _select_models(self, table: RoutingTable) -> None:
        self._table, self._models = table, self._owner.get_models(table)
        self._capable_models = select_capable_models(self._models.items(), self._options.allowed_models, self.profile)

    def _decide(self, now: float) -> tuple[Decision, "_Preference"]:
        """Use the first preference in which a model passes the node's blocks, `min_quality` and `max_cost`."""
        preferences: list[_Preference] = []
        rejected_preferences: list[_Preference] = []

        def get_options(table: RoutingTable) -> RouteOptions:
            if table is not self._table:
                if self.embedding is not None and table.embedding_space != self._space:
                    raise InvalidInputError("the embedding space changed during the request", "invalid_embedding")
                self._select_models(table)
            preferences[:] = [entry for entry in self._list_preferences(now) if entry not in rejected_preferences]
            return self._create_options(preferences[0])

        while True:
            try:
                return self._owner.node.route_with_table_options(self.embedding, get_options), preferences[0]
            except NoEligibleModelError:
                if len(preferences) < 2:
                    raise
                rejected_preferences.append(preferences[0])
                preferences.clear()
            except InvalidInputError as error:
                if error.code != "invalid_embedding" or self.embedding is None:
                    raise
                self._owner.record_embedder_failure(error)
                self.embedding = None

    def _list_preferences(self, now: float) -> Iterator["_Preference"]:
        """Yield the conversation's model if it is held, then the models with closed circuits, then all."""
        all_models, reasons = self._capable_models, self._reasons
        if self.refusals_by_model:
            all_models = [name for name in all_models if name not in self.refusals_by_model]
            reasons |= DecisionReason.FALLBACK
        widest = preferred = _Preference(tuple(all_models), (), reasons)
        for scope, probe_times in self._probe_times_by_scope.items():
            if skipped := tuple(name for name in preferred.models if probe_times.get(name, now) > now):
                reason = DecisionReason.SKIPPED_FAILING if scope is PROVIDER_SCOPE else DecisionReason.SKIPPED_INCAPABLE
                models = tuple(name for name in preferred.models if name not in skipped)
                preferred = _Preference(models, preferred.skipped_models + skipped, preferred.reasons | reason)
        if (turn := self._previous_turn) and turn.model in preferred.models and len(preferred.models) > 1:
            if self.profile.is_tool_result or self.profile.has_stored_turns:
                yield preferred.hold_model(turn.model, DecisionReason.HELD_FOR_TOOL_EXCHANGE)
            elif self._is_cache_worth_more(turn, preferred.models):
                yield preferred.hold_model(turn.model, DecisionReason.HELD_FOR_CACHE)
        if preferred is not widest and preferred.models:
            yield preferred
        yield widest

    def _is_cache_worth_more(self, turn: PreviousTurn, models: Collection[str]) -> bool:
        options, input_tokens = self._options, min(self.profile.input_tokens, MAX_INPUT_TOKENS)
        estimates = {
            name: estimate
            for name, estimate in self._table.estimate_models(self.embedding, input_tokens).items()
            if name in models
            and estimate.quality >= (options.min_quality or 0)
            and (options.max_cost is None or estimate.cost <= options.max_cost)
        }
        if turn.model not in estimates:
            return False
        saving = compute_cache_saving(turn, self._models[turn.model], estimates[turn.model].cost, input_tokens)
        return should_hold_model(turn.model, estimates, saving, self._cost_weight)

    def _create_options(self, preference: "_Preference") -> RouteOptions:
        options = replace(
            self._options, cost_weight=self._cost_weight, allowed_models=preference.models,
            input_tokens=min(self.profile.input_tokens, MAX_INPUT_TOKENS),
            explore=self._options.explore and self._previous_turn is None and self._cost_weight < MAX_COST_WEIGHT,
        )  # fmt: skip
        return annotate_options(options, preference.reasons) if preference.reasons else options


class _Preference(msgspec.Struct, frozen=True, gc=False):
    """A set of models to decide among. `skipped_models` were left out for their open circuits."""

    models: tuple[str, ...]
    skipped_models: tuple[str, ...]
    reasons: DecisionReason

    def hold_model(self, model: str, reason: DecisionReason) -> "_Preference":
        return _Preference((model,), self.skipped_models, self.reasons | reason)

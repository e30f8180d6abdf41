"""Shadow mode and the holdout, which compare routing with the firm's earlier model. See journal/holdout.md."""

import copy
import random
from typing import Any

from msgspec.structs import replace

from fedrouter.errors import InvalidInputError
from fedrouter.formats.pricing import compute_call_cost
from fedrouter.formats.usage import TRIAL_GROUP_COUNT, UsageRecord
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.model_choice import Preference
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, ProbeTimes
from fedrouter.integrations.rules.conversations import TYPICAL_ANSWER_INPUT_TOKENS
from fedrouter.integrations.rules.restrictions import narrow_models
from fedrouter.integrations.rules.shared_map import compute_key
from fedrouter.integrations.usage.costs import Tariff
from fedrouter.policy.decision import MAX_COST_WEIGHT, Decision
from fedrouter.router.options import DecisionReason
from fedrouter.router.queries import Query

# A conversation's tag is its routed group, TRIAL_GROUP_COUNT more in the holdout, or higher for a shadow's model.
_MAX_TRIAL_TAG = 2 * TRIAL_GROUP_COUNT
_SHADOW_TAG_COUNT = 2**30
_DECISION_KEYWORDS = ("min_quality", "max_cost", "max_quality_loss", "input_tokens", "cached_tokens", "task")


class HoldoutRequest(RoutedRequest):
    """A conversation joins an arm at its first request, if `baseline_model` could answer that, and then stays in it."""

    def __init__(self, baseline_model: str, holdout_share: float, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._baseline_model, self._holdout_share, self._is_assigned = baseline_model, holdout_share, False

    def create_query(self, probe_times_by_scope: ProbeTimes) -> Query:
        if not self._is_assigned:
            self.conversation_tag, self._is_assigned = self._choose_tag(), True
        return super().create_query(probe_times_by_scope)

    def _accept_decision(self, decision: Decision) -> None:
        # The judge grades every exploration but only a sample of other answers, which would bias the routed arm.
        if decision.is_exploration and self.conversation_tag <= TRIAL_GROUP_COUNT:
            self.conversation_tag = 0
        super()._accept_decision(decision)

    def _choose_tag(self) -> int:
        if self.previous_turn is not None:
            return self.previous_turn.tag if self.previous_turn.tag <= _MAX_TRIAL_TAG else 0
        # An unknown tool exchange or stored response belongs to a model that nobody drew.
        if not self._may_use_baseline() or self.profile.is_tool_result or self.profile.has_provider_state():
            return 0
        return random.randint(1, TRIAL_GROUP_COUNT) + TRIAL_GROUP_COUNT * (random.random() < self._holdout_share)

    def _may_use_baseline(self) -> bool:
        options, model = self._options, self._baseline_model
        return (
            model in self._capable_models
            and model not in self._owner.node.excluded_models
            and (options.min_quality, options.max_cost) == (None, None)
            and options.max_quality_loss == self._owner.settings.max_quality_loss
            and self._cost_weight < MAX_COST_WEIGHT
        )

    def _list_untried_preferences(self, now: float) -> list[Preference]:
        """A failure, or a tool exchange that one has moved, leaves the baseline model as any request would."""
        preferences = super()._list_untried_preferences(now)
        if (
            self.conversation_tag > TRIAL_GROUP_COUNT
            and not self.refusals_by_model
            and DecisionReason.HELD_FOR_TOOL_EXCHANGE not in preferences[0].reasons
            and self._may_use_baseline()
            and not self._is_skipped(PROVIDER_SCOPE, self._baseline_model, now)
        ):
            return [Preference((self._baseline_model,), (), DecisionReason.HOLDOUT), *preferences]
        return preferences

    def _create_record(self, decision: DecisionReport, answer: Answer | None, tariff: Tariff | None) -> UsageRecord:
        record = super()._create_record(decision, answer, tariff)
        if not self.conversation_tag:
            return record
        is_holdout, index = divmod(self.conversation_tag - 1, TRIAL_GROUP_COUNT)
        size = self.profile.estimated_tokens + self.profile.answer_count * TYPICAL_ANSWER_INPUT_TOKENS
        return replace(record, is_holdout=bool(is_holdout), trial_group=index + 1, trial_size=size)


class ShadowRequest(RoutedRequest):
    """Only `model` answers. The usage record also says what routing would have chosen, and what that would cost."""

    _routed: Decision | None = None
    _keeps_cache = True

    def __init__(self, model: str, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._routed_options, self._options = self._options, narrow_models(self._options, (model,))
        self._reasons |= DecisionReason.SHADOW

    async def start_attempt(self, messages: object, may_add_model: bool = True) -> Attempt:
        attempt = await super().start_attempt(messages, may_add_model)
        return replace(attempt, decision=replace(attempt.decision, routed_model=attempt.estimate.routed_model))

    def _accept_decision(self, decision: Decision) -> None:
        if self._routed is None:
            self._routed = self._simulate_routing(self._decision_time) or decision
            self.conversation_tag = _compute_shadow_tag(self._routed.model)
            self._keeps_cache = self._would_keep_cache(self._routed.model)
        super()._accept_decision(decision)

    def _would_keep_cache(self, model: str) -> bool:
        turn, cache_seconds = self.previous_turn, self._pool.models[model].cache_seconds
        if turn is None:
            return cache_seconds > 0
        return turn.tag == self.conversation_tag and turn.age_seconds < cache_seconds

    def _simulate_routing(self, now: float) -> Decision | None:
        """Apply the same rules, as if the conversation's last turn had been routed too. This records nothing."""
        routing, turn, table = copy.copy(self), self.previous_turn, self._pool.table
        routing._options = self._routed_options
        if turn is not None and turn.tag > _MAX_TRIAL_TAG:
            names = [name for name in self._pool.models if _compute_shadow_tag(name) == turn.tag]
            routing.previous_turn = turn._replace(model=names[0]) if names else None
        routing._select_models(self._pool)
        for preference in routing._list_untried_preferences(now):
            options = routing._create_options(preference)
            keywords = {name: getattr(options, name) for name in _DECISION_KEYWORDS}
            keywords["allowed_models"] = set(preference.models) - self._owner.node.excluded_models
            try:
                if self.query.embedding is None:
                    return table.route_without_embedding(options.cost_weight, **keywords)
                return table.route(self.query.embedding, options.cost_weight, **keywords)
            except InvalidInputError:  # No model of this preference is eligible.
                continue
        return None

    def _create_record(self, decision: DecisionReport, answer: Answer | None, tariff: Tariff | None) -> UsageRecord:
        record, routed = super()._create_record(decision, answer, tariff), self._routed
        assert routed is not None
        cost = record.cost
        if routed.model != record.model:
            cost = self.profile.answer_count * self._estimate_call(routed.model, routed.expected_cost)[1]
        if routed.model != record.model and (routed_tariff := self._owner.tariffs.get(routed.model)) is not None:
            tokens = (answer or Answer(self._api)).usage.count_tokens(record.input_tokens, record.output_tokens)
            cost = compute_call_cost(
                tokens if self._keeps_cache else replace(tokens, cached_tokens=0), routed_tariff.prices
            ).amount
        return replace(record, routed_model=routed.model, routed_cost=cost, routed_quality=routed.expected_quality)


def _compute_shadow_tag(model: str) -> int:
    return _MAX_TRIAL_TAG + 1 + compute_key(model) % _SHADOW_TAG_COUNT

"""Which model and endpoint get a request's next attempt."""

from collections.abc import Collection, Iterator, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.errors import (
    EmbeddingSpaceError,
    InvalidInputError,
    NoEligibleModelError,
)
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.integrations.rules.capabilities import (
    ModelSettings,
    get_refusal_scope,
    select_capable_models,
)
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Scope
from fedrouter.integrations.rules.conversations import (
    PreviousTurn,
    compute_cache_saving,
    should_hold_model,
)
from fedrouter.integrations.rules.providers import AllowedProviders, ModelEndpoint, select_endpoints
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.text_router import TextRouter
from fedrouter.policy.decision import (
    MAX_COST_WEIGHT,
    MAX_INPUT_TOKENS,
    NO_QUALITY_LOSS_LIMIT,
    Decision,
    ModelEstimate,
    apply_defaults,
    check_parameters,
    find_models_beyond_limit,
)
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.options import DecisionReason, RouteOptions, annotate_options
from fedrouter.router.text_records import TextRecord

_NO_REASON = DecisionReason(0)


class Preference(msgspec.Struct, frozen=True, gc=False):
    """A set of models to decide among. `skipped_models` were left out for their open circuits."""

    models: tuple[str, ...]
    skipped_models: tuple[str, ...]
    reasons: DecisionReason
    max_quality_loss: float | None = None  # It replaces the request's.

    def hold_model(self, model: str, reason: DecisionReason) -> "Preference":
        return Preference((model,), self.skipped_models, self.reasons | reason)


class ModelChoice:
    """The rules act only through a decision's parameters, such as `allowed_models`, so the audit log replays it.

    Only `allowed_providers` receive the request's text.
    """

    allowed_providers: AllowedProviders = None
    previous_turn: PreviousTurn | None = None
    _may_add_model = True
    _table: RoutingTable
    _models: dict[str, ModelSettings]
    _endpoints_by_model: Mapping[str, Collection[ModelEndpoint]]
    _capable_models: list[str]

    def __init__(self, owner: TextRouter, profile: RequestProfile, options: RouteOptions, header_lines: bytes) -> None:
        self._owner = owner
        self._space: EmbeddingSpace | None = None
        self._embedding: NDArray[np.float32] | None = None
        self._text_records: list[TextRecord] = []
        # The model of each earlier attempt, and whether it refused the request.
        self.refusals_by_model: dict[str, bool] = {}
        # The untried endpoints of those models, the latest model last.
        self._spare_endpoints: dict[str, list[ModelEndpoint]] = {}
        if options.input_tokens is not None:
            profile = replace(profile, input_tokens=options.input_tokens, droppable_tokens=0)
        if options.max_cost is not None and profile.answer_count > 1:
            options = replace(options, max_cost=options.max_cost / profile.answer_count)
        cost_weight = owner.settings.cost_weight if options.cost_weight is None else options.cost_weight
        max_loss = owner.settings.max_quality_loss if options.max_quality_loss is None else options.max_quality_loss
        self._cost_weight, max_quality_loss, _ = apply_defaults(cost_weight, max_loss)
        check_parameters(self._cost_weight, 0, 0, max_quality_loss)
        self._reasons = _NO_REASON
        if (budget_weight := owner.usage.budget_cost_weight) > self._cost_weight:
            # The budget states a weight, which lifts the default limit on quality loss. A stated limit stays.
            self._cost_weight = cost_weight = budget_weight
            self._reasons = DecisionReason.BUDGET
        self.profile, self._refusal_scope = profile, get_refusal_scope(profile, header_lines)
        self._options = replace(options, cost_weight=cost_weight, max_quality_loss=max_loss)

    def get_capable_count(self) -> int:
        return len(self._capable_models)

    def has_untried_model(self) -> bool:
        return any(name not in self.refusals_by_model for name in self._capable_models)

    def may_embed(self) -> bool:
        provider = self._owner.embedder_provider
        return provider is None or self.allowed_providers is None or provider in self.allowed_providers

    def has_spare_endpoint(self) -> bool:
        return bool(self._spare_endpoints)

    def _select_models(self, table: RoutingTable) -> None:
        self._table, self._models = table, self._owner.get_models(table)
        self._endpoints_by_model, models = self._owner.endpoints_by_model, self._models
        if (providers := self.allowed_providers) is not None:
            names, endpoints = self._options.allowed_models or models, self._endpoints_by_model
            models = {
                name: models[name] for name in names if name in models and select_endpoints(endpoints[name], providers)
            }
            if not models:
                raise NoEligibleModelError("no allowed model has an endpoint at one of the client's allowed_providers")
        self._capable_models = select_capable_models(models.items(), self._options.allowed_models, self.profile)

    def _list_endpoints(self, model: str) -> Collection[ModelEndpoint]:
        """Return those of a capable model that the request may still use."""
        endpoints = self._endpoints_by_model[model]
        if model in self.refusals_by_model:
            spare_names = [endpoint.name for endpoint in self._spare_endpoints.get(model, ())]
            endpoints = [endpoint for endpoint in endpoints if endpoint.name in spare_names]
        return select_endpoints(endpoints, self.allowed_providers)

    def _take_endpoint(self, model: str, now: float) -> ModelEndpoint:
        """Return the first that is not skipped. A fixed order keeps a conversation with its prompt cache."""
        endpoint, *others = self._list_endpoints(model)
        self._spare_endpoints.pop(model, None)
        if others:
            probe_times = self._probe_times_by_scope.get(PROVIDER_SCOPE, {})
            endpoint, *others = sorted([endpoint, *others], key=lambda entry: probe_times.get(entry.name, now) > now)
            self._spare_endpoints[model] = others
        return endpoint

    def _is_skipped(self, scope: Scope, model: str, now: float) -> bool:
        names = [endpoint.name for endpoint in self._list_endpoints(model)] if scope is PROVIDER_SCOPE else [model]
        return all(self._probe_times_by_scope.get(scope, {}).get(name, now) > now for name in names)

    def _decide(self, now: float) -> tuple[Decision, Preference] | None:
        """Use the first preference in which a model passes the node's blocks, `min_quality` and `max_cost`.

        Return None if a table of another embedding space has come into force.
        """
        self._probe_times_by_scope = {
            scope: probe_times
            for scope in (PROVIDER_SCOPE, self._refusal_scope)
            if (probe_times := self._owner.circuits.get_open_circuits(scope))
        }
        preferences: list[Preference] = []
        rejected_preferences: list[Preference] = []

        def get_options(table: RoutingTable) -> RouteOptions:
            if table is not self._table:
                if table.embedding_space != self._space:
                    raise EmbeddingSpaceError("the embedding space changed during the request")
                self._select_models(table)
            list_preferences = self._list_preferences if self._spare_endpoints else self._list_untried_preferences
            preferences[:] = [entry for entry in list_preferences(now) if entry not in rejected_preferences]
            return self._create_options(preferences[0])

        while True:
            try:
                records = () if self._embedding is None else self._text_records
                return self._owner.node.route_with_table_options(self._embedding, get_options, records), preferences[0]
            except NoEligibleModelError:
                if len(preferences) < 2:
                    raise
                rejected_preferences.append(preferences[0])
                preferences.clear()
            except InvalidInputError as error:
                if self._owner.node.table.embedding_space != self._space:
                    return None
                if error.code != "invalid_embedding" or self._embedding is None:
                    raise
                self._owner.record_embedder_failure(error)
                self._embedding = None

    def _list_preferences(self, now: float) -> Iterator[Preference]:
        """Yield the working endpoints of the tried models, then the untried models, then the other endpoints."""
        reasons = self._reasons | DecisionReason.FALLBACK | DecisionReason.OTHER_ENDPOINT
        models = [name for name in self._spare_endpoints if name in self._capable_models and self._list_endpoints(name)]
        skipped = [name for name in models if self._is_skipped(PROVIDER_SCOPE, name, now)]
        yield from (Preference((name,), (), reasons) for name in reversed(models) if name not in skipped)
        yield from (entry for entry in self._list_untried_preferences(now) if entry.models or not models)
        yield from (Preference((name,), (), reasons) for name in skipped)

    def _list_untried_preferences(self, now: float) -> Iterator[Preference]:
        """Yield the conversation's model if it is held, then the models with closed circuits, then all."""
        all_models, reasons = self._capable_models, self._reasons
        if self.refusals_by_model:
            all_models = [name for name in all_models if self._may_add_model and name not in self.refusals_by_model]
            reasons |= DecisionReason.FALLBACK
        widest = preferred = working = Preference(tuple(all_models), (), reasons)
        for scope in self._probe_times_by_scope:
            if skipped := tuple(name for name in preferred.models if self._is_skipped(scope, name, now)):
                reason = DecisionReason.SKIPPED_FAILING if scope is PROVIDER_SCOPE else DecisionReason.SKIPPED_INCAPABLE
                models = tuple(name for name in preferred.models if name not in skipped)
                preferred = Preference(models, preferred.skipped_models + skipped, preferred.reasons | reason)
                working = preferred if scope is PROVIDER_SCOPE else working
        preferred, working = (entry if entry.models else widest for entry in (preferred, working))
        if (turn := self.previous_turn) and (self.profile.is_tool_result or self.profile.has_provider_state()):
            # The model has answered this exchange, so its refusals of other requests do not apply.
            if turn.model in working.models and len(working.models) > 1:
                yield working.hold_model(turn.model, DecisionReason.HELD_FOR_TOOL_EXCHANGE)
        elif (
            turn
            and turn.model in preferred.models
            and len(preferred.models) > 1
            and self._is_cache_worth_more(turn, preferred.models)
        ):
            yield preferred.hold_model(turn.model, DecisionReason.HELD_FOR_CACHE)
        if preferred is not widest:
            yield self._apply_loss_limit(preferred)
        yield self._apply_loss_limit(widest)

    def _apply_loss_limit(self, preference: Preference) -> Preference:
        """Count the loss from the best eligible model, also if that has failed, as `Decision.fallback_models` does.

        If no model within the limit is left, the one with the highest quality answers.
        """
        limits = apply_defaults(self._options.cost_weight, self._options.max_quality_loss)
        if len(preference.models) in (0, len(self._capable_models)) or min(limits[1:]) >= NO_QUALITY_LOSS_LIMIT:
            return preference
        estimates = self._estimate_eligible_models()
        names = estimates.keys() - find_models_beyond_limit(estimates, *limits)
        if models := tuple(name for name in preference.models if name in names):
            return replace(preference, models=models, max_quality_loss=limits[1])
        return replace(preference, max_quality_loss=0.0)

    def _estimate_eligible_models(self) -> dict[str, ModelEstimate]:
        options, input_tokens = self._options, min(self.profile.input_tokens, MAX_INPUT_TOKENS)
        return {
            name: estimate
            for name, estimate in self._table.estimate_models(
                self._embedding, input_tokens, options.cached_tokens, options.task
            ).items()
            if name in self._capable_models
            and name not in self._owner.node.excluded_models
            and estimate.cautious_quality >= (options.min_quality or 0)
            and (options.max_cost is None or estimate.cost <= options.max_cost)
        }

    def _is_cache_worth_more(self, turn: PreviousTurn, models: Collection[str]) -> bool:
        options, input_tokens = self._options, min(self.profile.input_tokens, MAX_INPUT_TOKENS)
        estimates = self._estimate_eligible_models()
        beyond = find_models_beyond_limit(estimates, *apply_defaults(options.cost_weight, options.max_quality_loss))
        # No other model has this conversation in its cache, and `saving` covers the one that has.
        uncached_estimates = self._table.estimate_models(self._embedding, input_tokens, 0, options.task)
        estimates = {name: uncached_estimates[name] for name in estimates if name in models and name not in beyond}
        if turn.model not in estimates:
            return False
        saving = compute_cache_saving(turn, self._models[turn.model], estimates[turn.model].cost, input_tokens)
        return should_hold_model(turn.model, estimates, saving, self._cost_weight)

    def _create_options(self, preference: Preference) -> RouteOptions:
        options = replace(
            self._options, allowed_models=preference.models,
            input_tokens=min(self.profile.input_tokens, MAX_INPUT_TOKENS),
            explore=self._options.explore and self.previous_turn is None and self._cost_weight < MAX_COST_WEIGHT,
        )  # fmt: skip
        if preference.max_quality_loss is not None:
            options = replace(options, max_quality_loss=preference.max_quality_loss)
        return annotate_options(options, preference.reasons) if preference.reasons else options

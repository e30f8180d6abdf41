"""Which model and endpoint get a request's next attempt."""

import functools
from collections.abc import Callable, Collection, Iterator

import msgspec
from msgspec.structs import replace

from fedrouter.embedders import Embedder
from fedrouter.errors import (
    EmbeddingSpaceError,
    FedRouterError,
    InvalidInputError,
    NoEligibleModelError,
)
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.integrations.model_pool import ModelPool
from fedrouter.integrations.rules.capabilities import (
    get_refusal_scope,
)
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, ProbeTimes, Scope
from fedrouter.integrations.rules.conversations import (
    PreviousTurn,
    compute_cache_saving,
    should_hold_model,
)
from fedrouter.integrations.rules.providers import AllowedProviders, ClientRules, ModelEndpoint, select_endpoints
from fedrouter.integrations.rules.request_fields import NO_FIELD_USE, FieldUse
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.rules.restrictions import has_restriction, narrow_models
from fedrouter.integrations.text_router import TextRouter
from fedrouter.policy.decision import (
    MAX_COST_WEIGHT,
    MAX_INPUT_TOKENS,
    NO_QUALITY_LOSS_LIMIT,
    ModelEstimate,
    apply_defaults,
    check_parameters,
    find_models_beyond_limit,
)
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.options import DecisionReason, RouteOptions, annotate_options
from fedrouter.router.queries import Query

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

    `restrictions` are the options of the caller and its key, before a named model or a group narrows them.
    `find_field_use` is called only for a restricted request. `get_granted_models` returns those that the caller's key
    allows now, or None for all. It raises FedRouterError once the key is revoked.
    """

    __slots__ = (
        "_allowed_providers", "_capable_models", "_cost_weight", "_decision_time", "_may_add_model", "_options",
        "_owner", "_pool", "_preferences", "_probe_times_by_scope", "_reasons", "_rejected_preferences", "_rule_state",
        "_space", "_spare_endpoints", "_tried_domains", "find_field_use", "get_granted_models", "inline_embedder",
        "is_last_model", "previous_turn", "profile", "query", "refusal_scope", "refusals_by_model", "restrictions",
    )  # fmt: skip

    find_field_use: Callable[[], FieldUse]
    get_granted_models: Callable[[], tuple[str, ...] | None]
    _pool: ModelPool
    # As of the latest selection of models, which used `_rule_state`.
    _allowed_providers: AllowedProviders
    _rule_state: tuple[object, frozenset[str], tuple[str, ...] | None]
    _capable_models: tuple[str, ...]
    _probe_times_by_scope: ProbeTimes
    _decision_time: float

    def __init__(self, owner: TextRouter, profile: RequestProfile, options: RouteOptions, header_lines: bytes) -> None:
        self._owner, self._may_add_model, self.restrictions = owner, True, options
        # The failure domains of the attempts that were not refused, and whether only one more model may be tried.
        self._tried_domains: tuple[str, ...] = ()
        self.is_last_model, self.get_granted_models = False, _grant_all_models
        self.previous_turn: PreviousTurn | None = None
        # It holds the text until that is embedded, and then the embedding, which belongs to `_space`.
        self.query = Query(options)
        self._space: EmbeddingSpace | None = None
        self.inline_embedder: Embedder | None = None
        # The remaining preferences of the decision in progress, and those in which no model was eligible.
        self._preferences: list[Preference] = []
        self._rejected_preferences: tuple[Preference, ...] = ()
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
        self._cost_weight, self._reasons = _parse_cost_weight(cost_weight, max_loss), _NO_REASON
        if (budget_weight := owner.usage.budget_cost_weight) > self._cost_weight:
            self._cost_weight = cost_weight = budget_weight
            self._reasons = DecisionReason.BUDGET
        self.profile, self.refusal_scope = profile, get_refusal_scope(profile, header_lines)
        self._options = replace(options, cost_weight=cost_weight, max_quality_loss=max_loss)

    def get_capable_count(self) -> int:
        return len(self._capable_models)

    def has_untried_model(self) -> bool:
        return any(name not in self.refusals_by_model for name in self._capable_models)

    def may_embed(self) -> bool:
        return (provider := self._owner.embedder_provider) is None or self._is_allowed(provider)

    def is_restricted(self) -> bool:
        """A model that the node excludes, as by a block, restricts every request."""
        return bool(self._allowed_providers is not None or self._rule_state[1] or has_restriction(self.restrictions))

    def has_spare_endpoint(self) -> bool:
        return bool(self._spare_endpoints)

    def may_probe(self) -> bool:
        return any(min(times.values()) <= self._decision_time for times in self._probe_times_by_scope.values())

    def _get_rule_state(self) -> tuple[ClientRules, frozenset[str], tuple[str, ...] | None]:
        return self._owner.client_rules, self._owner.node.excluded_models, self.get_granted_models()

    def _select_models(self, pool: ModelPool) -> None:
        rules, excluded_models, granted_models = self._rule_state = self._get_rule_state()
        if granted_models is not None:
            self._options = narrow_models(self._options, granted_models)
            self.restrictions = narrow_models(self.restrictions, granted_models)
        self._pool, self._allowed_providers = pool, rules.find_providers(self._options.client)
        models: Collection[str] | None = self._options.allowed_models
        if self.is_restricted() and (use := self.find_field_use()) is not NO_FIELD_USE:
            allowed_models = self.restrictions.allowed_models
            models = pool.select_accepting_models(use, models, self._allowed_providers)
            self._allowed_providers = pool.select_shared_providers(
                use, lambda name: name not in excluded_models and (allowed_models is None or name in allowed_models),
                self._allowed_providers,
            )  # fmt: skip
        self._capable_models = pool.select_capable_models(self.profile, models, self._allowed_providers)

    def _is_allowed(self, provider: str) -> bool:
        """A reload can restrict the client while the request waits."""
        providers = self._owner.client_rules.find_providers(self._options.client)
        return providers is None or provider in providers

    def _list_endpoints(self, model: str) -> Collection[ModelEndpoint]:
        """Return those of a capable model that the request may still use."""
        endpoints = self._pool.endpoints_by_model[model]
        if model in self.refusals_by_model:
            spare_names = [endpoint.name for endpoint in self._spare_endpoints.get(model, ())]
            endpoints = [endpoint for endpoint in endpoints if endpoint.name in spare_names]
        return select_endpoints(endpoints, self._allowed_providers)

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

    def _get_options(self, table: RoutingTable) -> RouteOptions:
        owner = self._owner
        if table is not self._pool.table or self._rule_state != self._get_rule_state():
            if table.embedding_space != self._space:
                raise EmbeddingSpaceError("the embedding space changed during the request")
            self._select_models(owner.get_pool(table))
        now = self._decision_time
        preferences = (
            list(self._list_preferences(now)) if self._spare_endpoints else self._list_untried_preferences(now)
        )
        if self._rejected_preferences:
            preferences = [entry for entry in preferences if entry not in self._rejected_preferences]
        self._preferences = preferences
        return self._create_options(preferences[0])

    def _handle_error(self, error: FedRouterError) -> bool:
        """Raise `error`, or return whether another decision can follow without a new embedding.

        The first preference in which a model passes the node's blocks, `min_quality` and `max_cost` is used.
        """
        if isinstance(error, NoEligibleModelError):
            if len(self._preferences) < 2:
                raise error
            self._rejected_preferences += (self._preferences[0],)
            return True
        if not isinstance(error, InvalidInputError):
            raise error
        if self._owner.node.table.embedding_space != self._space:
            return False
        if error.code != "invalid_embedding" or self.query.embedding is None:
            raise error
        self._owner.record_embedder_failure(error)
        self.query.embedding = self.query.text_record = None
        return True

    def _list_preferences(self, now: float) -> Iterator[Preference]:
        """Yield the working endpoints of the tried models, then the untried models, then the other endpoints."""
        reasons = self._reasons | DecisionReason.FALLBACK | DecisionReason.OTHER_ENDPOINT
        models = [name for name in self._spare_endpoints if name in self._capable_models and self._list_endpoints(name)]
        skipped = [name for name in models if self._is_skipped(PROVIDER_SCOPE, name, now)]
        yield from (Preference((name,), (), reasons) for name in reversed(models) if name not in skipped)
        yield from (entry for entry in self._list_untried_preferences(now) if entry.models or not models)
        yield from (Preference((name,), (), reasons) for name in skipped)

    def _list_untried_preferences(self, now: float) -> list[Preference]:
        """Return the conversation's model if it is held, then the models with closed circuits, then all."""
        widest = Preference(self._capable_models, (), self._reasons)
        if self.refusals_by_model:
            models = tuple(name for name in widest.models if self._may_add_model and name not in self.refusals_by_model)
            widest = Preference(models, (), widest.reasons | DecisionReason.FALLBACK)
        elif not (self._probe_times_by_scope or self.previous_turn):
            return [widest]
        preferred = widest
        for scope in self._probe_times_by_scope:
            if skipped := tuple(name for name in preferred.models if self._is_skipped(scope, name, now)):
                reason = DecisionReason.SKIPPED_FAILING if scope is PROVIDER_SCOPE else DecisionReason.SKIPPED_INCAPABLE
                models = tuple(name for name in preferred.models if name not in skipped)
                preferred = Preference(models, preferred.skipped_models + skipped, preferred.reasons | reason)
        preferred = preferred if preferred.models else widest
        preferences = self._list_holds(widest, preferred)
        if self.is_last_model and (models := tuple(filter(self._has_untried_domain, preferred.models))):
            # Otherwise one provider's outage could use up every attempt.
            preferences.append(self._apply_loss_limit(replace(preferred, models=models)))
        if preferred is not widest:
            # A block can exclude every model with a closed circuit. The conversation's then comes first again.
            preferences += [self._apply_loss_limit(preferred), *self._list_holds(widest, widest)]
        return list(dict.fromkeys([*preferences, self._apply_loss_limit(widest)]))

    def _has_untried_domain(self, model: str) -> bool:
        return any(endpoint.failure_domain not in self._tried_domains for endpoint in self._list_endpoints(model))

    def _list_holds(self, widest: Preference, preferred: Preference) -> list[Preference]:
        """Return the conversation's model, if it is held."""
        if (turn := self.previous_turn) and self.profile.is_exchange():
            # An open circuit shows only that other requests were refused, failed or were slow.
            if turn.model in widest.models and len(widest.models) > 1:
                return [widest.hold_model(turn.model, DecisionReason.HELD_FOR_TOOL_EXCHANGE)]
        elif (
            turn
            and turn.model in preferred.models
            and len(preferred.models) > 1
            and self._is_cache_worth_more(turn, preferred.models)
        ):
            return [preferred.hold_model(turn.model, DecisionReason.HELD_FOR_CACHE)]
        return []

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
            for name, estimate in self._pool.table.estimate_models(
                self.query.embedding, input_tokens, options.cached_tokens, options.task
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
        uncached_estimates = self._pool.table.estimate_models(self.query.embedding, input_tokens, 0, options.task)
        estimates = {name: uncached_estimates[name] for name in estimates if name in models and name not in beyond}
        if turn.model not in estimates:
            return False
        saving = compute_cache_saving(turn, self._pool.models[turn.model], estimates[turn.model].cost, input_tokens)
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


def is_model_granted(get_granted_models: Callable[[], Collection[str] | None], model: str) -> bool:
    """Return False for a revoked key."""
    try:
        return (models := get_granted_models()) is None or model in models
    except FedRouterError:
        return False


def _grant_all_models() -> None:
    return None


@functools.lru_cache(256)
def _parse_cost_weight(cost_weight: float | None, max_quality_loss: float | None) -> float:
    cost_weight, max_quality_loss, _ = apply_defaults(cost_weight, max_quality_loss)
    check_parameters(cost_weight, 0, 0, max_quality_loss)
    return cost_weight

"""The models that a firm can call under one table and one configuration, and what requests derive from them."""

import functools
import operator
from collections.abc import Callable, Collection, Mapping

from fedrouter.errors import InvalidInputError, NoEligibleModelError
from fedrouter.formats.caching import cached_property
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import TokenUsage, compute_call_cost
from fedrouter.integrations.rules.capabilities import ModelSettings, select_fitting_models, select_supporting_models
from fedrouter.integrations.rules.providers import AllowedProviders, ModelEndpoint, select_endpoints
from fedrouter.integrations.rules.request_fields import FieldUse, create_field_error
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.usage.costs import create_tariff
from fedrouter.policy.table.routing_table import RoutingTable

# The estimate of an answer whose request sets no limit.
_RESERVED_OUTPUT_TOKENS = 8192
# The bound of such an answer. It also replaces a huge limit, which some clients send to mean none.
_MAX_RESERVED_OUTPUT_TOKENS = 131_072
# This bounds the input of a model without `context_tokens`.
_ASSUMED_CONTEXT_TOKENS = 1_048_576
_CACHE_SIZE = 1024
_get_output_shape = operator.attrgetter("max_output_tokens", "answer_count", "service_tiers")
_OutputShape = tuple[int, int, tuple[str, ...]]


def get_reserved_output_tokens(max_output_tokens: int) -> int:
    """`max_output_tokens` is 0 for a request without a limit."""
    return min(max_output_tokens or _RESERVED_OUTPUT_TOKENS, _MAX_RESERVED_OUTPUT_TOKENS)


class ModelPool:
    """`models` are in the table's pool, and have its limits and prices as defaults. `tariffs` also has the others."""

    def __init__(
        self, table: RoutingTable, models: Mapping[str, ModelSettings],
        endpoints_by_model: Mapping[str, Collection[ModelEndpoint]],
    ) -> None:  # fmt: skip
        self.table, self.endpoints_by_model = table, endpoints_by_model
        specs = {spec.name: spec for spec in table.header.models if spec.name in models}
        self.models = {name: models[name].complete_from_pool(spec) for name, spec in specs.items()}
        self.tariffs = {
            name: tariff
            for name, settings in models.items()
            if (tariff := create_tariff(settings, specs.get(name) or ModelSpec(name), table.version))
        }
        self._names = frozenset(self.models)
        self._unsupported_features = frozenset[str]().union(*(entry.unsupported for entry in self.models.values()))
        self._get_supporting_models = functools.lru_cache(_CACHE_SIZE)(self._select_supporting_models)
        self._get_limits = functools.lru_cache(_CACHE_SIZE)(self._list_limits)
        self._get_dearest_models = functools.lru_cache(_CACHE_SIZE)(self._find_dearest_models)

    def select_capable_models(
        self, profile: RequestProfile, allowed_models: Collection[str] | None, providers: AllowedProviders
    ) -> tuple[str, ...]:
        """Return the allowed models that support the request's features and whose context holds it."""
        names = self._names if allowed_models is None else self._names.intersection(allowed_models)
        features = profile.features & self._unsupported_features
        return select_fitting_models(*self._get_supporting_models(names, providers, features), profile)

    def select_accepting_models(
        self, use: FieldUse, allowed_models: Collection[str] | None, providers: AllowedProviders
    ) -> list[str]:
        """Return the allowed models whose `extra_fields` cover a restricted request."""
        names = use.extra_fields if providers is None else use.extra_fields | use.location_fields
        models = [name for name in self.models if allowed_models is None or name in allowed_models]
        accepting_models = [name for name in models if names <= self.models[name].extra_fields]
        if models and not accepting_models:
            missing_names = [names - self.models[name].extra_fields for name in models]
            raise create_field_error(sorted(missing_names, key=len)[0])
        return accepting_models

    def select_shared_providers(
        self, use: FieldUse, is_allowed: Callable[[str], bool], providers: AllowedProviders
    ) -> AllowedProviders:
        """Return those of `providers` that serve each second model, so that the call's record names its recipient."""
        for name in use.advisor_models | use.helper_models:
            entries = [
                (model, endpoint.provider)
                for model, endpoints in self.endpoints_by_model.items()
                for endpoint in endpoints
                if endpoint.upstream_model == name
            ]
            if entries or name in use.advisor_models:
                own_providers = frozenset(provider for model, provider in entries if is_allowed(model))
                if not (providers := own_providers if providers is None else providers & own_providers):
                    raise InvalidInputError(
                        'a tool or "moderation" names a model that is not among the allowed ones', "field_not_allowed"
                    )
        return providers

    def get_context_tokens(self, model: str) -> int:
        return self.models[model].context_tokens or _ASSUMED_CONTEXT_TOKENS

    @cached_property
    def mean_costs(self) -> dict[str, float]:
        """The table's expected cost of a typical request."""
        return {name: estimate.cost for name, estimate in self.table.estimate_models(None).items()}

    def compute_input_cost(self, model: str, profile: RequestProfile) -> float:
        """Return that of the estimated input without surcharges, or 0 without prices."""
        input_tokens, tariff = min(profile.estimated_tokens, self.get_context_tokens(model)), self.tariffs.get(model)
        return input_tokens * tariff.prices.input_price / 1e6 if tariff else 0.0

    def compute_max_cost(
        self, model: str, profile: RequestProfile, is_estimate: bool = False, is_likely_output: bool = False
    ) -> float:
        """Return what the call can cost at the model's prices, or 0 without any.

        `is_estimate` takes the estimated input, and for all answers together the longest output of one.
        Either flag takes the estimate for an answer without a limit.
        """
        max_cost = 0.0
        input_tokens = profile.estimated_tokens if is_estimate else profile.max_input_tokens
        input_tokens = min(input_tokens, self.get_context_tokens(model))
        for output_tokens, tiers in self._get_limits(
            model, _get_output_shape(profile), is_estimate or is_likely_output
        ):
            token_count = min(output_tokens, _MAX_RESERVED_OUTPUT_TOKENS) if is_estimate else output_tokens
            usage = TokenUsage(input_tokens, 0, token_count, service_tiers=tiers)
            max_cost = max(max_cost, compute_call_cost(usage, self.tariffs[model].prices).amount)
        return max_cost

    def get_dearest_models(self, models: tuple[str, ...], profile: RequestProfile) -> Collection[str]:
        """Return the one with the highest input price, and the one whose answer can cost most."""
        if profile.has_unknown_size():  # Its bound depends on each model's context.
            return models
        return self._get_dearest_models(
            models, (profile.max_output_tokens, profile.answer_count, profile.service_tiers)
        )

    def _select_supporting_models(
        self, names: frozenset[str], providers: AllowedProviders, features: frozenset[str]
    ) -> tuple[tuple[str, ...], tuple[float, ...]]:
        models = {name: settings for name, settings in self.models.items() if name in names}
        if providers is not None:
            models = {
                name: models[name] for name in models if select_endpoints(self.endpoints_by_model[name], providers)
            }
            if not models:
                raise NoEligibleModelError("no allowed model has an endpoint at one of the client's allowed_providers")
        return select_supporting_models(models, features)

    def _list_limits(
        self, model: str, shape: _OutputShape, is_estimate: bool = False
    ) -> list[tuple[int, tuple[str, ...]]]:
        """The provider may serve the request in the tier that it asks for, or in the standard one."""
        if model not in self.tariffs:
            return []
        (max_output_tokens, answer_count, tiers), endpoints = shape, self.endpoints_by_model[model]
        limits = max_output_tokens, *(entry.max_output_tokens for entry in endpoints if entry.max_output_tokens)
        if not (is_estimate or max_output_tokens or all(entry.max_output_tokens for entry in endpoints)):
            limits = *limits, self.get_context_tokens(model)
        output_tokens = answer_count * max(map(get_reserved_output_tokens, limits))
        return [(output_tokens, entry) for entry in {(), tiers, *(entry.service_tiers for entry in endpoints)}]

    def _find_dearest_models(self, models: tuple[str, ...], shape: _OutputShape) -> Collection[str]:
        prices = {name: self.tariffs[name].prices for name in models if name in self.tariffs}

        def compute_output_cost(name: str) -> float:
            usages = (TokenUsage(0, 0, count, service_tiers=tiers) for count, tiers in self._list_limits(name, shape))
            return max(compute_call_cost(usage, prices[name]).amount for usage in usages)

        return {max(prices, key=key) for key in (lambda name: prices[name].input_price, compute_output_cost) if prices}

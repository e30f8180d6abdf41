"""A routing plug-in for LiteLLM's SDK and proxy. It needs the extra `litellm`."""

from collections.abc import Collection, Mapping
from typing import Any

import litellm
import msgspec
from litellm.exceptions import BadRequestError, ContextWindowExceededError, ServiceUnavailableError
from litellm.integrations.custom_logger import CustomLogger
from litellm.litellm_core_utils.core_helpers import get_metadata_variable_name_from_kwargs
from litellm.types.router import RoutingContext

from fedrouter.embedders import Embedder
from fedrouter.errors import FedRouterError, InvalidInputError, NoEligibleModelError
from fedrouter.integrations.context_size import estimate_extra_token_count
from fedrouter.integrations.text_router import FIELD_NAME, DecisionReport, TextRouter, check_option_location
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT
from fedrouter.router.in_process import Router
from fedrouter.router.options import RouteOptions, convert_options

# Where LiteLLM keeps the plug-ins' signals and their narrowed candidates in a request's metadata.
_SIGNALS_KEY = "routing_plugin_signals"
_CANDIDATES_KEY = "_routing_plugin_candidate_models"
_EXTRA_TOKEN_COUNT_KEY = "fedrouter_extra_token_count"
_OUTPUT_LIMIT_FIELDS = ("max_completion_tokens", "max_tokens", "max_output_tokens")


class RoutingPlugin(CustomLogger):
    """Narrows each request for one of `model_groups` to the deployments of the model that the table chooses.

    `models` maps a pool name to the `litellm_params.model` of its deployments. `context_tokens` overrides the
    pool's limits.
    """

    def __init__(
        self,
        router: Router,
        embedder: Embedder,
        models: Mapping[str, str],
        *,
        model_groups: Collection[str] = ("auto",),
        cost_weight: float = DEFAULT_COST_WEIGHT,
        context_tokens: Mapping[str, int] | None = None,
    ) -> None:
        super().__init__()
        if isinstance(model_groups, str):
            raise InvalidInputError("model_groups is a string, expected a list of names")
        if not models or len(set(models.values())) != len(models):
            raise InvalidInputError(f"models={dict(models)}, expected a different LiteLLM model for each pool name")
        self._text_router = TextRouter(router, embedder, cost_weight)
        self._models, self._model_groups, self._context_tokens = dict(models), set(model_groups), context_tokens or {}
        self._is_node_restricted = router.allowed_models is not None
        # Without its hooks, the proxy would send a request's `allowed_models` to the provider instead of applying it.
        litellm.logging_callback_manager.add_litellm_callback(self)

    async def run(self, context: RoutingContext) -> RoutingContext:
        """LiteLLM calls this before each attempt, for every model group. `context.metadata` is a shallow copy."""
        metadata = context.metadata
        is_retry = bool(metadata.get("request_retry_count"))
        previous = get_decision(metadata) if is_retry else None
        # `model_group` stays the requested name in a fallback or behind an alias, so the candidates are checked too.
        group = str(metadata.get("model_group"))
        has_all_models = len(self._models) > 1 and set(context.candidate_models) == set(self._models.values())
        if has_all_models and not is_retry and metadata.get("model_group_alias") == group:
            self._model_groups.add(group)
        if group in self._model_groups or has_all_models or previous is not None:
            try:
                decision = await self._route_request(context, previous, is_retry)
            except FedRouterError as error:
                raise _convert_error(error, group) from None
            if is_retry and isinstance(signals := metadata.get(_SIGNALS_KEY), dict):
                # A fallback runs on a copy of the metadata, so only this dictionary reaches the caller's.
                signals.update(context.signals)
                context.signals = signals
            context.signals.pop(FIELD_NAME, None)
            if decision is not None:
                context.signals[FIELD_NAME] = msgspec.to_builtins(decision)
                context.candidate_models = [self._models[decision.model]]
        if isinstance(earlier_candidates := metadata.get(_CANDIDATES_KEY), list):
            # LiteLLM replaces this list only if a plug-in narrows again, and would filter a fallback group by it.
            earlier_candidates[:] = context.candidate_models
        return context

    async def async_pre_call_hook(
        self, user_api_key_dict: object, cache: object, data: dict[str, Any], call_type: object
    ) -> dict[str, Any]:
        """Put a proxy request's routing parameters and its size beyond the messages where plug-ins see them."""
        if data.get("model") in self._model_groups:
            try:
                check_option_location(data)
            except FedRouterError as error:
                raise _convert_error(error, data["model"]) from None
        for source in (data.get("metadata"), data):
            if isinstance(source, dict) and (options := source.pop(FIELD_NAME, None)) is not None:
                data.setdefault(get_metadata_variable_name_from_kwargs(data), {})[FIELD_NAME] = options
        limit = next((data[name] for name in _OUTPUT_LIMIT_FIELDS if isinstance(data.get(name), int)), 0)
        if token_count := estimate_extra_token_count(limit, lambda name: len(str(data.get(name) or ""))):
            data.setdefault(get_metadata_variable_name_from_kwargs(data), {})[_EXTRA_TOKEN_COUNT_KEY] = token_count
        return data

    async def async_post_call_response_headers_hook(
        self,
        data: dict[str, Any],
        user_api_key_dict: object,
        response: object,
        request_headers: dict[str, str] | None = None,
        litellm_call_info: dict[str, object] | None = None,
    ) -> dict[str, str] | None:
        decision = get_decision(data.get(get_metadata_variable_name_from_kwargs(data)) or {})
        return None if decision is None else decision.create_headers()

    async def _route_request(
        self, context: RoutingContext, previous: DecisionReport | None, is_retry: bool
    ) -> DecisionReport | None:
        """Return None to permit a fallback to a group without any of `models`."""
        limits_by_model = {
            name: self._context_tokens.get(name)
            for name, litellm_model in self._models.items()
            if litellm_model in context.candidate_models
        }
        options = _decode_options(context.metadata)
        if is_retry and not limits_by_model:
            # The table says nothing about these models, so they satisfy no restriction.
            if self._is_node_restricted or options != RouteOptions(cost_weight=options.cost_weight):
                raise NoEligibleModelError("the fallback group is outside the pool, and the request has restrictions")
            return None
        messages, extra_token_count = context.structured_messages, context.metadata.get(_EXTRA_TOKEN_COUNT_KEY)
        query = await self._text_router.prepare_query(
            self._text_router.start_embedding(messages), messages, limits_by_model, options,
            extra_token_count if isinstance(extra_token_count, int) else 0,
        )  # fmt: skip
        if previous is None:
            return self._text_router.route_query(query, ())
        try:
            return self._text_router.route_query(query, (*previous.failed_models, previous.model))
        except NoEligibleModelError:
            # Every eligible model has failed once, and LiteLLM has retries left.
            return self._text_router.route_query(query, ())


def get_decision(metadata: Mapping[str, Any]) -> DecisionReport | None:
    """Return the decision of a request's last attempt, or None if the plug-in did not route it."""
    try:
        return msgspec.convert(metadata[_SIGNALS_KEY][FIELD_NAME], DecisionReport)
    except (KeyError, TypeError, msgspec.ValidationError):
        return None


def _decode_options(metadata: Mapping[str, object]) -> RouteOptions:
    check_option_location(metadata)
    keywords: Any = metadata.get(FIELD_NAME)
    if not isinstance(keywords, dict | None):
        raise InvalidInputError(f'"{FIELD_NAME}" has type={type(keywords).__name__}, expected an object')
    return convert_options(dict(keywords or {}))


def _convert_error(error: FedRouterError, model: str) -> Exception:
    """LiteLLM decides on retries and the reply's status by the exception's type."""
    request_error_type = ContextWindowExceededError if error.code == "context_length_exceeded" else BadRequestError
    error_type = ServiceUnavailableError if error.http_status >= 500 else request_error_type
    return error_type(message=f"{error.code}: {error}", model=model, llm_provider=FIELD_NAME)

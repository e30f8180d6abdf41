"""A routing plug-in for LiteLLM's SDK and proxy. It needs the extra `litellm`."""

from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from litellm.exceptions import BadRequestError, ServiceUnavailableError
from litellm.integrations.custom_logger import CustomLogger
from litellm.litellm_core_utils.core_helpers import get_metadata_variable_name_from_kwargs
from litellm.types.router import RoutingContext

from fedrouter.embedders import Embedder
from fedrouter.errors import FedRouterError, InvalidInputError, NoEligibleModelError
from fedrouter.integrations.text_router import FIELD_NAME, DecisionReport, TextRouter, check_option_location
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT
from fedrouter.router.in_process import Router
from fedrouter.router.options import RouteOptions, convert_options

# Where LiteLLM keeps the plug-ins' signals in a request's metadata.
_SIGNALS_KEY = "routing_plugin_signals"


class RoutingPlugin(CustomLogger):
    """Narrows each request for one of `model_groups` to the deployments of the model that the table chooses.

    `models` maps a pool name to the `litellm_params.model` of its deployments. `context_tokens` overrides the
    pool's limits. In the proxy, also list the instance under `callbacks`, which adds the decision's headers.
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
        self._models, self._model_groups, self._context_tokens = dict(models), tuple(model_groups), context_tokens or {}

    async def run(self, context: RoutingContext) -> RoutingContext:
        """LiteLLM calls this before each attempt, for every model group."""
        # `model_group` stays the requested name in a fallback or behind an alias, so the candidates are checked too.
        group = context.metadata.get("model_group")
        has_all_models = len(self._models) > 1 and set(context.candidate_models) == set(self._models.values())
        if group not in self._model_groups and not has_all_models:
            return context
        is_retry = bool(context.metadata.get("request_retry_count"))
        try:
            decision = await self._route_request(context, get_decision(context.metadata) if is_retry else None)
        except FedRouterError as error:
            raise _convert_error(error, str(group)) from None
        if is_retry and isinstance(signals := context.metadata.get(_SIGNALS_KEY), dict):
            # A fallback runs on a shallow copy of the metadata, so only this dictionary reaches the caller's.
            signals.update(context.signals)
            context.signals = signals
        context.signals[FIELD_NAME] = msgspec.to_builtins(decision)
        context.candidate_models = [self._models[decision.model]]
        return context

    async def async_pre_call_hook(
        self, user_api_key_dict: object, cache: object, data: dict[str, Any], call_type: object
    ) -> dict[str, Any]:
        """Move the routing parameters of a proxy request to the metadata that plug-ins see."""
        if data.get("model") in self._model_groups:
            try:
                check_option_location(data)
            except FedRouterError as error:
                raise _convert_error(error, data["model"]) from None
        for source in (data.get("metadata"), data):
            if isinstance(source, dict) and (options := source.pop(FIELD_NAME, None)) is not None:
                data.setdefault(get_metadata_variable_name_from_kwargs(data), {})[FIELD_NAME] = options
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

    async def _route_request(self, context: RoutingContext, previous: DecisionReport | None) -> DecisionReport:
        limits_by_model = {
            name: self._context_tokens.get(name)
            for name, litellm_model in self._models.items()
            if litellm_model in context.candidate_models
        }
        options = _decode_options(context.metadata)
        messages = context.structured_messages
        query = await self._text_router.prepare_query(
            self._text_router.start_embedding(messages), messages, limits_by_model, options
        )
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
    error_type = ServiceUnavailableError if error.http_status >= 500 else BadRequestError
    return error_type(message=f"{error.code}: {error}", model=model, llm_provider=FIELD_NAME)

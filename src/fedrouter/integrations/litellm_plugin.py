"""A routing plug-in for LiteLLM's SDK and proxy. It needs the extra `litellm`. See journal/litellm-plugin.md.

Three of LiteLLM's hooks run before each attempt. `run` marks the calls of the Routers that list the plug-in.
`async_filter_deployments`, which sees the whole request, decides. `async_pre_call_deployment_hook` refuses a call
that needed a decision and got none.
"""

import asyncio
import contextlib
import time
import uuid
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import litellm
import msgspec
from litellm.exceptions import BadRequestError, ContextWindowExceededError, ServiceUnavailableError
from litellm.integrations.custom_logger import CustomLogger
from litellm.types.router import RoutingContext

from fedrouter.embedders import Embedder
from fedrouter.embedders.service import parse_retry_after
from fedrouter.errors import FedRouterError, InvalidInputError, NoEligibleModelError
from fedrouter.integrations.messages import BudgetPolicy, DecisionReport, RoutingSettings
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import APIS, CHAT_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import ModelSettings, is_refusal
from fedrouter.integrations.rules.restrictions import (
    FIELD_NAME,
    has_options,
    has_restriction,
    narrow_models,
    read_options,
    remove_options,
)
from fedrouter.integrations.text_router import TextRouter
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT
from fedrouter.router.in_process import Router
from fedrouter.router.messages import FeedbackReceipt

# LiteLLM keeps its own data, the plug-ins' signals included, in the first of these fields that a call has.
_METADATA_FIELDS = ("litellm_metadata", "metadata")
_SIGNALS_KEY = "routing_plugin_signals"
_CALL_KEY = "fedrouter_call"
# LiteLLM retries this status, and starts no cooldown for it.
_RETRIED_STATUS = 409
# LiteLLM reports nothing about a cancelled call, so the oldest attempts are dropped above this count.
_MAX_PENDING_COUNT = 10_000
# LiteLLM reports a stream's usage in the background, shortly after its last chunk.
_USAGE_TIMEOUT_SECONDS = 5.0


class _PendingAttempt(msgspec.Struct):
    routing: RoutedRequest
    attempt: Attempt
    has_failed: bool = False
    retried_refusal: tuple[Any, int] | None = None  # The exception, and its real status.


class RoutingPlugin(CustomLogger):
    """Narrows each request for one of `model_groups` to the deployments of the model that the table chooses.

    `models` maps a pool name to the `litellm_params.model` of its deployments. `embedder` is needed only if the
    federation names none. docs/litellm.md describes the keywords.
    """

    logs_every_failed_attempt = True

    def __init__(
        self,
        router: Router,
        embedder: Embedder | None = None,
        models: Mapping[str, str] | None = None,
        *,
        model_groups: Collection[str] = ("auto",),
        cost_weight: float = DEFAULT_COST_WEIGHT,
        monthly_budget: float | None = None,
        when_budget_spent: BudgetPolicy = "cheapest",
        context_tokens: Mapping[str, int] | None = None,
        model_settings: Mapping[str, Mapping[str, object]] | None = None,
    ) -> None:
        super().__init__()
        if isinstance(model_groups, str):
            raise InvalidInputError("model_groups is a string, expected a list of names")
        if not models or len(set(models.values())) != len(models):
            raise InvalidInputError(f"models={models}, expected a different LiteLLM model for each pool name")
        limits, declarations = context_tokens or {}, model_settings or {}
        if unknown_names := declarations.keys() - models.keys():
            raise InvalidInputError(f"model_settings has {sorted(unknown_names)}, expected only {sorted(models)}")
        keywords = {
            "cost_weight": cost_weight,
            "monthly_budget": monthly_budget,
            "when_budget_spent": when_budget_spent,
        }
        entries = {name: {"context_tokens": limits.get(name), **declarations.get(name, {})} for name in models}
        try:
            settings = msgspec.convert(entries, dict[str, ModelSettings]), msgspec.convert(keywords, RoutingSettings)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid keyword: {error}") from None
        self._text_router = TextRouter(router, embedder, *settings)
        self._models, self._model_groups = dict(models), set(model_groups)
        self._pending_attempts: dict[str, _PendingAttempt] = {}
        # LiteLLM registers only one of two callbacks whose public attributes are equal.
        self.plugin_id = uuid.uuid4().hex
        litellm.logging_callback_manager.add_litellm_callback(self)

    async def record_feedback(self, decision_id: str, quality: float) -> FeedbackReceipt:
        """Record a grade with the cost and the token counts of the answer."""
        deadline = time.monotonic() + _USAGE_TIMEOUT_SECONDS
        while decision_id in self._pending_attempts and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        return await self._text_router.record_feedback({"decision_id": decision_id, "quality": quality})

    async def run(self, context: RoutingContext) -> RoutingContext:
        """`context.metadata` is a shallow copy."""
        if self not in litellm.callbacks:  # A program may assign a new list after creating the plug-in.
            litellm.logging_callback_manager.add_litellm_callback(self)
        metadata = context.metadata
        is_retry = bool(metadata.get("request_retry_count"))
        if is_retry and isinstance(signals := metadata.get(_SIGNALS_KEY), dict):
            # A fallback runs on a copy of the metadata, so only this dictionary reaches the caller's.
            signals.update(context.signals)
            context.signals = signals
        # `model_group` stays the requested name in a fallback or behind an alias, so the candidates are checked too.
        has_all_models = len(self._models) > 1 and set(context.candidate_models) == set(self._models.values())
        if has_all_models and not is_retry and metadata.get("model_group_alias"):
            self._model_groups.add(str(metadata["model_group_alias"]))
        call: Any = context.signals.setdefault(_CALL_KEY, {})
        previous: Any = context.signals.pop(FIELD_NAME, None)
        if previous is not None:
            call["previous_id"] = previous["decision_id"]
        if has_all_models or metadata.get("model_group") in self._model_groups:
            call.update(plugin_id=self.plugin_id, is_routed=True)
        call.setdefault("plugin_id", self.plugin_id)
        return context

    async def async_filter_deployments(
        self, model: str, healthy_deployments: list[Any], messages: object,
        request_kwargs: dict[str, Any] | None = None, parent_otel_span: object = None,
    ) -> list[Any]:  # fmt: skip
        fields = request_kwargs or {}
        signals = _get_signals(fields)
        call = signals.get(_CALL_KEY, {})
        if call.get("plugin_id") != self.plugin_id or not (call.get("is_routed") or has_options(fields)):
            return healthy_deployments
        litellm_models = {deployment["litellm_params"]["model"] for deployment in healthy_deployments}
        models = [name for name, litellm_model in self._models.items() if litellm_model in litellm_models]
        if not models and model not in self._model_groups:
            return healthy_deployments  # The next hook refuses the call if it has a restriction.
        with _convert_errors(model):
            decision = await self._start_attempt(fields, models, call.get("previous_id"))
        signals[FIELD_NAME] = msgspec.to_builtins(decision)
        return [
            entry for entry in healthy_deployments if entry["litellm_params"]["model"] == self._models[decision.model]
        ]

    async def async_pre_call_deployment_hook(self, kwargs: dict[str, Any], call_type: object) -> dict[str, Any] | None:
        """LiteLLM calls this for every asynchronous call of the process, right before it contacts the provider."""
        call = _get_signals(kwargs).get(_CALL_KEY, {})
        if call.get("plugin_id", self.plugin_id) != self.plugin_id or not (
            call.get("is_routed") or has_options(kwargs)
        ):
            return None
        model, pending = str(kwargs.get("model")), self._find_attempt(kwargs)
        chosen_model = None if pending is None or pending.has_failed else self._models[pending.attempt.decision.model]
        # A call that LiteLLM translates passes here again, possibly with another provider prefix.
        if chosen_model is None or chosen_model.split("/")[-1] != model.split("/")[-1]:
            with _convert_errors(model):
                is_node_restricted = call.get("is_routed") and self._text_router.node.allowed_models is not None
                is_undecided = call.get("is_routed") and model in self._models.values()
                if has_restriction(read_options(kwargs)) or is_node_restricted or is_undecided:
                    raise NoEligibleModelError(
                        f"the table did not choose model={model}, so restrictions such as allowed_models cannot hold"
                    )
        elif pending is not None and kwargs.get("stream") and (call_log := kwargs.get("litellm_logging_obj")):
            # No hook reports a stream that its caller abandons, but LiteLLM then releases this object.
            loop, decision_id = asyncio.get_running_loop(), pending.attempt.decision.decision_id
            weakref.finalize(call_log, _schedule_call, loop, self._record_abandoned_stream, decision_id)
        metadata_field = _get_metadata_field(kwargs)
        return remove_options(kwargs) | ({metadata_field: kwargs[metadata_field]} if call else {})

    async def async_post_call_success_deployment_hook(
        self, request_data: dict[str, Any], response: object, call_type: object
    ) -> None:
        self._record_answer(request_data, response)

    async def async_log_success_event(self, kwargs: Any, response_obj: Any, start_time: Any, end_time: Any) -> None:
        """Only this hook gets a stream's answer."""
        self._record_answer(kwargs.get("litellm_params") or {}, response_obj, bool(kwargs.get("cache_hit")))

    async def async_log_failure_event(self, kwargs: Any, response_obj: Any, start_time: Any, end_time: Any) -> None:
        """LiteLLM awaits this before it decides on a retry, which it does by the attributes of the exception."""
        pending, error = self._find_attempt(kwargs.get("litellm_params") or {}), kwargs.get("exception")
        if pending is None or pending.has_failed:
            return
        pending.has_failed, status = True, getattr(error, "status_code", None)
        status = status if isinstance(status, int) else 502
        retry_after = (getattr(error, "litellm_response_headers", None) or {}).get("retry-after", "")
        pending.routing.record_failure(pending.attempt, status, parse_retry_after(retry_after))
        if kwargs.get("stream") and kwargs.get("completion_start_time"):
            answer = Answer(CHAT_API)
            answer.output_tokens = getattr(kwargs.get("combined_usage_object"), "completion_tokens", None)
            pending.routing.record_usage(pending.attempt, answer)
        if is_refusal(status) and pending.routing.has_untried_model():
            pending.retried_refusal = error, status
            error.status_code, error.num_retries = _RETRIED_STATUS, len(self._models)

    async def async_post_call_response_headers_hook(
        self,
        data: dict[str, Any],
        user_api_key_dict: object,
        response: object,
        request_headers: dict[str, str] | None = None,
        litellm_call_info: dict[str, object] | None = None,
    ) -> dict[str, str] | None:
        decision = get_decision(data.get(_get_metadata_field(data)) or {})
        return None if decision is None else decision.create_headers()

    async def _start_attempt(
        self, fields: Mapping[str, Any], models: list[str], previous_id: str | None
    ) -> DecisionReport:
        """The restrictions are read again for each attempt, because a fallback can have other models and fields."""
        self._text_router.record_stalls()
        api = CHAT_API if "messages" in fields else RESPONSES_API
        options = narrow_models(read_options(fields), models)
        routing = RoutedRequest(self._text_router, api, remove_options(fields), options)
        if (previous := self._pending_attempts.pop(previous_id or "", None)) is not None:
            routing.continue_request(previous.routing)
        try:
            attempt = await routing.start_attempt(fields.get(api.messages_field))
        except NoEligibleModelError:
            if previous is not None and previous.retried_refusal is not None:
                error, status = previous.retried_refusal
                error.status_code = status
                raise error from None
            # Every eligible model has been tried, and LiteLLM has retries left for those that did not refuse.
            routing.refusals_by_model = dict(entry for entry in routing.refusals_by_model.items() if entry[1])
            attempt = await routing.start_attempt(fields.get(api.messages_field))
        routing.record_turn(attempt, [])
        self._pending_attempts[attempt.decision.decision_id] = _PendingAttempt(routing, attempt)
        if len(self._pending_attempts) > _MAX_PENDING_COUNT:
            self._discard_attempt(next(iter(self._pending_attempts.values())).attempt)
        return attempt.decision

    def _find_attempt(self, fields: Mapping[str, Any]) -> _PendingAttempt | None:
        return self._pending_attempts.get(_get_signals(fields).get(FIELD_NAME, {}).get("decision_id"))

    def _discard_attempt(self, attempt: Attempt) -> None:
        self._pending_attempts.pop(attempt.decision.decision_id, None)
        self._text_router.stalls.discard_call(attempt.call)

    def _record_abandoned_stream(self, decision_id: str) -> None:
        if (pending := self._pending_attempts.get(decision_id)) is not None and not pending.has_failed:
            pending.routing.record_usage(pending.attempt, Answer(CHAT_API))
            self._discard_attempt(pending.attempt)

    def _record_answer(self, fields: Mapping[str, Any], response: Any, is_cached: bool = False) -> None:
        if (pending := self._find_attempt(fields)) is None:
            return
        # Pydantic's warnings can quote the answer.
        document = response.model_dump(warnings=False) if hasattr(response, "model_dump") else response
        if (answer := next((answer for answer in map(Answer, APIS) if answer.read_reply(document)), None)) is None:
            return
        routing, attempt = pending.routing, pending.attempt
        if not is_cached:
            if answer.cost is None and attempt.decision.model not in self._text_router.usage.prices:
                with contextlib.suppress(Exception):  # LiteLLM raises a plain Exception for a model without prices.
                    answer.cost = litellm.completion_cost(response) or None
            self._text_router.stalls.record_answer(attempt.call, time.monotonic())
            routing.record_turn(attempt, answer.identifiers)
            routing.record_usage(attempt, answer)
            routing.record_success(attempt)
        self._discard_attempt(attempt)


def get_decision(metadata: Mapping[str, Any]) -> DecisionReport | None:
    """Return the decision of a request's last attempt, or None if the plug-in did not route it."""
    try:
        return msgspec.convert(metadata[_SIGNALS_KEY][FIELD_NAME], DecisionReport)
    except (KeyError, TypeError, msgspec.ValidationError):
        return None


def _schedule_call(loop: asyncio.AbstractEventLoop, callback: Callable[[str], None], decision_id: str) -> None:
    """A finalizer can run on any thread, also while that holds the lock of the usage record."""
    with contextlib.suppress(RuntimeError):  # The loop is closed.
        loop.call_soon_threadsafe(callback, decision_id)


def _get_metadata_field(fields: Mapping[str, Any]) -> str:
    return next((name for name in _METADATA_FIELDS if fields.get(name)), _METADATA_FIELDS[-1])


def _get_signals(fields: Mapping[str, Any]) -> dict[str, Any]:
    metadata = fields.get(_get_metadata_field(fields))
    signals = metadata.get(_SIGNALS_KEY) if isinstance(metadata, Mapping) else None
    return signals if isinstance(signals, dict) else {}


@contextlib.contextmanager
def _convert_errors(model: str) -> Iterator[None]:
    """LiteLLM decides on retries and the reply's status by the exception's type."""
    try:
        yield
    except FedRouterError as error:
        request_error_type = ContextWindowExceededError if error.code == "context_length_exceeded" else BadRequestError
        error_type = ServiceUnavailableError if error.http_status >= 500 else request_error_type
        raise error_type(message=f"{error.code}: {error}", model=model, llm_provider=FIELD_NAME) from None

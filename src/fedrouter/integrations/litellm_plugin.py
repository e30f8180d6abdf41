"""A routing plug-in for LiteLLM's SDK and proxy. It needs the extra `litellm`. See journal/litellm-plugin.md.

Three of LiteLLM's hooks run before each attempt. `run` marks the calls of the Routers that list the plug-in.
`async_filter_deployments`, which sees the whole request, decides. `async_pre_call_deployment_hook` refuses a call
that needed a decision and got none. `litellm_calls` observes what the hooks do not show.
"""

import asyncio
import contextlib
import functools
import math
import time
import uuid
import weakref
from collections.abc import Collection, Iterator, Mapping
from typing import Any, TypeVar

import litellm
import msgspec
from litellm.exceptions import BadRequestError, ContextWindowExceededError, ServiceUnavailableError
from litellm.integrations.custom_logger import CustomLogger
from litellm.types.router import RoutingContext

from fedrouter.embedders import Embedder
from fedrouter.errors import FedRouterError, InvalidInputError, NoEligibleModelError, RetryLaterError
from fedrouter.integrations.litellm_attempt import PendingAttempt, is_failed_response, is_same_model, read_response
from fedrouter.integrations.litellm_calls import (
    METADATA_FIELDS,
    SIGNALS_KEY,
    current_call,
    enable_keep_alive_probes,
    get_inherited_keywords,
    get_running_call,
    is_selecting,
    schedule_call,
    wrap_routers,
)
from fedrouter.integrations.litellm_restrictions import (
    may_substitute_model,
    read_call_keywords,
    refuse_batch_options,
    refuse_content_options,
    refuse_head_parameters,
    refuse_web_socket,
    remove_label_headers,
    remove_neutral_keywords,
    wrap_synchronous_calls,
)
from fedrouter.integrations.litellm_unmapped import UnmappedCalls
from fedrouter.integrations.messages import DEFAULT_BUDGET_POLICY, BudgetPolicy, DecisionReport, RoutingSettings
from fedrouter.integrations.routed_request import RoutedRequest
from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import ModelSettings, list_stated_prices
from fedrouter.integrations.rules.labels import LABEL_HEADERS
from fedrouter.integrations.rules.provider_errors import RETRY_COUNT_HEADER
from fedrouter.integrations.rules.providers import ModelEndpoint
from fedrouter.integrations.rules.request_fields import find_field_use
from fedrouter.integrations.rules.restrictions import (
    FIELD_NAME,
    has_options,
    has_restriction,
    narrow_models,
    refuse_misplaced_restrictions,
    remove_options,
)
from fedrouter.integrations.text_router import TextRouter
from fedrouter.router.in_process import Router
from fedrouter.router.messages import FeedbackReceipt
from fedrouter.router.options import RouteOptions, convert_options

_Settings = TypeVar("_Settings")

_CALL_KEY = "fedrouter_call"
# With this, the proxy has LiteLLM drop the usage of a text completion stream before the plug-in can read it.
_STRIP_USAGE_FIELD = "_litellm_strip_stream_usage"
# The oldest attempts are dropped above this count, because nothing reports one that LiteLLM never sends.
_MAX_PENDING_COUNT = 10_000
# LiteLLM reports a stream's usage in the background, shortly after its last chunk.
_USAGE_TIMEOUT_SECONDS = 5.0
_LAST_EVENT_TIMEOUT_SECONDS = 2.0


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
        cost_weight: float | None = None,
        max_quality_loss: float | None = None,
        monthly_budget: float | None = None,
        when_budget_spent: BudgetPolicy = DEFAULT_BUDGET_POLICY,
        context_tokens: Mapping[str, int] | None = None,
        model_settings: Mapping[str, Mapping[str, object]] | None = None,
    ) -> None:
        super().__init__()
        if isinstance(model_groups, str):
            raise InvalidInputError("model_groups is a string, expected a list of names")
        if not isinstance(models, Mapping) or not all(isinstance(name, str) for name in (*models, *models.values())):
            raise InvalidInputError(
                f"models={models}, expected one LiteLLM model for each pool name; "
                "list several deployments of that model in LiteLLM's model_list"
            )
        if not models or len(set(models.values())) != len(models):
            raise InvalidInputError(f"models={models}, expected a different LiteLLM model for each pool name")
        limits, declarations = context_tokens or {}, model_settings or {}
        if unknown_names := declarations.keys() - models.keys():
            raise InvalidInputError(f"model_settings has {sorted(unknown_names)}, expected only {sorted(models)}")
        keywords = {
            "cost_weight": cost_weight,
            "max_quality_loss": max_quality_loss,
            "monthly_budget": monthly_budget,
            "when_budget_spent": when_budget_spent,
        }
        entries = {name: {"context_tokens": limits.get(name), **declarations.get(name, {})} for name in models}
        settings = (
            {name: _convert_keywords(entry, ModelSettings, f" for model={name}") for name, entry in entries.items()},
            _convert_keywords(keywords, RoutingSettings, ""),
        )
        self._text_router = TextRouter(router, embedder, *settings)
        router.set_prices([*router.settings.prices, *list_stated_prices(settings[0])])
        self._models, self._model_groups = dict(models), set(model_groups)
        self._text_router.provider_names = {name: model.split("/")[-1] for name, model in models.items()}
        endpoints = {
            name: [ModelEndpoint(name, "", self._text_router.provider_names[name], model.partition("/")[0])]
            for name, model in models.items()
        }
        self._text_router.apply_settings(*settings, endpoints)
        self._pending_attempts: dict[str, PendingAttempt] = {}
        self._unmapped_calls = UnmappedCalls(self._text_router)
        # Each of these models gets `stream_options` from its time on.
        self._stream_options_times = {
            name: math.inf for name, entry in settings[0].items() if "stream_options" in entry.unsupported
        }
        wrap_routers(RoutingPlugin)
        wrap_synchronous_calls()
        enable_keep_alive_probes()
        # LiteLLM registers only one of two callbacks whose public attributes are equal.
        self.plugin_id = uuid.uuid4().hex
        litellm.logging_callback_manager.add_litellm_callback(self)

    def close(self) -> None:
        """Store the usage and release the plug-in's threads and files. Call it after the last request."""
        litellm.logging_callback_manager.drop_callbacks([self])
        self._text_router.close()

    def is_routed_group(self, group: str, deployments: Collection[Any]) -> bool:
        return group in self._model_groups or self._has_all_models(
            [deployment["litellm_params"]["model"] for deployment in deployments]
        )

    def _has_all_models(self, litellm_models: Collection[str]) -> bool:
        return len(self._models) > 1 and set(litellm_models) == set(self._models.values())

    async def record_feedback(self, decision_id: str, quality: float) -> FeedbackReceipt:
        """Record a grade with the cost and the token counts of the answer."""
        deadline = time.monotonic() + _USAGE_TIMEOUT_SECONDS
        pending = self._pending_attempts.get(decision_id)
        while pending is not None and not pending.has_ended and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        return await self._text_router.record_feedback({"decision_id": decision_id, "quality": quality})

    async def run(self, context: RoutingContext) -> RoutingContext:
        """`context.metadata` is a shallow copy."""
        if self not in litellm.callbacks:  # A program may assign a new list after creating the plug-in.
            litellm.logging_callback_manager.add_litellm_callback(self)
        metadata = context.metadata
        is_retry = bool(metadata.get("request_retry_count"))
        if is_retry and isinstance(signals := metadata.get(SIGNALS_KEY), dict):
            # A fallback runs on a copy of the metadata, so only this dictionary reaches the caller's.
            signals.update(context.signals)
            context.signals = signals
        # `model_group` stays the requested name in a fallback or behind an alias, so the candidates are checked too.
        has_all_models = self._has_all_models(context.candidate_models)
        if has_all_models and not is_retry and metadata.get("model_group_alias"):
            self._model_groups.add(str(metadata["model_group_alias"]))
        call: Any = context.signals.setdefault(_CALL_KEY, {})
        previous: Any = context.signals.pop(FIELD_NAME, None)
        if previous is not None:
            call["previous_id"] = previous["decision_id"]
            if (pending := self._pending_attempts.get(previous["decision_id"])) is not None:
                pending.record_failure(None)  # A stream's failure may not have been logged yet.
        if (router_call := get_running_call()) is not None:
            router_call.signals = context.signals
        if has_all_models or metadata.get("model_group") in self._model_groups:
            call.update(plugin_id=self.plugin_id, is_routed=True)
        call.setdefault("plugin_id", self.plugin_id)
        call["candidate_models"] = list(context.candidate_models)
        return context

    async def async_filter_deployments(
        self, model: str, healthy_deployments: list[Any], messages: object,
        request_kwargs: dict[str, Any] | None = None, parent_otel_span: object = None,
    ) -> list[Any]:  # fmt: skip
        fields = request_kwargs or {}
        signals = _get_signals(fields)
        call = signals.get(_CALL_KEY, {})
        groups = {model, *(deployment.get("model_name") for deployment in healthy_deployments)}
        if call.get("plugin_id") == self.plugin_id and not groups.isdisjoint(self._model_groups):
            call["is_routed"] = True  # Behind an alias or in a fallback.
        if call.get("plugin_id") != self.plugin_id or not (call.get("is_routed") or _has_call_options(fields)):
            return healthy_deployments
        litellm_models = {deployment["litellm_params"]["model"] for deployment in healthy_deployments}
        models = [name for name, litellm_model in self._models.items() if litellm_model in litellm_models]
        if not models and model not in self._model_groups:
            return healthy_deployments  # The next hook refuses the call if it has a restriction.
        with _convert_errors(model):
            refuse_web_socket(fields)
            if is_selecting.get() and current_call.get() is None:
                raise InvalidInputError("Router.select lacks the request, so its restrictions could not be applied")
            if any(has_options(deployment["litellm_params"]) for deployment in healthy_deployments):
                raise InvalidInputError(f'litellm_params has an object "{FIELD_NAME}", expected it in each request')
            deployments = healthy_deployments
            if has_restriction(options := _read_call_options(fields)) or self._text_router.node.excluded_models:
                deployments = [entry for entry in deployments if not may_substitute_model(entry["litellm_params"])]
                kept_models = {entry["litellm_params"]["model"] for entry in deployments}
                models = [name for name in models if self._models[name] in kept_models]
            try:
                pending = await self._start_attempt(fields, options, model, models, call.get("previous_id"))
            except NoEligibleModelError as error:
                self._check_removed_models(options, set(call["candidate_models"]) - litellm_models)
                if len(deployments) < len(healthy_deployments):
                    cause = "a restricted request skips each deployment whose litellm_params name other models"
                    raise NoEligibleModelError(f"{error}; {cause}") from None
                raise
        signals[FIELD_NAME] = msgspec.to_builtins(pending.attempt.decision)
        return [entry for entry in deployments if entry["litellm_params"]["model"] == pending.litellm_model]

    async def async_pre_call_deployment_hook(self, kwargs: dict[str, Any], call_type: object) -> dict[str, Any] | None:
        """LiteLLM calls this for every asynchronous call of the process, right before it contacts the provider."""
        with _convert_errors(model := str(kwargs.get("model"))):
            refuse_head_parameters(kwargs)
            refuse_content_options(kwargs)
            if "file" in kwargs:
                await asyncio.to_thread(refuse_batch_options, kwargs)
        kwargs = kwargs | remove_label_headers(kwargs)
        signals, router_call = _get_signals(kwargs), get_running_call()
        if not signals and router_call is not None:
            signals = router_call.signals
        call = signals.get(_CALL_KEY, {})
        if call.get("plugin_id", self.plugin_id) != self.plugin_id:
            return kwargs
        if not (call.get("is_routed") or _has_call_options(kwargs)):
            # A translated call passes here again without its object, but with the proxy's copies of the request.
            if FIELD_NAME not in signals:
                with _convert_errors(model):
                    refuse_misplaced_restrictions(kwargs)
            return kwargs
        pending, changes = self._pending_attempts.get(signals.get(FIELD_NAME, {}).get("decision_id")), {}
        # A call that LiteLLM translates passes here again, possibly with another provider prefix.
        if pending is None or pending.has_failed or not is_same_model(pending.litellm_model, model):
            with _convert_errors(model):
                refuse_web_socket(kwargs)
                is_node_restricted = call.get("is_routed") and self._text_router.node.allowed_models is not None
                is_undecided = call.get("is_routed") and model in self._models.values()
                if has_restriction(options := _read_call_options(kwargs)) or is_node_restricted or is_undecided:
                    raise NoEligibleModelError(
                        f"the table did not choose model={model}, so restrictions such as allowed_models cannot hold"
                    )
                earlier = router_call.attempts[-1].attempt.estimate if router_call and router_call.attempts else None
                # LiteLLM also falls back after a refusal for the budget.
                is_budgeted = bool(call.get("is_routed"))
                await self._unmapped_calls.start_call(remove_options(kwargs), call_type, options, earlier, is_budgeted)
            if router_call is not None:
                router_call.has_unmapped_call = True
        else:
            if pending.routing.is_restricted() and may_substitute_model(kwargs):
                with _convert_errors(model):  # LiteLLM adds its defaults after the decision.
                    raise InvalidInputError("default_litellm_params name other models, so restrictions cannot hold")
            pending.call_type = call_type
            changes = self._prepare_call(pending, kwargs)
            if not _get_signals(kwargs):  # The later hooks find the attempt by them.
                field = _get_metadata_field(kwargs)
                kwargs[field] = {**(kwargs.get(field) or {}), SIGNALS_KEY: signals}
            if pending.answer.api is COMPLETIONS_API and _STRIP_USAGE_FIELD in kwargs:
                pending.hides_usage = True
                kwargs = {name: value for name, value in kwargs.items() if name != _STRIP_USAGE_FIELD}
        metadata_field = _get_metadata_field(kwargs)
        if _get_signals(kwargs):
            changes[metadata_field] = kwargs[metadata_field]
        return remove_options(kwargs) | changes

    async def async_post_call_success_deployment_hook(
        self, request_data: dict[str, Any], response: object, call_type: object
    ) -> None:
        """LiteLLM skips this hook for a reply from its cache, but not for the call that translates that reply."""
        if not hasattr(response, "__aiter__"):
            await self._unmapped_calls.record_reply(request_data.get("litellm_logging_obj"), response)
        if (pending := self._find_attempt(request_data)) and (answer := read_response(response)):
            if (router_call := current_call.get()) is not None and is_failed_response(response):
                pending.record_failure(None)
                router_call.has_failed_reply = True  # LiteLLM ignores an exception here, so the wrapper retries.
                return
            pending.is_cached |= call_type != pending.call_type and not pending.has_ended
            if router_call is not None and answer.is_filtered():
                pending.record_filtered_answer(answer)
                router_call.has_failed_reply = True
            else:
                pending.record_answer(answer)

    async def async_log_success_event(self, kwargs: Any, response_obj: Any, start_time: Any, end_time: Any) -> None:
        """LiteLLM also calls this for a stream that its caller has left."""
        await self._unmapped_calls.record_answer(kwargs, response_obj)
        fields = kwargs.get("litellm_params") or {}
        if (pending := self._find_attempt(fields)) is not None:
            pending.is_cached |= bool(kwargs.get("cache_hit"))
            if pending.has_content and not pending.has_ended:
                pending.logged_answer = read_response(response_obj)
                # The stream's reader may be about to get the last event, which has the provider's usage.
                loop = asyncio.get_running_loop()
                loop.call_later(
                    _LAST_EVENT_TIMEOUT_SECONDS, self._release_attempt, pending.attempt.decision.decision_id
                )
            elif (answer := read_response(response_obj)) is not None:
                pending.record_answer(answer)
                self._release_attempt(pending.attempt.decision.decision_id)

    async def async_log_failure_event(self, kwargs: Any, response_obj: Any, start_time: Any, end_time: Any) -> None:
        """LiteLLM awaits this before it decides on a retry, which it does by the attributes of the exception."""
        self._unmapped_calls.record_failure(kwargs)
        if (pending := self._find_attempt(kwargs.get("litellm_params") or {})) is None:
            return
        # A stream's failure is logged in the background, when the metadata may already name the next attempt.
        model, failed_models = str(kwargs.get("model")), pending.attempt.decision.failed_models
        is_earlier = any(is_same_model(self._models[name], model) for name in failed_models)
        if is_same_model(pending.litellm_model, model) or not is_earlier:
            pending.record_failure(kwargs.get("exception"), kwargs.get("combined_usage_object"))

    async def async_post_call_response_headers_hook(
        self,
        data: dict[str, Any],
        user_api_key_dict: object,
        response: object,
        request_headers: dict[str, str] | None = None,
        litellm_call_info: dict[str, object] | None = None,
    ) -> dict[str, str] | None:
        if "," in str(data.get("model")):  # The metadata has the first call's decision, whichever call has answered.
            return None
        decision = get_decision(data.get(_get_metadata_field(data)) or {})
        return None if decision is None else decision.create_headers()

    def _check_removed_models(self, options: RouteOptions, litellm_models: Collection[str]) -> None:
        """Raise RetryLaterError if the request allows one of `litellm_models`, whose deployments LiteLLM withholds."""
        models = [name for name, litellm_model in self._models.items() if litellm_model in litellm_models]
        if names := narrow_models(options, models).allowed_models:
            raise RetryLaterError(f"LiteLLM offers no deployment of models={list(names)}, as during a cooldown")

    async def _start_attempt(
        self, fields: Mapping[str, Any], options: RouteOptions, model_group: str, models: list[str],
        previous_id: str | None,
    ) -> PendingAttempt:  # fmt: skip
        """The restrictions are read again for each attempt, because a fallback can have other models and fields."""
        self._text_router.record_stalls()
        router_call, previous = current_call.get(), self._pending_attempts.get(previous_id or "")
        api = CHAT_API if "messages" in fields else RESPONSES_API
        if router_call is not None:
            api, previous = router_call.api, router_call.attempts[-1] if router_call.attempts else None
        elif api.messages_field not in fields:
            raise InvalidInputError('the call has neither "messages" nor "input", so the table cannot route it')
        refuse_head_parameters(fields)
        refuse_content_options(fields)
        await self._text_router.usage.wait_until_started()
        fields = remove_options(fields)
        routing = RoutedRequest(self._text_router, api, fields, narrow_models(options, models))
        routing.restrictions, features = options, routing.profile.features
        routing.find_field_use = functools.partial(find_field_use, api, remove_neutral_keywords(fields), features)
        headers = (fields.get("proxy_server_request") or {}).get("headers") or {}
        routing.is_retry = headers.get(RETRY_COUNT_HEADER, "0") != "0"
        if previous is not None:
            previous.record_failure(None)
            previous.is_retried |= previous.model_group == model_group
            routing.continue_request(previous.routing)
            routing.is_last_model = router_call is not None and routing.count_attempts() == router_call.retry_count
        elif router_call is not None and router_call.hedged_attempt is not None:
            routing.continue_request(router_call.hedged_attempt.routing)
        for name in router_call.list_missing_models(model_group) if router_call else ():
            routing.refusals_by_model.pop(name, None)
        try:
            attempt = await routing.start_attempt(fields.get(api.messages_field))
        except NoEligibleModelError:
            if previous is not None and (error := previous.restore_status()) is not None:
                raise error from None
            if router_call is not None and router_call.hedged_attempt is not None:
                raise
            # Every eligible model has been tried, and LiteLLM has retries left for those that did not refuse.
            routing.refusals_by_model = dict(entry for entry in routing.refusals_by_model.items() if entry[1])
            attempt = await routing.start_attempt(fields.get(api.messages_field))
        routing.record_turn(attempt, [])
        pending = self._pending_attempts[attempt.decision.decision_id] = PendingAttempt(
            self._text_router, api, routing, attempt, self._models[attempt.decision.model],
            self._stream_options_times,
        )  # fmt: skip
        pending.model_group = model_group
        if router_call is not None:
            pending.litellm_router, pending.fallbacks = router_call.router, router_call.fallbacks
            router_call.attempts.append(pending)
        if previous is not None:
            self._release_attempt(previous.attempt.decision.decision_id)
        if len(self._pending_attempts) > _MAX_PENDING_COUNT:
            self._release_attempt(next(iter(self._pending_attempts)))
        return pending

    def _prepare_call(self, pending: PendingAttempt, fields: Mapping[str, Any]) -> dict[str, object]:
        """Return the fields to replace."""
        changes: dict[str, object] = {}
        if pending.is_sent:
            return changes
        pending.is_sent, call_log, decision = True, fields["litellm_logging_obj"], pending.attempt.decision
        pending.call_log = weakref.ref(call_log)
        if isinstance(timeout_seconds := fields.get("timeout"), int | float):
            pending.timeout_seconds = timeout_seconds
        # Nothing reports a stream that its caller drops, but LiteLLM then releases this object.
        loop = asyncio.get_running_loop()
        weakref.finalize(call_log, schedule_call, loop, self._release_attempt, decision.decision_id)
        stream_options = fields.get("stream_options") or {}
        # Only the wrapper of the Router's call can hide the extra chunk.
        if fields.get("stream") and (router_call := current_call.get()) and not stream_options.get("include_usage"):
            pending.omits_stream_options = any(
                earlier.may_refuse_stream_options and earlier.litellm_model == pending.litellm_model
                for earlier in router_call.attempts
            )
            pending.hides_usage = (
                router_call.api in (CHAT_API, COMPLETIONS_API)
                and not pending.omits_stream_options
                and self._stream_options_times.get(decision.model, -math.inf) <= time.monotonic()
            )
        if pending.hides_usage:
            changes["stream_options"] = call_log.stream_options = {**stream_options, "include_usage": True}
        if litellm.cache is not None:
            # LiteLLM's cache key has the group, but not the deployment.
            control, metadata = fields.get("cache") or {}, fields.get("metadata") or {}
            namespace = control.get("namespace") or metadata.get("redis_namespace") or litellm.cache.namespace
            changes["cache"] = {**control, "namespace": ":".join(filter(None, (namespace, decision.model)))}
        return changes

    def _find_attempt(self, fields: Mapping[str, Any]) -> PendingAttempt | None:
        return self._pending_attempts.get(_get_signals(fields).get(FIELD_NAME, {}).get("decision_id"))

    def _release_attempt(self, decision_id: str) -> None:
        if (pending := self._pending_attempts.pop(decision_id, None)) is not None:
            pending.record_cancellation()


def get_decision(metadata: Mapping[str, Any]) -> DecisionReport | None:
    """Return the decision of a request's last attempt, or None if the plug-in did not route it."""
    try:
        return msgspec.convert(metadata[SIGNALS_KEY][FIELD_NAME], DecisionReport)
    except (KeyError, TypeError, msgspec.ValidationError):
        return None


def _convert_keywords(keywords: Mapping[str, object], settings_type: type[_Settings], subject: str) -> _Settings:
    try:
        return msgspec.convert(keywords, settings_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid keyword{subject}: {error}") from None


def _read_call_options(fields: Mapping[str, Any]) -> RouteOptions:
    return convert_options(read_call_keywords(fields, get_inherited_keywords()))


def _has_call_options(fields: Mapping[str, Any]) -> bool:
    """A label in a header does not make a call to another group routed."""
    return has_options(fields) or not get_inherited_keywords().keys() <= set(LABEL_HEADERS.values())


def _get_metadata_field(fields: Mapping[str, Any]) -> str:
    return next((name for name in METADATA_FIELDS if fields.get(name)), METADATA_FIELDS[-1])


def _get_signals(fields: Mapping[str, Any]) -> dict[str, Any]:
    metadata = fields.get(_get_metadata_field(fields))
    signals = metadata.get(SIGNALS_KEY) if isinstance(metadata, Mapping) else None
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

"""The outcome of one of LiteLLM's attempts. Several hooks and a stream's reader may report it, and the first counts."""

import contextlib
import math
import time
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import httpx
import litellm
from litellm.constants import DEFAULT_COOLDOWN_TIME_SECONDS
from litellm.exceptions import BadRequestError, ContextWindowExceededError, NotFoundError
from litellm.litellm_core_utils.core_helpers import UPSTREAM_USAGE_COST
from litellm.router_api import fallback_chain, fallback_target_name, mark_advisor_orchestration_failure

from fedrouter.integrations.messages import DEFAULT_MAX_ATTEMPTS
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import APIS, COMPLETIONS_API, Api
from fedrouter.integrations.rules.capabilities import STREAM_OPTIONS_RETRY_SECONDS
from fedrouter.integrations.rules.provider_errors import (
    ErrorKind,
    classify_error,
    find_error_status,
    find_retry_delay,
    refuses_stream_options,
)
from fedrouter.integrations.text_router import TextRouter

# LiteLLM retries this status, and starts no cooldown for it.
_RETRIED_STATUS = 409
_MAX_CAUSE_COUNT = 16
# Unlike a hedge, a cancellation loses a slow answer, so the model must be skipped, and silent for this long.
MIN_HANG_SECONDS = 60.0


class PendingAttempt:
    """`answer` holds what the caller has been sent of a stream."""

    # The exception, and its real status and type.
    retried_refusal: tuple[Any, int, type] | None = None
    is_sent = has_content = has_ended = has_failed = is_cached = hides_usage = False
    may_refuse_stream_options = omits_stream_options = is_not_found = False
    # `is_retried` means that `model_group` was asked again after this attempt.
    model_group, is_retried = "", False
    litellm_router: Any = None
    timeout_seconds = 0.0  # If the call states one.
    _error_event = b""
    fallbacks: Sequence[Any] = ()
    # That of the innermost call, if LiteLLM translates the request.
    call_type: object = None
    # What the success hook got for a stream whose reader has not seen the end.
    logged_answer: Answer | None = None
    call_log: "weakref.ref[Any] | None" = None

    def __init__(
        self, owner: TextRouter, api: Api, routing: RoutedRequest, attempt: Attempt, litellm_model: str,
        stream_options_times: dict[str, float],
    ) -> None:  # fmt: skip
        self.owner, self.routing, self.attempt, self.litellm_model = owner, routing, attempt, litellm_model
        self.answer, self._recorded_count = Answer(api), 0
        self._stream_options_times = stream_options_times

    def check_cache(self) -> None:
        """Call this while LiteLLM's stream is open."""
        call_log = None if self.call_log is None else self.call_log()
        self.is_cached |= bool((getattr(call_log, "caching_details", None) or {}).get("cache_hit"))

    def is_hanging(self) -> bool:
        owner, call, now = self.owner, self.attempt.call, self.owner.clock.get_time()
        owner.record_stalls()
        if not self.is_sent or self.has_ended or self.has_content:
            return False
        is_silent = now - max(call.start_time, call.latency.last_answer_time) >= MIN_HANG_SECONDS
        names = owner.get_failing_endpoints()
        return is_silent and call.endpoint_name in names and call.needs_hedge(names, self.timeout_seconds, now)

    def needs_lone_hedge(self) -> bool:
        is_waiting = self.is_sent and not (self.has_ended or self.has_content)
        return is_waiting and self.attempt.call.needs_hedge((), self.timeout_seconds, self.owner.clock.get_time())

    def read_event(self, data: bytes) -> EventKind:
        if (kind := self.answer.read_event(data)) is EventKind.CONTENT and not self.has_content:
            self.has_content = True
            self.owner.usage.start_answer(self.attempt.estimate)
            self.owner.stalls.record_answer(self.attempt.call, self.owner.clock.get_time())
        if kind is EventKind.ERROR:
            self._error_event = data
        if identifiers := self.answer.identifiers[self._recorded_count :]:
            self.routing.record_turn(self.attempt, identifiers)
            self._recorded_count += len(identifiers)
        return kind

    def record_answer(self, answer: Answer, is_complete: bool = True) -> None:
        """A reply from LiteLLM's cache costs nothing. `is_complete` says that `answer` has the provider's usage."""
        self.routing.record_turn(self.attempt, answer.identifiers, answer)
        if self.has_ended:
            return
        self.has_ended, usage = True, answer.usage
        usage.is_estimate |= self.answer.usage.is_estimate
        if self.is_cached:
            self.routing.end_attempt(self.attempt, may_be_billed=False, is_sent=False)
            return
        if not is_complete:  # LiteLLM may have filled in the counts.
            usage.is_estimate, answer.text_parts = True, self.answer.text_parts
            usage.output_tokens = None if (usage.output_tokens or 0) <= 1 else usage.output_tokens
        # A translation between APIs keeps LiteLLM's own cost, but drops the provider's.
        if usage.cost is not None and math.isclose(usage.cost, _find_listed_cost(self.litellm_model, answer) or 0):
            usage.cost = None
        if self.omits_stream_options:
            self._stream_options_times[self.attempt.decision.model] = time.monotonic() + STREAM_OPTIONS_RETRY_SECONDS
        if usage.cost is None and self.attempt.tariff is None:
            usage.cost = _find_listed_cost(self.litellm_model, answer)
        if not self.has_content:
            self.owner.stalls.record_answer(self.attempt.call, self.owner.clock.get_time())
        self.routing.record_usage(self.attempt, answer)
        self.routing.record_success(self.attempt)

    def record_filtered_answer(self, answer: Answer) -> None:
        """A content filter has left `answer` empty, so another model may be tried."""
        if not self.has_ended:
            self.has_ended = self.has_failed = True
            self.routing.record_failure(self.attempt, ErrorKind.CONTENT_FILTER)
            self.routing.end_attempt(
                self.attempt, not self.is_cached, None if self.is_cached else answer, not self.is_cached
            )

    def record_failure(self, error: Any, partial_usage: object = None) -> None:
        """`error` is None if it is unknown. `partial_usage` is LiteLLM's count for a stream that had begun."""
        if self.has_ended:
            return
        if not self.is_sent:
            self.record_cancellation()
            return
        self.has_failed, status = True, getattr(error, "status_code", None)
        if error is not None and self._should_skip_cooldown():
            mark_advisor_orchestration_failure(error)  # LiteLLM's only public way to skip a cooldown.
        status = status if isinstance(status, int) else find_error_status(self._error_event)
        self.is_not_found = status == 404
        body = " ".join(f"{cause} {getattr(cause, 'body', '')}" for cause in _iterate_causes(error)).encode(
            errors="replace"
        )
        kind = classify_error(status, body or self._error_event)
        if self.hides_usage and refuses_stream_options(status, body):
            self.may_refuse_stream_options = True  # The error may merely quote the request.
            del self.routing.refusals_by_model[self.attempt.decision.model]
        else:
            headers = getattr(error, "litellm_response_headers", None) or {}
            self.routing.record_failure(self.attempt, kind, find_retry_delay(headers, body))
        if output_tokens := getattr(partial_usage, "completion_tokens", None):
            self.has_content, self.answer.usage.output_tokens = True, output_tokens
        self._end_call(error is None or partial_usage is not None or may_be_billed(error))
        can_retry = self.routing.has_untried_model() and self.routing.count_attempts() < DEFAULT_MAX_ATTEMPTS
        if error is not None and kind is not ErrorKind.PROVIDER and can_retry and not self.has_content:
            self.retried_refusal = error, status, type(error)
            if isinstance(error, ContextWindowExceededError | NotFoundError):  # LiteLLM never retries these types.
                error.__class__ = BadRequestError  # type: ignore[assignment]
            error.status_code, error.num_retries = _RETRIED_STATUS, self.routing.get_capable_count() + 1

    def record_cancellation(self) -> None:
        if self.logged_answer is not None and not self.has_ended:
            self.record_answer(self.logged_answer, is_complete=False)
        if not self.has_ended:
            if self.is_sent and not self.has_content:
                self.routing.record_overdue_call(self.attempt)
            self._end_call(may_be_billed=self.is_sent)

    def restore_status(self) -> Any:
        """Return the refusal that was marked for a retry, with its real status, or None."""
        if self.retried_refusal is None:
            return None
        error, status, error_type = self.retried_refusal
        error.status_code, error.__class__ = status, error_type
        return error

    def _should_skip_cooldown(self) -> bool:
        """Return whether the default cooldown would remove the model from this group and from all its fallbacks.

        That would override the circuits, and move tool exchanges.
        """
        if (router := self.litellm_router) is None or router.explicit_allowed_fails is not None:
            return False
        settings = router.settings()
        groups, deployments = [self.model_group], list[Any]()
        chains = [entry for entry in self.fallbacks if fallback_target_name(entry) is None]
        for group in groups:
            deployments += router.registry().deployments(group) or ()  # An alias lists a deployment again.
            names = map(fallback_target_name, [*self.fallbacks, *(fallback_chain(chains, group)[0] or ())])
            groups += [name for name in names if name and name not in groups]
        models = list({entry["model_info"]["id"]: entry["litellm_params"]["model"] for entry in deployments}.values())
        is_default = not settings.allowed_fails_policy and settings.cooldown_time == DEFAULT_COOLDOWN_TIME_SECONDS
        return is_default and models.count(self.litellm_model) == 1

    def _end_call(self, may_be_billed: bool) -> None:
        self.has_ended = True
        if self.has_content and not self.is_cached:
            # A stream that LiteLLM translates announces 0 input tokens.
            usage = self.answer.usage
            usage.is_estimate, usage.input_tokens = True, usage.input_tokens or None
            self.routing.record_usage(self.attempt, self.answer)
        self.routing.end_attempt(
            self.attempt, may_be_billed and not self.is_cached, None, self.is_sent and not self.is_cached
        )


def is_same_model(litellm_model: str, other_model: str) -> bool:
    return litellm_model.split("/")[-1] == other_model.split("/")[-1]


def convert_model_object(value: Any) -> Any:
    """Return a Pydantic object as a dictionary. Pydantic's warnings can quote its text."""
    return value.model_dump(exclude_none=True, warnings=False) if hasattr(value, "model_dump") else value


def convert_response(response: Any) -> Any:
    """Return a reply or a chunk as a dictionary, with the provider's `usage.cost` where LiteLLM has put its own."""
    document = convert_model_object(response)
    if isinstance(document, dict):
        for source, fields in ((response, document), (getattr(response, "response", None), document.get("response"))):
            hidden_fields = getattr(source, "_hidden_params", None)
            if (
                isinstance(hidden_fields, dict)
                and UPSTREAM_USAGE_COST in hidden_fields
                and fields
                and fields.get("usage")
            ):
                fields["usage"] = {**fields["usage"], "cost": hidden_fields[UPSTREAM_USAGE_COST]}
    return document


def read_response(response: object) -> Answer | None:
    """LiteLLM translates between the APIs, so a hook can get a reply in another API than the caller's."""
    document = convert_response(response)
    return next((answer for answer in map(Answer, (*APIS, COMPLETIONS_API)) if answer.read_reply(document)), None)


def is_failed_response(response: object) -> bool:
    """LiteLLM turns the `finish_reason` "error" of a chat reply into "stop"."""
    choices = getattr(response, "choices", None) or ()
    return bool(choices) and all(
        (getattr(choice, "provider_specific_fields", None) or {}).get("native_finish_reason") == "error"
        and not getattr(getattr(choice, "message", None), "content", None)
        for choice in choices
    )


def _find_listed_cost(litellm_model: str, answer: Answer) -> float | None:
    with contextlib.suppress(Exception):  # LiteLLM raises a plain Exception for a model without prices.
        usage, write_count = answer.usage, sum(count for _, count in answer.usage.cache_writes)
        costs = litellm.cost_per_token(
            litellm_model, usage.input_tokens or 0, usage.output_tokens or 0,
            cache_read_input_tokens=usage.cached_tokens, cache_creation_input_tokens=write_count,
        )  # fmt: skip
        return sum(costs) or None
    return None


def may_be_billed(error: BaseException) -> bool:
    """Return whether the provider got the request, and replied with no error status."""
    causes = [cause for cause in _iterate_causes(error) if isinstance(cause, httpx.TransportError | TimeoutError)]
    is_unconnected = any(isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout) for cause in causes)
    return bool(causes) and not is_unconnected


def _iterate_causes(error: BaseException | None) -> Iterator[BaseException]:
    for _ in range(_MAX_CAUSE_COUNT):
        if error is not None:
            yield error
            error = error.__cause__ or error.__context__

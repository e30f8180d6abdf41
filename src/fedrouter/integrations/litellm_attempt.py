"""The outcome of one of LiteLLM's attempts. Several hooks and a stream's reader may report it, and the first counts."""

import contextlib
import time
from collections.abc import Iterator
from typing import Any

import httpx
import litellm

from fedrouter.embedders.service import parse_retry_after
from fedrouter.integrations.messages import DEFAULT_MAX_ATTEMPTS
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import APIS, COMPLETIONS_API, Api
from fedrouter.integrations.rules.capabilities import is_refusal
from fedrouter.integrations.text_router import TextRouter

# LiteLLM retries this status, and starts no cooldown for it.
_RETRIED_STATUS = 409
_MAX_CAUSE_COUNT = 16


class PendingAttempt:
    """`answer` holds what the caller has been sent of a stream."""

    # The exception, and its real status.
    retried_refusal: tuple[Any, int] | None = None
    is_sent = has_content = has_ended = has_failed = is_cached = is_closed = hides_usage = False

    def __init__(
        self, owner: TextRouter, api: Api, routing: RoutedRequest, attempt: Attempt, litellm_model: str,
        models_without_stream_options: set[str],
    ) -> None:  # fmt: skip
        self.owner, self.routing, self.attempt, self.litellm_model = owner, routing, attempt, litellm_model
        self.answer, self._recorded_count = Answer(api), 0
        self._models_without_stream_options = models_without_stream_options

    def read_event(self, data: bytes) -> EventKind:
        if (kind := self.answer.read_event(data)) is EventKind.CONTENT and not self.has_content:
            self.has_content = True
            self.owner.stalls.record_answer(self.attempt.call, time.monotonic())
        if identifiers := self.answer.identifiers[self._recorded_count :]:
            self.routing.record_turn(self.attempt, identifiers)
            self._recorded_count += len(identifiers)
        return kind

    def record_answer(self, answer: Answer) -> None:
        """A reply from LiteLLM's cache costs nothing."""
        self.routing.record_turn(self.attempt, answer.identifiers)
        if self.has_ended:
            return
        self.has_ended, answer.is_estimate = True, answer.is_estimate or self.answer.is_estimate
        if self.is_cached:
            self.routing.end_attempt(self.attempt, may_be_billed=False)
            return
        if self.is_closed:  # LiteLLM may have filled in the counts.
            answer.is_estimate, answer.text_parts = True, self.answer.text_parts
            answer.output_tokens = None if (answer.output_tokens or 0) <= 1 else answer.output_tokens
        if answer.cost is None and self.attempt.decision.model not in self.owner.usage.prices:
            answer.cost = _find_listed_cost(self.litellm_model, answer)
        if not self.has_content:
            self.owner.stalls.record_answer(self.attempt.call, time.monotonic())
        self.routing.record_usage(self.attempt, answer)
        self.routing.record_success(self.attempt)

    def record_failure(self, error: Any, partial_usage: object = None) -> None:
        """`error` is None if it is unknown. `partial_usage` is LiteLLM's count for a stream that had begun."""
        if self.has_ended:
            return
        if not self.is_sent:
            self.record_cancellation()
            return
        self.has_failed, status = True, getattr(error, "status_code", None)
        status = status if isinstance(status, int) else 502
        body = " ".join(f"{cause} {getattr(cause, 'body', '')}" for cause in _iterate_causes(error)).encode(
            errors="replace"
        )
        if self.hides_usage and is_refusal(status) and (b"stream_options" in body or b"include_usage" in body):
            self._models_without_stream_options.add(self.attempt.decision.model)
            del self.routing.refusals_by_model[self.attempt.decision.model]
        else:
            retry_after = (getattr(error, "litellm_response_headers", None) or {}).get("retry-after", "")
            self.routing.record_failure(self.attempt, status, parse_retry_after(retry_after), body)
        if output_tokens := getattr(partial_usage, "completion_tokens", None):
            self.has_content, self.answer.output_tokens = True, output_tokens
        self._end_call(error is None or partial_usage is not None or _may_be_billed(error))
        can_retry = self.routing.has_untried_model() and self.routing.count_attempts() < DEFAULT_MAX_ATTEMPTS
        if is_refusal(status) and can_retry and not self.has_content:
            self.retried_refusal = error, status
            error.status_code, error.num_retries = _RETRIED_STATUS, self.routing.get_capable_count() + 1

    def record_cancellation(self) -> None:
        if not self.has_ended:
            self._end_call(may_be_billed=self.is_sent)

    def restore_status(self) -> Any:
        """Return the refusal that was marked for a retry, with its real status, or None."""
        if self.retried_refusal is None:
            return None
        error, status = self.retried_refusal
        error.status_code = status
        return error

    def _end_call(self, may_be_billed: bool) -> None:
        self.has_ended = True
        if self.has_content and not self.is_cached:
            self.answer.is_estimate = True
            self.routing.record_usage(self.attempt, self.answer)
        self.routing.end_attempt(self.attempt, may_be_billed and not self.is_cached)


def convert_model_object(value: Any) -> Any:
    """Return a Pydantic object as a dictionary. Pydantic's warnings can quote its text."""
    return value.model_dump(exclude_none=True, warnings=False) if hasattr(value, "model_dump") else value


def read_response(response: object) -> Answer | None:
    """LiteLLM translates between the APIs, so a hook can get a reply in another API than the caller's."""
    document = convert_model_object(response)
    return next((answer for answer in map(Answer, (*APIS, COMPLETIONS_API)) if answer.read_reply(document)), None)


def _find_listed_cost(litellm_model: str, answer: Answer) -> float | None:
    with contextlib.suppress(Exception):  # LiteLLM raises a plain Exception for a model without prices.
        costs = litellm.cost_per_token(
            litellm_model, answer.input_tokens or 0, answer.output_tokens or 0,
            cache_read_input_tokens=answer.cached_tokens, cache_creation_input_tokens=answer.cache_write_tokens,
        )  # fmt: skip
        return sum(costs) or None
    return None


def _may_be_billed(error: BaseException) -> bool:
    """Return whether the provider got the request, and replied with no error status."""
    causes = [cause for cause in _iterate_causes(error) if isinstance(cause, httpx.TransportError | TimeoutError)]
    is_unconnected = any(isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout) for cause in causes)
    return bool(causes) and not is_unconnected


def _iterate_causes(error: BaseException | None) -> Iterator[BaseException]:
    for _ in range(_MAX_CAUSE_COUNT):
        if error is not None:
            yield error
            error = error.__cause__ or error.__context__

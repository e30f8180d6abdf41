"""Wraps the calls of a `litellm.Router` that lists the plug-in.

LiteLLM's hooks do not show a call's API, its cancellation or a stream's events, and LiteLLM does not retry a stream
that fails after its first chunk but before any content. See journal/bug-litellm-streams.md.
"""

import asyncio
import contextlib
import functools
import os
import socket
import sys
import weakref
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextvars import ContextVar
from typing import Any

import litellm
import msgspec
from litellm.exceptions import APIConnectionError
from litellm.litellm_core_utils.streaming_handler import CustomStreamWrapper
from litellm.llms.custom_httpx import http_handler
from litellm.router_api import fallback_chain, fallbacks_disabled

from fedrouter.errors import InvalidInputError
from fedrouter.http.client.client import PROBE_OPTIONS
from fedrouter.integrations.gateway.event_stream import EventBuffer, get_event_data
from fedrouter.integrations.litellm_attempt import PendingAttempt, convert_model_object, convert_response, read_response
from fedrouter.integrations.litellm_restrictions import (
    read_call_keywords,
    refuse_routing_headers,
    replace_proxy_function,
    wrap_proxy_paths,
)
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, MESSAGES_API, RESPONSES_API, Api
from fedrouter.integrations.rules.restrictions import (
    FIELD_NAME,
    has_options,
    has_restriction,
    read_options,
    refuse_misplaced_parameters,
)

# LiteLLM keeps its own data, the plug-ins' signals included, in the first of these fields that a call has.
METADATA_FIELDS = ("litellm_metadata", "metadata")
SIGNALS_KEY = "routing_plugin_signals"
# In the metadata that the proxy passes to `Router.select` for a token count.
_RESTRICTED_COUNT_KEY = "is_restricted_count"
# Closing a silent Messages stream sometimes hangs in LiteLLM, which continues it in the background.
_CLOSE_TIMEOUT_SECONDS = 5.0
_STALL_CHECK_SECONDS = 0.5
_CUT_STREAM_MESSAGE = "the provider's stream ended before its last event, so the answer is incomplete"
_APIS_BY_METHOD = {
    "acompletion": CHAT_API,
    "atext_completion": COMPLETIONS_API,
    "aresponses": RESPONSES_API,
    "aanthropic_messages": MESSAGES_API,
    "anthropic_messages": MESSAGES_API,
}


class _StallError(Exception):
    pass


class _HedgeAnsweredError(Exception):
    pass


class RouterCall(msgspec.Struct):
    """The plug-in's hooks append to `attempts`.

    A fallback can replace the fields with the caller's routing parameters, `keywords`, and the plug-ins' `signals`.
    `hedge` calls other models beside an attempt that hangs. In its own RouterCall, that is `hedged_attempt`.
    """

    api: Api
    router: Any
    fallbacks: list[Any]
    keywords: dict[str, Any]
    signals: dict[str, Any] = {}
    attempts: list[PendingAttempt] = []
    is_running: bool = False  # A task that LiteLLM starts keeps the context after the call.
    retry_count: int = 0
    repeat_count: int = 0
    has_left_stall: bool = False
    has_failed_reply: bool = False  # LiteLLM returns it as a success.
    has_unmapped_call: bool = False
    start_hedge: "Callable[[PendingAttempt], asyncio.Task[Any]] | None" = None
    hedge: "asyncio.Task[Any] | None" = None
    hedged_attempt: PendingAttempt | None = None

    def has_hedge_answer(self) -> bool:
        return (hedge := self.hedge) is not None and hedge.done() and not (hedge.cancelled() or hedge.exception())

    def get_attempt(self) -> PendingAttempt | None:
        """Return None if the call is not routed, or has fallen back to a group without mapped models."""
        return self.attempts[-1] if self.attempts and not self.attempts[-1].has_failed else None

    def list_missing_models(self, model_group: str) -> list[str]:
        """Return the models that have only answered 404, in other groups. That status concerns one deployment."""
        final_models = {
            entry.attempt.decision.model
            for entry in self.attempts
            if not entry.is_not_found or entry.model_group == model_group
        }
        return sorted({entry.attempt.decision.model for entry in self.attempts} - final_models)

    def take_retry(self) -> bool:
        """Allow `retry_count` retries, and one per model that has refused. An ineligible model stays untried."""
        if not self.attempts or not (routing := self.attempts[-1].routing).has_untried_model():
            return False
        self.repeat_count += 1
        refusal_count = sum(routing.refusals_by_model.values())
        return max(self.repeat_count - refusal_count, routing.count_attempts()) <= self.retry_count

    def take_unretried_refusal(self) -> bool:
        """Return True once if LiteLLM has not retried the last attempt's refusal, as under a `retry_policy`."""
        if not self.attempts or (attempt := self.attempts[-1]).retried_refusal is None or attempt.is_retried:
            return False
        attempt.is_retried = True
        return True

    @contextlib.asynccontextmanager
    async def watch_stalls(self) -> AsyncIterator[None]:
        """Cancel the attempt and raise _StallError where the gateway would hedge it.

        That happens once, so that a long answer is not passed from model to model. A lone call may merely be slow,
        so it gets a hedge, and is cancelled with _HedgeAnsweredError.
        """

        def check_attempt() -> None:
            pending = self.get_attempt() if self.hedge is None else None
            if self.has_hedge_answer():
                scope.reschedule(loop.time())
            elif pending is not None and pending.is_hanging() and self.take_retry():
                self.has_left_stall = True
                pending.record_failure(None)
                scope.reschedule(loop.time())
            else:
                if pending is not None and self.start_hedge and pending.needs_lone_hedge() and self.take_retry():
                    self.hedge = self.start_hedge(pending)
                timers[0] = loop.call_later(_STALL_CHECK_SECONDS, check_attempt)

        loop = asyncio.get_running_loop()
        timers = [] if self.has_left_stall else [loop.call_later(_STALL_CHECK_SECONDS, check_attempt)]
        try:
            async with asyncio.timeout(None) as scope:
                yield
        except TimeoutError:
            if scope.expired():
                raise (_StallError if self.hedge is None else _HedgeAnsweredError) from None
            raise
        finally:
            for timer in timers:
                timer.cancel()

    @contextlib.contextmanager
    def enter_context(self) -> Iterator[None]:
        token, self.is_running = current_call.set(self), True
        try:
            yield
        except Exception as error:
            if self.attempts:
                self.attempts[-1].record_failure(getattr(error, "original_exception", None) or error)
            for attempt in self.attempts:
                attempt.restore_status()
            raise
        finally:
            self.is_running = False
            current_call.reset(token)


current_call: ContextVar[RouterCall | None] = ContextVar("fedrouter_call", default=None)
# True inside `Router.select`, whose caller contacts the deployment without any hook, as the proxy's token counts do.
is_selecting: ContextVar[bool] = ContextVar("fedrouter_is_selecting", default=False)
_active_metadata_ids: set[int] = set()


def get_running_call() -> RouterCall | None:
    return call if (call := current_call.get()) is not None and call.is_running else None


def get_inherited_keywords() -> dict[str, Any]:
    """Return the routing parameters that bind each call that LiteLLM makes on behalf of the running one."""
    return {} if (call := get_running_call()) is None else call.keywords


@functools.cache
def enable_keep_alive_probes() -> None:
    """Change the defaults of LiteLLM's environment variables, so that a lost provider fails as in the gateway."""
    options = {name: PROBE_OPTIONS[getattr(socket, name)] for name in ("TCP_KEEPIDLE", "TCP_KEEPINTVL", "TCP_KEEPCNT")}
    for name, value in {"SO_KEEPALIVE": True, **options}.items():
        if f"AIOHTTP_{name}" not in os.environ:
            setattr(http_handler, f"AIOHTTP_{name}", value)


@functools.cache
def wrap_routers(plugin_type: type) -> None:
    """Wrap the methods of each later `litellm.Router` whose `plugins` include an instance of `plugin_type`."""
    router_type: Any = litellm.Router
    initialize_router, create_router = router_type.__init__, router_type.from_config

    def wrap_methods(router: Any) -> Any:
        if any(isinstance(plugin, plugin_type) for plugin in router.registry().plugins("routing")):
            _refuse_default_options(router.settings())
            _wrap_token_counts()
            if "litellm.proxy.proxy_server" in sys.modules:
                wrap_proxy_paths(plugin_type)
            _wrap_text_streams()
            router.select = _wrap_select(router.select)
            for name, api in _APIS_BY_METHOD.items():
                setattr(router, name, _isolate_metadata(_wrap_method(router, getattr(router, name), api)))
        return router

    @functools.wraps(initialize_router)
    def initialize_wrapped_router(router: Any, *arguments: Any, **keywords: Any) -> None:
        initialize_router(router, *arguments, **keywords)
        wrap_methods(router)

    @functools.wraps(create_router)
    def create_wrapped_router(*arguments: Any, **keywords: Any) -> Any:
        return wrap_methods(create_router(*arguments, **keywords))

    # The proxy uses the second.
    router_type.__init__, router_type.from_config = initialize_wrapped_router, staticmethod(create_wrapped_router)


def _refuse_default_options(settings: Any) -> None:
    """LiteLLM adds its defaults only after the decision, and only to a request without an object of its own."""
    read_options(settings.default_litellm_params or {})  # It refuses a restriction outside the object.
    if has_options(settings.default_litellm_params):
        raise InvalidInputError(
            f'default_litellm_params has an object "{FIELD_NAME}", expected it in each request; '
            "to restrict all requests, pass allowed_models to fedrouter's Router"
        )


def _wrap_token_counts() -> None:
    """The proxy shows a token count's body to no hook, but derives the metadata of its selection from it."""
    utilities: Any = sys.modules.get("litellm.proxy.litellm_pre_call_utils")
    if utilities is None or hasattr(create_metadata := utilities.request_routing_metadata, "__wrapped__"):
        return

    @functools.wraps(create_metadata)
    def create_marked_metadata(request: Any, body: Any, caller: object) -> Any:
        from litellm.proxy.common_utils.http_parsing_utils import safe_get_request_parsed_body

        is_restricted = True
        with contextlib.suppress(InvalidInputError):
            refuse_routing_headers(request.headers)
            refuse_misplaced_parameters(request.query_params)
            # For `/utils/token_counter`, `body` is empty.
            is_restricted = has_restriction(read_options(body or safe_get_request_parsed_body(request) or {}))
        return {**create_metadata(request, body, caller), _RESTRICTED_COUNT_KEY: is_restricted}

    replace_proxy_function(create_metadata, create_marked_metadata)


def _wrap_select(select: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    @functools.wraps(select)
    async def select_deployment(model: str, request_kwargs: Any = None, **keywords: Any) -> Any:
        if ((request_kwargs or {}).get("metadata") or {}).get(_RESTRICTED_COUNT_KEY):
            raise InvalidInputError("Router.select lacks the request, so a token count's restriction cannot hold")
        token = is_selecting.set(True)
        try:
            return await select(model, request_kwargs, **keywords)
        finally:
            is_selecting.reset(token)

    return select_deployment


def _isolate_metadata(method: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    """Copy a dictionary that another call is using, as in LiteLLM's batches. It can hold only one decision."""

    @functools.wraps(method)
    async def call_method(*arguments: Any, **keywords: Any) -> Any:
        names = [name for name in METADATA_FIELDS if isinstance(keywords.get(name), dict)]
        for name in names:
            if id(keywords[name]) in _active_metadata_ids:
                keywords[name] = {key: value for key, value in keywords[name].items() if key != SIGNALS_KEY}
        _active_metadata_ids.update(metadata_ids := [id(keywords[name]) for name in names])
        try:
            return await method(*arguments, **keywords)
        finally:
            _active_metadata_ids.difference_update(metadata_ids)

    return call_method


def _wrap_method(router: Any, method: Callable[..., Awaitable[Any]], api: Api) -> Callable[..., Awaitable[Any]]:
    @functools.wraps(method)
    async def call_method(*arguments: Any, **keywords: Any) -> Any:
        # LiteLLM's plug-in pipeline refuses the objects of its own replies, which a tool loop appends.
        arguments = tuple(map(_convert_messages, arguments))
        keywords |= {name: _convert_messages(keywords[name]) for name in keywords.keys() & {api.messages_field}}
        if (
            FIELD_NAME not in keywords
            and isinstance(body := keywords.get("extra_body"), dict)
            and list(body) == [FIELD_NAME]
        ):
            keywords[FIELD_NAME] = keywords.pop("extra_body")[FIELD_NAME]  # It would replace the deployment's.
        _refuse_default_options(router.settings())
        fallbacks = keywords.get("fallbacks") or router.settings().fallbacks or []
        # The hooks get the group behind an alias, but the alias can have fallbacks of its own.
        own_fallbacks = fallback_chain(fallbacks, str(arguments[0] if arguments else keywords.get("model")))[0]
        fallbacks = [] if fallbacks_disabled(keywords) else [*(own_fallbacks or ()), *fallbacks]
        call = RouterCall(api, router, fallbacks, get_inherited_keywords())
        with contextlib.suppress(InvalidInputError):  # The hooks refuse the call, unless it is left alone.
            call.keywords = read_call_keywords(keywords, call.keywords)
        retry_count = keywords.get("num_retries")
        call.retry_count = (router.num_retries or 0) if retry_count is None else retry_count
        hedge_keywords: dict[str, Any] = {}

        def start_hedge(attempt: PendingAttempt) -> "asyncio.Task[Any]":
            hedge_keywords.update(_copy_keywords(keywords))
            other_call = RouterCall(api, router, fallbacks, call.keywords, hedged_attempt=attempt)
            other_call.retry_count = call.retry_count
            return asyncio.create_task(_run_call(other_call, method, arguments, hedge_keywords))

        call.start_hedge = start_hedge
        try:
            return await _run_call(call, method, arguments, keywords)
        except Exception as error:
            if (hedge := call.hedge) is None:
                raise
            try:
                reply = await hedge
            except Exception:
                raise error from None
            call.hedge = None
            for name in METADATA_FIELDS:  # The caller and the proxy read the decision there.
                if isinstance(keywords.get(name), dict):
                    keywords[name].update(hedge_keywords[name])
            return reply
        finally:
            if call.hedge is not None and not call.hedge.cancel() and call.has_hedge_answer():
                await _close_stream(call.hedge.result())

    return call_method


def _copy_keywords(keywords: dict[str, Any]) -> dict[str, Any]:
    """LiteLLM keeps the state of one call in its metadata and its logging object."""
    copies = {
        name: {key: value for key, value in keywords[name].items() if key != SIGNALS_KEY}
        for name in METADATA_FIELDS
        if isinstance(keywords.get(name), dict)
    }
    return {name: value for name, value in keywords.items() if name != "litellm_logging_obj"} | copies


async def _run_call(
    call: RouterCall, method: Callable[..., Awaitable[Any]], arguments: tuple[Any, ...], keywords: dict[str, Any]
) -> Any:
    try:
        while True:
            try:
                async with call.watch_stalls():
                    with call.enter_context():
                        reply = await method(*arguments, **keywords)
            except _StallError:
                continue
            except Exception:
                if not call.has_hedge_answer() and call.take_unretried_refusal():
                    continue
                raise
            if (attempt := call.get_attempt()) is None:
                if call.has_failed_reply and call.take_retry():
                    call.has_failed_reply = False
                    continue
                if call.has_unmapped_call and call.api is MESSAGES_API and hasattr(reply, "__aiter__"):
                    return _ObservedStream(reply, _UnmappedStreamReader(reply))
                return reply
            if not hasattr(reply, "__aiter__"):
                if (answer := read_response(reply)) is not None:
                    attempt.is_cached |= not attempt.has_ended  # A hook has recorded any other reply.
                    attempt.record_answer(answer)
                await attempt.owner.flush_records()
                return reply
            attempt.check_cache()
            try:
                async with call.watch_stalls():
                    await (reader := _StreamReader(reply, call)).read_start()
            except _StallError:
                continue
            if not (reader.has_failed_early and call.take_retry()):
                return _ObservedStream(reply, reader)
            await reader.close_stream()
    except BaseException:
        for attempt in call.attempts:
            attempt.record_cancellation()
        raise


def schedule_call(loop: asyncio.AbstractEventLoop, callback: Callable[..., None], *arguments: object) -> None:
    """A finalizer can run on any thread, also while that holds the lock of the usage record."""
    with contextlib.suppress(RuntimeError):  # The loop is closed.
        loop.call_soon_threadsafe(callback, *arguments)


def _convert_messages(value: object) -> object:
    if isinstance(value, list) and any(hasattr(entry, "model_dump") for entry in value):
        return list(map(convert_model_object, value))
    return value


class _StreamReader:
    """Reads a stream for its attempt. `has_failed_early` means that it failed before any content."""

    def __init__(self, stream: Any, call: RouterCall) -> None:
        self._stream, self._iterator, self._call, self._buffer = stream, aiter(stream), call, EventBuffer()
        self._chunks: deque[object] = deque()
        # StopAsyncIteration, or the error, which the caller gets after `_chunks`.
        self._ending: Exception | None = None
        self._has_content = self.has_failed_early = False

    async def read_start(self) -> None:
        try:
            while not (self._has_content or self._ending or self.has_failed_early):
                await self._read_chunk()
        except BaseException:
            await self.close_stream()
            raise

    async def get_chunk(self) -> object:
        while not self._chunks:
            if (ending := self._ending) is not None:
                self._ending = StopAsyncIteration()
                raise ending
            await self._read_chunk()
        return self._chunks.popleft()

    async def close_stream(self) -> None:
        self._chunks.clear()
        try:
            await _close_stream(self._stream)
        finally:
            self.end_attempt()
        await self._call.attempts[-1].owner.flush_records()

    def end_attempt(self) -> None:
        """If LiteLLM's proxy drains the stream for its usage, a hook ends the attempt instead."""
        if not getattr(self._stream, "drains_upstream_on_disconnect", False):
            self._call.attempts[-1].record_cancellation()

    async def _read_chunk(self) -> None:
        chunk = None
        try:
            with self._call.enter_context():
                chunk = await anext(self._iterator, None)
                self._check_ending(chunk)
        except Exception as error:
            self._ending, self.has_failed_early = error, not self._has_content
            await self._call.attempts[-1].owner.flush_records()
            return
        attempt, kinds = self._call.get_attempt(), [EventKind.LAST]
        if chunk is None:
            self._ending = StopAsyncIteration()
        else:
            # The attempt may have failed while its last chunks were under way.
            kinds = [self._call.attempts[-1].read_event(data) for data in _list_event_data(chunk, self._buffer)]
            if not (attempt and attempt.hides_usage and getattr(chunk, "usage", None) and kinds == [EventKind.USAGE]):
                self._chunks.append(chunk)
        self._has_content |= EventKind.CONTENT in kinds
        if EventKind.ERROR in kinds:
            self._call.attempts[-1].record_failure(None)
            self.has_failed_early = not self._has_content
        elif attempt is not None and (EventKind.LAST in kinds or EventKind.USAGE in kinds):
            if attempt.answer.is_filtered() and not self._has_content:
                attempt.record_filtered_answer(attempt.answer)
                self.has_failed_early = True
                return
            # Without the provider's usage, LiteLLM counts the visible text.
            provider_chunks = getattr(self._stream, "chunks", None) if self._call.api is CHAT_API else None
            if provider_chunks and not any(getattr(entry, "usage", None) for entry in provider_chunks):
                attempt.answer.usage.is_estimate = True
            attempt.record_answer(attempt.answer)
            await attempt.owner.flush_records()

    def _check_ending(self, chunk: object) -> None:
        """LiteLLM ends a stream normally if the provider's body does, and then adds a chat's `finish_reason`."""
        if (attempt := self._call.get_attempt()) is None or attempt.has_ended or attempt.is_cached:
            return
        if chunk is None:
            is_cut = not self._has_content or self._call.api in (MESSAGES_API, RESPONSES_API)
        else:
            is_cut = not self._has_content and self._call.api is not COMPLETIONS_API
            is_cut = is_cut and _is_bare_ending(self._stream, chunk)
        if is_cut:
            raise APIConnectionError(_CUT_STREAM_MESSAGE, FIELD_NAME, attempt.litellm_model)


class _UnmappedStreamReader:
    """Reads a Messages stream that has no attempt. LiteLLM detects a cut only in the other APIs."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._iterator, self._buffer = stream, aiter(stream), EventBuffer()
        self._answer, self._has_ended = Answer(MESSAGES_API, needs_text=False), False

    async def get_chunk(self) -> object:
        if (chunk := await anext(self._iterator, None)) is not None:
            kinds = set(map(self._answer.read_event, _list_event_data(chunk, self._buffer)))
            self._has_ended |= EventKind.LAST in kinds or EventKind.ERROR in kinds
            return chunk
        if self._has_ended:
            raise StopAsyncIteration
        self._has_ended = True
        raise APIConnectionError(_CUT_STREAM_MESSAGE, FIELD_NAME, str(self._answer.model))

    async def close_stream(self) -> None:
        self._has_ended = True
        await _close_stream(self._stream)


async def _close_stream(stream: Any) -> None:
    if hasattr(stream, "aclose"):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CLOSE_TIMEOUT_SECONDS):
                await stream.aclose()


def _list_event_data(chunk: object, buffer: EventBuffer) -> list[bytes]:
    if isinstance(chunk, bytes | str):
        return list(map(get_event_data, buffer.take_events(chunk.encode() if isinstance(chunk, str) else chunk)))
    return [msgspec.json.encode(convert_response(chunk), enc_hook=str)]


def _is_bare_ending(stream: Any, chunk: Any) -> bool:
    """Return whether `chunk` ends an answer, although the provider's chat stream has had no `finish_reason`."""
    translated_source = getattr(getattr(stream, "_source_iterator", None), "litellm_custom_stream_wrapper", None)
    if not _lacks_finish_reason(source := getattr(stream, "_source_stream", translated_source)):
        return False
    if source is translated_source:
        return bool(chunk.type == "response.output_text.done" and not chunk.text)
    return any(choice.finish_reason and not choice.delta.content for choice in chunk.choices)


@functools.cache
def _wrap_text_streams() -> None:
    """LiteLLM raises for a chat stream that ends without a `finish_reason`, but invents one for a text completion."""
    stream_type: Any = CustomStreamWrapper
    is_cut_chat = stream_type._should_fail_on_clean_eof

    @functools.wraps(is_cut_chat)
    def is_cut_stream(stream: Any) -> bool:
        is_routed_text = (
            (call := current_call.get()) is not None
            and call.attempts
            and (call.api is COMPLETIONS_API or stream.custom_llm_provider == "text-completion-openai")
        )
        return bool(is_cut_chat(stream) or (is_routed_text and _lacks_finish_reason(stream)))

    stream_type._should_fail_on_clean_eof = is_cut_stream


def _lacks_finish_reason(source: Any) -> bool:
    """`source` is LiteLLM's reader of the provider's stream, or else False is returned."""
    if getattr(source, "is_mock", True):
        return False
    return not (source.received_finish_reason or source.intermittent_finish_reason or source.received_any_finish_reason)


class _ObservedStream:
    """Stands in for LiteLLM's stream, whose type and attributes the proxy inspects."""

    def __init__(self, stream: object, reader: _StreamReader | _UnmappedStreamReader) -> None:
        vars(self).update(_observed_stream=stream, _stream_reader=reader)
        if isinstance(reader, _StreamReader):
            weakref.finalize(self, schedule_call, asyncio.get_running_loop(), reader.end_attempt)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return type(self._observed_stream)

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_observed_stream"), name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self._observed_stream, name, value)

    def __aiter__(self) -> AsyncIterator[object]:
        return self

    async def __anext__(self) -> object:
        return await self._stream_reader.get_chunk()

    async def __aenter__(self) -> "_ObservedStream":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        await self._stream_reader.close_stream()

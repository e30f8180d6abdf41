"""An embedder behind an OpenAI-compatible embeddings endpoint."""

import asyncio
import os
import ssl
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import httpx
import msgspec
import numpy as np
from numpy.typing import NDArray
from yarl import URL

from fedrouter.embedders.base import Embedder, EmbedderError
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.errors import InvalidInputError, RetryLaterError

# The OpenAI API takes 2,048 inputs and 300,000 tokens per call, and self-hosted servers often only 32 inputs.
MAX_INPUT_COUNT = 32
MAX_REQUEST_BYTES = 280_000
CONCURRENT_REQUEST_COUNT = 8
RETRY_DELAYS_SECONDS = (0.25, 1.0, 4.0, 15.0)
# A live query waits for the async form, so it retries only briefly.
ASYNC_RETRY_DELAYS_SECONDS = (0.05,)
# Below the 5 s after which uvicorn, and so vLLM, closes an idle connection.
KEEPALIVE_SECONDS = 4.0


class _Embedding(msgspec.Struct):
    index: int
    embedding: bytes | list[float]  # msgspec decodes base64 to bytes.


class _Reply(msgspec.Struct):
    data: list[_Embedding]


class EndpointEmbedder(Embedder):
    def __init__(self, settings: EmbedderSettings, base_url: str) -> None:
        super().__init__(settings, settings.dimension or 0)
        try:
            url = httpx.URL(base_url)
            self._url = url.copy_with(path=url.path.rstrip("/") + "/embeddings")
        except httpx.InvalidURL as error:
            raise InvalidInputError(f"the embedder's base_url is invalid: {error}") from error
        if url.scheme not in ("http", "https"):
            raise InvalidInputError("the embedder's base_url must start with http:// or https://")
        self._name = f"the embeddings endpoint at {url.host}"
        self._model = settings.deployment or settings.model
        headers = {"content-type": "application/json"}
        if variable := settings.api_key_variable:
            if not os.environ.get(variable):
                raise InvalidInputError(f"the environment variable named by api_key_variable={variable!r} is not set")
            headers["authorization"] = f"Bearer {os.environ[variable].strip()}"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if url.scheme == "https":
            context.load_default_certs()
            if settings.ca_certificate:
                context.load_verify_locations(settings.ca_certificate)
        # Query text in plain HTTP must not reach a proxy named by the environment.
        uses_proxy = url.scheme == "https" and not urllib.request.proxy_bypass(url.host)
        self._proxy = urllib.request.getproxies().get("https") if uses_proxy else None
        self._client = httpx.Client(
            timeout=settings.timeout_seconds, headers=headers, verify=context, proxy=self._proxy, trust_env=False
        )
        self._headers, self._tls_context, self._timeout_seconds = headers, context, settings.timeout_seconds
        self._async_url = URL(str(self._url), encoded=True)
        self._sessions: dict[asyncio.AbstractEventLoop, aiohttp.ClientSession] = {}

    def close(self) -> None:
        self._client.close()

    async def close_async(self) -> None:
        self.close()
        if session := self._sessions.pop(asyncio.get_running_loop(), None):
            await session.close()

    def _compute_vectors(self, texts: list[str]) -> list[NDArray[np.float32]]:
        executor = ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT, "embedder")
        try:
            return [
                vector for vectors in executor.map(self._send_request, _split_requests(texts)) for vector in vectors
            ]
        finally:
            executor.shutdown(cancel_futures=True)

    async def _compute_vectors_async(self, texts: list[str]) -> list[NDArray[np.float32]]:
        return [vector for inputs in _split_requests(texts) for vector in await self._send_request_async(inputs)]

    def _send_request(self, texts: list[str]) -> list[NDArray[np.float32]]:
        for delay_seconds in (0, *RETRY_DELAYS_SECONDS):
            time.sleep(delay_seconds)
            try:
                response = self._client.post(self._url, content=self._encode_request(texts))
                return self._decode_reply(response.status_code, response.content, len(texts))
            except (httpx.RequestError, RetryLaterError) as error:
                failure = self._describe_failure(error)
        raise failure

    async def _send_request_async(self, texts: list[str]) -> list[NDArray[np.float32]]:
        for delay_seconds in (0, *ASYNC_RETRY_DELAYS_SECONDS):
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            try:
                async with self._get_session().post(
                    self._async_url, data=self._encode_request(texts), proxy=self._proxy, allow_redirects=False
                ) as response:
                    return self._decode_reply(response.status, await response.read(), len(texts))
            except (aiohttp.ClientError, TimeoutError, RetryLaterError) as error:
                failure = self._describe_failure(error)
        raise failure

    def _get_session(self) -> aiohttp.ClientSession:
        """Return the running loop's session. aiohttp needs less CPU per call than HTTPX; see journal/gateway.md."""
        loop = asyncio.get_running_loop()
        if loop not in self._sessions:
            self._sessions = {other: session for other, session in self._sessions.items() if not other.is_closed()}
            self._sessions[loop] = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls_context, keepalive_timeout=KEEPALIVE_SECONDS),
                headers=self._headers,
                timeout=aiohttp.ClientTimeout(self._timeout_seconds),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._sessions[loop]

    def _describe_failure(self, error: Exception) -> RetryLaterError:
        """Return an exception without the request, which an HTTPX exception references."""
        has_safe_message = isinstance(error, RetryLaterError | httpx.ConnectError | aiohttp.ClientConnectorError)
        cause = str(error) if has_safe_message else type(error).__name__
        return RetryLaterError(f"{self._name} is unavailable: {cause}", "embedder_unavailable")

    def _encode_request(self, texts: list[str]) -> bytes:
        # `dimensions` is not sent: many servers refuse it, and it is defined as the truncation that `Embedder` does.
        return msgspec.json.encode({"model": self._model, "input": texts, "encoding_format": "base64"})

    def _decode_reply(self, status: int, body: bytes, text_count: int) -> list[NDArray[np.float32]]:
        # The body of an error reply can quote the input, so only the status is reported.
        if status in (408, 409, 429) or status >= 500:
            raise RetryLaterError(f"http_status={status}")
        if not 200 <= status < 300:
            raise EmbedderError(
                f"{self._name} replied with http_status={status}; "
                "check base_url, model, the API key, and that max_bytes fits the model's input limit"
            )
        try:
            entries = sorted(msgspec.json.decode(body, type=_Reply).data, key=lambda entry: entry.index)
            if [entry.index for entry in entries] == list(range(text_count)):
                return [_decode_vector(entry.embedding) for entry in entries]
        except (msgspec.DecodeError, ValueError):
            pass
        raise EmbedderError(f"{self._name} did not return one embedding for each of {text_count} inputs")


def _decode_vector(embedding: bytes | list[float]) -> NDArray[np.float32]:
    return np.frombuffer(embedding, "<f4") if isinstance(embedding, bytes) else np.array(embedding, np.float32)


def _split_requests(texts: list[str]) -> Iterator[list[str]]:
    inputs: list[str] = []
    total_size = 0
    for text in texts:
        size = len(text.encode())
        if inputs and (len(inputs) == MAX_INPUT_COUNT or total_size + size > MAX_REQUEST_BYTES):
            yield inputs
            inputs, total_size = [], 0
        inputs.append(text)
        total_size += size
    if inputs:
        yield inputs

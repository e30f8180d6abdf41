"""An embedder behind an OpenAI-compatible embeddings endpoint."""

import asyncio
import time
import urllib.request
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import httpx
import msgspec
import numpy as np
from numpy.typing import NDArray
from yarl import URL

from fedrouter.embedders.base import ConfiguredEmbedder, EmbedderError, normalize_into
from fedrouter.embedders.length_errors import is_length_error
from fedrouter.embedders.service import create_request_headers, create_service_url, parse_http_url, parse_retry_after
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.errors import RetryLaterError
from fedrouter.http.client import HttpClient, TransferError, encode_headers
from fedrouter.http.transport import create_client_tls_context, is_loopback_host

# The OpenAI API takes 2,048 inputs and 300,000 tokens per call, and self-hosted servers often only 32 inputs.
MAX_INPUT_COUNT = 32
MAX_REQUEST_BYTES = 280_000
CONCURRENT_REQUEST_COUNT = 8
RETRY_DELAYS_SECONDS = (0.25, 1.0, 4.0, 15.0)
# A rate limit per minute asks for a longer wait than the delays above.
MAX_RETRY_AFTER_SECONDS = 60
# A live query waits for the async form, so it retries only briefly.
ASYNC_RETRY_DELAYS_SECONDS = (0.05,)


class _BatchTooLargeError(EmbedderError):
    """A request with several inputs exceeds a limit of the server, which each input alone may fit."""


class _Embedding(msgspec.Struct):
    embedding: bytes | list[float]  # msgspec decodes base64 to bytes.
    index: int = 0  # Servers that generate JSON from protocol buffers omit a zero.


class _Reply(msgspec.Struct):
    data: list[_Embedding]


_decode_reply_body = msgspec.json.Decoder(_Reply).decode


class EndpointEmbedder(ConfiguredEmbedder):
    def __init__(self, settings: EmbedderSettings, base_url: str) -> None:
        super().__init__(settings, settings.dimension or 0)
        url = create_service_url(base_url, "/embeddings", settings.allow_plain_http)
        headers, proxy = create_request_headers(settings.api_key_variable), _get_environment_proxy(url)
        context = create_client_tls_context(url.scheme == "https", settings.ca_certificate)
        self._url, self._name = str(url), f"the embeddings endpoint at {url.host}"
        self.provider = url.host
        self._model = settings.deployment or settings.model
        self._header_lines, self._timeout_seconds = encode_headers(headers), settings.timeout_seconds
        self._client = httpx.Client(
            timeout=settings.timeout_seconds, headers=headers, verify=context, trust_env=False,
            proxy=None if proxy is None else str(proxy),
        )  # fmt: skip
        self._async_client = HttpClient(url, context, proxy)

    def close(self) -> None:
        self._client.close()

    async def close_async(self) -> None:
        self.close()
        await self._async_client.close()

    def _compute_vectors(self, texts: list[str]) -> list[NDArray[np.float32]]:
        executor = ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT, "embedder")
        try:
            return [
                vector for vectors in executor.map(self._send_request, _split_requests(texts)) for vector in vectors
            ]
        finally:
            executor.shutdown(cancel_futures=True)

    async def embed_texts_async(self, texts: Sequence[str]) -> NDArray[np.float32]:
        vectors = self._allocate_vectors(texts)
        normalize_into(await self._send_requests_async(_split_requests(self._truncate_texts(texts))), vectors)
        return vectors

    async def _send_requests_async(self, requests: Iterable[list[str]]) -> list[NDArray[np.float32]]:
        vectors = []
        for inputs in requests:
            vectors += await self._send_request_async(inputs)
        return vectors

    def _send_request(self, texts: list[str]) -> list[NDArray[np.float32]]:
        retry_after_seconds = 0.0
        for delay_seconds in (0, *RETRY_DELAYS_SECONDS):
            time.sleep(max(delay_seconds, min(retry_after_seconds, MAX_RETRY_AFTER_SECONDS)))
            try:
                deadline = time.monotonic() + self._timeout_seconds
                with self._client.stream("POST", self._url, content=self._encode_request(texts)) as response:
                    retry_after_seconds = parse_retry_after(response.headers.get("retry-after", ""))
                    return self._decode_reply(response.status_code, b"".join(_read_chunks(response, deadline)), texts)
            except _BatchTooLargeError:
                return [vector for text in texts for vector in self._send_request([text])]
            except (httpx.RequestError, RetryLaterError) as error:
                failure = self._describe_failure(error)
        raise failure

    async def _send_request_async(self, texts: list[str]) -> list[NDArray[np.float32]]:
        for delay_seconds in (0, *ASYNC_RETRY_DELAYS_SECONDS):
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            reply = self._async_client.post(self._header_lines, self._encode_request(texts), self._timeout_seconds)
            try:
                async with asyncio.timeout(self._timeout_seconds):
                    body = await reply.read_body()
                return self._decode_reply(reply.status, body, texts)
            except _BatchTooLargeError:
                return await self._send_requests_async([text] for text in texts)
            except (TransferError, RetryLaterError, TimeoutError) as error:
                failure = self._describe_failure(error)
            finally:
                reply.close()
        raise failure

    def _describe_failure(self, error: Exception) -> RetryLaterError:
        """Return an exception without the request, which an HTTPX exception references."""
        has_safe_message = isinstance(error, RetryLaterError | httpx.ConnectError | TransferError)
        cause = str(error) if has_safe_message else type(error).__name__
        return RetryLaterError(f"{self._name} is unavailable: {cause}", "embedder_unavailable")

    def _encode_request(self, texts: list[str]) -> bytes:
        # `dimensions` is not sent: many servers refuse it, and it is defined as the truncation that `Embedder` does.
        return msgspec.json.encode({"model": self._model, "input": texts, "encoding_format": "base64"})

    def _decode_reply(self, status: int, body: bytes, texts: list[str]) -> list[NDArray[np.float32]]:
        # The body of an error reply can quote the input, so only the status is reported.
        if is_length_error(status, body):
            if len(texts) > 1:
                raise _BatchTooLargeError(f"http_status={status}")
            # A shorter prefix would have another vector than on a member's server with a higher limit.
            raise EmbedderError(
                f"{self._name} refused an input of size={len(texts[0].encode())} bytes as too long; all members must "
                f"lower max_bytes={self._max_bytes} to one value that fits their servers, such as 1500 for 512 tokens"
            )
        if status in (408, 409, 429) or status >= 500:
            raise RetryLaterError(f"http_status={status}")
        if not 200 <= status < 300:
            raise EmbedderError(
                f"{self._name} replied with http_status={status}; "
                "check base_url, model, the API key, and that max_bytes fits the model's input limit"
            )
        try:
            entries = sorted(_decode_reply_body(body).data, key=lambda entry: entry.index)
            if [entry.index for entry in entries] == list(range(len(texts))):
                return [_decode_vector(entry.embedding) for entry in entries]
        except (msgspec.DecodeError, ValueError):
            pass
        raise EmbedderError(f"{self._name} did not return one embedding for each of {len(texts)} inputs")


def _get_environment_proxy(url: URL) -> URL | None:
    """Query text in plain HTTP must not reach a proxy named by the environment, and no proxy reaches loopback."""
    host, proxy = url.host or "", urllib.request.getproxies().get("https")
    if not proxy or url.scheme == "http" or is_loopback_host(host) or urllib.request.proxy_bypass(host):
        return None
    return parse_http_url(proxy if "://" in proxy else f"http://{proxy}", "HTTPS_PROXY")


def _read_chunks(response: httpx.Response, deadline: float) -> Iterator[bytes]:
    """HTTPX's own timeout starts again at each byte, such as a keep-alive."""
    for chunk in response.iter_bytes():
        if time.monotonic() > deadline:
            raise RetryLaterError("the reply did not end within timeout_seconds")
        yield chunk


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

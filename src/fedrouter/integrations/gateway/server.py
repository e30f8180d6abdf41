"""The gateway as a server: a supervisor and HTTP workers, which together form one routing node."""

import asyncio
import functools
import logging
import signal
import socket
import ssl
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import uvloop
from aiohttp import web
from yarl import URL

from fedrouter.embedders import create_embedder
from fedrouter.embedders.endpoint import KEEPALIVE_SECONDS
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.files import create_private_directory
from fedrouter.integrations.gateway.api import GatewayApi
from fedrouter.integrations.gateway.completions import CompletionService
from fedrouter.integrations.gateway.settings import GatewayConfig
from fedrouter.integrations.gateway.upstream import Upstream
from fedrouter.integrations.text_router import TextRouter
from fedrouter.router.http.listeners import bind_listeners, load_token
from fedrouter.router.http.supervisor import Heartbeat, supervise_workers
from fedrouter.router.in_process import Router
from fedrouter.router.settings import NodeSettings
from fedrouter.router.table_loader import TableLoader
from fedrouter.router.warm_up import warm_up_kernels

# After SIGTERM, answers in progress have this long to finish.
STOP_TIMEOUT_SECONDS = 60.0
_BACKLOG = 4096
# A worker may compile a kernel on its first request, which blocks its event loop.
_HEARTBEAT_TIMEOUT_SECONDS = 60


class GatewayServer:
    """The constructor checks the settings and listens. Connections wait in the backlog until `run` is called."""

    def __init__(
        self, config: GatewayConfig, credentials: Credentials, data_directory: Path, *, host: str, port: int,
        worker_count: int, token_path: Path | None, tls_context: ssl.SSLContext | None,
    ) -> None:  # fmt: skip
        self._config, self._credentials, self._tls_context = config, credentials, tls_context
        self._upstreams = {name: Upstream(name, settings) for name, settings in config.upstreams.items()}
        self._data_directory = create_private_directory(data_directory)
        self._node_keywords: dict[str, Any] = msgspec.structs.asdict(config.node)
        self._node_keywords["allowed_models"] = tuple(config.upstreams)
        # A Router has threads, so each worker creates its own after the fork. This checks its settings beforehand.
        TableLoader(NodeSettings(credentials=credentials, data_directory=self._data_directory, **self._node_keywords))
        self.embedder = create_embedder(config.embedder)
        self.token_path = token_path or self._data_directory / "token"
        self._token = load_token(self.token_path, create=token_path is None)
        warm_up_kernels()
        self._listeners = bind_listeners(host, port, worker_count)
        self.url = get_listener_url(self._listeners[0], host, tls_context)

    def run(self) -> None:
        """Serve until SIGTERM or SIGINT."""
        # aiohttp logs the bytes of a malformed request. GatewayApi logs unexpected errors itself.
        logging.getLogger("aiohttp").setLevel(logging.CRITICAL)
        workers = {f"http-{index}": functools.partial(self._run_worker, index) for index in range(len(self._listeners))}
        supervise_workers(workers, self._close_listeners, STOP_TIMEOUT_SECONDS + 1, _HEARTBEAT_TIMEOUT_SECONDS)

    def _run_worker(self, index: int, heartbeat: Heartbeat) -> None:
        listener = self._listeners.pop(index)
        self._close_listeners()
        with Router(self._credentials, self._data_directory, timeout_seconds=0, **self._node_keywords) as router:
            uvloop.run(self._serve_requests(router, listener, heartbeat))

    async def _serve_requests(self, router: Router, listener: socket.socket, heartbeat: Heartbeat) -> None:
        heartbeat.start_in_event_loop()
        stop_event = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_event.set)
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_SECONDS)
        async with aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar()) as session:
            text_router = TextRouter(router, self.embedder, self._config.cost_weight)
            completions = CompletionService(text_router, self._upstreams, session, self._config.max_attempts)
            api = GatewayApi(router, text_router, completions, self._upstreams, self._token)
            # Cancelling the handler of a caller that disconnects also closes its upstream connection.
            server = web.Server(api.handle_request, handler_cancellation=True, access_log=None)
            runner = web.ServerRunner(server, shutdown_timeout=STOP_TIMEOUT_SECONDS)
            await runner.setup()
            await web.SockSite(runner, listener, ssl_context=self._tls_context, backlog=_BACKLOG).start()
            await stop_event.wait()
            await runner.cleanup()
        await self.embedder.close_async()

    def _close_listeners(self) -> None:
        for listener in self._listeners:
            listener.close()


def get_listener_url(listener: socket.socket, host: str, tls_context: ssl.SSLContext | None) -> str:
    return str(URL.build(scheme="https" if tls_context else "http", host=host, port=listener.getsockname()[1]))

"""The gateway as a server: a supervisor and HTTP workers, which together form one routing node."""

import asyncio
import contextlib
import functools
import gc
import logging
import signal
import ssl
import time
from pathlib import Path
from typing import Any

import msgspec
import uvloop
from yarl import URL

from fedrouter.embedders import create_embedder
from fedrouter.errors import FedRouterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.files import create_private_directory
from fedrouter.http.server.application import HttpLimits, ServerState
from fedrouter.http.server.listeners import Listener, bind_listeners, load_token
from fedrouter.http.server.supervisor import Heartbeat, supervise_workers
from fedrouter.http.server.worker import serve_http
from fedrouter.integrations.gateway.access import AccessControl
from fedrouter.integrations.gateway.api import GatewayApi
from fedrouter.integrations.gateway.completions import CompletionService
from fedrouter.integrations.gateway.errors import encode_openai_error_reply
from fedrouter.integrations.gateway.metrics import GatewayMetrics
from fedrouter.integrations.gateway.reloading import ActiveConfig, ConfigReloader
from fedrouter.integrations.gateway.settings import GatewayConfig
from fedrouter.integrations.grading.judge import Judge
from fedrouter.integrations.grading.restrictions import load_exclusions
from fedrouter.integrations.rules.capabilities import list_stated_prices
from fedrouter.integrations.shared_memory import get_circuit_memory
from fedrouter.integrations.text_router import TextRouter
from fedrouter.router.in_process import Router
from fedrouter.router.serving.warm_up import warm_up_kernels
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import get_judge_model_path
from fedrouter.router.state.shared_state import SharedState
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.state.table_store import save_changed_file

# After SIGTERM, answers in progress have this long to finish.
STOP_TIMEOUT_SECONDS = 60.0
# A new worker leaves connections in the backlog for this long while the node loads its table.
_TABLE_TIMEOUT_SECONDS = 5.0
# Each key has heads of its own, and each request a connection to its upstream.
_HTTP_LIMITS = HttpLimits(request_timeout_seconds=120, max_template_count=8192, descriptors_per_connection=2)
# Longer than for a routing node, because killing a worker aborts answers that a provider has billed.
_HEARTBEAT_TIMEOUT_SECONDS = 60
# A collection stops all streams, for about 1 ms per 1,000 objects. So the young generations stay small, and a full
# collection, which requests leave no work for, is rare.
_GC_THRESHOLDS = 2000, 1, 500

_logger = logging.getLogger(__name__)


class GatewayServer:
    """The constructor checks the settings and listens. Connections wait in the backlog until `run` is called.

    `config` supplies only the settings that need a restart. The others follow the file at `config_path`.
    """

    def __init__(
        self, config: GatewayConfig, config_path: Path, credentials_path: Path, data_directory: Path, *,
        host: str, port: int, worker_count: int, token_path: Path | None, tls_context: ssl.SSLContext | None,
    ) -> None:  # fmt: skip
        self._credentials_path, self._tls_context = credentials_path, tls_context
        self._data_directory = create_private_directory(data_directory)
        self._node_keywords: dict[str, Any] = msgspec.structs.asdict(config.node)
        self._node_keywords["store_url"] = config.store_url
        # A Router has threads, so each worker creates its own after the fork. This checks its settings beforehand.
        self._settings = NodeSettings(
            credentials=load_credentials(credentials_path),
            credentials_path=credentials_path,
            data_directory=self._data_directory,
            **self._node_keywords,
        )
        TableLoader(self._settings)
        self._settings.store.check_owner()
        self._reloader = ConfigReloader(config_path, self._prepare_judge)
        signal.signal(signal.SIGHUP, lambda *_: self._reloader.request_reload())
        # This keeps the active version while no worker lives, so that a replacement serves at once.
        self._state = SharedState(self._settings)
        get_circuit_memory(self._data_directory)
        self.embedder = None if config.embedder is None else create_embedder(config.embedder)
        self.token_path = token_path or self._data_directory / "token"
        self._token = load_token(self.token_path, create=token_path is None)
        self._metrics = GatewayMetrics(worker_count, self._reloader.is_current)
        warm_up_kernels()
        self._listeners = bind_listeners(host, port, worker_count)
        port = self._listeners[0].getsockname()[1]
        self.url = str(URL.build(scheme="https" if tls_context else "http", host=host, port=port))

    def run(self) -> None:
        """Serve until SIGTERM or SIGINT."""
        workers = {f"http-{index}": functools.partial(self._run_worker, index) for index in range(len(self._listeners))}
        supervise_workers(
            workers, self._close_listeners, STOP_TIMEOUT_SECONDS + 4, _HEARTBEAT_TIMEOUT_SECONDS,
            on_tick=self._reloader.check_files,
        )  # fmt: skip

    def _prepare_judge(self, config: GatewayConfig) -> None:
        if config.judge is not None:
            load_exclusions(config.judge)
            with contextlib.suppress(OSError):
                save_changed_file(get_judge_model_path(self._data_directory), config.judge.model.encode())

    def _run_worker(self, index: int, heartbeat: Heartbeat) -> None:
        listener = self._listeners.pop(index)
        self._close_listeners()
        counters = self._metrics.start_worker(index, self._settings)
        keywords: dict[str, Any] = self._node_keywords | {"timeout_seconds": 0, "counters": counters}
        keywords["prices"] = list_stated_prices(self._reloader.active.settings.upstreams)
        with Router(self._credentials_path, self._data_directory, feedback_secret=self._token, **keywords) as router:
            gc.set_threshold(*_GC_THRESHOLDS)
            # It closes after the event loop, whose cancelled tasks still record their calls.
            with contextlib.ExitStack() as stack:
                uvloop.run(self._serve_requests(router, listener, heartbeat, stack))

    async def _serve_requests(
        self, router: Router, listener: Listener, heartbeat: Heartbeat, stack: contextlib.ExitStack
    ) -> None:
        def apply_config(config: ActiveConfig) -> None:
            settings = config.settings
            text_router.apply_settings(settings.upstreams, settings, config.upstreams)
            router.set_prices(list_stated_prices(settings.upstreams))
            text_router.provider_names = {name: entries[0].upstream_model for name, entries in config.upstreams.items()}
            self._metrics.set_models(config.model_names)
            access.set_teams(settings.teams)
            completions.apply_config(config)
            judge.apply_config(config)
            _warn_of_unknown_models(router, settings)

        heartbeat.start_in_event_loop()
        await _wait_for_table(router)
        config = self._reloader.active
        text_router = TextRouter(router, self.embedder, config.settings.upstreams, config.settings)
        text_router.on_grade = self._metrics.count_quality
        text_router.usage.start_syncing()
        stack.callback(text_router.usage.close)
        access = AccessControl(router.settings, self._token, text_router.usage.set_budgets)
        completions = CompletionService(text_router, config, self._metrics, access)
        completions.grader = judge = Judge(text_router, self._settings, self._metrics)
        apply_config(config)
        await access.fetch_keys()
        followers = asyncio.gather(access.follow_store(), self._reloader.follow_changes(apply_config))
        api = GatewayApi(text_router, completions, self._metrics, access)
        state = ServerState(api, _HTTP_LIMITS, encode_openai_error_reply)
        gc.freeze()
        await serve_http(state, listener, self._tls_context, STOP_TIMEOUT_SECONDS, completions.interrupt_streams)
        followers.cancel()
        with contextlib.suppress(asyncio.CancelledError):  # Otherwise asyncio logs an error at each shutdown.
            await followers
        if self.embedder is not None:
            await self.embedder.close_async()

    def _close_listeners(self) -> None:
        for listener in self._listeners:
            listener.close()


def _warn_of_unknown_models(router: Router, config: GatewayConfig) -> None:
    with contextlib.suppress(FedRouterError):
        if names := sorted(config.upstreams.keys() - set(router.table.models)):
            _logger.warning("upstreams are not in the table's pool", extra={"models": names})


async def _wait_for_table(router: Router) -> None:
    deadline = time.monotonic() + _TABLE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(FedRouterError):
            _ = router.table
            return
        await asyncio.sleep(0.01)

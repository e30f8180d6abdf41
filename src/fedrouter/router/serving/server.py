"""A routing node as a server: a supervisor, one process that follows the coordinator, and the HTTP workers."""

import asyncio
import dataclasses
import functools
import gc
import ssl
from pathlib import Path

import numpy as np
import uvloop

from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.files import create_private_directory
from fedrouter.http.server.application import HttpLimits, ServerState
from fedrouter.http.server.listeners import bind_listeners, load_token
from fedrouter.http.server.supervisor import Heartbeat, Worker, supervise_workers
from fedrouter.http.server.worker import serve_http
from fedrouter.numerics.compilation import is_compiling
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.feedback.keys import derive_secret_key
from fedrouter.router.feedback.recorder import FeedbackLog
from fedrouter.router.serving.api import RouterApi
from fedrouter.router.serving.embedder_preload import EmbedderPreloader
from fedrouter.router.serving.metrics import render_metrics
from fedrouter.router.serving.openapi import create_openapi_document
from fedrouter.router.serving.optional_imports import skip_import
from fedrouter.router.serving.probes import ProbeEndpoints
from fedrouter.router.serving.warm_up import SERVER_KERNELS, compile_missing_kernels, warm_up_kernels
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.counters import START_COUNT, RequestCounters, check_audit_logs, create_counters
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.shared_state import SharedState
from fedrouter.router.state.sync_state import get_sync_state
from fedrouter.router.state.table_hold import TableHold
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.state.table_sync import TableFollower

# After freeing a block of this size, glibc keeps smaller blocks on its heap, and up to twice as much free memory.
# Otherwise it returns the buffers of a large batch to the kernel, and each request pays for their page faults.
_HEAP_BLOCK_SIZE = 16 << 20
# With the default of 700, waiting requests cause frequent collections.
_GC_THRESHOLD = 50_000
_FIRST_TABLE_POLL_SECONDS = 0.02


class RouterServer:
    """The constructor checks the settings and listens. Connections wait in the backlog until `run` is called."""

    def __init__(
        self,
        settings: NodeSettings,
        host: str,
        port: int,
        worker_count: int,
        token_path: Path | None,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._tls_context = tls_context
        directory = create_private_directory(settings.data_directory)
        self._lock_file = open_private_file(directory / "server.lock")
        if not try_lock_file(self._lock_file):
            raise ConflictError(f"another routing node is serving from data_directory={str(directory)!r}")
        self.token_path = token_path or directory / "token"
        self._token = load_token(self.token_path, create=token_path is None)
        self._settings = settings = dataclasses.replace(settings, feedback_secret=self._token)
        settings.store.check_owner()
        derive_secret_key(settings)  # Cached before the fork, so that a replacement worker does not wait for it.
        self._state = SharedState(settings)
        self._loader = TableLoader(settings)
        self._counters = create_counters(worker_count)
        self._preloader = EmbedderPreloader(self._loader.embedders)
        self._follower = TableFollower(
            settings, self._state, self._loader.prepare_table, self._loader.refresh_blend, TableHold(self._counters),
            self._preloader.announce_embedder,
        )  # fmt: skip
        with skip_import("scipy.linalg.cython_blas"):  # Numba looks for it for 0.2 s, and no kernel here uses it.
            warm_up_kernels(SERVER_KERNELS)
        # The supervisor keeps the socket open, so connections wait while a killed worker is replaced.
        self._listeners = bind_listeners(host, port, worker_count)
        authority = f"[{host}]" if ":" in host else host
        self.url = f"{'https' if tls_context else 'http'}://{authority}:{self._listeners[0].getsockname()[1]}"

    def run(self) -> None:
        """Serve until SIGTERM or SIGINT."""
        workers: dict[str, Worker] = {"sync": self._run_follower}
        for index in range(len(self._listeners)):
            workers[f"http-{index}"] = functools.partial(self._run_worker, index)
        # Verifying a table or flushing the audit log must not delay the replies of a worker on the same core.
        # But with a shared store, that process must send the audit log in time, also while the cores are saturated.
        background_names = [] if self._settings.store.is_shared else ["sync"]
        supervise_workers(workers, on_stop=self._close_inherited_files, background_names=background_names)

    def _run_follower(self, heartbeat: Heartbeat) -> None:
        self._close_inherited_files()
        heartbeat.start_in_thread()
        self._follower.run()

    def _run_worker(self, index: int, heartbeat: Heartbeat) -> None:
        listener = self._listeners.pop(index)
        self._close_inherited_files()
        bytes(_HEAP_BLOCK_SIZE)
        gc.set_threshold(_GC_THRESHOLD)
        np.seterr(over="ignore")  # A request with a huge value gets an error reply, and needs no warning.
        self._counters[index, START_COUNT] += 1
        engine = DecisionEngine(self._settings, self._state, self._loader, self._counters[index])
        compile_missing_kernels(engine.table_event, SERVER_KERNELS)

        async def serve() -> None:
            heartbeat.start_in_event_loop()
            _load_first_table(engine, self._preloader)
            probes = ProbeEndpoints(
                engine.get_table, self._get_readiness,
                functools.partial(render_metrics, self._counters, self._state), create_openapi_document(),
            )  # fmt: skip
            api = RouterApi(
                engine, FeedbackLog(self._settings, self._loader), self._settings, self._token,
                RequestCounters(self._counters[index]), probes,
            )  # fmt: skip
            await serve_http(ServerState(api, HttpLimits()), listener, self._tls_context)

        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.run(serve())
        engine.close()

    def _get_readiness(self) -> dict[str, object]:
        check_audit_logs(self._counters)
        if is_compiling():
            raise RetryLaterError("the node is compiling its kernels, and is too slow for a large batch", "compiling")
        return {"sync_state": get_sync_state(self._state)}

    def _close_inherited_files(self) -> None:
        self._lock_file.close()
        for listener in self._listeners:
            listener.close()


def _load_first_table(engine: DecisionEngine, preloader: EmbedderPreloader) -> None:
    """Otherwise a worker's first request would wait for the embedder to load, while other workers take its share of
    the connections."""
    try:
        engine.get_table()
    except RetryLaterError:
        preloader.load_announced_embedder()
        asyncio.get_running_loop().call_later(_FIRST_TABLE_POLL_SECONDS, _load_first_table, engine, preloader)

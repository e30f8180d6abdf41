"""Runs one coordinator, in one process or in several that share its port."""

import asyncio
import gc
import logging
import resource
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import uvicorn
import uvloop

from fedrouter.coordinator.api.application import create_application
from fedrouter.coordinator.api.protocol import LimitedHttpProtocol
from fedrouter.coordinator.api.upload_slots import UploadSlots
from fedrouter.coordinator.distribution import TableDistributor
from fedrouter.coordinator.download_pacer import DownloadPacer
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.rounds.scheduler import RoundScheduler, enforce_retention
from fedrouter.coordinator.settings import Settings, load_settings, open_store
from fedrouter.coordinator.worker_signal import WorkerSignal
from fedrouter.http.server.listeners import create_tls_context
from fedrouter.http.server.supervisor import Heartbeat, supervise_workers

LISTEN_BACKLOG = 4096
SHUTDOWN_TIMEOUT_SECONDS = 2
MAX_OPEN_FILE_COUNT = 65536
# With the default of 700, thousands of long polls cause a full collection every few seconds.
GC_THRESHOLD = 50_000

logger = logging.getLogger(__name__)


class _SharedObjects(NamedTuple):
    """What the workers inherit in order to coordinate."""

    pacer: DownloadPacer
    upload_slots: UploadSlots
    signal: WorkerSignal


class _EventLoop(uvloop.Loop):
    """Uvicorn has no setting for the timeout of a TLS handshake, which is 60 s by default."""

    def __init__(self, handshake_timeout_seconds: float) -> None:
        super().__init__()
        self._handshake_timeout_seconds = handshake_timeout_seconds

    async def create_server(self, *args: Any, **kwargs: Any) -> Any:
        timeout_seconds = self._handshake_timeout_seconds if kwargs.get("ssl") else None
        return await super().create_server(*args, ssl_handshake_timeout=timeout_seconds, **kwargs)


class _Server(uvicorn.Server):
    def __init__(self, config: uvicorn.Config, follower: StoreFollower) -> None:
        super().__init__(config)
        self._follower = follower

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        self._follower.wake_polls()
        await super().shutdown(sockets)


def serve_coordinator(
    directory: Path,
    host: str,
    port: int,
    tls_certificate: Path | None,
    tls_key: Path | None,
    report_url: Callable[[str], None],
    worker_count: int,
    table_mbit_s: float,
) -> None:
    """Call `report_url` once listening, and serve until SIGTERM or SIGINT. Killing the process is safe too."""
    # Every routing node holds a connection, and a default soft limit is 1,024.
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    target_limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, target_limit), hard_limit))
    # A wrong option or directory must end the command, and not each of its workers.
    create_tls_context(host, tls_certificate, tls_key)
    settings = load_settings(directory := directory.absolute())
    open_store(directory, settings).close()
    listeners = []
    for _ in range(worker_count):
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        listeners.append(socket.create_server((host, port), family=family, reuse_port=worker_count > 1))
        port = listeners[0].getsockname()[1]
    logger.info("coordinator_listening", extra={"host": host, "port": port})
    report_url(f"{'https' if tls_certificate else 'http'}://{f'[{host}]' if ':' in host else host}:{port}")
    shared = _SharedObjects(DownloadPacer(1e6 / 8 * table_mbit_s), UploadSlots(), WorkerSignal(worker_count))
    gc.set_threshold(GC_THRESHOLD)

    def run_worker(index: int, heartbeat: Heartbeat | None = None) -> None:
        if heartbeat is not None:
            heartbeat.start_in_thread()
        worker_index = index if heartbeat else None
        with asyncio.Runner(loop_factory=partial(_EventLoop, settings.header_timeout_seconds)) as runner:
            runner.run(_serve(directory, settings, listeners[index], tls_certificate, tls_key, worker_index, shared))

    if worker_count == 1:
        run_worker(0)
    else:
        supervise_workers({f"worker-{index}": partial(run_worker, index) for index in range(worker_count)})


async def _serve(
    directory: Path,
    settings: Settings,
    listener: socket.socket,
    tls_certificate: Path | None,
    tls_key: Path | None,
    worker_index: int | None,
    shared: _SharedObjects,
) -> None:
    follower = StoreFollower(directory, settings, shared.signal.notify_others)
    distributor = TableDistributor(follower, shared.pacer)
    shared.signal.listen(worker_index or 0, follower.request_read)

    class HttpProtocol(LimitedHttpProtocol):
        header_timeout_seconds = settings.header_timeout_seconds

    config = uvicorn.Config(
        create_application(follower, distributor, shared.upload_slots, settings.body_timeout_seconds, worker_index),
        http=HttpProtocol,
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        server_header=False,
        proxy_headers=False,
        backlog=LISTEN_BACKLOG,
        timeout_keep_alive=int(settings.header_timeout_seconds) + 1,
        timeout_graceful_shutdown=SHUTDOWN_TIMEOUT_SECONDS,
        ssl_certfile=tls_certificate,
        ssl_keyfile=tls_key,
    )
    gc.freeze()
    services = [_Server(config, follower).serve([listener])]
    services += [follower.run(), distributor.run()]
    # One worker runs the rounds, because a scheduler holds all uploads in memory.
    if not worker_index:
        services += [
            RoundScheduler(follower, directory, settings.build_timeout_seconds).run(),
            enforce_retention(follower),
        ]
    tasks = [asyncio.create_task(service) for service in services]
    try:
        # A failed background task ends the process: a coordinator must not answer without following the store.
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished_tasks:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        follower.close()
        follower.store.close()

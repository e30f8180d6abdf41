"""Runs one coordinator process."""

import asyncio
import gc
import logging
import resource
import socket
import ssl
from collections.abc import Callable
from pathlib import Path

import uvicorn
import uvloop

from fedrouter.coordinator.api.application import create_application
from fedrouter.coordinator.api.protocol import LimitedHttpProtocol
from fedrouter.coordinator.distribution import TableDistributor
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.rounds.group_commit import UploadCommitter
from fedrouter.coordinator.rounds.scheduler import RoundScheduler, enforce_retention
from fedrouter.coordinator.settings import load_settings
from fedrouter.errors import InvalidInputError
from fedrouter.http.transport import is_loopback_host

LISTEN_BACKLOG = 4096
SHUTDOWN_TIMEOUT_SECONDS = 2
MAX_OPEN_FILE_COUNT = 65536

logger = logging.getLogger(__name__)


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
) -> None:
    """Call `report_url` once listening, and serve until SIGTERM or SIGINT. Killing the process is safe too."""
    if (tls_certificate is None) != (tls_key is None):
        raise InvalidInputError("--tls-certificate and --tls-key must be given together")
    if tls_certificate is None and not is_loopback_host(host):
        raise InvalidInputError(f"host={host} is not a loopback address, so it needs --tls-certificate and --tls-key")
    # Every routing node holds a connection, and a default soft limit is 1,024.
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    target_limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, target_limit), hard_limit))
    uvloop.run(_serve(directory.absolute(), host, port, tls_certificate, tls_key, report_url))


async def _serve(
    directory: Path,
    host: str,
    port: int,
    tls_certificate: Path | None,
    tls_key: Path | None,
    report_url: Callable[[str], None],
) -> None:
    settings = load_settings(directory)
    follower = StoreFollower(directory, settings)
    distributor, committer = TableDistributor(follower), UploadCommitter(follower)
    scheduler = RoundScheduler(follower, directory, settings.build_timeout_seconds)

    class HttpProtocol(LimitedHttpProtocol):
        header_timeout_seconds = settings.header_timeout_seconds

    config = uvicorn.Config(
        create_application(follower, distributor, committer, settings.body_timeout_seconds),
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
    try:
        config.load()
    except (ssl.SSLError, FileNotFoundError) as error:
        raise InvalidInputError(f"cannot load tls_certificate={tls_certificate}, tls_key={tls_key}: {error}") from error
    listener = socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    port = listener.getsockname()[1]
    logger.info("coordinator_listening", extra={"host": host, "port": port})
    report_url(f"{'https' if tls_certificate else 'http'}://{f'[{host}]' if ':' in host else host}:{port}")
    gc.freeze()
    services = [_Server(config, follower).serve([listener])]
    services += [follower.run(), distributor.run(), committer.run(), scheduler.run(), enforce_retention(follower)]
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

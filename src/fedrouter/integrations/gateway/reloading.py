"""Reloads the gateway config. The supervisor checks a changed file, and its workers then apply the same content.

So a worker that starts while the file is invalid gets the last valid config. See journal/config-reload.md.
"""

import asyncio
import contextlib
import logging
import mmap
import struct
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedrouter.embedders.service import parse_http_url
from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.endpoints import Upstream, create_upstreams
from fedrouter.integrations.gateway.settings import GatewayConfig, load_gateway_config
from fedrouter.integrations.rules.providers import ClientRules

# Each name that has been an upstream since the start has its counters in shared memory.
MAX_MODEL_NAME_COUNT = 2048
_MAX_CONFIG_SIZE = 8 << 20
_RESTART_SETTINGS = ("store_url", "embedder", "node")
# A change applies once two checks have found the same content, so that a half-written file lifts no restriction.
_CHECK_INTERVAL_SECONDS = 0.5
_FOLLOW_INTERVAL_SECONDS = 0.1
# The first byte is 1 while the file is refused. Then come the generation, and the message's size and checksum.
_HEADER = struct.Struct("<?QQI")
_Message = tuple[bytes, list[str]]

_logger = logging.getLogger(__name__)


class ActiveConfig(NamedTuple):
    """A config with its files read.

    `models_by_name` has each value of a request's `model` that names an upstream. `model_names` lists every upstream
    since the start, in the order of their counters.
    """

    settings: GatewayConfig
    upstreams: dict[str, list[Upstream]]
    models_by_name: dict[str, str]
    client_rules: ClientRules
    model_names: list[str]


def activate_config(settings: GatewayConfig, earlier_names: list[str]) -> ActiveConfig:
    upstreams = {name: create_upstreams(name, entry) for name, entry in settings.upstreams.items()}
    embedder_url = settings.embedder and settings.embedder.base_url
    embedder_provider = parse_http_url(embedder_url, "base_url").host if embedder_url else None
    endpoints = [endpoint for entries in upstreams.values() for endpoint in entries]
    providers = {*(endpoint.provider for endpoint in endpoints), embedder_provider} - {None}
    for index, client in enumerate(settings.clients.values()):
        if unknown_providers := sorted(client.allowed_providers - providers):
            names = sorted(map(str, providers))  # The client's name stays out of the log.
            raise InvalidInputError(
                f"table {index + 1} of [clients] allows {unknown_providers}, expected some of {names}"
            )
    models_by_alias: dict[str, set[str]] = {}
    for endpoint in endpoints:
        models_by_alias.setdefault(endpoint.upstream_model, set()).add(endpoint.model)
    models_by_name = {alias: models.pop() for alias, models in models_by_alias.items() if len(models) == 1}
    model_names = list(dict.fromkeys([*earlier_names, *upstreams]))
    if len(model_names) > MAX_MODEL_NAME_COUNT:
        raise InvalidInputError(f"over {MAX_MODEL_NAME_COUNT} upstreams have been configured since the start")
    models_by_name |= {name: name for name in upstreams}
    return ActiveConfig(settings, upstreams, models_by_name, ClientRules(settings.clients), model_names)


class ConfigReloader:
    """Create it before the fork. `check_config` may refuse a config with FedRouterError, in the supervisor."""

    def __init__(self, path: Path, check_config: Callable[[GatewayConfig], None]) -> None:
        self._path, self._check_config = path, check_config
        self._memory = mmap.mmap(-1, _HEADER.size + 2 * _MAX_CONFIG_SIZE)
        self._generation, self._check_time, self._is_requested = 0, 0.0, False
        content = self._read_config()
        self.active = self._load_config(content, [])
        check_config(self.active.settings)
        self._tried_settings = self.active.settings
        self._tried_contents = self._seen_contents = (content, *self._read_files()[1:])

    def is_current(self) -> bool:
        """Return whether the file's latest content was accepted."""
        return not self._memory[0]

    def request_reload(self) -> None:
        """A signal handler may call this."""
        self._is_requested = True

    def check_files(self) -> None:
        """The supervisor calls this periodically."""
        if not self._is_requested and time.monotonic() < self._check_time:
            return
        is_requested, self._is_requested = self._is_requested, False
        earlier_contents, self._seen_contents = self._seen_contents, self._read_files()
        self._check_time = time.monotonic() + _CHECK_INTERVAL_SECONDS
        if not is_requested and not earlier_contents == self._seen_contents != self._tried_contents:
            return
        self._tried_contents = self._seen_contents
        try:
            self._publish_config(self._seen_contents[0] or self._read_config())
        except Exception as error:  # No content of the file may end the supervisor.
            self._memory[0] = 1
            _logger.error("config is refused, and the previous one stays in force", extra={"cause": str(error)})
        else:
            _logger.info("config is reloaded", extra={"generation": self._generation})

    async def follow_changes(self, apply_config: Callable[[ActiveConfig], None]) -> None:
        """Each worker runs this until it ends."""
        while True:
            await asyncio.sleep(_FOLLOW_INTERVAL_SECONDS)
            _, generation, size, checksum = _HEADER.unpack_from(self._memory)
            if generation == self._generation:
                continue
            if zlib.crc32(message := self._memory[_HEADER.size : _HEADER.size + size]) != checksum:
                continue  # The supervisor is writing.
            try:
                self.active = await asyncio.to_thread(
                    self._load_config, *msgspec.msgpack.decode(message, type=_Message)
                )
            except Exception as error:  # A file that the config names has changed again.
                _logger.error("worker cannot apply the config yet", extra={"cause": str(error)})
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            else:
                self._generation = generation
                apply_config(self.active)

    def _publish_config(self, content: bytes) -> None:
        if len(content) > _MAX_CONFIG_SIZE:
            raise InvalidInputError(f"gateway config has size={len(content)}, expected at most {_MAX_CONFIG_SIZE}")
        self._tried_settings = settings = load_gateway_config(self._path, content)
        for name in _RESTART_SETTINGS:
            if getattr(settings, name) != getattr(self.active.settings, name):
                raise InvalidInputError(f"{name} has changed, which needs a restart")
        active = activate_config(settings, self.active.model_names)
        self._check_config(settings)
        self.active, self._generation = active, self._generation + 1
        message = msgspec.msgpack.encode((content, active.model_names))
        self._memory[_HEADER.size : _HEADER.size + len(message)] = message
        _HEADER.pack_into(self._memory, 0, False, self._generation, len(message), zlib.crc32(message))

    def _load_config(self, content: bytes, earlier_names: list[str]) -> ActiveConfig:
        return activate_config(load_gateway_config(self._path, content), earlier_names)

    def _read_config(self) -> bytes:
        try:
            return self._path.read_bytes()
        except OSError as error:
            raise InvalidInputError(f"cannot read gateway config {str(self._path)!r}: {error}") from error

    def _read_files(self) -> tuple[bytes | None, ...]:
        """Return the contents of the config, and of the keys and certificates that it names."""
        upstreams = self._tried_settings.upstreams.values()
        endpoints = [entry for upstream in upstreams for entry in (upstream, *upstream.endpoints)]
        paths = {path for entry in endpoints for path in (entry.api_key_file, entry.ca_certificate) if path}
        return tuple(map(_read_optional_file, (self._path, *sorted(paths))))


def _read_optional_file(path: Path) -> bytes | None:
    with contextlib.suppress(OSError, ValueError):
        return path.read_bytes()
    return None

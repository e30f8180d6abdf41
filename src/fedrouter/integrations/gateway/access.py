"""Who is calling, and what that caller may do."""

import asyncio
import base64
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping
from typing import Literal, NamedTuple

from fedrouter.errors import AuthenticationError, AuthorizationError, RetryLaterError
from fedrouter.firm_store.keys import GatewayKey, Limits, Role, compute_key_digest
from fedrouter.formats.identifiers import canonicalize_label
from fedrouter.formats.usage import Caller
from fedrouter.http.server.messages import RequestHead, convert_exception
from fedrouter.integrations.gateway.key_copy import KeyCopy
from fedrouter.integrations.gateway.rate_limits import RateLimit, RateLimiter, list_rate_limits
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.version_floor import open_floors

_SYNC_INTERVAL_SECONDS = 0.5
# The role of the gateway's token, which may do everything.
Permission = Role | Literal["owner"]

_logger = logging.getLogger(__name__)


class Grant(NamedTuple):
    """What one key may do, within the limits of its team."""

    role: Permission
    caller: Caller = Caller()
    allowed_models: tuple[str, ...] | None = None
    rate_limits: tuple[RateLimit, ...] = ()
    client: str | None = None
    matter: str | None = None


def _compute_authorization_digest(authorization: bytes, accepts_password: bool) -> str:
    scheme, _, credential = authorization.partition(b" ")
    if accepts_password and scheme.lower() == b"basic":
        with contextlib.suppress(ValueError):
            return compute_key_digest(base64.b64decode(credential).partition(b":")[2].strip())
    return compute_key_digest(credential.strip()) if scheme.lower() == b"bearer" else ""


class AccessControl:
    """No request waits for the store. `set_budgets` gets the USD per month by scope, after each change."""

    def __init__(self, settings: NodeSettings, token: bytes, set_budgets: Callable[[dict[str, float]], None]) -> None:
        self._copy = KeyCopy(settings.store, settings.data_directory, open_floors(settings)[1].path)
        machine_entries = open_shared_map(settings.data_directory, "conversations")  # It has room to spare.
        self.rate_limiter = RateLimiter(settings.store, machine_entries=machine_entries)
        self._token_digest, self._set_budgets = compute_key_digest(token), set_budgets
        self._teams: Mapping[str, Limits] = {}
        self._team_names: dict[str, str] = {}
        self._grants: dict[str, Grant] = {}
        self._failing_steps: set[str] = set()

    def find_digest(self, head: RequestHead, accepts_password: bool = False) -> str:
        """A browser sends its key as a password, and Anthropic's clients in `x-api-key`, maybe beside a token."""
        digest = _compute_authorization_digest(head.headers.get(b"authorization", b""), accepts_password)
        if digest in self._grants or (key := head.headers.get(b"x-api-key")) is None:
            return digest
        return compute_key_digest(key.strip())

    def get_grant(self, digest: str, permission: Permission) -> Grant:
        """Call this for each request, because the server caches what it has resolved for a request's head."""
        if (grant := self._grants.get(digest)) is None:
            if self._copy.keys is None and digest:
                raise RetryLaterError("the gateway has not been able to read the keys from the firm store", "no_keys")
            raise AuthenticationError(
                "the request needs the header 'Authorization: Bearer TOKEN' with this server's token or a valid key"
            )
        if grant.role != permission and grant.role != "owner":
            expected = "the gateway's token" if permission == "owner" else f"a key with role={permission}"
            raise AuthorizationError(f"this key has role={grant.role}, and the path needs {expected}")
        return grant

    def get_allowed_models(self, digest: str) -> tuple[str, ...] | None:
        return self.get_grant(digest, "caller").allowed_models

    def set_teams(self, teams: Mapping[str, Limits]) -> None:
        self._teams, self._team_names = teams, {canonicalize_label(name): name for name in teams}
        self._create_grants()

    async def fetch_keys(self) -> None:
        await self._run_step("read the keys", self._apply_new_keys)

    async def follow_store(self) -> None:
        """Each worker runs this until it ends. A stalled disk or write delays no revocation."""
        steps = {
            "read the keys": self._apply_new_keys,
            "read the copy of the keys": self._apply_copied_keys,
            "copy the keys": self._copy.save_copies,
            "share the rate limits": self.rate_limiter.exchange_reports,
        }
        await asyncio.gather(*map(self._repeat_step, steps, steps.values()))

    async def _repeat_step(self, name: str, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            await asyncio.sleep(_SYNC_INTERVAL_SECONDS)
            await self._run_step(name, step)

    async def _run_step(self, name: str, step: Callable[[], Awaitable[None]]) -> None:
        try:
            await step()
            self._failing_steps.discard(name)
        except Exception as error:  # If this task ended, the worker would miss every later revocation.
            if name not in self._failing_steps:
                cause = error if isinstance(error, OSError) else convert_exception(error)
                _logger.warning(f"cannot {name}", extra={"cause": str(cause)})
            self._failing_steps.add(name)

    async def _apply_new_keys(self) -> None:
        if await self._copy.fetch_keys():
            self._create_grants()

    async def _apply_copied_keys(self) -> None:
        if await self._copy.read_floor_copy():
            self._create_grants()

    def _create_grants(self) -> None:
        keys = [key for key in (self._copy.keys or {}).values() if not key.is_revoked]
        self._grants = {key.digest: self._create_grant(key) for key in keys} | {self._token_digest: Grant("owner")}
        self.rate_limiter.set_limits(limit for grant in self._grants.values() for limit in grant.rate_limits)
        budgets = {f"key:{key.key_id}": key.monthly_budget for key in keys}
        budgets |= {f"team:{name.casefold()}": limits.monthly_budget for name, limits in self._teams.items()}
        self._set_budgets({scope: amount for scope, amount in budgets.items() if amount is not None})

    def _create_grant(self, key: GatewayKey) -> Grant:
        models, rate_limits = key.allowed_models, list_rate_limits(f"key:{key.key_id}", key)
        # Another spelling must not lift the team's limits.
        team_name = self._team_names.get(canonicalize_label(key.team or ""), key.team or "")
        if (team := self._teams.get(team_name)) is not None:
            rate_limits += list_rate_limits(f"team:{team_name}", team)
            if team.allowed_models is not None:
                models = tuple(name for name in team.allowed_models if models is None or name in models)
        caller = Caller(key.user or "", team_name, key.key_id)
        return Grant(key.role, caller, models, tuple(rate_limits), key.client, key.matter)

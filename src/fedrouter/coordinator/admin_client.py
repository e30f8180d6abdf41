"""The operator's client of the admin API. It imports neither NumPy nor the server."""

import logging
import os
import secrets
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Self

import msgspec

from fedrouter.coordinator.embedder_choice import read_embedder_files
from fedrouter.errors import AuthenticationError, ConflictError, FedRouterError, RetryLaterError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.admin_messages import MemberRole, Operation, ReplyT, RequestT
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import create_private_directory
from fedrouter.formats.messages import PUBLIC_KEY_HEADER_NAME
from fedrouter.formats.signatures import compute_digest, count_rotations
from fedrouter.http.transport import (
    DEFAULT_RETRY_SECONDS,
    CoordinatorConnection,
    load_change_file,
    parse_coordinator_url,
)

CLOSE_TIMEOUT_SECONDS = 3600.0
FILE_TIMEOUT_SECONDS = 120.0
MAX_POLL_INTERVAL_SECONDS = 1.0
# The operations that add to the change log.
_LOGGED_OPERATIONS = {
    api.CHANGE_SETTINGS, api.CHANGE_EMBEDDER, api.SET_SCHEDULE, api.REPLACE_TOKEN, api.REVOKE_MEMBER, api.REMOVE_MEMBER,
    api.ADD_MODEL, api.RETIRE_MODEL, api.SET_PRICE, api.SET_CONTEXT_SIZE, api.SET_FAMILY, api.ADD_MEMBERS,
    api.SET_WEIGHT,
    api.CHANGE_URL, api.REJECT_ROUND, api.RESTORE_PERIODS, api.ROLL_BACK_TABLE, api.APPROVE_ROUND,
    api.REPUBLISH_TABLE, api.REFIT_TABLE,
}  # fmt: skip

logger = logging.getLogger(__name__)


def generate_token() -> str:
    return f"fr_{secrets.token_urlsafe(32)}"


def compute_token_digest(token: str) -> str:
    """A token has 256 random bits, so a fast hash without salt protects it."""
    return compute_digest(token.encode())


class AdminClient:
    """Each call carries a request ID, so its retries, on any coordinator, take effect once."""

    def __init__(self, credentials: Credentials, retry_seconds: float = DEFAULT_RETRY_SECONDS) -> None:
        self.credentials, self._retry_seconds = credentials, retry_seconds
        self._connection = CoordinatorConnection(credentials, retry_seconds)
        load_change_file(self._get_change_path(), credentials.public_key)

    def _get_change_path(self) -> Path:
        directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "fedrouter")
        return directory / f"changes-{compute_digest(self.credentials.public_key.encode())[:32]}.json"

    def call(self, operation: Operation[RequestT, ReplyT], request: RequestT) -> ReplyT:
        path = f"{operation.path}?request_id={secrets.token_hex(16)}"
        assert isinstance(request, msgspec.Struct)
        if operation in _LOGGED_OPERATIONS or operation is api.RECOVER:
            self.return_changes()
        reply = self._connection.fetch_json("POST", path, operation.reply_type, request)
        if operation in _LOGGED_OPERATIONS:
            try:
                self.return_changes()
            except (RetryLaterError, AuthenticationError) as error:
                raise RetryLaterError(
                    f"operation={operation.name} took effect, but a restore could undo it until another change or "
                    f"`round open` saves this account's copy of the change log: {error}"
                ) from error
        return reply

    def return_changes(self) -> None:
        """Exchange this user account's copy of the change log, which proves a change even if no node was running.

        This also precedes a change, which on the outdated state of a restored store would outrank the lost ones.
        """
        path = self._get_change_path()
        try:
            create_private_directory(path.parent)
            self._connection.update_change_file(path, self._retry_seconds)
        except (FedRouterError, OSError) as error:
            if isinstance(error, RetryLaterError | AuthenticationError):
                raise
            logger.warning("the copy of the change log in %s was not exchanged: %s", path.parent, error)

    def get_status(self) -> api.FederationReport:
        return self.call(api.GET_STATUS, api.Request())

    def recover(self) -> api.Recovery:
        """Resume after a restore, and return the lost files of embedders from this account's cache or the hub."""
        recovery = self.call(api.RECOVER, api.Request())
        adopted, unverified, incomplete = list(recovery.adopted), list(recovery.unverified), []
        for spec in recovery.incomplete_embedders:
            try:
                self._upload_embedder(spec)
                adopted.append(f"files of embedder {spec.model}")
            except (FedRouterError, OSError) as error:
                incomplete.append(spec)
                unverified.append(
                    f"The files of embedder={spec.model!r} are lost, so a node or a client without them cannot start "
                    f"({error}). Run `recover` where `set-embedder` was run, or repeat `set-embedder`."
                )
        return msgspec.structs.replace(
            recovery, adopted=tuple(adopted), unverified=tuple(unverified), incomplete_embedders=tuple(incomplete)
        )

    def _upload_embedder(self, spec: EmbedderSpec | None) -> None:
        for content in read_embedder_files(spec):
            self._connection.send_request("POST", api.FILES_PATH, content, timeout_seconds=FILE_TIMEOUT_SECONDS)

    def change_embedder(self, request: api.NewEmbeddingSpace) -> api.FederationReport:
        self._upload_embedder(request.embedder)
        return self.call(api.CHANGE_EMBEDDER, request)

    def update_key_chain(self) -> None:
        """Make `create_credentials` name the current signing key, although the admin credential predates a rotation."""
        status, own_chain = self.get_status(), self.credentials.key_chain
        key_chain = status.key_chain if status.key_chain.startswith(own_chain) else own_chain
        if not key_chain.startswith(status.key_chain):
            raise ConflictError(
                "the admin credential's key_chain names another signing key than the coordinators use, so a new "
                "credential would refuse their tables; run `coordinator rotate-admin` and use the new admin.json"
            )
        if count_rotations(key_chain) < status.key_rotation_count:
            raise ConflictError(
                f"a new credential would accept a superseded key: its rotation_count={count_rotations(key_chain)}, "
                f"expected {status.key_rotation_count}; upgrade the coordinators first"
            )
        self.credentials = msgspec.structs.replace(self.credentials, key_chain=key_chain)

    def create_credentials(self, role: MemberRole, name: str, firm: str | None = None) -> Credentials:
        """Return a credential with a new token, which is valid once it is passed to `enrol_members`.

        A node's `firm` defaults to the one that it is enrolled with.
        """
        return self.add_enrolled_firm(self.generate_credentials(role, name, firm))

    def add_enrolled_firm(self, credentials: Credentials) -> Credentials:
        """Return a node's credential with its firm, by which another firm's store refuses it."""
        if credentials.role != "node" or credentials.firm is not None:
            return credentials
        self.return_changes()
        firm = self.call(api.GET_NODE_FIRM, api.MemberName("node", credentials.name)).firm
        return msgspec.structs.replace(credentials, firm=firm)

    def generate_credentials(self, role: MemberRole, name: str, firm: str | None) -> Credentials:
        """Do the part of `create_credentials` that needs no coordinator."""
        fields = {"role": role, "name": name, "coordinator_urls": tuple(self._connection.list_urls())}
        return msgspec.structs.replace(self.credentials, **fields, token=generate_token(), firm=firm)

    def enrol_members(self, weights: Mapping[Credentials, int | None], firm: str | None = None) -> api.Enrolment:
        """Enrol all or none of the credentials. The value is a firm's sample weight, or None for a node of `firm`."""
        members = tuple(
            api.NewMember(entry.role, entry.name, compute_token_digest(entry.token), weight, firm)
            for entry, weight in weights.items()
        )
        return self.call(api.ADD_MEMBERS, api.NewMembers(members))

    def add_firms(self, sample_weights: Mapping[str, int]) -> dict[str, Credentials]:
        self.update_key_chain()
        credentials = {name: self.create_credentials("firm", name) for name in sample_weights}
        self.enrol_members({credentials[name]: int(weight) for name, weight in sample_weights.items()})
        return credentials

    def add_firm(self, name: str, sample_weight: int) -> Credentials:
        return self.add_firms({name: sample_weight})[name]

    def add_node(self, name: str, firm: str | None = None) -> Credentials:
        self.update_key_chain()
        credentials = self.create_credentials("node", name, firm)
        self.enrol_members({credentials: None}, firm)
        return credentials

    def list_operators(self) -> list[api.Member]:
        return self.call(api.LIST_OPERATORS, api.Request())

    def list_history(self, limit: int = 50) -> list[api.HistoryEntry]:
        return self.call(api.LIST_HISTORY, api.Page(limit))

    def list_urls(self) -> list[str]:
        self.return_changes()
        return self._connection.list_urls()

    def change_url(self, url: str, *, is_removed: bool = False) -> list[str]:
        """Add or remove a coordinator's URL for all members, and return the URLs. A new one must answer already."""
        url, urls = parse_coordinator_url(url), self.list_urls()
        if is_removed and (url not in urls or len(urls) == 1):
            raise ConflictError(f"url={url} is not in urls={urls}, or is the last one")
        if not is_removed:
            probe = msgspec.structs.replace(self.credentials, token="none", public_key="", coordinator_urls=(url,))
            with CoordinatorConnection(probe, retry_seconds=0) as connection:
                public_key = connection.send_request("GET", "/healthz").headers.get(PUBLIC_KEY_HEADER_NAME)
            if public_key != self.credentials.public_key:
                raise ConflictError(f"url={url} answers, but is no coordinator of this federation")
        self.call(api.CHANGE_URL, api.UrlChange(url, is_removed))
        return self._connection.list_urls()

    def list_firms(self) -> list[api.Member]:
        return self.call(api.LIST_FIRMS, api.Request())

    def set_firm_weight(self, name: str, sample_weight: int) -> api.Member:
        return self.call(api.SET_WEIGHT, api.WeightChange(name, int(sample_weight)))

    def replace_token(self, credentials: Credentials, grace_seconds: float = api.DEFAULT_GRACE_SECONDS) -> api.Member:
        """Activate the result of `create_credentials`. The old token can read tables for `grace_seconds`."""
        digest = compute_token_digest(credentials.token)
        return self.call(api.REPLACE_TOKEN, api.NewToken(credentials.role, credentials.name, digest, grace_seconds))

    def is_token_valid(self, token: str) -> bool:
        """Return whether the coordinators accept `token`, once they have this account's copy of the change log."""
        self.return_changes()
        credentials = msgspec.structs.replace(self.credentials, token=token)
        with CoordinatorConnection(credentials, self._retry_seconds) as connection:
            try:
                connection.send_request("GET", "/v1/federation")
            except AuthenticationError:
                return False
        return True

    def revoke_member(self, name: str, role: MemberRole = "firm") -> api.Member:
        return self.call(api.REVOKE_MEMBER, api.MemberName(role, name))

    def remove_member(self, name: str, role: MemberRole = "firm") -> api.Member:
        return self.call(api.REMOVE_MEMBER, api.MemberName(role, name))

    def list_nodes(self) -> list[api.NodeRecord]:
        return self.call(api.LIST_NODES, api.Request())

    def list_models(self) -> tuple[ModelSpec, ...]:
        return self.get_status().models

    def add_model(
        self,
        name: str,
        context_tokens: int | None = None,
        *,
        input_price: float | None = None,
        output_price: float | None = None,
        cached_input_price: float | None = None,
        confirm: bool = False,
        family: str | None = None,
        effort: str | None = None,
    ) -> api.PoolChange:
        prices = input_price, output_price, cached_input_price
        return self.call(api.ADD_MODEL, api.NewModel(name, context_tokens, *prices, confirm, family, effort))

    def retire_model(self, name: str) -> api.PoolChange:
        return self.call(api.RETIRE_MODEL, api.ModelSelector(name))

    def set_model_price(
        self,
        name: str,
        factor: float | None = None,
        effective_time_ms: int | None = None,
        *,
        input_price: float | None = None,
        output_price: float | None = None,
        cached_input_price: float | None = None,
        confirm: bool = False,
    ) -> api.PoolChange:
        prices = input_price, output_price, cached_input_price
        return self.call(api.SET_PRICE, api.NewPrice(name, factor, effective_time_ms, *prices, confirm))

    def set_model_family(self, name: str, family: str | None, effort: str | None = None) -> api.PoolChange:
        return self.call(api.SET_FAMILY, api.NewFamily(name, family, effort))

    def set_model_context(self, name: str, context_tokens: int) -> api.PoolChange:
        return self.call(api.SET_CONTEXT_SIZE, api.NewContextSize(name, context_tokens))

    def open_round(self, deadline_seconds: float = api.DEFAULT_DEADLINE_SECONDS) -> api.RoundReport:
        return self.call(api.OPEN_ROUND, api.NewRound(deadline_seconds))

    def seal_round(self, round_id: int | None = None) -> api.RoundReport:
        return self.call(api.SEAL_ROUND, api.RoundSelector(round_id))

    def close_round(
        self, round_id: int | None = None, timeout_seconds: float = CLOSE_TIMEOUT_SECONDS
    ) -> api.RoundReport:
        """Seal the round if it is open, and wait until it is published, held or refused."""
        return self.wait_for_round(self.seal_round(round_id).round_id, timeout_seconds)

    def wait_for_round(self, round_id: int, timeout_seconds: float = CLOSE_TIMEOUT_SECONDS) -> api.RoundReport:
        """Wait, without sealing, until the round is published, held or refused."""
        start_time = time.monotonic()
        while (report := self.get_round(round_id)).state in ("open", "sealed"):
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds > timeout_seconds:
                raise RetryLaterError(f"round_id={round_id} is still {report.state} after {timeout_seconds:g} s")
            if elapsed_seconds > 10 and (alarm := self.get_status().restore_alarm) is not None:
                raise RetryLaterError(f"the store was restored ({alarm}); run `admin recover`", "restore_detected")
            time.sleep(min(0.03 + elapsed_seconds / 30, MAX_POLL_INTERVAL_SECONDS))
        return report

    def cancel_round(self, round_id: int | None = None) -> api.RoundReport:
        return self.call(api.CANCEL_ROUND, api.RoundSelector(round_id))

    def approve_round(self, round_id: int | None = None) -> api.RoundReport:
        """Release a held round, and wait for its outcome."""
        return self.wait_for_round(self.call(api.APPROVE_ROUND, api.RoundSelector(round_id)).round_id)

    def reject_round(self, round_id: int | None = None, *, discard_periods: bool = False) -> api.RoundReport:
        return self.call(api.REJECT_ROUND, api.Rejection(round_id, discard_periods))

    def restore_periods(self) -> int:
        return self.call(api.RESTORE_PERIODS, api.Request())

    def get_round(self, round_id: int | None = None) -> api.RoundReport:
        return self.call(api.GET_ROUND, api.RoundSelector(round_id))

    def get_manifest(self, round_id: int | None = None) -> api.Manifest:
        return self.call(api.GET_MANIFEST, api.RoundSelector(round_id))

    def list_rounds(self, limit: int = 50) -> list[api.RoundOverview]:
        return self.call(api.LIST_ROUNDS, api.Page(limit))

    def set_schedule(self, schedule: api.Schedule | None) -> api.FederationReport:
        return self.call(api.SET_SCHEDULE, api.ScheduleChange(schedule))

    def list_tables(self, limit: int = 50) -> list[api.TableRecord]:
        return self.call(api.LIST_TABLES, api.Page(limit))

    def download_table(self, version: int) -> bytes:
        return self._connection.send_request("GET", f"/v1/tables/{version}").content

    def republish_table(self, version: int) -> api.TableRecord:
        return self.call(api.REPUBLISH_TABLE, api.TableSelector(version))

    def roll_back_table(self, version: int, *, discard_periods: bool = False) -> api.TableRecord:
        return self.call(api.ROLL_BACK_TABLE, api.Rollback(version, discard_periods))

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

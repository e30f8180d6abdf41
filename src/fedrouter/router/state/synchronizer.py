"""One node's exchange with the coordinator, a step at a time: verify, persist, then activate."""

import logging
import os
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from email.utils import parsedate_to_datetime

import httpx

from fedrouter.errors import FedRouterError, InvalidInputError, InvalidTableError, RetryLaterError
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import EmbeddingSpace, get_time_ms
from fedrouter.formats.messages import Blocks, FederationStatus, NodeState, PollReply, TablePoll
from fedrouter.formats.poll_header import encode_poll_header
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table_patch import apply_patch
from fedrouter.http.poll_reply import TablePatch, decode_poll_reply
from fedrouter.http.transport import CoordinatorConnection, load_change_file, save_change_file
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.policy.table_delta import apply_table_delta
from fedrouter.router.settings import NodeSettings, get_default_name
from fedrouter.router.shared_store.follower import StoreFollower
from fedrouter.router.state.block_list import BlockList
from fedrouter.router.state.embedder_store import EmbedderStore
from fedrouter.router.state.external_files import register_external_file
from fedrouter.router.state.identity import NodeIdentity, load_identity
from fedrouter.router.state.release_lock import STATE_FILE_NAME
from fedrouter.router.state.retention_clock import discard_clock_offsets
from fedrouter.router.state.shared_state import (
    ACTIVE_VERSION,
    COORDINATOR_TIME_MS,
    LAST_CONTACT_MS,
    REFUSED_MS,
    UNSAVED_FLOOR,
    SharedState,
    read_stored_word,
    write_stored_word,
)
from fedrouter.router.state.table_hold import TableHold
from fedrouter.router.state.table_store import SignedTable, TableStore, save_changed_file
from fedrouter.router.state.version_floor import open_floors, open_volatile_floor, raise_floors
from fedrouter.router.state.version_rules import TrustedVersion, derive_trusted_version

# Covers a coordinator's wait for its members after a start, and the TLS handshakes of thousands of nodes.
_POLL_TIMEOUT_MARGIN_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class Synchronizer:
    """`prepare_table` is called with each stored table before it becomes active, and may refuse it.

    Every change of a file or a shared word happens inside `lock_changes()`, which raises once the node has stopped.
    With `firm`, a table is in the shared store before it is in the data directory.
    """

    def __init__(
        self,
        settings: NodeSettings,
        state: SharedState,
        prepare_table: Callable[[RoutingTable], None],
        lock_changes: Callable[[], AbstractContextManager[None]],
        firm: StoreFollower | None = None,
        hold: TableHold | None = None,
        announce_embedder: Callable[[EmbedderSpec | None], None] = lambda spec: None,
    ) -> None:
        self._firm, self._hold, self._announce_embedder = firm, hold, announce_embedder
        self._settings = settings
        self._state = state
        self._prepare_table = prepare_table
        self._lock_changes = lock_changes
        self.store = TableStore(settings.data_directory, settings.credentials.public_key)
        self.block_list = BlockList(settings)
        self.connection = CoordinatorConnection(settings.credentials, retry_seconds=0)
        self._floors = open_floors(settings)
        self._table_copy_path = self._floors[1].path.with_suffix(".table")
        # It depends on no file, so that it is the same on an old or an empty disk.
        self._derived_id = compute_digest(os.fsencode(f"{settings.name}\0{settings.data_directory.resolve()}"))[:12]
        self._node_id = self._derived_id
        self._volatile_floor = open_volatile_floor(settings, self._derived_id)
        self._embedding_spaces: tuple[EmbeddingSpace, ...] = ()
        self._change_path = settings.data_directory / "changes.json"
        self._set_change_log(ChangeLog())
        self._trusted = TrustedVersion()
        self._table: SignedTable | None = None
        self._offered_table: SignedTable | None = None  # The latest one that a starting node could not yet activate.
        self._has_delta_failed = self._has_embedder_files = False
        self._coordinator_blocks: Blocks = {}
        # The coordinator's last stated time, and this machine's uptime then.
        self._coordinator_clock: tuple[int, float] | None = None

    def load_stored_state(self) -> None:
        """Read the floors and the change log, and take the newest intact table that is at or above the floors."""
        with self._lock_changes():
            for path in self._table_copy_path.parent.glob(f".{self._table_copy_path.name}.*.tmp"):  # Left by a crash.
                with suppress(OSError):
                    path.unlink()
            self._set_change_log(load_change_file(self._change_path, self.connection.credentials.public_key))
            (first, second), versions = (floor.read_proof() for floor in self._floors), self.store.list_versions()
            active_version, is_copied = self._state.get_word(ACTIVE_VERSION), self._state.is_floor_directory_copied()
            third = self._volatile_floor.read_proof() if self._volatile_floor else None
            if third is not None and (second is None or third.version > second.version):
                second, is_copied = third, True
            unsaved_floor = read_stored_word(self._settings.data_directory, UNSAVED_FLOOR) or 0
            self._trusted = derive_trusted_version(first, second, versions, active_version, is_copied, unsaved_floor)
            if self._firm and not active_version:
                self._trusted = self._trusted.apply_firm_floor(self._firm.table_version)
            if (identity := load_identity(self._settings.data_directory)) is not None:
                self._embedding_spaces = identity.embedding_spaces
                # A host name can change, and the coordinator has the blocks under the earlier ID.
                self._node_id = identity.node_id if self._settings.name == get_default_name() else self._derived_id
            for version in [*(version for version in versions if version >= self._trusted.min_version), None]:
                try:
                    if (
                        table := self._load_table_copy() if version is None else self.store.load_table(version)
                    ) is None:
                        return
                    if self._trusted.is_confirmed:
                        self._activate_table(table)
                    self._table = table
                    return
                except (FedRouterError, OSError) as error:
                    _logger.error("stored table is unusable", extra={"table_version": version, "error": str(error)})

    def follow_firm_store(self, has_poll_failed: bool) -> None:
        """Take the shared store's table if it is the later one or confirms the node's, or else give it the node's.

        The store may have returned from the same backup as the node, so a starting node asks the coordinator first.
        """
        if self._firm is None or not self._firm.is_usable or not (self._trusted.is_confirmed or has_poll_failed):
            return
        version, table = self._firm.table_version, self._table
        if not self._trusted.is_confirmed and self._offered_table and self._offered_table.proof.version >= version:
            self._accept_table(self._offered_table)
        elif table is not None and table.proof.version > version:
            if self._trusted.is_confirmed:
                self._firm.record_table(table.table)
        elif table is not None and table.proof.version == version:
            self._accept_table(table)
        elif version and version >= max(self._trusted.min_version, self._state.get_word(ACTIVE_VERSION)):
            self._accept_table(self.store.verify_table(self._firm.fetch_table(version)))

    def poll_coordinator(self, wait_seconds: float) -> None:
        """Send one poll and act on its reply."""
        self._update_coordinator_time(None)
        if self._table is not None and self._table.proof.version < self._state.get_word(ACTIVE_VERSION):
            self.load_stored_state()  # Another follower has worked while this one was paused.
        if (
            credentials := self._settings.reload_credentials(self.connection.credentials)
        ) != self.connection.credentials:
            self.connection.credentials = credentials
            self.connection.update_urls(self._change_log)
        if self._table is not None and self._trusted.is_confirmed:
            with self._lock_changes():
                # Restores files that were deleted or damaged, which a restarted worker would need.
                self._activate_table(self._table)
        elif self._table is not None:
            wait_seconds = 0.0  # Only an immediate reply confirms a table.
        held = None if self._table is None else self._table.proof
        reply = decode_poll_reply(response := self._send_poll(held, self._read_blocks(), wait_seconds))
        self._update_coordinator_time(response)
        if isinstance(reply, PollReply):
            self._apply_reply(reply)
        elif isinstance(reply, TablePatch):
            self._apply_patch(reply)
        else:
            self._accept_table(self.store.verify_table(reply) if reply else self._table)
        with self._lock_changes():
            self._state.set_word(LAST_CONTACT_MS, get_time_ms())
            self._state.set_word(REFUSED_MS, 0)
        if self._table is None and not self._has_embedder_files:
            self._prefetch_embedder()

    def back_up_blocks(self) -> None:
        """Give the coordinator the node's blocks. Another thread may be inside `poll_coordinator`."""
        blocks = self.block_list.read_blocks()
        reply = decode_poll_reply(self._send_poll(self._trusted.proof, blocks, 0.0))
        if self._derived_id != self._node_id:
            self._send_poll(self._trusted.proof, blocks, 0.0, self._derived_id)
        with self._lock_changes():
            self.block_list.update_copies((reply.blocks if isinstance(reply, PollReply) else None) or blocks)

    def _prefetch_embedder(self) -> None:
        """Otherwise all nodes download it at the first publication. That table's signed header names the one in use."""
        with suppress(FedRouterError, OSError):
            status = self.connection.fetch_json("GET", "/v1/federation", FederationStatus)
            EmbedderStore(self._settings).fetch_files(status.embedder)
            self._announce_embedder(status.embedder)
            self._has_embedder_files = True

    def _update_coordinator_time(self, response: httpx.Response | None) -> None:
        """Without `response`, add the time since the last call, so that rows also expire during an outage."""
        uptime = time.clock_gettime(time.CLOCK_BOOTTIME)
        with self._lock_changes():
            last_time_ms, last_uptime = self._coordinator_clock or (self._state.get_word(COORDINATOR_TIME_MS), uptime)
            time_ms = last_time_ms + max(int(1000 * (uptime - last_uptime)), 0)
            self._coordinator_clock = last_time_ms, last_uptime
            if response is not None:
                self._coordinator_clock = (time_ms := _parse_time_ms(response)), uptime
                discard_clock_offsets(self._settings.data_directory, last_time_ms / 1000, time_ms / 1000)
            self._state.set_word(COORDINATOR_TIME_MS, time_ms)

    def _load_table_copy(self) -> SignedTable | None:
        path = self._table_copy_path
        table = self.store.verify_table(path.read_bytes()) if path.exists() else None
        return table if table is not None and table.proof.version >= self._trusted.min_version else None

    def _read_blocks(self) -> Blocks:
        """A shared store has the blocks, so the coordinator only gets back those from the node's time without one."""
        if self._firm is not None:
            return self._coordinator_blocks
        try:
            return self.block_list.read_blocks()
        except RetryLaterError:  # The node answers no request until the file is repaired, but its table stays current.
            return {}

    def _send_poll(
        self, proof: TableProof | None, blocks: Blocks, wait_seconds: float, node_id: str = ""
    ) -> httpx.Response:
        node = NodeState(
            node_id=node_id or self._node_id,
            change_digest=self._change_digest,
            blocks=blocks,
            is_starting=not self._trusted.is_confirmed,
            has_table=self._table is not None and not self._has_delta_failed,
            accepts_patch=True,
        )
        poll = TablePoll(self._settings.name, proof, wait_seconds, node)
        timeout_seconds = wait_seconds + _POLL_TIMEOUT_MARGIN_SECONDS
        headers = encode_poll_header(self._node_id, proof, self._change_log)
        try:
            return self.connection.send_request(
                "POST", "/v1/tables/poll", poll, extra_headers=headers, timeout_seconds=timeout_seconds
            )
        except FedRouterError as error:
            if error.code in ("unauthorized", "restore_detected"):
                self.connection.return_revocations(self._change_log)
            raise

    def _apply_reply(self, reply: PollReply) -> None:
        if reply.needs_changes:
            self._save_change_log(self.connection.exchange_changes(self._change_log))
        if reply.needs_table and self._table is not None:
            self.connection.send_request("POST", "/v1/tables", self._table.table.to_bytes())
        if reply.blocks:
            with self._lock_changes():
                self.block_list.update_copies(reply.blocks)
            self._coordinator_blocks = reply.blocks
        if reply.changes:
            self._save_change_log(self._change_log.extend(reply.changes))
        if reply.delta is not None and self._table is not None:
            content = apply_table_delta(self._table.table.data, reply.delta)
            # If the result differs from the signed table, the next poll gets all of it.
            self._has_delta_failed = content is None
            if content is not None:
                self._accept_table(self.store.verify_table(content))

    def _apply_patch(self, patch: TablePatch) -> None:
        """If the result is not a signed table, the next poll gets all of it."""
        self._has_delta_failed, table = True, None
        if self._table is not None:
            try:
                table = self.store.verify_table(apply_patch(self._table.table.data.arrays, patch.content))
            except InvalidInputError as error:
                _logger.warning("table patch is unusable", extra={"error": str(error)})
        if table is not None:
            self._has_delta_failed = False
            self._accept_table(table)

    def _accept_table(self, table: SignedTable | None) -> None:
        """Activate the latest table of the coordinator or the firm store, if it has one."""
        offer, held = (None if entry is None else entry.proof for entry in (table, self._table))
        try:
            self._trusted.check_offer(offer, held, self.connection.credentials.key_chain)
        except InvalidTableError:
            if held is None and self._trusted.proof is not None:
                # A signed table that the coordinator does not know tells it that its store was restored.
                self._send_poll(self._trusted.proof, {}, 0.0)
            raise
        if table is not None and (table is not self._table or not self._trusted.is_confirmed):
            try:
                if self._firm is not None:
                    self._record_table(self._firm, table)
                with self._lock_changes():
                    self._activate_table(table)
            except (FedRouterError, OSError):
                with self._lock_changes():
                    self._retire_models(table.table)
                raise
            self._table, self._offered_table, self._has_delta_failed = table, None, False

    def _record_table(self, firm: StoreFollower, table: SignedTable) -> None:
        self._offered_table = None if self._trusted.is_confirmed else table
        firm.record_table(table.table)
        if not self._trusted.is_confirmed and (version := table.proof.version) < firm.table_version:
            raise InvalidTableError(f"coordinator has version={version}, expected >= {firm.table_version}")

    def _retire_models(self, latest_table: RoutingTable) -> None:
        """Keep the table in force from choosing a model that `latest_table` lacks. This needs no disk space."""
        if self._table is not None:
            table = self._table.table
            retired_models = set(table.models) - set(latest_table.models)
            self._state.set_retired_mask(table.version, table.get_allowed_mask(retired_models))

    def _activate_table(self, table: SignedTable) -> None:
        version = table.proof.version
        if self._hold is not None:
            self._hold.note_arrival()
        # Persist first: otherwise a restart could load a version below one already served.
        try:
            self.store.save_table(version, table.table.to_bytes())
            self._prepare_serving(table)
            # It stands in for a lost or damaged table file during an outage, and is not needed otherwise.
            with suppress(OSError):
                save_changed_file(self._table_copy_path, table.table.to_bytes())
            raise_floors(self._floors, table.proof)
        except OSError:
            if self._trusted.is_confirmed and version > self._trusted.min_version:
                raise
            self._persist_without_space(table)
        else:
            if 0 < (read_stored_word(self._settings.data_directory, UNSAVED_FLOOR) or 0) <= version:
                with suppress(OSError):
                    write_stored_word(self._settings.data_directory / STATE_FILE_NAME, UNSAVED_FLOOR, 0)
        if (floor := self._volatile_floor) is not None:
            with suppress(FedRouterError, OSError):
                if not floor.path.exists():
                    register_external_file(floor.path, self._settings.data_directory)
                raise_floors([floor], table.proof)
        self._trusted = TrustedVersion(version, table.proof, is_confirmed=True)
        self._state.repair_words()
        self._state.confirm_floor_directory()
        if version > (active_version := self._state.get_word(ACTIVE_VERSION)):
            if self._hold is not None:
                self._hold.wait_for_release(active_version, version)
            self._state.set_word(ACTIVE_VERSION, version)
            _logger.info("table activated", extra={"table_version": version})

    def _prepare_serving(self, table: SignedTable) -> None:
        if table is not self._table or not self._trusted.is_confirmed:
            self._prepare_table(table.table)
            register_external_file(self._table_copy_path, self._settings.data_directory)
        self._save_identity(table.table.embedding_space)

    def _persist_without_space(self, table: SignedTable) -> None:
        """Let a node that has no other table serve from the floor directory while its data disk is full.

        A process with another floor directory learns the version from the word, and so serves no earlier table.
        """
        directory, version = self._settings.data_directory, table.proof.version
        self._prepare_serving(table)
        save_changed_file(self._table_copy_path, table.table.to_bytes())
        if (read_stored_word(directory, UNSAVED_FLOOR) or 0) < version:
            write_stored_word(directory / STATE_FILE_NAME, UNSAVED_FLOOR, version)
        raise_floors(self._floors[1:], table.proof)

    def _save_identity(self, space: EmbeddingSpace) -> None:
        """Only a table that makes vectors ambiguous has to wait for disk space."""
        directory, spaces = self._settings.data_directory, tuple(dict.fromkeys([*self._embedding_spaces, space]))
        paths = os.fsencode(directory.resolve()), os.fsencode(self.block_list.copy_path)
        if (identity := NodeIdentity(1, *paths, self._node_id, spaces)) != load_identity(directory):
            is_required = spaces != self._embedding_spaces and space.is_ambiguous(spaces)
            with suppress(*([] if is_required else [OSError])):
                identity.save(directory)
        self._embedding_spaces = spaces

    def _save_change_log(self, log: ChangeLog) -> None:
        # A full disk must not keep a starting node from having its table confirmed.
        with self._lock_changes(), suppress(OSError):
            save_change_file(self._change_path, self.connection.credentials.public_key, log)
        self._set_change_log(log)

    def _set_change_log(self, log: ChangeLog) -> None:
        self._change_log, self._change_digest = log, log.compute_prefix_digests()[-1]
        self.connection.update_urls(log)


def _parse_time_ms(response: httpx.Response) -> int:
    """Return the local time if a proxy has removed the Date header."""
    try:
        return max(int(1000 * parsedate_to_datetime(response.headers.get("date", "")).timestamp()), 0)
    except (ValueError, OverflowError):
        return get_time_ms()

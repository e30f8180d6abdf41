"""Follows a shared firm store: its blocks, erasures and blend come to the node, and the node's audit log goes there."""

import contextlib
import functools
import logging
import secrets
import threading
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from fedrouter.firm_store import controls, files, keys
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.firm_store.erasure_lease import hold_erasure_lease
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, read_marker, write_marker
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.messages import Block, Blocks
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.segments import Segment
from fedrouter.router.erasure.follower import has_incomplete_entries
from fedrouter.router.erasure.log import ErasureCopies, exchange_erasures
from fedrouter.router.erasure.stored import finish_store_erasures
from fedrouter.router.feedback.stored import GradeSharing, StoredFeedback
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.audit import AuditUploader, compute_node_key
from fedrouter.router.shared_store.blend import BlendExchange
from fedrouter.router.shared_store.pacing import UploadPacer
from fedrouter.router.shared_store.sent_usage import send_missing_usage
from fedrouter.router.shared_store.tables import record_table
from fedrouter.router.state.block_list import BlockList, get_judge_model_path
from fedrouter.router.state.key_copies import COPY_SUFFIX, save_key_copy
from fedrouter.router.state.locks import get_file_signature
from fedrouter.router.state.shared_state import STORE_BATCH_RATE, STORE_UPLOAD_MS, SYNC_FAILURE_COUNT, SharedState
from fedrouter.router.state.version_floor import open_floors
from fedrouter.supervision import StepSupervisor

_POLL_INTERVAL_SECONDS = 0.5
_UPLOAD_INTERVAL_SECONDS = 1.0
_KEY_INTERVAL_SECONDS = 0.25
_ERASURE_INTERVAL_SECONDS = 1.0
_EXPIRY_INTERVAL_SECONDS = 10.0
_RESEND_INTERVAL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


def get_marker_copy_path(settings: NodeSettings) -> Path:
    """The copy shows that the block list beside it has followed the store, although the data directory is empty."""
    return open_floors(settings)[1].path.with_suffix(f".{SHARED_MARKER_NAME}")


class StoreFollower:
    """Each of `loops` needs a thread, so that a long transfer delays no block."""

    def __init__(self, settings: NodeSettings, words: SharedState) -> None:
        self._settings, self._store, self._words = settings, settings.store, words
        self._stop_mutex = threading.Lock()
        self._block_list, self._erasures = BlockList(settings), ErasureCopies(settings)
        self._blend, self._blend_event = BlendExchange(settings), threading.Event()
        # The last state whose erasures the node has taken, and the revision of the last one whose blend it has.
        self._blend_state: controls.FirmState | None = None
        self._blend_revision: int | None = None
        self._stop_event, self._upload_event = threading.Event(), threading.Event()
        self._supervisor = StepSupervisor(_logger, "firm store sync failed", self._count_failure, logging.WARNING)
        self._marker_paths = settings.data_directory / SHARED_MARKER_NAME, get_marker_copy_path(settings)
        self._start_time_ms: int | None = None
        self._exchanged_erasures: tuple[int, int, str | None] | None = None
        self._stored_keys, self._copied_state_id = keys.StoredKeys(), ""
        self._state: controls.FirmState | None = None
        self._is_reachable = self._has_controls = self._has_had_outage = False
        self._first_poll_event = threading.Event()
        node_key = compute_node_key(settings)
        self._report = controls.NodeReport(follower_id=secrets.token_hex(8), node_key=node_key, name=settings.name)
        self._pacer = UploadPacer(functools.partial(self._set_word, STORE_BATCH_RATE))
        self._uploader = AuditUploader(settings, self._report.follower_id, self._pacer)
        self._grade_sharing = grade_sharing = GradeSharing(settings)
        self._stored_feedback = stored_feedback = StoredFeedback(settings)
        self.loops: dict[str, Callable[[], None]] = {
            "store-poll": self._poll_repeatedly,
            "store-audit": lambda: self._repeat(self._upload_audit, _UPLOAD_INTERVAL_SECONDS, self._upload_event),
            "store-blend": lambda: self._repeat(self._exchange_blend, _POLL_INTERVAL_SECONDS, self._blend_event),
            "store-grades": lambda: self._repeat(grade_sharing.share_keys_and_files, _KEY_INTERVAL_SECONDS),
            "store-resend": lambda: self._repeat(self._send_missing_rows, _RESEND_INTERVAL_SECONDS),
            "store-erasures": lambda: self._repeat(self._finish_erasures, _ERASURE_INTERVAL_SECONDS),
            "store-expiry": lambda: self._repeat(self._uploader.delete_expired_records, _EXPIRY_INTERVAL_SECONDS),
            "store-grade-expiry": lambda: self._repeat(stored_feedback.delete_expired_rows, _EXPIRY_INTERVAL_SECONDS),
        }

    @property
    def table_version(self) -> int:
        """The firm's version floor at the last successful poll, or 0."""
        return self._state.table_version if self._state else 0

    @property
    def uploaded_segments(self) -> set[Segment]:
        return self._uploader.uploaded_segments

    @property
    def is_usable(self) -> bool:
        """Whether the last poll succeeded, and the node has applied the store's blocks and erasures."""
        return self._is_reachable and self._has_controls

    def wait_for_first_poll(self) -> None:
        """Return once the node has applied the store's state, or has failed to."""
        self._first_poll_event.wait()

    def stop(self) -> None:
        """Afterwards no thread uses the shared words, so the caller may close them."""
        with self._stop_mutex:
            self._stop_event.set()
        self._upload_event.set()
        self._blend_event.set()
        self._first_poll_event.set()

    def record_table(self, table: RoutingTable) -> None:
        """Call this before the node stores or serves `table`."""
        if not self.is_usable:
            raise StoreUnavailableError(f"table version={table.version} waits for the firm store")
        record_table(self._settings, table)

    def fetch_table(self, version: int) -> bytes:
        return self._store.run(files.load_file, files.get_table_name(version)) or b""

    def _poll_repeatedly(self) -> None:
        while not self._stop_event.is_set():
            report = replace(self._report)
            self._supervisor.try_step(self._poll_store)
            self._first_poll_event.set()
            if report == self._report:  # Otherwise a command may be waiting for the new report.
                self._stop_event.wait(_POLL_INTERVAL_SECONDS)

    def _repeat(self, step: Callable[[], None], interval_seconds: float, event: threading.Event | None = None) -> None:
        start_time = time.monotonic()
        while True:
            (event or self._stop_event).wait(start_time + interval_seconds - time.monotonic())
            start_time = time.monotonic()
            if self._stop_event.is_set():
                return
            if event is not None:
                event.clear()
            if self._is_reachable:
                self._supervisor.try_step(step)

    def _poll_store(self) -> None:
        start_time, report = time.time(), self._report
        report.disk_signature = get_file_signature(self._marker_paths[0])
        with contextlib.suppress(OSError):
            report.judge_model = get_judge_model_path(self._settings.data_directory).read_text("utf-8", "replace")
        try:
            state = self._store.run(controls.poll_store, report, self._start_time_ms)
        except Exception:
            self._is_reachable, self._has_had_outage = False, True
            self._pacer.record_outage()
            raise
        if self._stop_event.is_set():
            return
        self._start_time_ms = self._start_time_ms or state.time_ms
        if self._join_store(state.store_id):
            state = state._replace(blocks=self._store.run(controls.read_blocks))
        self._state, self._is_reachable = state, True
        if state.revision != report.audit_revision:
            self._upload_event.set()
        # Before the erasures, so that a damaged erasure log keeps no block from the node.
        self._exchange_blocks(state.blocks)
        log_signature = get_file_signature(self._erasures.log.path)
        # A full disk stops no decision. Without the lease, no text goes to a judge, and `client erase` waits.
        has_erasures = False
        with self._supervisor.guard_step("exchange_erasures", OSError):
            # A store from a backup can reach its earlier count with other entries, but not its earlier revision.
            if (state.erasure_count, state.revision, log_signature) != self._exchanged_erasures:
                erasure_count = exchange_erasures(self._store, self._settings.data_directory)
                self._exchanged_erasures = erasure_count, state.revision, log_signature
            has_erasures = True
            with contextlib.suppress(OSError):
                self._erasures.renew_lease(start_time)
        if not self._has_controls:  # The node's first answer needs the blend.
            self._supervisor.try_step(functools.partial(self._exchange_blend_of, state), "exchange_blend")
            self._grade_sharing.fetch_key()
        self._blend_state = state
        self._blend_event.set()
        self._has_controls = True
        if report.controls_revision != state.revision and self._copy_keys():
            report.controls_revision = state.revision
        if (
            report.erasure_revision != state.revision
            and has_erasures
            and self._blend_revision == state.revision
            and not has_incomplete_entries(self._settings.data_directory)
            # The node may have found further decisions of an entry, which the store needs first.
            and get_file_signature(self._erasures.log.path) == log_signature
        ):
            report.erasure_revision = state.revision

    def _copy_keys(self) -> bool:
        """Return whether a gateway's workers can read the keys without the store, which they may lose at any time.

        The data directory's copy is left to them, because a stalled disk must delay no poll.
        """
        if not (path := self._marker_paths[1].with_suffix(COPY_SUFFIX)).exists():
            return True
        deadline = time.monotonic() + _POLL_INTERVAL_SECONDS
        while True:
            self._stored_keys = self._store.run(keys.read_changed_keys, self._stored_keys)
            if (state_id := self._stored_keys.state_id) is not None:
                break
            if time.monotonic() > deadline:
                return False
        try:
            if state_id != self._copied_state_id:
                save_key_copy(path, self._stored_keys.list_keys(), may_wait=False)
                self._copied_state_id = state_id
        except BlockingIOError:
            return False
        except OSError as error:  # A full disk must not keep a block from being confirmed.
            _logger.warning("cannot copy the keys", extra={"cause": str(error)})
        return True

    def _join_store(self, store_id: str) -> bool:
        """Return whether the node is new to this store. Its blocks are there before its marker says otherwise."""
        markers = list(map(read_marker, self._marker_paths))
        if is_joining := store_id not in markers and "" not in markers:
            self._store.run(controls.adopt_node_blocks, self._block_list.read_blocks(), is_joining=True)
        for path in self._marker_paths:
            with contextlib.suppress(OSError):
                write_marker(path, store_id)
        return is_joining

    def _exchange_blocks(self, blocks: Blocks) -> None:
        node_blocks = self._block_list.read_blocks()
        if any(entry > blocks.get(model, Block(entry.change_time_ms, False)) for model, entry in node_blocks.items()):
            blocks = self._store.run(controls.adopt_node_blocks, node_blocks)
        self._block_list.add_blocks(blocks)

    def _exchange_blend(self) -> None:
        if self._blend_state is not None:
            self._exchange_blend_of(self._blend_state)

    def _exchange_blend_of(self, state: controls.FirmState) -> None:
        self._blend.exchange_blend(state.blend_version)
        self._blend_revision = state.revision

    def _upload_audit(self) -> None:
        assert self._state is not None
        revision, time_ms = self._state.revision, get_time_ms()
        if revision != self._report.audit_revision or self._has_had_outage:
            self._has_had_outage = False
            self._uploader.clear_cache()  # The store may have returned from a backup.
        is_successful = False
        try:
            self._uploader.upload_segments()
            is_successful = True
        finally:
            self._pacer.finish_upload(is_successful)
        self._report.audit_revision = revision
        self._set_word(STORE_UPLOAD_MS, time_ms)

    def _send_missing_rows(self) -> None:
        settings = self._settings
        with self._supervisor.guard_step("send_missing_usage"):
            send_missing_usage(self._store, settings.data_directory, settings.name)
        self._stored_feedback.send_missing_rows()

    def _finish_erasures(self) -> None:
        """This reads the whole store, so one node does it, and only if no `client erase` is running."""
        assert self._state is not None
        if self._state.incomplete_erasure_count:
            with hold_erasure_lease(self._store, may_share=False) as is_held:
                if is_held:
                    finish_store_erasures(self._store)

    def _count_failure(self, error: Exception) -> None:
        with self._stop_mutex:
            if not self._stop_event.is_set():
                self._words.set_word(SYNC_FAILURE_COUNT, self._words.get_word(SYNC_FAILURE_COUNT) + 1)

    def _set_word(self, index: int, value: int) -> None:
        with self._stop_mutex:
            if not self._stop_event.is_set() and self._words.get_word(index) != value:
                self._words.set_word(index, value)

"""Delivers the client's erasures to the firm's nodes, which lack them after a restore or on a new disk.

A node on another machine replies with the keys of its feedback.
"""

import contextlib
import functools
import logging
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from fedrouter.cli.client_copies import erase_client_copies
from fedrouter.client.grade_copy import register_directory
from fedrouter.client.logs.recipients import send_recipients
from fedrouter.embedders.text_encryption import get_key_directory
from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import count_erasures, save_erasures
from fedrouter.firm_store.membership import is_member
from fedrouter.formats import key_files
from fedrouter.formats.erasure_log import ErasureEntry, ErasureLog
from fedrouter.formats.files import create_private_directory
from fedrouter.integrations.client_sent_logs import ClientSentLogs
from fedrouter.router.client import RouterClient
from fedrouter.router.erasure.delivery import ErasureInbox
from fedrouter.router.state.locks import get_file_signature
from fedrouter.supervision import StepSupervisor

# An erasure waits for a client until this long after its next heartbeat was due.
_HEARTBEAT_MARGIN_SECONDS = 20.0

_logger = logging.getLogger(__name__)


class ErasureSender:
    """`open_client` reaches the nodes on other machines, if there are any. A shared `store` reaches all."""

    def __init__(
        self, state_directory: Path, list_directories: Callable[[], Sequence[Path]],
        open_client: Callable[[], RouterClient] | None, public_key: str, store: FirmStore | None = None,
        store_url: str | None = None,
    ) -> None:  # fmt: skip
        self._log, self._list_directories = ErasureLog(state_directory), list_directories
        self._open_client, self._public_key = open_client, public_key
        self._store, self._store_url, self._state_directory = store, store_url, state_directory
        self._applied_erasure_count: int | None = None
        self._get_inbox = functools.cache(ErasureInbox)
        self._cache: tuple[str | None, dict[str, ErasureEntry]] = None, {}

    def send_erasures(self) -> None:
        """Try every node, then raise the first error."""
        if (signature := get_file_signature(self._log.path)) != self._cache[0]:
            # Any other entry holds unkeyed digests of texts, which would confirm a guess of them.
            entries = (entry for entry in self._log.read_entries() if entry.identifiers or entry.texts)
            self._cache = signature, {entry.erasure_id: entry for entry in entries}
        senders: list[Callable[[], None]] = [
            functools.partial(self._send_to_directory, path) for path in self._list_directories()
        ]
        errors = []
        for send in (*senders, self._send_to_urls, self._send_to_store, self._send_recipients, self._follow_store):
            try:
                send()
            except (FedRouterError, OSError) as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def send_missing_rows(self) -> None:
        """Call this before an upload, which would take the grades that a restore has lost for deleted."""
        if self._store is not None:
            with contextlib.suppress(FedRouterError, OSError):  # `send_erasures` repeats it, and reports an error.
                ClientSentLogs(self._store, self._state_directory).send_missing_rows()

    @contextlib.contextmanager
    def send_periodically(self, interval_seconds: float) -> Iterator[None]:
        """A thread does this, so that it depends neither on the coordinator nor on the end of an upload."""

        def send_heartbeat() -> None:
            if self._store is not None:
                timeout_seconds = interval_seconds + _HEARTBEAT_MARGIN_SECONDS
                register_directory(self._store, self._state_directory, heartbeat_timeout_seconds=timeout_seconds)

        def send_until_stopped() -> None:
            supervisor = StepSupervisor(_logger, "erasure_delivery_failed")
            while not stop_event.is_set():
                supervisor.try_step(send_heartbeat)
                supervisor.try_step(self.send_erasures)
                stop_event.wait(interval_seconds)

        stop_event = threading.Event()
        threading.Thread(target=send_until_stopped, name="fedrouter-erasures", daemon=True).start()
        try:
            yield
        finally:
            stop_event.set()

    def _send_to_directory(self, data_directory: Path) -> None:
        inbox, entries_by_id = self._get_inbox(data_directory), self._cache[1]
        if missing_ids := inbox.add_entries(entries_by_id, ()):
            inbox.add_entries(entries_by_id, [entries_by_id[key] for key in missing_ids])

    def _send_to_store(self) -> None:
        if self._store is not None:
            save_erasures(self._store, self._cache[1].values())

    def _follow_store(self) -> None:
        """Apply an erasure that was made on another machine. Only a change of the store's log takes the lock."""
        if self._store is None or self._store_url is None:
            return
        count = self._store.run(count_erasures)
        is_changed = count != self._applied_erasure_count
        if is_changed and (not count or erase_client_copies(self._store, self._store_url, self._state_directory)):
            self._applied_erasure_count = count

    def _send_recipients(self) -> None:
        """The list for counsel is that of the shared store, or else of the first node."""
        if self._store is not None:
            sent_logs = ClientSentLogs(self._store, self._state_directory)
            send_recipients(self._state_directory, sent_logs.add_records)
            sent_logs.send_missing_rows()
        elif (directories := self._list_directories()) and not is_member(directories[0]):
            with FirmStore(None, directories[0]) as store:
                send_recipients(self._state_directory, ClientSentLogs(store, self._state_directory).add_records)

    def _send_to_urls(self) -> None:
        if self._open_client is not None:
            with self._open_client() as client:
                create_private_directory(self._state_directory)
                save_key = functools.partial(key_files.save_key, get_key_directory(self._state_directory))
                client.send_erasures(self._cache[1], self._public_key, save_key)

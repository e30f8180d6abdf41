"""Applies a shared store's erasures to the clients' state directories. See journal/erasure-of-client-copies.md."""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedrouter.client.erasure.erase import list_text_entries, record_log_texts
from fedrouter.client.grade_copy import fetch_grades, read_directory_id, register_directory
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import clients, erasures
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import ErasureEntry, merge_entries
from fedrouter.formats.files import BLEND_FILE_NAME
from fedrouter.integrations.client_sent_logs import ClientSentLogs
from fedrouter.router.erasure.blends import BlendFilter, erase_blend_rows
from fedrouter.router.erasure.stored import finish_store_erasures

_WAIT_INTERVAL_SECONDS = 0.2


def erase_client_copies(store: FirmStore, store_url: str, state_directory: Path) -> bool:
    """Return False, and change nothing, while the store has an incomplete erasure or a run holds the directory."""
    entries = store.run(erasures.load_erasures, needs_texts=False)
    if store.run(erasures.count_incomplete_erasures):
        return False
    try:
        with (ledger_store := LedgerStore(state_directory, store_url)).hold_lock():
            if entries and ledger_store.ledger_path.exists():  # The log may be readable only on this machine.
                record_log_texts(ledger_store)
                erasures.save_erasures(store, list_text_entries(state_directory))
            ClientSentLogs(store, state_directory).apply_erasures()
            fetch_grades(store, state_directory)
            if entries and (path := state_directory / BLEND_FILE_NAME).exists():
                erase_blend_rows(path, merge_entries(entries), BlendFilter(), dry_run=False)
    except RetryLaterError as error:
        if error.code != "ledger_locked":
            raise
        return False
    register_directory(store, state_directory, _count_new_entries(entries))
    return True


def wait_for_clients(store: FirmStore, store_url: str, own_directory: Path | None, timeout_seconds: float) -> list[str]:
    """Return the names of the state directories that still lack an erasure. Update those on this machine."""
    erasure_count = _count_new_entries(store.run(erasures.load_erasures, needs_texts=False))
    deadline = time.monotonic() + timeout_seconds
    while True:
        finish_store_erasures(store)  # A client can add an entry, which no node completes during the caller's lease.
        names, may_catch_up = set[str](), False
        for entry in store.run(clients.list_directories):
            if entry.erasure_count < erasure_count:
                paths = (path for path in (own_directory, Path(entry.path)) if path)
                path = next((path for path in paths if read_directory_id(path) == entry.directory_id), None)
                is_waiting = entry.has_running_client
                with suppress(PermissionError):
                    if path and erase_client_copies(store, store_url, path):
                        continue
                    is_waiting |= path is not None
                names.add(clients.NAME_PREFIX + entry.path)
                may_catch_up |= is_waiting
        if not may_catch_up or time.monotonic() > deadline:
            return sorted(names)
        time.sleep(_WAIT_INTERVAL_SECONDS)


def _count_new_entries(entries: Sequence[ErasureEntry]) -> int:
    """A client stores no row of an identifier that it knows as erased, so a repeat adds nothing."""
    return sum(not entry.command_id for entry in entries)

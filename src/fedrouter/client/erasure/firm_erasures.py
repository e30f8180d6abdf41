"""Collects a firm's erasures for a command that reads the log without updating the ledger."""

from collections.abc import Iterable

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry


def load_firm_erasures(
    ledger_store: LedgerStore | None, shared_store: FirmStore | None, node_entries: Iterable[ErasureEntry] = ()
) -> ErasedSet:
    """Return the union of all copies. An erasure may have reached only one of them."""
    entries = [*node_entries, *(ledger_store.list_erasures() if ledger_store else ())]
    return ErasedSet([*entries, *(shared_store.run(load_erasures) if shared_store else ())])

"""What an erasure must reach in a firm store."""

from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.decision_keys import StoredDecisionKeys
from fedrouter.firm_store.erasures import apply_stored_erasures, load_erasures
from fedrouter.firm_store.key_erasure import KeyLabels
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats.erasure_log import ErasableStore
from fedrouter.router.erasure.blends import BlendFilter
from fedrouter.router.erasure.records import GradeStore
from fedrouter.router.shared_store.audit_erasure import StoredAuditStore
from fedrouter.router.shared_store.blend import StoredBlend


def list_stored_records(store: FirmStore, blend_filter: BlendFilter | None = None) -> list[ErasableStore]:
    """A lone node's audit log, grades, blend and keys are files only, because its store is on the same disk."""
    shared_records: list[ErasableStore] = [
        StoredBlend(store, blend_filter),
        StoredAuditStore(store),
        GradeStore(store),
        StoredDecisionKeys(store),
    ]
    return [*shared_records * store.is_shared, KeyLabels(store), UsageLabels(store)]


def finish_store_erasures(store: FirmStore) -> None:
    """Apply the entries that a killed command has left, or that have come from a node or the client."""
    if entries := store.run(load_erasures, is_incomplete=True):
        apply_stored_erasures(store, entries, list_stored_records(store))

"""The default labels of the gateway keys as a store of the erasure log."""

from typing import Any

from fedrouter.firm_store import keys
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches
from fedrouter.formats.identifiers import (
    IdentifierKind,
    compute_legacy_digest,
    format_hash,
    hash_identifier,
    list_possible_labels,
    parse_hash,
    parse_labels,
    split_label,
)

_MAX_LABEL_LENGTH = 128


class KeyLabels:
    """Implements ErasableStore. A label becomes its digest, so the key's requests keep their client's restrictions."""

    name = "gateway_keys"

    def __init__(self, store: FirmStore) -> None:
        self._store = store

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        erased_keys = self._select_keys(entry)
        identifiers = {value for key in erased_keys for value in parse_labels(key.client, key.matter).identifiers}
        return StoreMatches(len(erased_keys), entry.identifiers & identifiers)

    def redact_records(self, entry: ErasureEntry) -> int:
        erased_keys = self._select_keys(entry)
        for key in erased_keys:
            self._store.run(keys.change_keys, [key.key_id], (), _list_changes(key, entry))
        return len(erased_keys)

    def _select_keys(self, entry: ErasureEntry) -> list[keys.GatewayKey]:
        return [key for key in self._store.run(keys.load_keys)[1] if _list_changes(key, entry)]


def _list_changes(key: keys.GatewayKey, entry: ErasureEntry) -> dict[str, Any]:
    """The matter of an erased client goes too, because it can name that client."""

    def is_erased(client: str | None, matter: str | None) -> bool:
        labels = parse_labels(client, matter)
        return not entry.identifiers.isdisjoint(labels.identifiers + labels.legacy_identifiers)

    changes: dict[str, Any] = {}
    if key.client and is_erased(key.client, None):
        changes["client"] = _hash_label("client", key.client, entry)
    if key.matter and is_erased(key.client, key.matter):
        # No restriction depends on a matter, so one digest is enough, if `entry` still matches it.
        hashes = _hash_label("matter", key.matter, entry).split(";")
        changes["matter"] = max(hashes, key=lambda value: is_erased(None, value))
    changes = {name: label for name, label in changes.items() if label != getattr(key, name)}
    if any(len(label) > _MAX_LABEL_LENGTH for label in changes.values()):
        # Without one of its clients, the key would send that client's text to any provider.
        return {**dict.fromkeys(changes), "is_revoked": True}
    return changes


def _hash_label(kind: IdentifierKind, label: str, entry: ErasureEntry) -> str:
    """Return a list of every digest by which a restriction or `entry` matches `label`."""
    if all(map(parse_hash, label.split(";"))):
        return label
    digests = {hash_identifier(kind, value) for value in (label, *list_possible_labels(label)) if value}
    if digests.isdisjoint(erased_digests := entry.get_digests(kind)):
        digests |= erased_digests.intersection(compute_legacy_digest(kind, value) for value in split_label(label, kind))
    return ";".join(map(format_hash, sorted(digests)))

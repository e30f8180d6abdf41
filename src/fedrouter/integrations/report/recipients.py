"""Which providers have received each client's text."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

import msgspec

from fedrouter.firm_store.usage_sums import Delivery
from fedrouter.formats.identifiers import (
    HASH_PREFIX,
    canonicalize_label,
    format_hash,
    hash_identifier,
    list_possible_labels,
    list_stored_digests,
    parse_identifier,
)

_HASH_PATTERN = re.compile(f"{HASH_PREFIX}[0-9a-f]{{16}}")


class Recipient(msgspec.Struct):
    """`call_counts` is by outcome. `provider` is "" where none was recorded, as by the plug-in."""

    client: str
    provider: str
    first_month: str
    last_month: str
    models: list[str]
    call_counts: dict[str, int]


def select_labels(labels: Iterable[str], client: str) -> list[str]:
    """Return those of the recorded `labels` that may name `client`, in any spelling or in a list."""
    digests = {digest for _, digest in parse_identifier("client", client)}
    return [
        label
        for label in labels
        if any(hash_identifier("client", entry) in digests for entry in (label, *list_possible_labels(label)))
    ]


def select_similar_labels(labels: Collection[str], client: str) -> list[str]:
    """Return the labels that do not name `client`, but contain its name or are part of it."""
    name, other_labels = canonicalize_label(client), set(labels).difference(select_labels(labels, client))
    return sorted(
        label
        for label in other_labels
        if HASH_PREFIX not in label and (text := canonicalize_label(label)) and (name in text or text in name)
    )


def list_recipients(deliveries: Sequence[Delivery], client: str | None = None) -> list[Recipient]:
    """Requests without a client come last. A calibration records a hash, which `client` or another call may name."""
    labels = [
        label
        for label in (client, *sorted({entry.client for entry in deliveries}))
        if label and HASH_PREFIX not in label
    ]
    labels_by_hash = {format_hash(digest): label for label in labels for digest in list_stored_digests("client", label)}
    groups: dict[tuple[str, str], list[Delivery]] = {}
    for delivery in deliveries:
        label = _HASH_PATTERN.sub(lambda match: labels_by_hash.get(match[0], match[0]), delivery.client)
        groups.setdefault((label, delivery.provider), []).append(delivery)
    recipients = []
    for key, group in groups.items():
        months, counts = (
            (min(entry.first_month for entry in group), max(entry.last_month for entry in group)),
            Counter[str](),
        )
        for entry in group:
            counts[entry.outcome] += entry.call_count
        models = sorted({entry.model for entry in group} - {""})
        recipients.append(Recipient(*key, *months, models, dict(sorted(counts.items()))))
    return sorted(
        recipients, key=lambda entry: (not entry.client, entry.client.casefold(), entry.client, entry.provider)
    )

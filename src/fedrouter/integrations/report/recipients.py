"""Which providers have received each client's text."""

from collections import Counter
from collections.abc import Iterable

import msgspec

from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.identifiers import hash_identifier, list_possible_labels, parse_identifier

KEY_NAMES = ("client", "provider", "model")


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


def list_recipients(totals: Iterable[UsageTotal]) -> list[Recipient]:
    """Requests without a client come last."""
    groups: dict[tuple[str, str], list[UsageTotal]] = {}
    for total in totals:
        if total.call_count:
            groups.setdefault((total.client, total.provider), []).append(total)
    recipients = []
    for (client, provider), group in groups.items():
        months, counts = [total.period for total in group], Counter[str]()
        for total in group:
            counts[total.outcome] += total.call_count
        models = sorted({total.model for total in group} - {""})
        recipients.append(Recipient(client, provider, min(months), max(months), models, dict(sorted(counts.items()))))
    return sorted(
        recipients, key=lambda entry: (not entry.client, entry.client.casefold(), entry.client, entry.provider)
    )

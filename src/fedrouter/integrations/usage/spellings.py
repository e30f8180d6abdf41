"""One row of a report for each client and matter, however people typed them."""

import functools
import unicodedata
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedrouter.firm_store.usage_totals import UsageTotal

SPELLED_NAMES = ("client", "matter", "team")


@functools.lru_cache(65536)
def fold_spelling(label: str) -> str:
    """Ignore only letter case, spacing and Unicode form. Unlike an erasure, a bill must keep `007` and `7` apart."""
    return " ".join(unicodedata.normalize("NFC", label).casefold().split())


def choose_spellings(costs: Mapping[str, float]) -> dict[str, str]:
    """Return the label with the highest cost for each folded spelling."""
    return {fold_spelling(label): label for _, label in sorted(zip(costs.values(), costs, strict=True))}


def unify_spellings(totals: Sequence[UsageTotal], month: str) -> list[UsageTotal]:
    """Give each client, matter and team the spelling under which it has the highest cost in `month`."""
    unified_totals = list(totals)
    for name in SPELLED_NAMES:
        costs = defaultdict[str, float](float)
        for total in totals:
            if total.period == month:
                costs[getattr(total, name)] += total.cost
        spellings = choose_spellings(costs)
        for index, total in enumerate(unified_totals):
            if (spelling := spellings.get(fold_spelling(label := getattr(total, name)), label)) != label:
                unified_totals[index] = replace(total, **{name: spelling})
    return unified_totals

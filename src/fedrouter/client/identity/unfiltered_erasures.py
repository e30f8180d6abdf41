"""Finds the feedback that may repeat a text which was erased and deleted before the name filter.

The ledger has only the signature of that whole text, and feedback only the text without its names.
See journal/bug-text-erased-before-the-filter.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import Ledger, WithholdReason
from fedrouter.client.summarize.windows import Window


def find_possible_repeats(ledger: Ledger, window: Window, is_new: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which rows are new, unlabeled excerpts, if an erased text has no digest. The answer `new` ends that."""
    is_candidate = is_new & window.is_excerpt
    for hashes in (window.client_hashes, window.matter_hashes):
        is_candidate &= hashes is None or hashes == 0
    if not is_candidate.any() or (space := ledger.header.find_unfiltered_space()) is None:
        return np.zeros_like(is_new)
    if any((hold.cause, hold.resolution) == ("erased_text", "new") for hold in ledger.header.holds):
        return np.zeros_like(is_new)
    ledger.require_all_records("a row may repeat a text that was erased before the name filter")
    queries = np.flatnonzero(
        ledger.queries.values["withhold_reasons"][: space.query_count] & WithholdReason.ERASED.value
    )
    return np.asarray(is_candidate & ~np.isin(queries, ledger.text_digests.values["query"]).all())

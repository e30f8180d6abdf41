"""Finds the records that hold an erased query, but have no label that says whose they are.

A record is *attributed* to an erasure if its decision ID, client or matter is erased, or those of its feedback row.
Similar text is no attribution: ten matters can each ask "Make it shorter." See journal/erasure-reach.md.
"""

from collections.abc import Callable, Sequence, Set

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.erasure_log import ErasureEntry, RecordSelection
from fedrouter.formats.packed_sets import merge_decisions
from fedrouter.router.erasure.records import (
    AuditStore,
    FeedbackStore,
    RecordChunk,
    RecordStore,
    find_other_labels,
    select_unlabeled_records,
)

# Embeddings [n, dimension] and text digests [n] -> whether each record holds an erased query.
RecordFilter = Callable[[NDArray[np.float32], NDArray[np.uint64]], NDArray[np.bool_]]

_MAX_LISTED_ID_COUNT = 20


class UnattributedRecords(msgspec.Struct):
    """`decision_ids` are the first few. The last two fields have all, less the calibration rows."""

    feedback_row_count: int = 0
    audit_record_count: int = 0
    decision_ids: list[str] = []
    decision_digests: set[int] = set()
    all_decision_ids: set[str] = set()


def find_candidates(chunk: RecordChunk, entry: ErasureEntry, match_records: RecordFilter) -> NDArray[np.bool_]:
    """Return which records are unattributed, as far as their own labels show."""
    has_other_label = find_other_labels(entry, *(chunk.label_values != 0))
    return ~chunk.find_erased(entry) & ~has_other_label & match_records(chunk.embeddings, chunk.text_digests)


def find_unattributed_records(
    stores: Sequence[RecordStore], entry: ErasureEntry, match_records: RecordFilter,
    known_digests: Set[int] = frozenset(),
) -> UnattributedRecords:  # fmt: skip
    """`entry` has its links. `known_digests` are the decisions that an earlier call has found.

    Pass the stores of all of a firm's nodes together, because one node can hold the feedback on another's decision.
    """
    # Whether some record of a decision has a client, and a matter. A grade can add either.
    labels_by_digest: dict[int, NDArray[np.bool_]] = {}
    matches: list[tuple[str, str, int, NDArray[np.bool_]]] = []
    known_array = np.fromiter(known_digests, np.uint64)
    for store in stores:
        for chunk in store.read_chunks(select_unlabeled_records(entry)):
            rows = np.flatnonzero(~chunk.find_erased(entry) & ~find_other_labels(entry, *(chunk.label_values != 0)))
            embeddings = chunk.embeddings[rows]
            is_known = np.isin(chunk.id_digests[rows], known_array) & chunk.is_decision[rows] & embeddings.any(axis=1)
            for index in rows[is_known | match_records(embeddings, chunk.text_digests[rows])]:
                has_labels, digest = chunk.label_values[:, index] != 0, int(chunk.id_digests[index])
                if chunk.is_decision[index]:
                    has_labels = labels_by_digest.setdefault(digest, has_labels)
                    has_labels |= chunk.label_values[:, index] != 0
                matches.append(
                    (store.name, chunk.decision_ids[index], digest * bool(chunk.is_decision[index]), has_labels)
                )
    selection = RecordSelection(decision_ids=merge_decisions(match[1] for match in matches if match[2]))
    for store in stores if selection.decision_ids else ():
        for chunk in store.read_chunks(selection) if store.name == FeedbackStore.name else ():
            for index, digest in enumerate(chunk.id_digests.tolist()):
                if chunk.is_decision[index] and digest in labels_by_digest:
                    labels_by_digest[digest] |= chunk.label_values[:, index] != 0
    matches = [match for match in matches if not find_other_labels(entry, *match[3])]
    names = [name for name, *_ in matches]
    return UnattributedRecords(
        names.count(FeedbackStore.name),
        len({match[1] for match in matches if match[0] == AuditStore.name}),  # The firm store has copies.
        list(dict.fromkeys(match[1] for match in matches))[:_MAX_LISTED_ID_COUNT],
        {match[2] for match in matches} - {0},
        {match[1] for match in matches if match[2]},
    )

"""Decides about the rows that no key or digest identifies, but whose vector is similar to that of a query.

Such a row is that query only if nothing recorded tells the two apart. Otherwise it is a new query, which is held if
the firm has not stated that it is new. See journal/row-conservation.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import create_key_filter, find_first_keys
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.ledger.corrections import compare_logged_values
from fedrouter.client.ledger.state import DATED_BIT, NO_INDEX, GrowableArray, Ledger, WithholdReason, is_feedback_only
from fedrouter.client.summarize.windows import Window
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys

# What is recorded of a query or a row: a text's digest, a declared key, a row of the firm's log, a row in this pass.
HAS_TEXT, HAS_KEY, IS_LOGGED, IS_PRESENT = 1, 2, 4, 8
_BARRING_REASONS = WithholdReason.ERASED | WithholdReason.LEDGER_RESET | WithholdReason.BARRED_BEFORE_UPGRADE


class Matches(NamedTuple):
    """Rows of a window, each with a similar query. `known_count + r` stands for the new query of the earlier row r."""

    rows: Array
    queries: Array
    known_count: int


def _find_members(values: Array, keys: Array) -> NDArray[np.bool_]:
    """Return `np.isin(values, keys)` for integers, with a hash table of only `values`."""
    return create_key_filter(keys[create_key_filter(values)(keys)])(values)


def _compare_values(window: Window, signatures: Array, rows: Array, evaluations: Array) -> tuple[Array, Array]:
    """Return which `rows`, alone or with their repeats, have about the values of `evaluations`, and how many equal."""
    digests = 0 if window.text_digests is None else window.text_digests
    keys = extend_keys(np.where(digests, digests, signatures[:, 0] ^ signatures[:, 1]), window.model_indices)
    labels, has_values = find_first_keys(keys), ~np.isnan(window.quality)
    counts, (own, means) = np.maximum(np.bincount(labels, has_values), 1), np.empty((2, len(rows)), evaluations.dtype)
    for name, values in (("logged_quality", window.quality), ("logged_cost", window.cost.astype(np.float32))):
        own[name], means[name] = (
            values[rows],
            (np.bincount(labels, np.where(has_values, values, 0)) / counts)[labels[rows]],
        )
    is_close = np.any([np.logical_and(*compare_logged_values(new, evaluations)) for new in (own, means)], axis=0)
    names = "logged_quality", "logged_cost"
    return is_close, np.max([sum(new[name] == evaluations[name] for name in names) for new in (own, means)], axis=0)


class SimilarRows:
    """One pass. `declared_keys` is the ledger's table of the declared column, if there is one."""

    def __init__(self, ledger: Ledger, has_kept_row: NDArray[np.bool_], declared_keys: GrowableArray | None) -> None:
        self._ledger, self._facts, evaluations = ledger, GrowableArray(np.uint8), ledger.evaluations.values
        self._row_counts, self._counted_row_count = GrowableArray(np.int32), 0
        self._facts.replace(IS_PRESENT * has_kept_row)
        self._facts.values[ledger.text_digests.values["query"]] |= HAS_TEXT
        self._facts.values[evaluations["query"][~is_feedback_only(evaluations)]] |= IS_LOGGED
        if declared_keys:
            queries = declared_keys.values["query"]
            self._facts.values[queries[self._facts.values[queries] & IS_LOGGED > 0]] |= HAS_KEY

    def record_rows(self, queries: Array, row_facts: Array) -> None:
        """A logged query of an earlier release may have had several texts, so this pass does not give it one."""
        self._facts.extend(self._ledger.signatures.count - self._facts.count)[:] = 0
        facts = self._facts.values
        row_facts = np.where(facts[queries] & IS_LOGGED, 0, row_facts) | IS_PRESENT
        for fact in (HAS_TEXT, HAS_KEY, IS_LOGGED, IS_PRESENT):
            facts[queries[row_facts & fact > 0]] |= fact

    def find_unidentified_texts(self, queries: Array) -> NDArray[np.bool_]:
        """Return which matches of new texts are NO_INDEX, or a query with another text."""
        is_unidentified = queries == NO_INDEX
        is_unidentified[~is_unidentified] = self._facts.values[queries[~is_unidentified]] & HAS_TEXT > 0
        return np.asarray(is_unidentified)

    def classify_matches(
        self,
        window: Window,
        signatures: Array,
        row_facts: Array,
        matches: Matches,
        identified: Array,
        is_indexed: Array,
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return which `matches` are one query, and which of the others are doubtful.

        `identified` has the query of each other row of the window, in the form of `matches`, and else NO_INDEX.
        `is_indexed` marks the matches of the query index, as opposed to those of the search among missing queries.
        """
        ledger, (rows, queries, known_count) = self._ledger, matches
        is_known = queries < known_count

        def select_matched(known_values: Array, row_values: Array) -> Array:
            values = row_values[np.maximum(queries - known_count, 0)]
            values[is_known] = known_values[queries[is_known]]
            return np.asarray(values)

        own_facts, facts = row_facts[rows], select_matched(self._facts.values, row_facts | IS_PRESENT)
        facts[_find_members(queries, identified)] |= IS_PRESENT
        differences = signatures[rows] ^ select_matched(ledger.signatures.values, signatures)
        distances, has_same_id = np.bitwise_count(differences).sum(axis=1), self._compare_ids(window, matches)
        has_other_text, is_logged = own_facts & facts & HAS_TEXT > 0, own_facts & facts & IS_LOGGED > 0
        reasons = select_matched(ledger.queries.values["withhold_reasons"], np.zeros(len(signatures), np.uint16))
        # A new key with the same vector and no other text repeats a query. For a barred query, a near vector does.
        max_distances = np.where(reasons & _BARRING_REASONS.value, MAX_DUPLICATE_DISTANCE, 0)
        has_other_key = (own_facts & facts & HAS_KEY > 0) & ((distances > max_distances) | has_other_text)
        is_stated_new = has_other_key | (has_other_text & (ledger.header.row_identity == "embedding"))
        # The query index finds a vector in a dense cloud only as a query that shares a word with it.
        is_near = (distances <= MAX_DUPLICATE_DISTANCE) | ((differences == 0).any(axis=1) & ~has_same_id & is_indexed)
        is_same = is_near & ~has_other_text & ~is_stated_new
        # The vector of a node's feedback has one text.
        texts = np.flatnonzero(is_same & (own_facts & HAS_TEXT > 0) & (facts & IS_LOGGED == 0))
        is_same[np.delete(texts, np.unique(queries[texts], return_index=True)[1])] = False
        # A node gives each request its own ID.
        is_same |= has_same_id & ~is_logged
        identified = identified.copy()
        identified[rows[is_same]] = queries[is_same]
        if len(others := np.flatnonzero(~is_same & ~is_stated_new & (is_logged | ~has_other_text))):
            other_matches = Matches(rows[others], queries[others], known_count)
            is_same[others] = self._find_returns(
                window, signatures, other_matches, identified, has_other_text[others], has_same_id[others]
            )
        # Texts that differ only in names share a vector. Beside its sibling, such a text is no edit of that.
        is_sibling = (
            (distances == 0) & (facts & IS_PRESENT > 0) & (reasons & WithholdReason.SUSPECTED_DUPLICATE.value == 0)
        )
        is_doubtful = ~is_same & ~is_stated_new & ~is_sibling & is_logged
        return is_same, is_doubtful & (ledger.header.row_identity != "embedding")

    def _compare_ids(self, window: Window, matches: Matches) -> NDArray[np.bool_]:
        """Return which rows have a query ID that their match has too."""
        (rows, queries, known_count), records = matches, self._ledger.query_ids.values
        if (id_hashes := window.query_id_hashes) is None:
            return np.zeros(len(rows), np.bool_)
        is_matched = np.zeros(known_count + len(id_hashes), np.bool_)
        is_matched[queries] = True
        records, new_rows = (
            records.compress(is_matched.take(records["query"])),
            np.flatnonzero(is_matched[known_count:]),
        )
        pairs = extend_keys(records["hash"], records["query"]), extend_keys(id_hashes[new_rows], known_count + new_rows)
        is_known_pair = _find_members(extend_keys(id_hashes[rows], queries), np.concatenate(pairs))
        return np.asarray(is_known_pair & (id_hashes[rows] != 0))

    def _count_rows(self) -> Array:
        """Return `count_current_rows`. A pass only appends rows, so this counts each of them once."""
        ledger, counts = self._ledger, self._row_counts
        rows, self._counted_row_count = ledger.rows.values[self._counted_row_count :], ledger.rows.count
        counts.extend(ledger.evaluations.count - counts.count)[:] = 0
        np.add.at(counts.values, rows["evaluation"][~np.isnan(rows["quality"])], np.int32(1))
        return counts.values

    def _find_returns(
        self,
        window: Window,
        signatures: Array,
        matches: Matches,
        identified: Array,
        has_other_text: Array,
        has_same_id: Array,
    ) -> NDArray[np.bool_]:
        """Return the rows that take the place of their match's absent row, with its model, values and timestamp.

        A vector with its match's ID may also add a model. Either way, no row is averaged with another.
        """
        ledger, (rows, queries, known_count) = self._ledger, matches
        evaluations, models = ledger.evaluations.values, window.model_indices[rows]
        indices = np.full(len(rows), NO_INDEX)
        indices[queries < known_count] = ledger.queries.values["last_evaluation"][queries[queries < known_count]]
        links = np.flatnonzero(indices != NO_INDEX)
        while len(links := links[evaluations["model"][indices[links]] != models[links]]):
            indices[links] = evaluations["previous"][indices[links]]
            links = links[indices[links] != NO_INDEX]
        found, is_return = np.flatnonzero(indices != NO_INDEX), has_same_id & ~has_other_text
        old = evaluations.take(indices[found])
        times_ms, is_text, row_counts = (
            window.timestamps_ms[rows[found]],
            has_other_text[found],
            self._count_rows()[indices[found]],
        )
        is_dated = (old["label_kinds"] & DATED_BIT > 0) & (times_ms >= 0)
        has_same_time, has_same_key = is_dated & (times_ms == old["time_ms"]), has_same_id[found]
        is_close, exact_counts = _compare_values(window, signatures, rows[found], old)
        # Rounded values agree by chance too often, so another text needs its time, or two of its ID and exact values.
        is_equal = (is_close & (~is_text | (exact_counts + has_same_key + 2 * has_same_time >= 2))) | (
            has_same_key & has_same_time
        )
        is_return[found] = is_equal & (has_same_time | ~is_dated) & (row_counts == 0)
        # The ledger has only the mean of a query's repeats, and some of them may be in another window.
        has_repeats, is_edit = (
            np.zeros(len(rows), np.bool_),
            has_same_key & (has_same_time | ~is_dated) & (row_counts == 0),
        )
        has_repeats[found] = (old["row_count"] > np.maximum(row_counts, 1)) & (~is_text | is_edit)
        if not is_return.any():
            return has_repeats
        pairs = extend_keys(queries.astype(np.uint64), models)
        is_return &= ~_find_members(pairs, extend_keys(identified.astype(np.uint64), window.model_indices))
        returns = np.flatnonzero(is_return)
        firsts = returns[find_first_keys(pairs[returns])]
        has_first_vector = (signatures[rows[returns]] == signatures[rows[firsts]]).all(axis=1)
        is_return[returns] = (returns == firsts) | (has_first_vector & ~has_other_text[returns])
        return is_return | has_repeats

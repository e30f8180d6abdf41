"""Two rules that would close known gaps of the ledger, and what each costs.

The first withholds groups with held near copies; see journal/bug-noisy-copies-fill-a-cell.md. The second clears the
values of erased rows; see journal/bug-what-an-erasure-leaves.md.
"""

from contextlib import suppress
from unittest import mock

import numpy as np

from fedrouter.client.identity.near_copies import compute_anonymous_distances
from fedrouter.client.ledger.retirement import LogCoverage, withdraw_queries
from fedrouter.client.ledger.state import DELETED_BIT, Ledger, WithholdReason
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import MIN_CENTROID_SIZE
from tests.support.client_logs import create_rows, summarize_rows
from tests.unit.client.test_near_copies import create_anonymous_rows, embed_again


def create_group_rule(needs_original):
    """A held query does not count toward its group's floor. With `needs_original`, only if it is near a member."""

    def find_copied_groups(coverage):
        ledger = coverage._ledger
        groups, memberships, signatures = ledger.groups.values, ledger.queries.values["group"], ledger.signatures.values
        queries = np.flatnonzero(coverage._find_queries(ledger.evaluations.values["hold_id"] > 0) & (memberships >= 0))
        counts = groups["size"].copy()
        for query, limit in zip(
            queries, compute_anonymous_distances(signatures[queries], ledger.origin.values), strict=True
        ):
            distances = np.bitwise_count(signatures[memberships == memberships[query]] ^ signatures[query]).sum(axis=1)
            counts[memberships[query]] -= not needs_original or np.count_nonzero(distances <= limit) > 1
        return (counts < MIN_CENTROID_SIZE) & (groups["first_sequence"] == 0)

    return mock.patch.object(LogCoverage, "_find_copied_groups", find_copied_groups)


def count_released_queries(log, **settings):
    with suppress(InvalidLogError):
        return int(summarize_rows(log, **settings).sizes.sum())
    return 0


def compare_group_rules():
    rows = create_anonymous_rows(200, 0, models=["small"])
    copies = rows + embed_again(rows[[0] * 50], 0.98).replace_columns(model="large")
    for name, log, settings in (
        ("200 queries and 50 copies", copies[np.random.default_rng(0).permutation(250)], {"max_centroid_count": 1}),
        ("5,000 queries with a large shared mean", create_anonymous_rows(5000, 2), {}),
        ("5,000 queries in compact topics", create_anonymous_rows(5000, 0, noise=0.29), {}),
    ):
        counts = [count_released_queries(log, **settings)]
        for needs_original in (True, False):
            with create_group_rule(needs_original):
                counts.append(count_released_queries(log, **settings))
        print(f"{name}: released now, without copies of a member, without any held query: {counts}")


def count_released_copies(clears_values, **settings):
    """Return how many of 200 erased rows are grouped again, when they return with other vectors and IDs."""
    rows, erased_rows, ledger = create_rows(1000), create_rows(200, seed=1), Ledger()
    summarize_rows(rows + erased_rows, ledger, **settings)
    withdraw_queries(ledger, np.arange(1000, 1200), WithholdReason.ERASED)
    summarize_rows(rows, ledger, **settings)
    # As after the answer to any hold, the absence of the erased rows is explained.
    ledger.evaluations.values["label_kinds"][1000:] |= DELETED_BIT
    for name in ("quality", "cost", "logged_quality", "logged_cost") if clears_values else ():
        ledger.evaluations.values[name][1000:] = 0
    other_rows = create_rows(200, seed=2)
    copies = erased_rows.replace_columns(embedding=other_rows.embedding, query_id=other_rows.query_id)
    summarize_rows(rows + copies, ledger, **settings)
    return int(np.count_nonzero(ledger.queries.values["group"][1200:] >= 0))


if __name__ == "__main__":
    compare_group_rules()
    for settings in ({"append_only": False}, {"append_only": True}, {"row_identity": "query_id"}):
        counts = [count_released_copies(clears_values, **settings) for clears_values in (False, True)]
        print(f"{settings}: copies of erased rows that are released now, and without the values: {counts}")

"""Rows that a ledger had before its labels were typed."""

from dataclasses import replace

import numpy as np

from fedrouter.client.ledger.retirement import find_erased_queries
from fedrouter.client.ledger.state import LABEL_BITS, UNKNOWN_LABEL_BIT, Ledger
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import hash_identifier, list_untyped_digests
from tests.support.client_logs import create_rows, summarize_rows

ROWS = create_rows(100, topics=[0]).replace_columns(client="102")
DIGEST = list_untyped_digests("client", "102")[0]
(MATTER,) = (str(number) for number in range(100, 1000) if DIGEST in list_untyped_digests("matter", str(number)))


class MatterRows:
    def __init__(self, matter, rows=ROWS):
        self.embedding, self.estimate_row_count, self._rows = rows.embedding, rows.estimate_row_count, rows
        self._hashes = np.full(len(ROWS), hash_identifier("matter", matter), np.uint64)

    def read_batches(self, *arguments):
        return (replace(batch, matter_hashes=self._hashes) for batch in self._rows.read_batches(*arguments))


def create_migrated_ledger(*matters):
    """The ledger has read the rows under each of `matters` with untyped digests, and once since under the last."""
    ledger = Ledger()
    for matter in matters:
        summarize_rows(MatterRows(matter), ledger)
    hashes = ledger.clients_and_matters.values["hash"]
    for kind, label in [("client", "102"), *(("matter", matter) for matter in matters)]:
        hashes[hashes == np.uint64(hash_identifier(kind, label))] = list_untyped_digests(kind, label)[0]
    summarize_rows(MatterRows(matters[-1]), ledger)
    return ledger


def count_erased_queries(kind, label, ledger=None):
    ledger = ledger or create_migrated_ledger("other")
    return len(find_erased_queries(ledger, ErasedSet([create_erasure_entry({kind: [label]})])))


def test_erasure_finds_the_rows_of_its_own_label():
    assert (count_erased_queries("client", "102"), count_erased_queries("client", "103")) == (100, 0)


def test_erasure_of_a_matter_withholds_migrated_rows_that_may_have_had_its_label():
    """The rows of the first ledger were relabeled before the upgrade. Those of the second never had that matter."""
    ledgers = create_migrated_ledger(MATTER, "other"), create_migrated_ledger("other", "other")
    first_labels, second_labels = (set(ledger.clients_and_matters.values.tolist()) for ledger in ledgers)
    assert first_labels == second_labels
    assert [count_erased_queries("matter", MATTER, ledger) for ledger in ledgers] == [100, 100]


def test_erasure_of_a_matter_withholds_rows_whose_label_had_an_unknown_kind_in_release_0_2():
    """The first ledger's rows had only that matter, and later only the client. The second's never had the matter."""
    ledgers = Ledger(), Ledger()
    for ledger, first_rows in zip(ledgers, (MatterRows(MATTER, ROWS.replace_columns(client="")), ROWS), strict=True):
        summarize_rows(first_rows, ledger)
        ledger.clients_and_matters.values["hash"] = np.uint64(DIGEST)
        kinds = ledger.evaluations.values["label_kinds"]
        kinds[:] = kinds & ~np.uint32(sum(LABEL_BITS.values())) | UNKNOWN_LABEL_BIT
        summarize_rows(ROWS, ledger)
        ledger.evaluations.values[["time_ms", "oldest_time_seconds", "span_ms"]] = 0
    for name in ("clients_and_matters", "evaluations"):
        assert len({getattr(ledger, name).values.tobytes() for ledger in ledgers}) == 1
    assert [count_erased_queries("matter", MATTER, ledger) for ledger in ledgers] == [100, 100]


def test_erasure_of_a_matter_keeps_the_rows_of_such_a_client_that_no_earlier_release_has_read():
    summarize_rows(ROWS, ledger := Ledger())
    assert count_erased_queries("matter", MATTER, ledger) == 0

"""Rows that a ledger had before its labels were typed."""

import numpy as np
import pytest

from fedrouter.client.ledger.retirement import find_erased_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import list_untyped_digests
from tests.support.client_logs import create_rows, summarize_rows

ROWS = create_rows(100, topics=[0]).replace_columns(client="102")
DIGEST = list_untyped_digests("client", "102")[0]


def count_erased_queries(kind, label):
    """The ledger has read the log once with untyped digests, and once since."""
    summarize_rows(ROWS, ledger := Ledger())
    ledger.clients_and_matters.values["hash"] = np.uint64(DIGEST)
    summarize_rows(ROWS, ledger)
    return len(find_erased_queries(ledger, ErasedSet([create_erasure_entry({kind: [label]})])))


def test_erasure_finds_the_rows_of_its_own_label():
    assert (count_erased_queries("client", "102"), count_erased_queries("client", "103")) == (100, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pass adds the typed digest and keeps the untyped one")
def test_erasure_of_a_matter_keeps_migrated_rows_of_a_client_with_the_same_untyped_digest():
    (matter,) = (str(number) for number in range(100, 1000) if DIGEST in list_untyped_digests("matter", str(number)))
    assert count_erased_queries("matter", matter) == 0

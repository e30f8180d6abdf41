import re
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, strategies

from fedrouter.client.logs import label_table
from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.labels import read_labels
from fedrouter.formats import identifiers
from fedrouter.formats.identifiers import hash_identifier, list_possible_labels, split_label
from fedrouter.numerics.key_index import KeyIndex

LABELS = strategies.lists(strategies.sampled_from([*"a7 0.,;|\n\t'\"=[(é_-", "Acme", "1 042"]), max_size=6).map("".join)


@given(LABELS)
def test_early_exits_give_the_results_of_the_full_rules(label):
    def describe_label():
        return split_label(label), list_possible_labels(label), identifiers.canonicalize_label.__wrapped__(label)

    with mock.patch.multiple(identifiers, _SINGLE_LABEL_PATTERN=re.compile("(?!)"), _DIGIT_PATTERN=re.compile("")):
        expected = describe_label()
    assert describe_label() == expected


@pytest.mark.parametrize("max_cell_count", [2, 1000])
@pytest.mark.parametrize("cell_type", [pa.string(), pa.large_string(), pa.dictionary(pa.int8(), pa.string())])
def test_later_batches_get_the_labels_of_their_own_cells(monkeypatch, max_cell_count, cell_type):
    monkeypatch.setattr(label_table, "MAX_CELL_COUNT", max_cell_count)
    labels = {None: [], "NULL": [], " Acme ": ["Acme"], "7.0": ["7"], "A; B": ["A; B", "A", "B"], "Beta": ["Beta"]}
    rng, seen_keys, names = np.random.default_rng(0), KeyIndex(), []
    for _ in range(20):
        cells = [list(labels)[index] for index in rng.integers(len(labels), size=4)]
        found = read_labels(RawBatch(None, np.arange(4), {"client:client": pa.array(cells, cell_type)}), frozenset())
        expected = [(row, hash_identifier("client", label)) for row, cell in enumerate(cells) for label in labels[cell]]
        assert list(zip(*(array.tolist() for array in found.by_kind["client"]), strict=True)) == expected
        names += found.names[0].list_new_texts(seen_keys)
    assert sorted(filter(None, names)) == ["7", "A; B", "Acme", "Beta"]

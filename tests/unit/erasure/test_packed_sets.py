"""The packed sets equal Python's, and an entry of an earlier format keeps its ID and its meaning."""

import shutil
from pathlib import Path

import numpy as np
from hypothesis import given, strategies

from fedrouter.formats.erasure_log import ErasureLog, create_erasure_entry, merge_entries, select_erased_records
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.packed_sets import (
    decode_decisions,
    decode_digests,
    hash_decisions,
    merge_decisions,
    merge_digests,
)

STREAM_IDS = "a" * 20, "b" * 20
ALL_IDS = [f"{stream_id}-{sequence}" for stream_id in STREAM_IDS for sequence in (*range(12), 10**18 - 1)]
ID_LISTS = strategies.lists(strategies.sampled_from(ALL_IDS), max_size=30)
DIGEST_LISTS = strategies.lists(strategies.sampled_from([1, 2, 3, 2**63, 2**64 - 2, 2**64 - 1]))


@given(ID_LISTS, ID_LISTS, strategies.integers(1, 7), strategies.integers(0, 12), strategies.integers(0, 12))
def test_decision_set_equals_a_set_of_ids(first_ids, second_ids, max_count, start, end):
    first, second = merge_decisions([*first_ids, "no ID"]), merge_decisions(second_ids)
    assert [value in first for value in ALL_IDS] == [value in first_ids for value in ALL_IDS]
    assert sorted(first.subtract(second)) == sorted(set(first_ids) - set(second_ids))
    union, expected_ids = merge_decisions(first, second), sorted({*first_ids, *second_ids})
    assert sorted(decode_decisions(union.to_bytes())) == expected_ids and len(union) == len(expected_ids)
    assert union.to_bytes() == merge_decisions(expected_ids).to_bytes()
    assert list(hash_decisions(union.to_bytes())) == sorted(hash_identifier("query_id", value) for value in union)
    parts = list(union.split(max_count))
    assert sorted(value for part in parts for value in part) == expected_ids
    assert all(len(part) == max_count for part in parts[:-1]) and all(0 < len(part) <= max_count for part in parts)
    sequences = [sequence for run in union.list_runs(STREAM_IDS[0], start, end) for sequence in range(*run)]
    assert sequences == [sequence for sequence in range(start, end) if f"{STREAM_IDS[0]}-{sequence}" in expected_ids]


@given(DIGEST_LISTS, DIGEST_LISTS)
def test_digest_set_equals_a_set_of_digests(first_values, second_values):
    first, second = merge_digests(first_values), merge_digests(np.array(second_values, np.uint64))
    assert list(decode_digests(merge_digests(first, second).to_bytes())) == sorted({*first_values, *second_values})
    assert list(first.subtract(second)) == sorted(set(first_values) - set(second_values))
    assert [value in first for value in second_values] == [value in first_values for value in second_values]


def test_entry_of_format_version_2_keeps_its_id_its_decisions_and_its_texts(tmp_path):
    shutil.copy(Path(__file__).parents[2] / "fixtures" / "erasures-v2.json", (log := ErasureLog(tmp_path)).path)
    (old_entry,), linked_ids = log.read_entries(), {f"{STREAM_IDS[0]}-{sequence}" for sequence in (1, 2, 7)}
    assert {old_entry.erasure_id} == log.list_erasure_ids()
    new_entry = create_erasure_entry({"client": ["Acme"]}).add_links(old_entry)
    assert new_entry.decisions == new_entry.unlabeled_decisions == linked_ids and not new_entry.decision_digests
    log.append_entries([new_entry.add_decisions((), [ALL_IDS[9]]).add_texts([6])])
    erased_set, expected_ids = log.get_erased_set(), {*linked_ids, ALL_IDS[9], f"{STREAM_IDS[1]}-3"}
    assert set(filter(erased_set.has_query_id, ALL_IDS)) == expected_ids
    assert erased_set.text_fingerprints == {5, 6, 2**64 - 1} and erased_set.text_keys == {9}
    assert select_erased_records(merge_entries(log.read_entries())).decision_ids == expected_ids

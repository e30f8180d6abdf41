"""Typed identifiers and the erasure log."""

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import (
    ErasedSet,
    ErasureEntry,
    ErasureLog,
    StoreMatches,
    create_erasure_entry,
    resolve_links,
)
from fedrouter.formats.identifiers import (
    Identifier,
    decode_label_set,
    encode_label_set,
    hash_identifier,
    parse_labels,
)

ACME = create_erasure_entry({"client": ["Acme"]})
BETA = create_erasure_entry({"matter": ["Beta"]})


class RecordingStore:
    def __init__(self, name, error=None, decision_digests=()):
        self.name, self.error, self.decision_digests, self.entries = name, error, frozenset(decision_digests), []

    def find_records(self, entry):
        return StoreMatches(1, entry.identifiers, self.decision_digests)

    def redact_records(self, entry):
        if self.error:
            raise self.error
        self.entries.append(entry)
        return 1


def test_short_identifiers_of_different_kinds_have_different_digests():
    values = [str(number) for number in range(100, 1000)]
    digests = {hash_identifier(kind, value) for kind in ("query_id", "client", "matter") for value in values}
    assert len(digests) == 3 * len(values)


def test_erased_client_matches_no_matter_and_no_query_id():
    erased = ErasedSet([create_erasure_entry({"client": map(str, range(100, 1000))})])
    assert erased.has_labels(parse_labels("102", None))
    assert not any(erased.has_labels(parse_labels(None, str(number))) for number in range(100, 1000))
    assert not erased.get_digests("query_id")


@pytest.mark.parametrize("label", ["ACME.", "Beta; acme", '["Beta", "Acme"]', '{"id": 7, "name": "Acme"}'])
def test_erasure_matches_each_spelling_and_each_list_with_the_label(label):
    assert ErasedSet([ACME]).has_labels(parse_labels(label, "other"))
    assert not ErasedSet([ACME]).has_labels(parse_labels("other", label))


def test_untyped_erasure_matches_a_new_request():
    untyped_digest = parse_labels("Acme", None).untyped_digests[0]
    erased = ErasedSet([ErasureEntry(identifiers=frozenset([Identifier("untyped", untyped_digest)]))])
    assert erased.has_labels(parse_labels("Beta; Acme", None))
    assert not erased.has_labels(parse_labels("Beta", None))


def test_label_set_keeps_its_id_through_encoding():
    labels = parse_labels("Acme; Beta", "Merger")
    assert decode_label_set(encode_label_set(labels))[:2] == labels[:2]
    assert labels.set_id not in (0, parse_labels("Acme", "Merger").set_id)
    assert parse_labels(None, "").set_id == 0


def test_logs_merge_once_and_a_reader_sees_the_change(tmp_path):
    (tmp_path / "node").mkdir()
    client_log, node_log, reader = ErasureLog(tmp_path), ErasureLog(tmp_path / "node"), ErasureLog(tmp_path / "node")
    client_log.append_entries([ACME, BETA])
    node_log.append_entries([ACME])
    assert not reader.get_erased_set().has_labels(parse_labels(None, "Beta"))
    assert node_log.append_entries(client_log.read_entries()) == [BETA]
    assert node_log.append_entries(client_log.read_entries()) == []
    assert reader.get_erased_set().has_labels(parse_labels(None, "Beta"))


def test_start_finishes_only_the_stores_that_a_killed_erasure_left(tmp_path):
    first, second = RecordingStore("first"), RecordingStore("second", OSError("disk"))
    with pytest.raises(OSError, match="disk"):
        ErasureLog(tmp_path).apply_entry(ACME, [first, second])
    second.error = None
    for _ in range(2):
        ErasureLog(tmp_path).finish_entries([first, second])
    assert first.entries == second.entries == [ACME]


def test_links_of_every_store_enter_the_entry():
    stores = [RecordingStore("first", decision_digests=[1]), RecordingStore("second", decision_digests=[2])]
    assert ErasedSet([resolve_links(ACME, stores)]).get_digests("query_id") == {1, 2}


def test_damaged_log_is_refused_and_kept(tmp_path):
    log = ErasureLog(tmp_path)
    log.path.write_bytes(b"{")
    with pytest.raises(InvalidInputError, match="is damaged"):
        log.append_entries([ACME])
    assert log.path.read_bytes() == b"{"

"""Every spelling of a label is one label to an exclusion, an erasure and a client's providers."""

import numpy as np
import pyarrow as pa
import pytest
import xxhash
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.config import Exclusions
from fedrouter.client.logs.labels import read_labels
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, create_erasure_entry
from fedrouter.formats.identifiers import NULL_SPELLINGS, Identifier, has_label, hash_identifier, parse_labels
from fedrouter.integrations.rules.providers import ClientRules, ClientSettings
from fedrouter.router.audit.label_sets import list_stored_label_values

PARTS = st.sampled_from(["acme", "sons", "m"]) | st.integers(1, 2000)
STRUCTURES = st.lists(st.tuples(PARTS, st.sampled_from("-./&")), min_size=1, max_size=3)


def draw_spelling(data, structure):
    spaces, text = st.sampled_from(["", " ", "  ", "\u00a0"]), ""
    for index, (part, separator) in enumerate(structure):
        if isinstance(part, int):
            part = "0" * data.draw(st.integers(0, 3)) + str(part)
        text += separator * bool(index) + data.draw(spaces)
        text += data.draw(st.sampled_from([str.lower, str.upper, str.title]))(part) + data.draw(spaces)
    return text


def get_identity(structure):
    return [entry for part, separator in structure for entry in (separator, part)][1:]


def read_log_labels(label, erased_digests=frozenset()):
    batch = RawBatch(None, np.ones(1, np.int64), {"client:client": pa.array([label])})
    return read_labels(batch, erased_digests)


def compute_stored_digest(text):
    """The digest that release 0.4.0 stored of a client whose normalized spelling is `text`."""
    return xxhash.xxh3_64_intdigest(b"\xffclient " + text.encode())


@given(st.data(), STRUCTURES, st.none() | STRUCTURES)
def test_labels_match_exactly_if_their_words_and_numbers_do(data, structure, other_structure):
    other_structure = other_structure or structure
    rule, label = draw_spelling(data, structure), draw_spelling(data, other_structure)
    is_same = get_identity(structure) == get_identity(other_structure)
    assert (hash_identifier("client", rule) == hash_identifier("client", label)) == is_same
    if is_same:
        assert ErasedSet([create_erasure_entry({"client": [rule]})]).has_labels(parse_labels(label, None))
        assert ClientRules({rule: ClientSettings(frozenset("a"))}).find_providers(label) == {"a"}
        assert len(read_log_labels(label).possible.find_rows(Exclusions((rule,)).list_hashes()))


@pytest.mark.parametrize(
    ("first", "second", "is_same"),
    [
        ("Smith, John", "Smith,John", True),
        ("M0042", "m 42", True),
        ("J P Morgan", "JPMorgan", True),
        ('"M\\u00fcller Ltd"', "Müller Ltd", True),
        ("'Acme Corp'", "Acme Corp", True),
        ('="001042"', "'01042", True),
        ("2.0270141E+07", "20270141", True),
        ("'123 Patent", "\u2019123 Patent", True),
        ('"Acme Corp"', "\u201cAcme Corp\u201d", True),
        ('"\\u2019123 Patent"', "'123 Patent", True),
        ("1e05", "100000", False),
        ("1 23", "12 3", False),
        ("01a1", "1a01", False),
        ("1042-100", "1042-1", False),
        ("fedrouter-hash:000000000000001f", "fedrouter-hash:1f", False),
    ],
)
def test_formats_are_ignored_only_where_they_carry_no_meaning(first, second, is_same):
    assert (hash_identifier("matter", first) == hash_identifier("matter", second)) == is_same


@pytest.mark.parametrize("label", ["Acme Ltd", "1042-0003"])
def test_stored_digests_keep_matching(label):
    digest = compute_stored_digest(label.lower())
    erased_set = ErasedSet([ErasureEntry(identifiers=frozenset([Identifier("client", digest)]))])
    assert erased_set.has_labels(parse_labels(label, None)) and not erased_set.has_labels(parse_labels(None, label))
    assert len(read_log_labels(label, erased_set.label_digests).by_kind["client"].find_rows([digest]))
    assert digest in create_erasure_entry({"client": [label]}).get_digests("client")
    assert digest in Exclusions((label,)).list_hashes() and digest in list_stored_label_values("client", label)


@pytest.mark.parametrize("change_case", [str.lower, str.upper, str.title])
def test_placeholder_in_any_case_is_no_label(change_case):
    for label in ("NaT", *map(change_case, {*NULL_SPELLINGS, "undefined", " none "} - {"NaT"})):
        assert not has_label("client", label)
        assert read_log_labels(label).by_kind["client"].find_unlabeled_rows("client", 1).all()
    assert has_label("client", change_case("Nat"))
    assert has_label("client", change_case("None; Acme"))


@pytest.mark.parametrize("label", ["NAT", "Nan", "Na"])
def test_name_that_resembles_a_placeholder_can_be_erased(label):
    digests = create_erasure_entry({"client": [label]}).get_digests("client")
    assert len(read_log_labels(label).by_kind["client"].find_rows(digests))

import itertools
import random
import string
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.client.vocabulary import word_counts
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts, RemovalReason
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.excerpts import create_excerpts
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import InvalidInputError, InvalidLogError, LedgerError
from fedrouter.formats.embedder import adds_default_allowlist
from fedrouter.formats.identifiers import format_hash
from fedrouter.simulation.legal import LegalWorld
from tests.support.embedder import get_test_model_directory, read_spec_fixture
from tests.support.logs import serve_embeddings, write_config, write_json_lines

DEFAULT_SPACE = DEFAULT_EMBEDDER.embedding_space
TOPICS = """lease loan bank merger permit invoice pension wage fence cargo patent visa will deed audit fraud debt bond
    rent tariff union school hotel farm mine ship rail road water port crop fuel drug film song book game code data"""


def create_rows(count, seed=0, suffix="", **labels):
    """Return rows of everyday words. Without `labels`, each two rows are one client's matter."""
    generator, rows = random.Random(seed), []
    for index in range(count):
        text = f"Explain the {' '.join(generator.sample(TOPICS.split(), 6))} {suffix}"
        values = {"model": "a", "quality": generator.random(), "cost": 0.001 + generator.random()}
        default_labels = {"client": f"C{seed}-{index // 2}", "matter": f"M{seed}-{index // 2}"}
        rows.append({"query": text, **values, **(labels or default_labels)})
    return rows


def open_text_log(directory, rows, config=None):
    log = open_log(write_json_lines(directory / "log.jsonl", rows), config and write_config(directory, config))
    log.set_default_embedder(resolve_embedder("default"))
    return log


def filter_text(log, text):
    """Return what an upload embeds of `text` in a row without labels."""
    return log.word_list.filter_texts(LabeledTexts(pa.array([text]), *np.zeros((2, 1), np.uint64)))[0]


def list_inputs(log):
    """Return what an upload embeds of each usable row."""
    batches = log.convert_batches(["a"], log.detect_embedding_space())
    return [text for _, batch in batches for text in batch.inputs.values()]


def convert_to_feedback(rows):
    """Replace each text by what a node records of it."""
    embedder, texts = load_embedder(resolve_embedder("default")), [row["query"] for row in rows]
    values = zip(rows, texts, create_excerpts(texts, embedder.word_filter), embedder.embed_texts(texts), strict=True)
    return [
        {key: value for key, value in row.items() if key != "query"}
        | {"embedding_space": embedder.embedding_space.name, "text_digest": format_hash(compute_text_digest(text))}
        | {"excerpt": excerpt.decode(), "embedding": vector.tolist()}
        for row, text, excerpt, vector in values
    ]


def create_scattered_rows(suffix):
    """Return 30 texts with `suffix` in 15 matters."""
    return create_rows(30, 1, suffix)


def summarize_text_log(directory, rows):
    path = write_json_lines(directory / "log.jsonl", rows)
    options = {"firm_id": "f", "models": ["a"], "state_directory": directory / "state"}
    return fedrouter.summarize_log(path, embedder="default", **options)


@pytest.mark.parametrize(
    ("rows", "expected_reason"),
    [
        pytest.param(create_scattered_rows("target"), None, id="many-matters"),
        pytest.param(create_rows(30, 1, "target", client=None), None, id="unlabeled"),
        pytest.param(
            create_rows(30, 1, "target, Okafor", client=None), RemovalReason.CONCENTRATED, id="unlabeled-with-name"
        ),
        pytest.param(create_rows(5, 1, "target", client=None), RemovalReason.RARE, id="unlabeled-few"),
        pytest.param(create_rows(1, 1, "target", client=None) * 14, RemovalReason.RARE, id="repeated-text"),
        pytest.param(create_rows(30, 1, "target", matter="7"), RemovalReason.CONCENTRATED, id="one-matter"),
        pytest.param(create_rows(3000, 1, "target", matter="7"), RemovalReason.CONCENTRATED, id="dominant-matter"),
        pytest.param(
            [row | {"client": "7"} for row in create_scattered_rows("target")],
            RemovalReason.CONCENTRATED,
            id="one-client",
        ),
        pytest.param(
            create_rows(30, 1, "target", matter="7") + create_rows(60, 2, "target", client=None),
            RemovalReason.CONCENTRATED,
            id="partly-labeled",
        ),
        pytest.param(
            create_rows(30, 1, "target", client=None) + create_rows(40, 2, "Target", client=None),
            RemovalReason.CAPITALIZED,
            id="lowercase-typing",
        ),
        pytest.param(
            create_scattered_rows("target") + create_rows(40, 2, "now. Target", client=None), None, id="first-word"
        ),
        pytest.param(
            create_rows(30, 1, "target", client=None) + create_rows(1, 2, client="Target Stores, Inc."),
            RemovalReason.PARTY,
            id="label",
        ),
    ],
)
def test_reason_for_which_an_ordinary_word_is_removed(tmp_path, rows, expected_reason):
    log = open_text_log(tmp_path, create_rows(400) + rows)
    uses = log.word_list.uses
    assert uses["target"].removal_reason == expected_reason
    assert {uses[word].removal_reason for word in TOPICS.split()} == {None}
    expected_text = "Explain the lease of " + "target" * (expected_reason is None)
    assert filter_text(log, "Explain the lease of target") == expected_text


@pytest.mark.parametrize("name", ["Target", "Target, Okafor and Summit Bank", "Okafor, Target and Delta Apple Shell"])
@pytest.mark.parametrize("matter_count", [3, 100])
def test_feedback_loses_the_lower_case_of_a_party_as_its_text_would(tmp_path, name, matter_count):
    """Other matters use the word too, so only its capitals show that it is a party in matter 7."""
    rows = create_rows(400) + create_rows(2 * matter_count, 1, "target") + create_rows(40, 2, f"of {name}", matter="7")
    rows += create_rows(30, 3, "target", matter="7")
    text_list, feedback_list = (
        open_text_log(tmp_path, convert(rows)).word_list for convert in (list, convert_to_feedback)
    )
    assert feedback_list.uses == text_list.uses
    assert np.array_equal(feedback_list.keep_rates[feedback_list.word_rows], text_list.keep_rates[text_list.word_rows])
    assert sum("target" in text for text in list_inputs(open_text_log(tmp_path, convert_to_feedback(rows)))[-30:]) < 20


def test_unseen_word_is_removed_unless_it_is_a_term_or_the_log_is_tiny(tmp_path):
    text = "does estoppel void the lease of walrus"
    assert filter_text(open_text_log(tmp_path, create_rows(400)), text) == "does estoppel void the lease of "
    assert filter_text(open_text_log(tmp_path, create_rows(8, client=None)), text) == text


def test_party_list_removes_its_words_except_those_that_many_other_matters_use(tmp_path):
    (tmp_path / "register.csv").write_text('\ufeffname;role\r\n"TARGET Bank, N.A.";opponent\r\nLease\r\n', "utf-8")
    rows = create_rows(400) + create_rows(30, 1, "target", client=None)
    rows += [row | {"matter": index % 12} for index, row in enumerate(create_rows(120, 2, "target", client=None))]
    uses = open_text_log(tmp_path, rows, 'party_list = "register.csv"').word_list.uses
    reasons = [uses[word].removal_reason for word in ("target", "bank", "lease")]
    assert reasons == [RemovalReason.PARTY, None, RemovalReason.PARTY]


def test_waiting_rows_are_embedded_again_when_the_party_list_changes(tmp_path):
    config, embeddings = write_config(tmp_path, 'party_list = "register.csv"'), []
    options = {"firm_id": "f", "models": ["a"], "state_directory": tmp_path / "state", "log_config": config}
    (tmp_path / "log").mkdir()
    for index, parties in enumerate(["", "", "Target"]):
        (tmp_path / "register.csv").write_text(parties)
        if index < 2:
            rows = create_rows(10, index + 1, "target", client=None) + create_rows(400 * (index == 0))
            write_json_lines(tmp_path / "log" / f"{index}.jsonl", rows)
        fedrouter.summarize_log(tmp_path / "log", embedder="default", **options)
        embeddings.append(set(map(bytes, LedgerStore(tmp_path / "state").load_ledger().waiting_embeddings.values)))
    assert len(embeddings[1] - embeddings[0]) == 10
    assert not (embeddings[1] - embeddings[0]) & embeddings[2]


def test_missing_party_list_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"cannot read party_list=.*register\.csv"):
        _ = open_text_log(tmp_path, create_rows(40), 'party_list = "register.csv"').word_list


def test_excluded_rows_add_no_word(tmp_path):
    rows = create_rows(400) + [row | {"client": "X"} for row in create_scattered_rows("target")]
    assert "target" not in open_text_log(tmp_path, rows, 'exclude.clients = ["X"]').word_list.uses


def test_summary_does_not_depend_on_a_matters_words(tmp_path):
    summaries = []
    for suffix in "target bribery", "falcon arson":
        (directory := tmp_path / suffix).mkdir()
        summaries.append(summarize_text_log(directory, create_rows(400) + create_rows(100, 1, suffix, matter="7")))
    np.testing.assert_array_equal(summaries[0].centroids, summaries[1].centroids)
    assert summaries[0].sizes.sum() > 450


def test_released_groups_keep_their_means_and_rows_when_the_list_changes(tmp_path):
    rows = create_rows(400) + create_rows(30, 1, "target", matter="7")
    summarize_text_log(tmp_path, rows)
    means = (store := LedgerStore(tmp_path / "state")).load_ledger().group_means.values.copy()
    # The whole file is read again, and "target" is now an everyday word.
    summarize_text_log(tmp_path, rows + create_rows(100, 2, "target"))
    ledger = store.load_ledger()
    np.testing.assert_array_equal(ledger.group_means.values[: len(means)], means)
    assert ledger.queries.count == 530


def open_firm_log(directory, rows):
    log = open_source(write_json_lines(directory / "log.jsonl", rows), None, LedgerStore(directory / "state"))
    log.set_default_embedder(resolve_embedder("default"))
    return log


def test_request_in_both_the_log_and_the_feedback_is_one_query_whatever_the_list_removes(tmp_path):
    rows, new_rows = create_rows(400), create_rows(60, 1, "walrus target", matter="7")
    summarize_text_log(tmp_path, rows + convert_to_feedback(new_rows))
    # These make both words ordinary.
    summarize_text_log(tmp_path, rows + new_rows + create_rows(200, 2, "walrus target"))
    assert LedgerStore(tmp_path / "state").load_ledger().queries.count == 660


def test_first_log_of_one_matter_keeps_only_general_words(tmp_path):
    rows = create_rows(400, 1, "walrus", matter="7")
    words = {word for text in list_inputs(open_text_log(tmp_path, rows)) for word in text.split()}
    assert {"Explain", "the", "lease", "merger"} < words and not words & {"walrus", "hotel", "fraud"}
    rows = [row | {"client": "7"} for row in create_rows(400)]
    assert "hotel" in " ".join(list_inputs(open_text_log(tmp_path, rows)))


def test_glossary_words_stay_however_few_matters_use_them(tmp_path):
    log = open_text_log(tmp_path, create_rows(400) + create_rows(99, 1, "evicting subsidiaries arson", matter="7"))
    assert filter_text(log, "evicting subsidiaries after arson or deportations") == (
        "evicting subsidiaries after or deportations"
    )


def test_log_of_one_matter_admits_no_further_word(tmp_path):
    rows = create_rows(400, 1, "walrus", matter="7")
    summarize_text_log(tmp_path, create_rows(400) + rows)
    assert filter_text(open_firm_log(tmp_path, rows), "the walrus lease") == "the lease"


def test_cached_counts_give_the_same_list_and_spare_the_unchanged_files(tmp_path, monkeypatch):
    (directory := tmp_path / "log").mkdir()
    store, counted_texts, add_texts = LedgerStore(tmp_path / "state"), [], WordCounts.add_texts
    monkeypatch.setattr(word_counts, "_MIN_SAVED_TEXT_COUNT", 20)
    monkeypatch.setattr(WordCounts, "add_texts", lambda *args: (counted_texts.extend(args[1].texts), add_texts(*args)))

    def count_read_texts(name, rows):
        write_json_lines(directory / name, rows)
        counted_texts.clear()
        log = open_source(directory, None, store)
        fedrouter.summarize_log(log, firm_id="f", models=["a"], state_directory=store.directory, embedder="default")
        text_count, fresh_log = len(counted_texts), open_log(directory, erased_set=log.erased_set)
        fresh_log.set_default_embedder(resolve_embedder("default"))
        np.testing.assert_equal(log.word_list[1:], fresh_log.word_list[1:])
        return text_count

    assert count_read_texts("0.jsonl", create_rows(400) + create_rows(30, 9, "walrus", matter="7")) == 430
    assert [count_read_texts(f"{index}.jsonl", create_rows(20, index, "walrus")) for index in (1, 2, 3)] == [20, 20, 20]
    assert [count_read_texts("3.jsonl", create_rows(20, 3, "walrus") + create_rows(size, 5)) for size in (5, 9)] == [
        5,
        9,
    ]
    assert [count_read_texts("3.jsonl", create_rows(30, seed, "walrus")) for seed in (4, 3)] == [500, 30]
    for cache_path in store.directory.glob("log-cache/word-counts*"):
        cache_path.write_bytes(cache_path.read_bytes()[:-8] + bytes(8 * [255]))
    assert count_read_texts("3.jsonl", create_rows(32, 3, "walrus")) == 502
    erase_rows(store.directory, {"matter": ["7"]})
    assert not list(store.directory.glob("log-cache/*"))
    assert count_read_texts("3.jsonl", create_rows(34, 3, "walrus")) == 474


def test_list_takes_parties_from_feedback(tmp_path):
    summarize_text_log(tmp_path, create_rows(400))
    (feedback := tmp_path / "feedback").mkdir()
    row = {"query_id": "q", "model": "a", "quality": 1, "cost": 1, "timestamp": "2026-01-01T00:00:00Z"}
    row |= {"embedding_space": "s", "client": "Cargo LLC", "embedding": ""}
    write_json_lines(feedback / "2026-01-01.jsonl", [row])
    log = open_source(feedback, None, LedgerStore(tmp_path / "state"))
    log.set_default_embedder(resolve_embedder("default"))
    assert filter_text(log, "the cargo lease") == "the lease"


def test_cached_text_is_embedded_again_without_a_new_partys_word(tmp_path):
    path = write_json_lines(tmp_path / "log.jsonl", create_rows(400) + create_rows(30, 1, "target", client=None))
    with serve_embeddings() as server:
        settings = server.config.replace("filter_words = false", "filter_words = true")
        config, new_inputs = write_config(tmp_path, f'{settings}party_list = "register.csv"'), []
        for parties in "", "Target", "Target":
            (tmp_path / "register.csv").write_text(parties)
            log = open_log(path, config, cache_directory=tmp_path)
            list(log.read_batches(["a"], log.detect_embedding_space()))
            new_inputs.append((len(server.inputs), sum("target" in text for text in server.inputs)))
            server.inputs.clear()
    assert new_inputs == [(430, 30), (30, 0), (0, 0)]


def test_hosted_embedder_receives_no_word_of_a_matter(tmp_path):
    path = write_json_lines(tmp_path / "log.jsonl", create_rows(400) + create_rows(30, 1, "target", matter="7"))
    with serve_embeddings() as server:
        config = write_config(tmp_path, server.config.replace("filter_words = false", "filter_words = true"))
        fedrouter.summarize_log(path, firm_id="f", models=["a"], state_directory=tmp_path / "state", log_config=config)
    assert len(server.inputs) == 430 and not any("target" in text for text in server.inputs)


def test_log_in_another_language_keeps_its_ledger_until_the_allowlist_fits(tmp_path, caplog):
    cyrillic = str.maketrans(string.ascii_letters, "".join(map(chr, range(0x430, 0x430 + 26))) * 2)
    rows = [row | {"query": row["query"].translate(cyrillic)} for row in create_rows(400)]
    log = open_log(path := write_json_lines(tmp_path / "log.jsonl", rows))
    log.set_default_embedder(read_spec_fixture(1))
    options = {"firm_id": "f", "models": ["a"], "state_directory": tmp_path / "state"}
    old_summary = fedrouter.summarize_log(log, **options)
    with pytest.raises(LedgerError, match=r"only 0 of .* another allowlist"):
        fedrouter.summarize_log(path, embedder="default", **options)
    assert "100% of the log's texts lose most words" in caplog.text
    (allowlist := tmp_path / "words.txt").write_text(f"Explain the {TOPICS}".translate(cyrillic), "utf-8")
    spec = resolve_embedder("default", allowlist=allowlist)
    table = fedrouter.build_table([old_summary], ["a"]).data
    header = msgspec.structs.replace(table.header, embedder=spec, embedding_space=spec.embedding_space)
    new_summary = fedrouter.summarize_log(path, table=fedrouter.RoutingTable(replace(table, header=header)), **options)
    assert new_summary.embedding_space == spec.embedding_space
    assert new_summary.sizes.sum() > 0.9 * old_summary.sizes.sum()


@pytest.mark.parametrize("is_hosted", [False, True])
def test_unfiltered_ledger_moves_to_the_filter_by_default(tmp_path, is_hosted):
    path = write_json_lines(tmp_path / "log.jsonl", create_rows(400, suffix="Okafor"))
    options = {"firm_id": "f", "models": ["a"], "state_directory": tmp_path / "state"}
    with serve_embeddings() as server:
        log = open_log(
            path, write_config(tmp_path, server.config) if is_hosted else None, cache_directory=tmp_path / "state"
        )
        log.set_default_embedder(read_spec_fixture(1))
        old_summary = fedrouter.summarize_log(log, **options)
        table = fedrouter.build_table([old_summary], ["a"]).data
        table = replace(table, header=msgspec.structs.replace(table.header, embedder=log.embedder_spec))
        options["log_config"] = write_config(tmp_path, server.config.replace("false", "true")) if is_hosted else None
        server.inputs.clear()
        new_summary = fedrouter.summarize_log(path, table=fedrouter.RoutingTable(table), **options)
    assert adds_default_allowlist(old_summary.embedding_space, new_summary.embedding_space)
    assert new_summary.counts.tolist() == old_summary.counts.tolist()
    assert len(server.inputs) == 400 * is_hosted and not any("Okafor" in text for text in server.inputs)


def test_rows_that_were_absent_at_the_upgrade_are_not_released_again(tmp_path):
    rows, archive = create_rows(400), create_rows(300, 1, "Okafor")
    log = open_log(write_json_lines(tmp_path / "log.jsonl", rows + archive))
    log.set_default_embedder(read_spec_fixture(1))
    fedrouter.summarize_log(log, firm_id="f", models=["a"], state_directory=tmp_path / "state")
    with (store := LedgerStore(tmp_path / "state")).update_ledger() as ledger:
        ledger.text_digests.count = 0  # Earlier releases recorded none.
    query_count = summarize_text_log(tmp_path, rows).sizes.sum()
    assert summarize_text_log(tmp_path, rows + archive).sizes.sum() == query_count
    assert store.load_ledger().queries.count == 700


def test_texts_that_differ_only_in_names_count_once_toward_a_centroid(tmp_path):
    names = ["".join(letters).capitalize() + "son" for letters in itertools.permutations("bdgkmp", 3)]
    rows = [row | {"query": f"Is {name} liable?"} for row, name in zip(create_rows(120), names, strict=True)]
    with pytest.raises(InvalidLogError, match="names and numbers do not count"):
        summarize_text_log(tmp_path, rows)
    summary = summarize_text_log(tmp_path, create_rows(400, 1) + rows)
    (vector,) = load_embedder(resolve_embedder("default")).embed_texts(["Is liable?"])
    assert (summary.centroids @ vector / np.linalg.norm(summary.centroids, axis=1)).max() < 0.99


@pytest.mark.parametrize("labels", [{"matter": "7"}, {"client": None}])
def test_matters_word_keeps_its_usual_rate_in_other_matters(tmp_path, labels):
    rows = create_rows(1000) + create_rows(200, 2, "hotel", matter="7") + create_rows(1000, 1, "hotel", **labels)
    rows[1000:] = rows[1000:] + create_rows(400, 3, "hotel", matter="7")
    has_word = np.array(["hotel" in text for text in list_inputs(open_text_log(tmp_path, rows))])
    had_word = np.array(["hotel" in row["query"] for row in rows[:1000]])
    # A few matters share the large one's bucket.
    assert has_word[:1000].sum() > 0.85 * had_word.sum()
    assert has_word.mean() == pytest.approx(had_word.mean(), rel=0.25)


@pytest.mark.parametrize("labels", [{"matter": "7"}, {"client": None}])
def test_firm_with_only_feedback_removes_a_matters_words(tmp_path, labels):
    summaries = []
    for suffix in "walrus arson", "falcon bribery":
        (directory := tmp_path / suffix).mkdir()
        rows = create_rows(400) + create_rows(99, 1, f"{suffix} for Okafor", **labels)
        summaries.append(summarize_text_log(directory, convert_to_feedback(rows)))
    np.testing.assert_array_equal(summaries[0].centroids, summaries[1].centroids)
    assert summaries[0].sizes.sum() > 450


@pytest.mark.parametrize("word", ["hotel", "merger", "patent"])
def test_common_word_keeps_its_rate_in_other_matters_and_half_of_it_in_its_partys_matter(tmp_path, word):
    rows = create_rows(1000) + create_rows(600, 1, f"for {word.title()}", matter="7")
    rows += create_rows(150, 2, f"for {word}", matter="7")
    has_word = np.array([word in text.lower() for text in list_inputs(open_text_log(tmp_path, rows))])
    usual_rate = np.mean([word in row["query"] for row in rows[:1000]])
    assert [has_word[:1000].mean(), has_word[1000:].mean()] == pytest.approx([usual_rate, usual_rate / 2], rel=0.25)


@pytest.mark.parametrize("labels", [{"matter": "7"}, {"client": None}])
@pytest.mark.parametrize("convert_rows", [list, convert_to_feedback])
def test_party_that_is_named_after_a_term_is_removed_also_where_it_opens_a_sentence(tmp_path, convert_rows, labels):
    suffixes = "for Landlord and Okafor", "for Okafor. Landlord objects"
    rows = [row for seed, suffix in enumerate(suffixes, 1) for row in create_rows(100, seed, suffix, **labels)]
    texts = list_inputs(open_text_log(tmp_path, convert_rows(create_rows(400, 0, "for the landlord") + rows)))
    assert all(text.startswith("Explain") and "Landlord" not in text for text in texts)
    assert all("landlord" in text for text in texts[:400])


@pytest.mark.parametrize(("suffix", "matter"), [("for target", "Target v. Roe"), ("for Target and target", "7")])
def test_partys_word_stays_in_other_matters_that_use_it_so_that_its_absence_is_no_hint(tmp_path, suffix, matter):
    rows = create_scattered_rows("target") + create_rows(400) + create_rows(300, 2, suffix, matter=matter)
    has_word = np.array(["target" in text for text in list_inputs(open_text_log(tmp_path, rows))])
    assert has_word[:30].mean() > 0.5 and has_word[430:].mean() == pytest.approx(30 / 430, abs=0.05)


def test_opponent_that_many_matters_have_in_their_labels_is_removed_everywhere(tmp_path):
    rows = [row | {"matter": f"Target v. {row['client']}"} for row in create_scattered_rows("target")]
    assert open_text_log(tmp_path, create_rows(400) + rows).word_list.uses["target"].removal_reason.value == "party"


def test_term_that_many_matters_capitalize_stays(tmp_path):
    assert all("Landlord" in text for text in list_inputs(open_text_log(tmp_path, create_rows(400, 0, "of Landlord"))))


@pytest.mark.parametrize("convert_rows", [list, convert_to_feedback])
def test_unlabeled_matter_is_found_by_one_name_among_changing_ones(tmp_path, convert_rows):
    rows = create_rows(400) + [
        row | {"query": f"{row['query']} walrus of okafor, Aa{index} or Bb{index} and Cc{index}"}
        for index, row in enumerate(create_rows(200, 1, client=None))
    ]
    text = " ".join(list_inputs(open_text_log(tmp_path, convert_rows(rows))))
    assert "hotel" in text and "walrus" not in text


def test_feedback_on_texts_is_refused_without_an_embedder(tmp_path):
    path, space = write_json_lines(tmp_path / "log.jsonl", convert_to_feedback(create_rows(99))), DEFAULT_SPACE
    with pytest.raises(InvalidLogError, match=r"copy the gateway's \[embedder\] table"):
        fedrouter.summarize_log(path, firm_id="f", models=["a"], embedding_space=space, state_directory=tmp_path / "s")


def test_feedback_without_an_excerpt_is_blended_but_not_uploaded(tmp_path, caplog):
    rows = convert_to_feedback(create_rows(400) + create_rows(99, 1, "arson", matter="7"))
    summary = summarize_text_log(tmp_path, rows[:400] + [row | {"excerpt": None} for row in rows[400:]])
    assert summary.sizes.sum() <= 400 and "pass the whole ID" in caplog.text
    table = fedrouter.build_table([summary], ["a"])
    assert len(fedrouter.create_blend(tmp_path / "log.jsonl", table, embedder="default").quality) == 499


def test_erasure_finds_an_unlabeled_record_that_was_routed_under_another_word_list(tmp_path):
    rows = create_rows(30, 1, "target bribery", matter="7")
    summarize_text_log(tmp_path, create_rows(400) + rows)
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    log = open_source(tmp_path / "log.jsonl", None, store := LedgerStore(tmp_path / "state"))
    queries = ErasedQueries(store.load_ledger(), log.erased_set)
    texts = [rows[0]["query"], rows[0]["query"].replace("bribery", "walrus")]
    digests = np.array(list(map(compute_text_digest, texts)), np.uint64)
    vectors = load_embedder(resolve_embedder("default")).embed_texts(texts)
    assert queries.match_records(vectors, digests).tolist() == [True, False]
    assert not queries.match_records(vectors, 0 * digests).any()


def test_rows_that_were_absent_at_a_hosted_embedders_upgrade_are_not_released_again(tmp_path):
    def summarize_rows(rows, config_text):
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config_text)}
        path = write_json_lines(tmp_path / "log.jsonl", rows)
        return fedrouter.summarize_log(path, firm_id="f", models=["a"], **options).sizes.sum()

    rows = [row | {"timestamp": "2026-01-01"} for row in create_rows(400) + create_rows(300, 1, "Okafor")]
    rows, archive = rows[:400], rows[400:]
    with serve_embeddings() as server:
        summarize_rows(rows + archive, server.config)
        with LedgerStore(tmp_path / "state").update_ledger() as ledger:
            ledger.text_digests.count = 0
        config_text = server.config.replace("false", "true")
        query_count = summarize_rows(rows, config_text)
        # Rows with their old values or times would be held as suspected duplicates.
        pairs = zip(create_rows(300, 2), archive, strict=True)
        repeats = [row | {"query": old_row["query"], "timestamp": "2026-02-01"} for row, old_row in pairs]
        assert summarize_rows(rows + repeats, config_text) == query_count
    assert LedgerStore(tmp_path / "state").load_ledger().queries.count == 700


def test_ledger_of_one_client_moves_into_the_filter_once_its_rows_have_matters(tmp_path):
    generator, words = (
        random.Random(0),
        ["garden", "river", "window", "bottle", "ladder", "candle", "pillow", "rabbit", "engine", "island"],
    )
    texts = (f"Explain the {' '.join(generator.sample(words, 5))}" for _ in range(400))
    rows = [row | {"query": text} for row, text in zip(create_rows(400, client="Acme"), texts, strict=True)]
    log = open_log(write_json_lines(tmp_path / "log.jsonl", rows))
    log.set_default_embedder(read_spec_fixture(1))
    old_summary = fedrouter.summarize_log(log, firm_id="f", models=["a"], state_directory=tmp_path / "state")
    with pytest.raises(LedgerError, match="add each row's matter"):
        summarize_text_log(tmp_path, rows)
    summary = summarize_text_log(tmp_path, [row | {"matter": f"M{index // 10}"} for index, row in enumerate(rows)])
    assert summary.sizes.tolist() == old_summary.sizes.tolist()


def erase_before_the_filter(tmp_path, suffix):
    """Return the remaining rows, the erased ones, and the number of queries in a summary of the former."""
    # Undated rows would be held as suspected duplicates.
    rows = [row | {"timestamp": "2026-01-01"} for row in create_rows(400) + create_rows(100, 1, suffix, matter="7")]
    rows, erased_rows = rows[:400], rows[400:]
    log = open_log(write_json_lines(tmp_path / "log.jsonl", rows + erased_rows))
    log.set_default_embedder(read_spec_fixture(1))
    fedrouter.summarize_log(log, firm_id="f", models=["a"], state_directory=tmp_path / "state")
    with LedgerStore(tmp_path / "state").update_ledger() as ledger:
        ledger.text_digests.count = 0  # Earlier releases recorded none, neither in the ledger nor in an erasure.
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    return rows, erased_rows, summarize_text_log(tmp_path, rows).sizes.sum()


@pytest.mark.parametrize("suffix", ["for arson", "for Okafor and Ivanov"])
def test_text_that_was_erased_before_the_filter_is_withheld_from_later_feedback(tmp_path, suffix):
    rows, erased_rows, query_count = erase_before_the_filter(tmp_path, suffix)
    pairs = zip(create_rows(100, 2, client=None), erased_rows, strict=True)
    repeats = [row | {"query": old_row["query"], "timestamp": "2026-02-01"} for row, old_row in pairs]
    assert summarize_text_log(tmp_path, rows + convert_to_feedback(repeats)).sizes.sum() == query_count
    assert LedgerStore(tmp_path / "state").load_ledger().waiting_queries.count < 100


def test_only_unlabeled_excerpts_are_held_for_such_a_text_and_only_until_the_firm_answers(tmp_path):
    def add_feedback(seed, suffix, **labels):
        new_rows = [row | {"timestamp": f"2026-02-0{seed}"} for row in create_rows(10, seed, suffix, **labels)]
        rows.extend(convert_to_feedback(new_rows))
        summarize_text_log(tmp_path, rows)
        return [(hold.cause, hold.evaluation_count) for hold in store.load_header().holds if hold.resolution is None]

    rows, store = erase_before_the_filter(tmp_path, "for Okafor and Ivanov")[0], LedgerStore(tmp_path / "state")
    assert add_feedback(3, "for Nakamura") == add_feedback(4, "", client=None) == []
    assert add_feedback(5, "for Nakamura", client=None) == [("erased_text", 10)]
    with store.update_ledger() as ledger:
        resolve_hold(ledger, ledger.header.holds[0].hold_id, "new")
    assert add_feedback(6, "for Nakamura", client=None) == []
    assert not store.load_ledger().queries.values["withhold_reasons"][500:].any()


def create_german_rows(separator):
    """Return texts that keep three common words each, and then one English query."""
    word_sets = itertools.combinations(["die", "was", "in", "an", "so", "hat", "war", "will"], 3)
    texts = [f"Kündigung {separator.join(words)} Mietvertrag" for words in word_sets][:38]
    texts.append("Did the director conceal bribery payments from the auditors?")
    return [row | {"query": text} for row, text in zip(create_rows(39, client=None), texts, strict=True)]


@pytest.mark.parametrize("convert_rows", [list, convert_to_feedback])
@pytest.mark.parametrize("separator", [" Vermieter ", " Vermieter schriftlich "])
def test_texts_that_keep_few_words_do_not_fill_the_floor_for_one_query(tmp_path, convert_rows, separator, caplog):
    with pytest.raises(InvalidLogError, match="nothing to release"):
        summarize_text_log(tmp_path, convert_rows(create_german_rows(separator)))
    assert "97% of the log's texts lose most words" in caplog.text


def test_texts_that_keep_few_words_fill_no_floor_in_a_mostly_english_log(tmp_path):
    summarize_text_log(tmp_path, create_rows(400) + create_german_rows(" Vermieter "))
    groups = LedgerStore(tmp_path / "state").load_ledger().queries.values["group"]
    english_counts = np.bincount(groups[[*range(400), -1]] + 2, minlength=groups.max() + 3)[2:]
    assert len(english_counts) > 10 and english_counts.min() >= 19


def test_text_that_keeps_no_word_is_unfamiliar(tmp_path):
    world = LegalWorld(0, 3, max_row_count=2000)
    summaries = [
        fedrouter.summarize_log(
            firm.write_log(tmp_path / firm.firm_id),
            firm_id=firm.firm_id,
            models=world.model_specs,
            state_directory=tmp_path / f"{firm.firm_id}-state",
            embedder="default",
        )
        for firm in map(world.get_firm, range(world.firm_count))
    ]
    (vector,) = load_embedder(resolve_embedder("default")).embed_texts(["Договор аренды."])
    assert fedrouter.build_table(summaries, world.model_specs).route(vector).is_unfamiliar


def test_rare_word_is_still_removed_after_a_rotation_leaves_few_texts(tmp_path):
    rows = convert_to_feedback(create_rows(100, 2) + create_rows(5, 1, "walrus", client=None))
    summarize_text_log(tmp_path, create_rows(400) + rows)
    assert filter_text(open_firm_log(tmp_path, create_rows(400) + rows), "the walrus lease") == "the lease"
    assert filter_text(open_firm_log(tmp_path, rows), "the walrus lease") == "the lease"
    # A pass over the small log does not end the rule.
    summarize_text_log(tmp_path, rows)
    assert filter_text(open_firm_log(tmp_path, rows), "the walrus lease") == "the lease"


def test_word_that_was_common_before_a_rotation_stays_until_an_erasure(tmp_path):
    rows = create_rows(100, 2) + create_rows(2, 3, "walrus", client=None)
    summarize_text_log(tmp_path, create_rows(400) + create_scattered_rows("walrus") + rows)
    assert filter_text(open_firm_log(tmp_path, rows), "the walrus lease") == "the walrus lease"
    erase_rows(tmp_path / "state", {"client": ["C1-0"]})
    assert filter_text(open_firm_log(tmp_path, rows), "the walrus lease") == "the lease"


def test_feedback_on_texts_keeps_its_sums_at_a_change_of_the_embedder(tmp_path):
    path = write_json_lines(tmp_path / "log.jsonl", convert_to_feedback(create_rows(400)))
    first, second = (
        fedrouter.summarize_log(path, firm_id="f", models=["a"], state_directory=tmp_path / "state", embedder=embedder)
        for embedder in ("default", str(get_test_model_directory()))
    )
    assert first.embedding_space != second.embedding_space
    assert second.counts.sum() == first.counts.sum() > 350
    assert second.quality_sums.sum() == pytest.approx(first.quality_sums.sum())

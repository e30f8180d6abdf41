import itertools
import random
import string
from dataclasses import replace

import msgspec
import numpy as np
import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.evaluation.blend_sample import create_word_blend
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.client.vocabulary.word_counts import RemovalReason
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.errors import InvalidInputError, InvalidLogError, LedgerError
from fedrouter.formats.embedder import adds_default_allowlist
from fedrouter.policy.table.blend import Blend
from fedrouter.simulation.legal import LegalWorld
from tests.support.embedder import read_spec_fixture
from tests.support.logs import serve_embeddings, write_config, write_json_lines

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
    assert log.firm_embedder.word_filter.filter_text("Explain the lease of target") == expected_text


def test_unseen_word_is_removed_unless_it_is_a_term_or_the_log_is_tiny(tmp_path):
    text = "does estoppel bar the lease of falcon"
    word_filter = open_text_log(tmp_path, create_rows(400)).firm_embedder.word_filter
    assert word_filter.filter_text(text) == "does estoppel the lease of "
    assert open_text_log(tmp_path, create_rows(8, client=None)).word_list.mask == b""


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


def test_new_rows_have_the_vectors_that_the_nodes_gave_them(tmp_path):
    rows, public_embedder = create_rows(400), load_embedder(resolve_embedder("default"))
    summarize_text_log(tmp_path, rows)
    blend = create_word_blend(open_firm_log(tmp_path, rows), ["a"], space := public_embedder.embedding_space)
    node_embedder = public_embedder.apply_word_mask(Blend.from_bytes(blend.to_bytes()).header.word_mask)
    new_rows = create_scattered_rows("target")
    ((_, batch),) = (log := open_firm_log(tmp_path, rows + new_rows)).read_segments(["a"], space, None)
    assert log.word_list.uses["target"].removal_reason is None
    np.testing.assert_array_equal(batch.embeddings[400:], node_embedder.embed_texts([row["query"] for row in new_rows]))


def test_log_of_one_matter_admits_no_further_word(tmp_path):
    rows = create_rows(400, 1, "walrus", matter="7")
    summarize_text_log(tmp_path, create_rows(400) + rows)
    assert open_firm_log(tmp_path, rows).firm_embedder.word_filter.filter_text("the walrus lease") == "the lease"


def test_list_outlives_the_texts_and_takes_parties_from_feedback(tmp_path):
    summarize_text_log(tmp_path, create_rows(400))
    (feedback := tmp_path / "feedback").mkdir()
    row = {"query_id": "q", "model": "a", "quality": 1, "cost": 1, "timestamp": "2026-01-01T00:00:00Z"}
    row |= {"embedding_space": "s", "client": "Cargo LLC", "embedding": ""}
    write_json_lines(feedback / "2026-01-01.jsonl", [row])
    log = open_source(feedback, None, LedgerStore(tmp_path / "state"))
    log.set_default_embedder(resolve_embedder("default"))
    embedder = log.embedder.apply_word_mask(log.word_list.mask)
    assert embedder.word_filter.filter_text("the walrus cargo lease") == "the lease"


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
    assert "allowlist keeps only 0%" in caplog.text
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the list applies to all of a firm's texts")
def test_matters_word_keeps_its_usual_rate_in_other_matters(tmp_path):
    rows = create_rows(400) + create_rows(1000, 1, "hotel", matter="7")
    assert "hotel" in open_text_log(tmp_path, rows).firm_embedder.word_filter.filter_text("Explain the hotel")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: feedback holds no text to count")
def test_firm_with_only_feedback_removes_a_matters_words(tmp_path):
    embedder = load_embedder(resolve_embedder("default"))
    rows = create_rows(400) + create_rows(99, 1, "arson", matter="7")
    for row, vector in zip(rows, embedder.embed_texts([row.pop("query") for row in rows]), strict=True):
        row |= {"embedding": vector.tolist(), "embedding_space": embedder.embedding_space.name}
    assert "arson" not in open_text_log(tmp_path, rows).firm_embedder.word_filter.filter_text("Explain the arson")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a node's record has no digest of its text")
def test_erasure_finds_an_unlabeled_record_that_was_routed_under_another_word_list(tmp_path):
    rows = create_rows(30, 1, "target bribery", matter="7")
    summarize_text_log(tmp_path, create_rows(400) + rows)
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    log = open_source(tmp_path / "log.jsonl", None, store := LedgerStore(tmp_path / "state"))
    queries = ErasedQueries(store.load_ledger(), log.erased_set)
    if not queries.select_texts([rows[0]["query"]]):
        pytest.fail("the ledger does not know the matter")
    assert queries.match_embeddings(load_embedder(resolve_embedder("default")).embed_texts([rows[0]["query"]])).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: only a static embedder is run unfiltered")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: feedback has only the filtered vector")
def test_text_that_was_erased_before_the_filter_is_withheld_from_later_feedback(tmp_path):
    rows, erased_rows = create_rows(400), create_rows(100, 1, "for Okafor and Ivanov", matter="7")
    log = open_log(write_json_lines(tmp_path / "log.jsonl", rows + erased_rows))
    log.set_default_embedder(read_spec_fixture(1))
    fedrouter.summarize_log(log, firm_id="f", models=["a"], state_directory=tmp_path / "state")
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    summarize_text_log(tmp_path, rows)
    log = open_firm_log(tmp_path, rows)
    queries = ErasedQueries(LedgerStore(tmp_path / "state").load_ledger(), log.erased_set)
    assert queries.match_embeddings(log.firm_embedder.embed_texts([row["query"] for row in erased_rows])).all()


def create_german_rows(separator):
    """Return texts that keep three common words each, and then one English query."""
    word_sets = itertools.combinations(["die", "was", "in", "an", "so", "hat", "war", "will"], 3)
    texts = [f"Kündigung {separator.join(words)} Mietvertrag" for words in word_sets][:38]
    texts.append("Did the director conceal bribery payments from the auditors?")
    return [row | {"query": text} for row, text in zip(create_rows(39, client=None), texts, strict=True)]


def test_log_whose_words_are_mostly_removed_is_refused(tmp_path):
    with pytest.raises(InvalidLogError, match=r"keeps 3\d% of its words"):
        summarize_text_log(tmp_path, create_german_rows(" Vermieter schriftlich "))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a few kept words make a query")
def test_texts_that_keep_few_words_do_not_fill_the_floor_for_one_query(tmp_path):
    rows = create_german_rows(" Vermieter ")
    summarize_text_log(tmp_path, rows)
    assert LedgerStore(tmp_path / "state").load_ledger().queries.values["group"][-1] < 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a decision sees only the vector")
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

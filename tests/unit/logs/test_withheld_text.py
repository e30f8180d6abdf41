"""The text of an excluded or erased row reaches no hosted embedder, however the log is written."""

import csv
import json
from decimal import Decimal
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.migration import upgrade_ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.embedders.cache import read_cached_embeddings, read_cached_texts
from fedrouter.errors import InvalidLogError, LedgerError
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import hash_identifier, parse_labels, split_label
from tests.support.embedder import get_test_spec
from tests.support.logs import MODELS, create_frame, create_question, serve_embeddings, write_config, write_json_lines
from tests.unit.client.test_space_change import create_table

# The name filter keeps these words, so their absence shows that the text was withheld.
MARKER = "Confidential estoppel memorandum"
EXCLUSION = '[exclude]\nclients = ["Müller GmbH"]\n'
ROW = {"query": "A question", "model": "a", "quality": 0.5, "cost": 0.01, "client": "Beta"}
EXCLUDED_ROW = ROW | {"query": MARKER, "client": "Müller GmbH"}


@pytest.fixture
def server():
    with serve_embeddings() as server:
        server.config = f'[embedder]\nmodel = "mock"\ndimension = 12\nbase_url = "{server.url}"\n'
        yield server


def read_texts(server, path, config):
    """Return the row count of each problem."""
    log = open_log(path, write_config(path.parent, server.config + config), cache_directory=path.parent / "cache")
    list(log.read_batches(MODELS, log.detect_embedding_space()))
    return {summary.code: summary.row_count for summary in log.report.problems.values()}


@pytest.mark.parametrize("name", ["log.jsonl", "log.csv"])
def test_log_without_the_label_column_is_refused_before_any_text_is_sent(tmp_path, server, name):
    frame, path = pd.DataFrame([EXCLUDED_ROW]).rename(columns={"client": "customer"}), tmp_path / name
    path.write_text(frame.to_csv() if name.endswith("csv") else frame.to_json(orient="records", lines=True))
    with pytest.raises(InvalidLogError, match="has no column 'client'"):
        read_texts(server, path, EXCLUSION + 'unlabeled_rows = "keep"')
    assert server.inputs == []


@pytest.mark.parametrize(
    "label",
    [
        {"id": 7, "name": "Müller GmbH"},
        [{"id": 8, "name": "Beta"}, {"id": 7, "name": "Müller GmbH"}],
        {"display": "Müller GmbH"},
        {"id": 7, "billing": {"company": "Müller GmbH"}},
        json.dumps({"name": "Müller GmbH"}),
        repr({"id": 7, "name": "Müller GmbH", "parent": None}),
        {"Müller GmbH": 0.5, "Gamma": 0.5},
        "[{'id': 7, 'name': 'Müller GmbH'} {'id': 8, 'name': 'Gamma'}]",
        "[np.str_('Gamma'), np.str_('Müller GmbH')]",
        "{'name': 'Müller GmbH', 'opened': datetime.date(2024, 1, 2), 'rate': Decimal('1.5')}",
        "[('Müller GmbH', 7), ('Gamma', 8)]",
        "[Gamma; Müller GmbH]",
        "[Closed] - Müller GmbH",
        '[Closed] "Müller GmbH"',
        "[Closed] [Client's hold] Müller GmbH",
        "{id: 7, name: 'Müller GmbH'}",
        "{id: 7, name: Müller GmbH}",
        '{"name"=>"Müller GmbH"}',
        "[Row(id=7, name='Müller GmbH')]",
        "[u'Müller GmbH', u'Beta']",
        '["Müller GmbH"]; Beta',
        '["Müller GmbH", "Beta", "Gam',
        {"Müller GmbH": 0.5, "Grand Casino": 0.5},
        {"Müller GmbH": {"id": 7}},
    ],
)
def test_exclusion_finds_a_label_inside_an_object(tmp_path, server, label):
    assert "Müller GmbH" in split_label(label if isinstance(label, str) else json.dumps(label))
    path = write_json_lines(tmp_path / "log.jsonl", [ROW, EXCLUDED_ROW | {"client": label}])
    assert (read_texts(server, path, EXCLUSION), server.inputs) == ({"excluded": 1}, [ROW["query"]])


@pytest.mark.parametrize(("label", "expected_count"), [("Acme", 1), ("7", 1), ("name", 0), ("9", 0)])
def test_erasure_uses_the_id_and_the_name_of_an_object(tmp_path, server, label, expected_count):
    rows = [ROW | {"query": create_question(index)} for index in range(50)]
    rows[0]["client"] = {"id": 7, "company": "Acme", "seats": 9}
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), firm_id="f", models=MODELS, **options)
    assert erase_rows(tmp_path / "state", {"client": [label]}).query_count == expected_count


@pytest.mark.parametrize(
    "label",
    [
        {"id": 8, "name": "Beta", "parent_id": 7},
        {"id": 8, "name": "Beta", "counterparty": "Acme", "ownerId": "7"},
        {"parent": {"id": 7, "name": "Acme"}, "id": 8, "displayName": "Beta"},
        {"affiliates": [{"id": 7, "name": "Acme"}], "client_number": 8, "company": "Beta"},
        {"id": 8, "firma": "Beta", "parent": "Acme", "matter_id": 7},
        {"id": 8, "firma": "Beta", "contact": {"id": 7, "name": "Acme"}},
        {"crm_id": 8, "name": "Beta", "parent_id": 7},
        {"id": 8, "attributes": {"name": "Beta", "parent_name": "Acme"}},
        {"data": {"id": 8, "name": "Beta", "counterparty": "Acme"}},
        [{"id": 8, "name": "Gamma", "parent_id": 7}, {"firma": "Beta"}],
        [{"id": 8, "name": "Gamma", "parent_id": 7}, "Beta"],
        "[Row(parent=Row(id=7, name='Acme'), id=8, name='Beta')]",
        "{parent: {id: 7, name: Acme}, id: 8, name: Beta}",
    ],
    ids=str,
)
def test_erasure_spares_an_object_that_only_refers_to_the_erased_client(tmp_path, server, label):
    rows = [ROW | {"query": create_question(index), "client": "Other" if index else label} for index in range(50)]
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), firm_id="f", models=MODELS, **options)
    node_hashes = parse_labels(label if isinstance(label, str) else json.dumps(label), None).list_digests("client")
    for name, is_own_label in (("Acme", False), ("7", False), ("parent", False), ("Beta", True), ("8", True)):
        assert erase_rows(tmp_path / "state", {"client": [name]}, dry_run=True).query_count == is_own_label, name
        assert (hash_identifier("client", name) in node_hashes) == is_own_label, name


@pytest.mark.parametrize("key", ["Name", "displayName", "company", "firma"])
def test_exclusion_finds_the_name_of_an_object_in_metadata(tmp_path, server, key):
    row = {"messages": MARKER, "model": "a", "quality": 1, "spend": 1, "call_type": "completion"}
    path = write_json_lines(tmp_path / "log.jsonl", [row | {"metadata": {"client": {"id": 7, key: "Müller GmbH"}}}])
    config = f'preset = "litellm"\ncolumns.quality = "quality"\n{server.config}{EXCLUSION}'
    log = open_log(path, write_config(tmp_path, config), cache_directory=tmp_path / "cache")
    assert (list(log.read_batches(MODELS, log.detect_embedding_space())), server.inputs) == ([], [])
    assert [summary.code for summary in log.report.problems.values()] == ["excluded"]


@pytest.mark.parametrize("line_break", ["\n", "\r\n"])
@pytest.mark.parametrize("last_query", ['What does "as is" mean?', "A question"])
def test_unclosed_quote_does_not_merge_rows(tmp_path, server, line_break, last_query):
    rows = [ROW, ROW | {"query": '"The tenant shall'}, EXCLUDED_ROW, ROW | {"query": last_query}]
    lines = ['A title with a "quote', "\t".join(ROW), *("\t".join(map(str, row.values())) for row in rows), ""]
    (path := tmp_path / "log.tsv").write_bytes(line_break.join(lines).encode())
    with pytest.raises(InvalidLogError, match=r"log\.tsv:4: a cell starts with a quote"):
        read_texts(server, path, EXCLUSION)
    assert MARKER not in "".join(server.inputs)


def test_quotes_within_one_line_and_quoted_line_breaks_are_read(tmp_path, server):
    queries = ['"As is" means what?', 'A 0" pipe', '"Some\n""lines"""']
    (path := tmp_path / "log.tsv").write_text("\t".join(ROW) + "\n" + "".join(f"{q}\ta\t1\t1\tB\n" for q in queries))
    assert read_texts(server, path, "") == {}
    assert server.inputs == ["As is means what?", 'A 0" pipe', 'Some\n"lines"']


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_row_that_is_cut_at_any_byte_is_not_used(tmp_path, server, quoting):
    content = pd.DataFrame([ROW, EXCLUDED_ROW | {"client": "Acme Corp"}]).to_csv(index=False, quoting=quoting)
    path, config = tmp_path / "log.csv", '[exclude]\nclients = ["Acme Corp"]\nunlabeled_rows = "keep"'
    for length in range(content.index(MARKER) + 1, len(content)):
        path.write_text(content[:length])
        assert read_texts(server, path, config) in ({"incomplete_line": 1}, {"excluded": 1})
    assert server.inputs == [ROW["query"]]


def test_erased_text_is_not_embedded_again_for_another_row(tmp_path, server):
    rows = [
        ROW | {"query": create_question(index), "model": model, "query_id": f"{index}-{model}"}
        for index in range(50)
        for model in "ab"
    ]
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    write_json_lines(tmp_path / "logs/2.jsonl", rows)
    fedrouter.summarize_log(tmp_path / "logs", firm_id="f", models=MODELS, **options)
    erase_rows(tmp_path / "state", {"query_id": ["5-b"]})
    server.inputs.clear()
    write_json_lines(tmp_path / "logs/1.jsonl", [ROW | {"query": create_question(5)}, ROW])
    fedrouter.summarize_log(tmp_path / "logs", firm_id="f", models=MODELS, **options)
    assert server.inputs == [ROW["query"]]


def test_erased_text_stays_withheld_after_its_row_has_left_the_log(tmp_path, server):
    rows = [ROW | {"query": create_question(index), "query_id": f"q{index}"} for index in range(100)]
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    path = write_json_lines(tmp_path / "log.jsonl", rows)
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, **options)
    erase_rows(tmp_path / "state", {"query_id": ["q0"]})
    server.inputs.clear()
    write_json_lines(path, [*rows[1:], rows[0] | {"query_id": "retry"}, ROW])
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, **options)
    assert server.inputs == [ROW["query"]]
    log = open_source(path, options["log_config"], LedgerStore(tmp_path / "state"))
    texts = [query.text for query in log.read_queries(MODELS, log.detect_embedding_space())]
    assert texts == [row["query"] for row in (*rows[1:], ROW)]


def test_text_that_is_labeled_after_the_erasure_stays_withheld_without_its_row(tmp_path, server):
    def summarize_rows(*first_rows):
        path = write_json_lines(tmp_path / "log.jsonl", [*first_rows, *rows])
        fedrouter.summarize_log(path, firm_id="f", models=MODELS, **options)

    rows = [ROW | {"query": create_question(index)} for index in range(100)]
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    summarize_rows()
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    for client in ("Acme", None):
        summarize_rows(ROW | {"query": MARKER, "client": client})
    assert MARKER not in server.inputs


def test_text_erased_under_a_static_embedder_is_not_sent_to_a_later_hosted_one(tmp_path, server):
    rows, store = [ROW | {"query": create_question(index)} for index in range(100)], LedgerStore(tmp_path / "state")
    log = open_source(path := write_json_lines(tmp_path / "log.jsonl", [*rows, EXCLUDED_ROW]), None, store)
    log.set_default_embedder(get_test_spec())
    fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=store.directory)
    erase_rows(store.directory, {"client": [EXCLUDED_ROW["client"]]})
    write_json_lines(path, [*rows, EXCLUDED_ROW | {"client": None}])
    log = open_source(path, write_config(tmp_path, server.config), store)
    list(log.read_batches(MODELS, log.detect_embedding_space()))
    assert set(server.inputs) == {row["query"] for row in rows}


def test_similar_texts_of_other_clients_stay_after_a_change_to_a_hosted_embedder(tmp_path, server):
    template, store = " ".join(map(str, range(150))), LedgerStore(tmp_path / "state")
    texts = [f"{template} {200 + index}" for index in range(20)]
    rows = [ROW | {"query": text, "client": ("Acme", "Beta")[index % 2]} for index, text in enumerate(texts)]
    rows += [ROW | {"query": create_question(index)} for index in range(100)]
    log = open_source(path := write_json_lines(tmp_path / "log.jsonl", rows), None, store)
    log.set_default_embedder(get_test_spec())
    fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=store.directory)
    erase_rows(store.directory, {"client": ["Acme"]})
    log = open_source(path, write_config(tmp_path, server.config + "filter_words = false"), store)
    list(log.read_segments(MODELS, log.detect_embedding_space(), None))
    assert set(server.inputs) == {row["query"] for row in rows if row["client"] == "Beta"}
    assert log.report.describe_problems() == "erased=10"


def test_text_erased_under_a_hosted_embedder_is_no_query_under_a_later_static_one(tmp_path, server):
    rows, store = [ROW | {"query": create_question(index)} for index in range(100)], LedgerStore(tmp_path / "state")
    path, config = (
        write_json_lines(tmp_path / "log.jsonl", [*rows, EXCLUDED_ROW]),
        write_config(tmp_path, server.config),
    )
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=store.directory, log_config=config)
    erase_rows(store.directory, {"client": [EXCLUDED_ROW["client"]]})
    log = open_source(write_json_lines(path, [ROW, EXCLUDED_ROW | {"client": None}]), None, store)
    log.set_default_embedder(get_test_spec())
    assert [query.text for query in log.read_queries(MODELS, log.detect_embedding_space())] == [ROW["query"]]


@pytest.mark.parametrize("lacks_decision_hashes", [False, True])
def test_uploaded_row_of_an_erased_decision_is_read_by_no_later_command(tmp_path, server, lacks_decision_hashes):
    rows = [ROW | {"query": create_question(index), "query_id": f"q{index}", "client": None} for index in range(100)]
    path, config = write_json_lines(tmp_path / "log.jsonl", rows), write_config(tmp_path, server.config)
    store, hashes = LedgerStore(tmp_path / "state"), [hash_identifier("query_id", "q0")]
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=store.directory, log_config=config)
    erase_rows(store.directory, {"client": ["Acme"]}, decision_hashes=hashes)
    if lacks_decision_hashes:  # As release 0.3.1 left the ledger.
        (ledger := store.load_ledger()).header.erasures = [create_erasure_entry({"client": ["Acme"]})]
        store.erasure_log.path.unlink()
        # The flag, and the index of the cause.
        ledger.queries.values[["withhold_reasons", "is_anonymous"]][0] = 1, 1
        upgrade_ledger(ledger, 4)
        store.save_ledger(ledger)
    log = open_source(path, config, store)
    assert sum(len(batch.quality) for batch in log.read_batches(MODELS, log.detect_embedding_space())) == 99
    assert len(list(log.read_queries(MODELS, log.detect_embedding_space()))) == 99
    assert list(read_cached_embeddings(store.directory, hashes, 12)) == []


def test_text_of_a_cut_row_is_embedded_once_its_label_is_another(tmp_path, server):
    rows = [ROW | {"query": create_question(index)} for index in range(100)]
    content = pd.DataFrame([*rows, ROW | {"query": MARKER, "client": "Acme Two"}]).to_csv(index=False)
    options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, server.config)}
    for end in (content.index(MARKER), -len(" Two\n"), None):
        (tmp_path / "log.csv").write_text(content[:end])
        fedrouter.summarize_log(tmp_path / "log.csv", firm_id="f", models=MODELS, **options)
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
        assert (MARKER in server.inputs) == (end is None)


def test_erased_text_is_no_query_for_calibration(tmp_path, server):
    rows = [ROW | {"query": MARKER, "query_id": query_id} for query_id in ("first", "erased")] + [ROW]
    path, config = write_json_lines(tmp_path / "log.jsonl", rows), write_config(tmp_path, server.config)
    log = open_log(path, config, erased_set=ErasedSet([create_erasure_entry({"query_id": ["erased"]})]))
    assert [query.text for query in log.read_queries(MODELS, log.detect_embedding_space())] == [ROW["query"]]


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
@pytest.mark.parametrize("label", ["Müller\xa0GmbH", "Mül\u200bler GmbH", 'O\'Hara "Jr"\tLLP'])
def test_exclusion_finds_an_escaped_label_in_a_list(tmp_path, server, suffix, label):
    frame = pd.DataFrame([ROW | {"client": ["Beta"]}, EXCLUDED_ROW | {"client": ["Beta", label]}])
    (frame.to_csv if suffix == ".csv" else frame.to_parquet)(path := tmp_path / f"log{suffix}")
    config = """[exclude]\nclients = ["Müller GmbH", "O'Hara \\"Jr\\" LLP"]"""
    assert (read_texts(server, path, config), server.inputs) == ({"excluded": 1}, [ROW["query"]])


def test_exclusion_finds_a_label_in_a_parquet_map(tmp_path, server):
    labels = pa.array([{"name": "Beta"}, {"name": "Müller GmbH"}], pa.map_(pa.string(), pa.string()))
    table = pa.Table.from_pylist([ROW, EXCLUDED_ROW]).set_column(4, "client", labels)
    pyarrow.parquet.write_table(table, path := tmp_path / "log.parquet")
    assert (read_texts(server, path, EXCLUSION), server.inputs) == ({"excluded": 1}, [ROW["query"]])


@pytest.mark.parametrize(
    ("label", "entry"),
    [*((label, 1042) for label in ("1,042", "1.042", "1\u202f042", "1,042.00", [7, 1042.0])), (1042, "1,042")],
)
def test_exclusion_ignores_the_format_of_a_number(tmp_path, server, label, entry):
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"matter": "10.42"}, EXCLUDED_ROW | {"matter": label}])
    problems = read_texts(server, path, f"[exclude]\nmatters = [{json.dumps(entry)}]")
    assert (problems, server.inputs) == ({"excluded": 1}, [ROW["query"]])


@pytest.mark.parametrize("label", ["Acme (UK) Ltd, Beta", "[Beta, Acme (UK) Ltd]", "Beta, (Closed) Acme (UK) Ltd"])
def test_exclusion_finds_a_name_with_brackets(tmp_path, server, label):
    path = write_json_lines(tmp_path / "log.jsonl", [EXCLUDED_ROW | {"client": label}])
    assert read_texts(server, path, '[exclude]\nclients = ["Acme (UK) Ltd"]') == {"excluded": 1}


def test_note_before_a_name_with_brackets_is_no_list():
    assert split_label("(Closed) Acme (UK)") == ["(Closed) Acme (UK)", "Acme (UK)"]


def count_released_queries(server, directory, last_cell):
    """Summarize a CSV log of 100 queries that ends with `last_cell`, the last row's client."""
    rows = [ROW | {"query": create_question(index)} for index in range(100)]
    content = pd.DataFrame(rows).to_csv(index=False).removesuffix("Beta\n")
    (path := directory / "log.csv").write_text(content + last_cell)
    options = {"state_directory": directory / "state", "log_config": write_config(directory, server.config)}
    return fedrouter.summarize_log(path, firm_id="f", models=MODELS, **options).sizes.sum()


def test_erased_label_of_a_last_row_without_a_line_break_reaches_the_ledger(tmp_path, server):
    assert count_released_queries(server, tmp_path, "Beta\n") == 100
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    assert count_released_queries(server, tmp_path, "Acme") <= 80
    assert LedgerStore(tmp_path / "state").load_ledger().queries.values["withhold_reasons"].nonzero()[0].tolist() == [
        99
    ]
    assert not list(read_cached_embeddings(tmp_path / "state", [hash_identifier("client", "Acme")], 12))
    assert count_released_queries(server, tmp_path, "Acme\n") <= 80
    assert len(server.inputs) == 100


def test_label_that_is_cut_to_an_erased_one_is_not_erased(tmp_path):
    frame = create_frame(100, 64).assign(embedding=lambda rows: rows.embedding.map(lambda row: row.tolist()))
    content, path = frame.assign(matter=2041).to_csv(index=False), tmp_path / "log.csv"
    for text in (content[: content.rindex("\n", 0, -1) + 1], content.removesuffix("41\n"), content):
        path.write_text(text)
        fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=tmp_path / "state")
        assert erase_rows(tmp_path / "state", {"matter": ["20"]}).query_count == 0
    assert LedgerStore(tmp_path / "state").load_ledger().queries.values["withhold_reasons"].tolist() == [0] * 100


def test_new_file_may_lack_the_label_column_of_the_other_files(tmp_path, server):
    config = write_config(tmp_path, f'{server.config}{EXCLUSION}unlabeled_rows = "keep"')
    options = {"firm_id": "f", "models": MODELS, "state_directory": tmp_path / "state", "log_config": config}
    write_json_lines(tmp_path / "logs/1.jsonl", [ROW | {"query": create_question(index)} for index in range(50)])
    fedrouter.summarize_log(tmp_path / "logs", **options)
    write_json_lines(tmp_path / "logs/2.jsonl", [{name: ROW[name] for name in ROW if name != "client"}])
    fedrouter.summarize_log(tmp_path / "logs", **options)
    assert server.inputs[-1] == ROW["query"]


def test_binary_column_that_may_name_a_client_does_not_stop_the_read(tmp_path, server):
    frame = pd.DataFrame([ROW, EXCLUDED_ROW | {"client": "Beta"}]).rename(columns={"client": "customer"})
    frame.assign(client_id=[b"\xff" * 16, "Müller GmbH".encode()]).to_parquet(path := tmp_path / "log.parquet")
    assert read_texts(server, path, f'[columns]\nclient = "customer"\n{EXCLUSION}') == {"excluded": 1}


@pytest.mark.parametrize("label", ["2040", "2,040"])
def test_erasure_finds_a_matter_number_with_thousands_separators(tmp_path, label):
    matters = ["2040", "2,040", "2\u202f040", "2'040", "2,040.00", "2.040", "20,40", "2,041"]
    create_frame(200, 64).assign(matter=matters * 25).to_parquet(path := tmp_path / "log.parquet")
    fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=tmp_path / "state")
    assert erase_rows(tmp_path / "state", {"matter": ["2.040"]}, dry_run=True).query_count == 25
    report = erase_rows(tmp_path / "state", {"matter": [label]})
    assert (report.query_count, report.unmatched_identifier_count) == (125, 0)


def write_nested_matters(directory, matters):
    table = pa.Table.from_pylist([ROW | {"query": MARKER}, ROW])
    table = table.append_column("billing", pa.StructArray.from_arrays([matters], ["matter"]))
    pa.parquet.write_table(table, directory / "log.parquet")
    return directory / "log.parquet"


@pytest.mark.parametrize(
    ("matters", "label"),
    [
        (pa.array([Decimal(1042), Decimal(7)], pa.decimal128(38, 0)), "1042"),
        (pa.array([Decimal(1042), Decimal(7)], pa.decimal128(38, 9)), "1042"),
        (pa.array([UUID(int=1042).bytes, UUID(int=7).bytes], pa.uuid()), str(UUID(int=1042))),
        (pa.array(["Müller".encode(), b"Beta"]), "Müller"),
    ],
)
def test_exclusion_finds_a_nested_label_of_any_type(tmp_path, server, matters, label):
    config = f'[columns]\nmatter = "billing.matter"\n[exclude]\nmatters = ["{label}"]\n'
    assert read_texts(server, write_nested_matters(tmp_path, matters), config) == {"excluded": 1}
    assert server.inputs == [ROW["query"]]


def test_nested_label_that_is_not_utf_8_stops_the_read(tmp_path, server):
    path = write_nested_matters(tmp_path, pa.array([b"\xff" * 16, b"\xfe" * 16]))
    with pytest.raises(InvalidLogError, match="bytes that are not UTF-8"):
        read_texts(server, path, '[columns]\nmatter = "billing.matter"\n[exclude]\nmatters = ["1042"]\n')
    assert not server.inputs


@pytest.mark.parametrize("is_erased_first", [False, True])
@pytest.mark.parametrize("is_hosted", [False, True])
def test_erasure_deletes_the_vectors_of_an_earlier_embedder(tmp_path, server, is_hosted, is_erased_first):
    def open_rows(client, config):
        path = write_json_lines(tmp_path / "log.jsonl", [*rows, EXCLUDED_ROW | {"client": client}])
        log = open_source(path, config and write_config(tmp_path, config), store)
        log.set_default_embedder(get_test_spec())
        return log

    rows, store = [ROW | {"query": create_question(index)} for index in range(100)], LedgerStore(tmp_path / "state")
    log = open_rows("Beta", server.config)
    fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=store.directory)
    earlier_space = log.detect_embedding_space()
    if is_erased_first:
        erase_rows(store.directory, {"client": ["Acme"]})
    log = open_rows("Acme", server.config.replace("mock", "second") if is_hosted else None)
    list(log.read_segments(MODELS, log.detect_embedding_space(), None))
    if is_erased_first:
        log.delete_erased_embeddings()
    else:
        erase_rows(store.directory, {"client": ["Acme"]})
    vectors = read_cached_texts(store.directory, earlier_space, [MARKER, create_question(0)])
    assert vectors.any(axis=1).tolist() == [False, True]


def test_erasure_before_the_first_upload_deletes_the_previewed_vectors(tmp_path, server):
    path, store = write_json_lines(tmp_path / "log.jsonl", [EXCLUDED_ROW, ROW]), LedgerStore(tmp_path / "state")
    log = open_source(path, write_config(tmp_path, server.config), store)
    list(log.read_segments(MODELS, space := log.detect_embedding_space(), None))
    for dry_run in (True, False):
        with pytest.raises(LedgerError, match="holds no ledger"):
            erase_rows(store.directory, {"client": [EXCLUDED_ROW["client"]]}, dry_run=dry_run)
        assert read_cached_texts(store.directory, space, [MARKER, ROW["query"]]).any(axis=1).tolist() == [dry_run, True]


@pytest.mark.skipif(pa.cpp_version_info.major <= 20, reason="PyArrow 20 cannot write string_view to Parquet")
def test_parquet_text_of_type_string_view_is_read(tmp_path, server):
    table = pa.Table.from_pylist([ROW, EXCLUDED_ROW])
    table = table.set_column(0, "query", pa.array(table["query"].to_pylist(), pa.string_view()))
    pa.parquet.write_table(table, path := tmp_path / "log.parquet")
    assert (read_texts(server, path, EXCLUSION), server.inputs) == ({"excluded": 1}, [ROW["query"]])


@pytest.mark.parametrize("is_uploaded", [True, False])
@pytest.mark.parametrize("has_other_text", [False, True])
def test_erasure_deletes_earlier_vectors_of_another_text_or_directory(tmp_path, server, has_other_text, is_uploaded):
    questions = ["Is the lease of the wind farm valid under the new statute?", "Make it shorter."]
    query = [{"role": "user", "content": text} for text in questions] if has_other_text else MARKER
    rows, store = [ROW | {"query": create_question(index)} for index in range(100)], LedgerStore(tmp_path / "state")
    cache_directory = store.directory if has_other_text else tmp_path / "cache"
    config = write_config(tmp_path, f'cache_directory = "{cache_directory}"\n{server.config}')
    log = open_source(write_json_lines(tmp_path / "log.jsonl", [ROW | {"query": query}, *rows]), config, store)
    fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=store.directory)
    earlier_space = log.detect_embedding_space()
    (earlier_text,) = set(server.inputs) - {row["query"] for row in rows}
    log = open_source(write_json_lines(tmp_path / "log.jsonl", [EXCLUDED_ROW | {"query": query}, *rows]), None, store)
    log.set_default_embedder(get_test_spec())
    assert read_cached_texts(cache_directory, earlier_space, [earlier_text]).any()
    if is_uploaded:
        fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=store.directory, table=create_table(0))
    else:
        list(log.read_segments(MODELS, log.detect_embedding_space(), None))
    erase_rows(store.directory, {"client": [EXCLUDED_ROW["client"]]})
    assert not read_cached_texts(cache_directory, earlier_space, [earlier_text]).any()

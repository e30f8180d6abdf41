"""An exclusion sees a label wherever the log keeps it."""

import json

import pandas as pd
import pytest

import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.errors import InvalidLogError
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import Identifier, hash_identifier
from tests.support.logs import MODELS, create_frame, read_log, write_config, write_json_lines

ROW = {"embedding": [1] * 8, "model": "a", "quality": 0.5, "cost": 0.01, "spend": 0.01, "total_cost": 0.01}
EXCLUSION = '[exclude]\nclients = ["Acme"]\nunlabeled_rows = "keep"'


@pytest.mark.parametrize(
    "label",
    ["O'Neil-Acme\0", "\ufeffO'Neil-Acme", "O'Neil-Ac\u00adme\u200b", "O\u2019Neil\u2013Acme", "Beta; o'neil-acme"],
)
def test_invisible_characters_and_typography_do_not_hide_a_label(tmp_path, label):
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"client": label}, ROW | {"client": "Beta"}])
    assert read_log(path, 'exclude.clients = ["O\'Neil-Acme"]')[1] == {"excluded": 1}


def test_erasure_in_a_ledger_of_version_1_still_matches_a_typographic_label(tmp_path):
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | {"client": "O\u2019Neil"}])
    entry = ErasureEntry(identifiers=frozenset([Identifier("untyped", 15174362505438321347)]))
    assert not list(open_log(path, erased_set=ErasedSet([entry])).read_batches(MODELS, EmbeddingSpace(dimension=8)))


def test_every_label_column_counts(tmp_path):
    rows = [ROW | {"client": "Beta", "client_id": "Acme"}, ROW | {"Client Name": "Acme"}, ROW | {"client": "Beta"}]
    assert read_log(write_json_lines(tmp_path / "log.jsonl", rows), EXCLUSION)[1] == {"excluded": 2}


@pytest.mark.parametrize("label", [None, "", "N/A", "\0", "[]"])
def test_firm_decides_about_unlabeled_rows_before_any_release(tmp_path, label):
    create_frame(90, 64).assign(client=["Beta"] * 60 + [label] * 30).to_parquet(path := tmp_path / "log.parquet")

    def summarize(choice, state_name):
        config = write_config(tmp_path, f'max_invalid_rows = 100\n[exclude]\nclients = ["Acme"]\n{choice}')
        assert check_log(open_log(path, config)).is_ready == bool(choice)
        options = {"state_directory": tmp_path / state_name, "log_config": config}
        return fedrouter.summarize_log(path, firm_id="f", models=MODELS, **options)

    with pytest.raises(InvalidLogError, match=r"log\.parquet:61: the row has no client or matter.*unlabeled_rows"):
        summarize("", "undecided")
    assert not (tmp_path / "undecided" / "ledger").exists()
    assert summarize('unlabeled_rows = "exclude"', "excluded").sizes.sum() == 60
    assert summarize('unlabeled_rows = "keep"', "kept").sizes.sum() == 90


@pytest.mark.parametrize(
    "fields",
    [
        {"metadata": {"spend_logs_metadata": {"client": "Acme"}}},
        {"metadata": {"spend_logs_metadata": {"client": "Beta"}, "requester_metadata": {"clientId": "Acme"}}},
        {"metadata": json.dumps({"user_api_key_auth_metadata": json.dumps({"client": {"id": 7, "name": "Acme"}})})},
        {"metadata": {"user_api_key_team_alias": "Acme"}},
        {"proxy_server_request": {"litellm_metadata": {"fedrouter": {"client": "Acme"}}}},
        {"request_tags": ["prod", "client:Acme"]},
        {"request_tags": '["Acme"]'},
        {"end_user": "Acme"},
    ],
)
def test_litellm_label_locations(tmp_path, fields):
    other_row = ROW | {"metadata": {"note": "Acme", "client": "Beta"}, "request_tags": ["matter:Acme"]}
    path = write_json_lines(tmp_path / "log.jsonl", [ROW | fields, other_row])
    rows, problems = read_log(path, f'preset = "litellm"\n{EXCLUSION}')
    assert (rows.client_hashes.tolist(), problems) == ([hash_identifier("client", "Beta")], {"excluded": 1})


def test_langfuse_generation_has_the_labels_of_its_trace(tmp_path):
    def create_observation(identifier, trace, **fields):
        return ROW | {"id": identifier, "trace_id": trace, "type": "GENERATION"} | fields

    traces = [
        {"id": "t1", "metadata": '{"client": "Acme"}'},
        {"id": "t2", "tags": '["client=Acme"]'},
        {"id": "t3", "user_id": "Acme"},
        {"id": "t6", "metadata": '{"client": "Beta"}'},
    ]
    observations = [
        *(create_observation(f"o{index}", f"t{index}") for index in range(1, 8)),
        create_observation(
            "s4", "t4", type="SPAN", metadata={"attributes": {"langfuse.trace.metadata.client": "Acme"}}
        ),
        create_observation("s5", "t5", type="SPAN", tags=["Acme"]),
        create_observation("s7", "t7", type="SPAN", metadata={"client": "Gamma"}),
    ]
    export = write_json_lines(tmp_path / "export/observations/0.jsonl", observations).parents[1]
    (export / "traces").mkdir()
    pd.DataFrame(traces).to_csv(export / "traces/0.csv")
    for path in (export, export / "observations"):
        rows, problems = read_log(path, f'preset = "langfuse"\ncolumns.quality = "quality"\n{EXCLUSION}')
        assert rows.client_hashes.tolist() == [hash_identifier("client", name) for name in ("Beta", "Gamma")]
        assert problems == {"excluded": 7, "not_a_completion": 1}


def test_langfuse_client_column_may_be_in_the_traces_only(tmp_path):
    write_json_lines(tmp_path / "export/traces/0.jsonl", [{"id": "t", "user_id": "Acme"}])
    write_json_lines(tmp_path / "export/observations/0.jsonl", [ROW | {"id": "o", "trace_id": "t"}])
    rows, _ = read_log(tmp_path / "export", 'preset = "langfuse"\ncolumns = {quality = "quality", client = "user_id"}')
    assert rows.client_hashes.tolist() == [hash_identifier("client", "Acme")]

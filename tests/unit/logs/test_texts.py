"""The text that is embedded for a cell of the column `query`."""

import json
import re

import numpy as np
import pyarrow as pa
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.texts import extract_texts
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.embedders import EmbedderSettings, create_embedder
from tests.support.embedder import get_test_model_directory, get_test_spec
from tests.support.logs import create_text_frame, serve_embeddings, write_config

QUESTION = """Is the "tenant's" notice\nvalid?"""
MESSAGES = [{"role": "system", "content": "Be brief.", "name": None}, {"content": QUESTION, "role": "user"}]


def extract_text(cell):
    with serve_embeddings() as server:
        embedder = create_embedder(EmbedderSettings(model="m", dimension=8, base_url=server.url))
    problems = np.zeros(1, np.uint8)
    return extract_texts(pa.array([cell]), np.arange(1), embedder.extract_text, problems).get(0, problems[0])


@pytest.mark.parametrize("value", [MESSAGES, tuple(MESSAGES), {"model": "m", "stream": True, "messages": MESSAGES}])
@pytest.mark.parametrize("encode", [json.dumps, repr])
def test_messages_are_read_as_json_and_as_python_writes_them(value, encode):
    assert extract_text(encode(value)) == QUESTION


@pytest.mark.parametrize(
    "cell",
    [
        json.dumps(MESSAGES)[:-30],
        repr(MESSAGES)[:-30],
        str(np.array(MESSAGES)),
        repr([*MESSAGES, range(1)]),
        "[Message(role='user', content='Hello')]",
    ],
)
def test_unreadable_messages_are_skipped_and_not_embedded_whole(cell):
    assert extract_text(cell) == Problem.MISSING_TEXT


@pytest.mark.parametrize("cell", ["[1] What is a lease?", "{'rent': 5} is this enough?", f"Explain {MESSAGES}"])
def test_other_text_is_embedded_whole(cell):
    assert extract_text(cell) == cell


def test_messages_that_an_earlier_release_embedded_whole_stay_in_uploads(tmp_path, monkeypatch):
    def count_evaluations(row_count):
        frame[:row_count].to_csv(tmp_path / "log.csv")
        (log := open_log(tmp_path / "log.csv")).set_default_embedder(get_test_spec())
        return summarize_log(log, firm_id="f", models=["small"], state_directory=tmp_path / "state").counts.sum()

    frame = create_text_frame(201).assign(query_id=range(201))
    frame["query"] = [[MESSAGES[0], {"role": "user", "content": " ".join([text] * 3)}] for text in frame["query"]]
    with monkeypatch.context() as patch:
        patch.setattr("fedrouter.client.logs.texts._MESSAGES_PATTERN", re.compile("(?!)"))
        evaluation_count = count_evaluations(200)
    assert count_evaluations(201) >= evaluation_count


@pytest.mark.parametrize("is_hosted", [False, True])
@pytest.mark.parametrize(("row_identity", "held_count"), [(None, 200), ("embedding", 0)])
def test_messages_that_an_earlier_release_embedded_whole_are_not_released_again(
    tmp_path, monkeypatch, is_hosted, row_identity, held_count
):
    def count_evaluations(rows):
        rows.to_csv(tmp_path / "log.csv", index=False)
        log = open_source(tmp_path / "log.csv", config_path, LedgerStore(tmp_path / "state"))
        log.set_default_embedder(get_test_spec())
        settings = ReleaseSettings(max_centroid_count=1, row_identity=row_identity)
        options = {"state_directory": tmp_path / "state", "settings": settings}
        return summarize_log(log, firm_id="f", models=["small"], **options).counts.sum()

    frame = create_text_frame(600)
    questions = [" ".join([text] * 3) for text in frame["query"]]
    frame["query"] = [[MESSAGES[0], {"role": "user", "content": text}] for text in questions]
    with serve_embeddings() as server:
        config = server.config
        config_path = write_config(tmp_path, config) if is_hosted else None
        with monkeypatch.context() as patch:
            patch.setattr("fedrouter.client.logs.texts._MESSAGES_PATTERN", re.compile("(?!)"))
            assert count_evaluations(frame[:200]) == 200
        server.inputs.clear()
        assert count_evaluations(frame[:400].sample(frac=1, random_state=0)) == 400
        assert count_evaluations(frame[200:]) == 400 - held_count
        ledger = LedgerStore(tmp_path / "state").load_ledger()
        assert (ledger.queries.count, sum(hold.evaluation_count for hold in ledger.header.holds)) == (600, held_count)
        assert set(server.inputs) == set(questions if is_hosted else ())


def test_messages_that_were_embedded_whole_keep_their_groups_in_another_space(tmp_path, monkeypatch):
    frame = create_text_frame(200)
    frame["query"] = [[MESSAGES[0], {"role": "user", "content": " ".join([text] * 3)}] for text in frame["query"]]
    frame.to_csv(path := tmp_path / "log.csv", index=False)
    options = {"firm_id": "f", "models": ["small"], "state_directory": tmp_path / "state"}
    with monkeypatch.context() as patch:
        patch.setattr("fedrouter.client.logs.texts._MESSAGES_PATTERN", re.compile("(?!)"))
        old_summary = summarize_log(path, embedder=str(get_test_model_directory()), **options)
    new_summary = summarize_log(path, embedder=str(get_test_model_directory(1)), **options)
    assert new_summary.sizes.tolist() == old_summary.sizes.tolist()


def test_messages_that_an_earlier_release_erased_whole_are_not_embedded_again(tmp_path, monkeypatch):
    def summarize_rows(client):
        frame.assign(client=[client] + ["Beta"] * 99).to_csv(tmp_path / "log.csv", index=False)
        summarize_log(tmp_path / "log.csv", firm_id="f", models=["small"], **options)

    frame = create_text_frame(100)
    frame["query"] = [MESSAGES, *frame["query"][1:]]
    with serve_embeddings() as server:
        config = server.config
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config)}
        with monkeypatch.context() as patch:
            patch.setattr("fedrouter.client.logs.texts._MESSAGES_PATTERN", re.compile("(?!)"))
            summarize_rows("Acme")
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
        server.inputs.clear()
        summarize_rows(None)
        assert not server.inputs

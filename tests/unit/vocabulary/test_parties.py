"""A party's words are removed however the firm's files and queries spell or list them."""

import itertools
import random

import pytest

import fedrouter
from fedrouter.cli.client_preview import format_preview
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.upload.preview import preview_offline
from fedrouter.embedders import resolve_embedder
from fedrouter.errors import InvalidInputError
from tests.support.logs import serve_embeddings, write_config, write_json_lines
from tests.unit.logs.test_presets import create_observation, write_export
from tests.unit.vocabulary.test_word_list import create_rows, filter_text, list_inputs, open_text_log

GERMAN_NOUNS = "Mietvertrag Klausel Haftung Lizenz Mieter Schaden Frist Berufung Antrag Zeuge Beweis Gesetz Steuer"


def open_hosted_log(directory, server, rows, config_text=""):
    config = write_config(directory, server.config + config_text)
    return open_log(write_json_lines(directory / "log.jsonl", rows), config, cache_directory=directory)


def create_german_rows(row_count, suffix="", **labels):
    generator = random.Random(suffix)
    return [
        row | {"query": f"erkläre {' und '.join(generator.sample(GERMAN_NOUNS.split(), 5))} {suffix}"}
        for row in create_rows(row_count, len(suffix), **labels)
    ]


@pytest.mark.parametrize("separator", [",", ";", "\t", "|"])
def test_party_in_any_column_is_removed_although_many_matters_use_its_word(tmp_path, separator):
    (tmp_path / "parties.csv").write_text(f'role{separator}name\nadverse{separator}"Target"\n')
    log = open_text_log(tmp_path, create_rows(400, suffix="target"), 'party_list = "parties.csv"')
    assert filter_text(log, "the target lease") == "the lease"


def test_party_list_in_utf_16_is_refused(tmp_path):
    (tmp_path / "parties.csv").write_text("Target\n", "utf-16-le")
    with pytest.raises(InvalidInputError, match="is no text with encoding='utf-8'"):
        _ = open_text_log(tmp_path, create_rows(40), 'party_list = "parties.csv"').word_list


def test_party_list_that_has_lost_its_names_stops_the_upload(tmp_path, caplog):
    def summarize_log(parties, config_text='party_list = "parties.txt"'):
        (tmp_path / "parties.txt").write_text(parties)
        options = {"firm_id": "f", "models": ["a"], "state_directory": tmp_path / "state", "embedder": "default"}
        fedrouter.summarize_log(path, log_config=config_text and write_config(tmp_path, config_text), **options)

    path = write_json_lines(tmp_path / "log.jsonl", create_rows(400))
    summarize_log("")
    assert "has no name, so it removes no word" in caplog.text
    summarize_log("Target")
    for arguments in ([""], ["\n,\n"], ["Target", None]):
        with pytest.raises(InvalidInputError, match="the latest release had names in party_list"):
            summarize_log(*arguments)
    summarize_log("name,role\nTarget,adverse")
    with pytest.raises(InvalidInputError, match="has no name below a header line"):
        summarize_log("name,role\n")
    summarize_log("", "exclude = {}")
    summarize_log("", None)


def test_label_of_a_langfuse_trace_is_a_party(tmp_path):
    observations = [create_observation(0, trace_id="trace", input="the visa lease")]
    path = write_export(tmp_path, observations=observations, traces=[{"id": "trace", "metadata": {"client": "Visa"}}])
    log = open_log(path, write_config(tmp_path, 'preset = "langfuse"'))
    log.set_default_embedder(resolve_embedder("default"))
    assert filter_text(log, "the visa lease") == "the lease"


def test_label_is_a_party_and_the_check_passes_under_an_allowlist_of_capitalized_nouns(tmp_path):
    (tmp_path / "allowlist.txt").write_text(f"erkläre und Allianz {GERMAN_NOUNS}")
    rows = [*create_german_rows(400), *create_german_rows(40, "allianz ALLIANZ", client="Allianz")]
    with serve_embeddings(filter_words=True) as server:
        log = open_hosted_log(tmp_path, server, rows, 'embedder.allowlist = "allowlist.txt"')
        inputs = list_inputs(log)
        assert check_log(log, ["a"]).errors == []
    assert all(len(text.split()) == 10 and "allianz" not in text.lower() for text in inputs)


def test_punctuation_of_names_and_case_numbers_does_not_tell_texts_apart(tmp_path):
    names = "Gallagher", "O'Brien", "Smith-Jones", "J. R. Ewing", "Dewey, Cheatem & Howe", "D'Angelo", '"Bubba" Watson'
    rows = [
        row | {"query": f"Did {name} breach the tenant's lease in case {number}?"}
        for name, row in zip(names, create_rows(len(names)), strict=True)
        for number in ("1:24-cv-01234-JSR", "2041", "17/2024", "[2023] EWHC 12")
    ]
    with serve_embeddings(filter_words=True) as server:
        inputs = list_inputs(open_hosted_log(tmp_path, server, rows))
    assert set(inputs) == {"Did breach the tenant's lease in case 0?"}


def test_one_question_about_many_parties_fills_no_floor_with_the_default_embedder(tmp_path):
    names = "Gallagher", "O'Brien", "Smith-Jones", "J. R. Ewing", "Dewey, Cheatem & Howe", "Zurich/Munich", "Roe, Jr."
    cases = itertools.product(names, names, ("1:24-cv-01234-JSR", "2041", "17/2024", "[2023] EWHC 12"))
    texts = ["Can {} sue {} in case {}?".format(*case) for case in cases]
    rows = [{"query": text, "model": "a", "quality": 0.5, "cost": 0.01} for text in texts]
    path = write_json_lines(tmp_path / "log.jsonl", rows)
    with pytest.raises(InvalidInputError, match="nothing to release"):
        fedrouter.summarize_log(path, firm_id="x", models=["a"], state_directory=tmp_path / "state", embedder="default")


def test_preview_names_the_hosted_embedder_that_got_its_texts(tmp_path):
    with serve_embeddings(filter_words=True) as server:
        preview = preview_offline(open_hosted_log(tmp_path, server, create_rows(100)), ["a"], tmp_path / "state")
    text = " ".join(format_preview(preview).split())
    assert server.inputs and "went to the embedder at 127.0.0.1" in text and "Nothing has been sent" not in text

"""Questions that differ only in the punctuation of names and case numbers count once toward each floor."""

import random
import re

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.identity.row_identifier import find_text_queries
from fedrouter.client.ledger.state import WithholdReason
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.vocabulary.word_digests import compute_word_digests
from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.embedders.words import FilteredTexts, join_texts
from tests.support.logs import create_legal_questions, write_json_lines

NAMES = "Gallagher", "O'Brien", "D\u2019Angelo", "Smith-Jones", "J. R. Ewing", "Dewey, Cheatem & Howe", "Zurich/Munich"
NUMBERS = "1:24-01234-JSR", "2041", "17/2024", "[2023] EWHC 12", "\u00a7 12(3)"


def test_digests_are_equal_exactly_if_the_words_are():
    generator = random.Random(0)
    parts = "sue", "Sue", "use", "caf\u00e9", "\u5408", "a", "0", "7", *" -.'\u2019\u00a7\u3002\uff1f"
    texts = ["".join(generator.choices(parts, k=generator.randrange(7))) for _ in range(5000)]
    digests = compute_word_digests(FilteredTexts(*join_texts([text.encode() for text in texts]), None)).tolist()
    words = [tuple(word for word in re.findall(r"\w+", text.lower()) if word not in ("a", "0")) for text in texts]
    assert len(set(digests)) == len(set(words)) == len(set(zip(digests, words, strict=True))) and all(digests)


@pytest.mark.parametrize("seed", range(3))
def test_each_group_and_cell_has_its_floor_of_different_questions(tmp_path, seed):
    """A third of the rows ask one of four short questions. The log grows in three rounds."""
    generator, rows, questions = random.Random(seed), [], []
    templates = [text.lower() for text in create_legal_questions(150, generator)]
    # A text with fewer words than its names would be embedded as an empty one.
    short_templates = [f"can they {verb} in this case or not" for verb in ("sue", "appeal", "settle", "testify")]
    options = {"firm_id": "f", "models": ["a", "b"], "embedder": "default", "state_directory": tmp_path / "state"}
    for round_index in range(3):
        new_rows = []
        for _ in range(1500):
            questions.append(question := generator.choice(generator.choice([short_templates, templates, templates])))
            text = "For {}, {} ({}): {}".format(*generator.sample(NAMES, 2), generator.choice(NUMBERS), question)
            values = {"model": generator.choice("ab"), "quality": generator.random(), "cost": 0.01}
            new_rows.append({"query": text, "matter": generator.randrange(60), **values})
        write_json_lines(tmp_path / f"logs/{round_index}.jsonl", new_rows)
        rows += new_rows
        summary = summarize_log(tmp_path / "logs", settings=ReleaseSettings(append_only=True), **options)
    ledger = LedgerStore(tmp_path / "state").load_ledger()
    queries = find_text_queries(ledger, np.array(compute_text_digests([row["query"] for row in rows]), np.uint64))
    question_by_query, evaluations = dict(zip(queries.tolist(), questions, strict=True)), ledger.evaluations.values
    groups = ledger.queries.values["group"]
    for sums, members, floor in (groups, np.arange(len(groups)), 20), (evaluations["cell"], evaluations["query"], 5):
        counts = [len({*map(question_by_query.get, members[sums == index])}) for index in np.unique(sums[sums >= 0])]
        assert min(counts) >= floor
    assert summary.counts.sum() > len(evaluations) / 2


def test_ledger_keeps_no_digest_of_an_erased_query(tmp_path):
    """The erased client has rows in a sum, rows that no pass had read, and later ones."""
    generator, state = random.Random(0), tmp_path / "state"
    rows = [
        {"query": text, "model": "a", "quality": generator.random(), "cost": 0.01, "client": f"client-{index % 30}"}
        for index, text in enumerate(create_legal_questions(900, generator))
    ]
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "settings": ReleaseSettings(append_only=True)}
    summarize_log(write_json_lines(log := tmp_path / "log.jsonl", rows[:600]), state_directory=state, **options)
    write_json_lines(log, rows[:750])
    erase_rows(state, {"client": ["client-0"]})
    summarize_log(write_json_lines(log, rows), state_directory=state, **options)
    queries = LedgerStore(state).load_ledger().queries.values
    is_erased = queries["withhold_reasons"] & WithholdReason.ERASED.value > 0
    assert is_erased.sum() >= 30 and np.array_equal(queries["word_digest"] == 0, is_erased)

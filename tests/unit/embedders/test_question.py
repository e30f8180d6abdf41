import functools
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

import fedrouter
from fedrouter.embedders import load_embedder, question, resolve_embedder, sentences
from fedrouter.embedders.lexicon import BOILERPLATE_WORDS, OPENING_WORDS
from fedrouter.errors import InvalidLogError
from tests.support.prompts import DOCUMENT_NAMES, FOLLOW_UPS, PREAMBLES, create_document

QUESTIONS = [
    "A baker sells 14 loaves an hour. Each costs $3 to bake and sells for $5. How much profit does she make in a day?",
    "Write a Python function that merges two sorted arrays without allocating a third one.",
    "The boiling point of water falls at altitude because of\nA) lower pressure\nB) colder air\nC) less oxygen",
]
DISTINCT_QUESTIONS = [
    f"Can {subject} {action}?"
    for subject, action in itertools.product(
        ["a tenant", "a surgeon", "the bank", "an airline pilot", "my uncle", "a football club", "the navy", "a poet"],
        ["deduct fuel costs", "patent a recipe", "adopt a child", "sell a forest", "refuse a vaccine"],
    )
]


def find_question(text):
    content, ranges, _ = question.find_questions([text], 256)
    return content[slice(*ranges[0])].decode().strip()


def count_released_queries(vectors, directory):
    columns = {"embedding": list(vectors), "model": ["a"] * len(vectors), "query_id": range(len(vectors))}
    columns |= dict.fromkeys(("quality", "cost"), np.linspace(0.1, 0.9, len(vectors)))
    pyarrow.parquet.write_table(pa.table(columns), directory / "log.parquet")
    summary = fedrouter.summarize_log(
        directory / "log.parquet", firm_id="f", models=["a"], state_directory=directory / "state"
    )
    return summary.sizes.sum()


@pytest.mark.parametrize("name", PREAMBLES)
def test_question_after_a_preamble_is_found(name):
    assert [find_question(f"{PREAMBLES[name]}\n\n{text}") for text in QUESTIONS] == QUESTIONS


@pytest.mark.parametrize("form", ["{document}\n\n{text}", "{text}\n\n{document}"])
@pytest.mark.parametrize("name", DOCUMENT_NAMES)
def test_question_beside_a_document_is_found(name, form):
    assert [find_question(form.format(document=create_document(name), text=text)) for text in QUESTIONS] == QUESTIONS


@pytest.mark.parametrize(
    "prefix", [PREAMBLES["house-style"], create_document("contract", 1)], ids=["preamble", "document"]
)
def test_question_in_the_middle_is_found(prefix):
    assert find_question(f"{prefix}\n\n{QUESTIONS[0]}\n\n{create_document('contract')}") == QUESTIONS[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a question mark selects a sample of the middle")
def test_request_without_a_question_mark_in_the_middle_is_found():
    before, after = (create_document("contract", seed, 15_000) for seed in range(2))
    assert find_question(f"{before}\n\n{QUESTIONS[1]}\n\n{after}") == QUESTIONS[1]


def test_short_text_loses_only_boilerplate():
    notice = PREAMBLES["house-style"][:600]
    facts = (
        "Our client signed a supply agreement in May. Clause 9 says that either party must give notice of any defect "
        "within ten days. The buyer sent a message after three weeks and now denies any obligation to pay."
    )
    assert find_question(f"{facts}\n\n{QUESTIONS[0]}") == f"{facts}\n\n{QUESTIONS[0]}"
    assert find_question(f"{notice}\n\n{QUESTIONS[0]}") == QUESTIONS[0]


def test_closing_instruction_does_not_replace_the_question():
    for text in QUESTIONS:
        assert text in find_question(f"{PREAMBLES['hospital']}\n\n{text}\n\nGive the final result on the last line.")


def test_each_word_of_the_lexicon_has_its_own_slot():
    for words, expected in (OPENING_WORDS, sentences._REQUEST), (BOILERPLATE_WORDS, sentences._BOILERPLATE):
        hashes = (functools.reduce(sentences.extend_hash, word.encode(), 0) for word in words)
        assert {sentences._get_word_class(sentences.create_word_classes(), value) for value in hashes} == {expected}


@pytest.mark.parametrize("name", ["default", "Xenova/all-MiniLM-L6-v2"])
def test_vector_follows_the_question(name):
    embedder = load_embedder(resolve_embedder(name))
    surrounded = [f"{PREAMBLES['house-style']}\n\n{text}\n\n{create_document('judgment')}" for text in QUESTIONS]
    cosines = embedder.embed_texts(surrounded) @ embedder.embed_texts(QUESTIONS).T
    assert cosines.diagonal().min() > 0.9
    assert cosines[~np.eye(3, dtype=bool)].max() < 0.5


@pytest.mark.parametrize("form", ["{preamble}\n\n{text}", "{document}\n\n{text}", "{text}\n\n{document}"])
def test_different_questions_in_the_same_surroundings_are_distinct_queries(form, default_embedder, tmp_path):
    fields = {"preamble": PREAMBLES["hospital"], "document": create_document("contract")}
    texts = [form.format(text=text, **fields) for text in DISTINCT_QUESTIONS]
    assert count_released_queries(default_embedder.embed_texts(texts), tmp_path) == 40


def test_one_request_about_different_documents_gives_distinct_queries(default_embedder, tmp_path):
    request = "Summarize the main risks of the following contract in five lines, for a newly hired trainee."
    texts = [f"{request}\n\n{create_document('contract', seed)}" for seed in range(40)]
    assert count_released_queries(default_embedder.embed_texts(texts), tmp_path) == 40


@pytest.mark.parametrize(
    "form",
    [
        "Ticket {number}\n\n{preamble}\n\n{text}",
        "{text}\n\nCopy {number}. {document}",
        "{document} {padding}\n\n{text}",
    ],
)
def test_near_copies_of_one_prompt_release_nothing(form, default_embedder, tmp_path):
    fields = {"preamble": PREAMBLES["hospital"], "document": create_document("contract"), "text": QUESTIONS[0]}
    texts = []
    for index, follow_up in zip(range(40), itertools.cycle(FOLLOW_UPS)):
        prompt = form.format(number=7919 * index, padding="x" * index, **fields)
        turns = ("user", prompt), ("assistant", "In part."), ("user", follow_up)
        texts.append(default_embedder.extract_text([{"role": role, "content": content} for role, content in turns]))
    with pytest.raises(InvalidLogError, match="distinct_query_count"):
        count_released_queries(default_embedder.embed_texts(texts), tmp_path)


def test_bounds_on_runs_change_no_question(monkeypatch):
    rng = np.random.default_rng(0)
    parts = [*QUESTIONS, *PREAMBLES.values(), *(create_document(name, size=1000) for name in DOCUMENT_NAMES)]
    texts = [separator.join(rng.choice(parts, 4)) for separator in (" ", "\n", "\n\n") * 4]
    ranges = question.find_questions(texts, 256)[1]
    monkeypatch.setattr(question, "_MAX_RUN_BONUS", 2**50)
    monkeypatch.setattr(question, "load_question_kernel", lambda kernel=question.load_question_kernel: kernel.interpret)
    assert question.find_questions(texts, 256)[1].tolist() == ranges.tolist()

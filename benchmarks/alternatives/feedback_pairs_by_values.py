"""Pairs feedback on a vector with a logged row by their values, within a wide distance of their signatures.

That counts such a request once, and withholds other requests. See journal/bug-vector-records-miss-their-text.md.
"""

import itertools
import random
import tempfile
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

import numpy as np

from fedrouter import summarize_log
from fedrouter.client.identity.feedback_copies import FeedbackCopies
from fedrouter.client.ledger.corrections import compare_logged_values
from fedrouter.client.ledger.state import FEEDBACK_BIT
from fedrouter.embedders import load_embedder, resolve_embedder
from tests.support.logs import create_legal_questions, write_config, write_json_lines

MAX_DISTANCE = 96


def find_pairs_by_values(copies, indices):
    evaluations, signatures = copies._ledger.evaluations.values, copies._ledger.signatures.values
    is_feedback, pairs = evaluations["label_kinds"] & FEEDBACK_BIT > 0, []
    for index in indices:
        own = evaluations[np.full(len(evaluations), index)]
        is_candidate = np.logical_and(*compare_logged_values(own, evaluations)) & (is_feedback != is_feedback[index])
        distances = np.bitwise_count(signatures[own["query"]] ^ signatures[evaluations["query"]]).sum(axis=1)
        nearest = np.argmin(distances := np.where(is_candidate, distances, MAX_DISTANCE + 1))
        pairs += [(own["query"][0], evaluations["query"][nearest])] * int(distances[nearest] <= MAX_DISTANCE)
    return np.array(pairs, np.intp).reshape(-1, 2).T


def count_evaluations(directory, has_binary_scores):
    """The log has 440 requests. Feedback has the last 40 of them, which lose two words, and 200 others."""
    generator, spec = random.Random(0), resolve_embedder("default")
    texts = create_legal_questions(600, generator)
    texts[400:400] = create_legal_questions(40, generator, "walrus harpoon")
    scores = [round(generator.random(), 0 if has_binary_scores else 6) for _ in texts]
    values = [{"model": "a", "quality": score, "cost": 0.01} for score in scores]
    rows = [
        {"query": texts[index], "client": f"k{index % 40 if index < 400 else 40}x", **values[index]}
        for index in range(440)
    ]
    fields = {"embedding_space": spec.embedding_space.name, "table_version": 5}
    feedback = [
        {"query_id": f"d{index}", "embedding": vector.tolist(), **fields, **values[index]}
        for index, vector in enumerate(load_embedder(spec).embed_texts(texts[400:]), 400)
    ]
    write_json_lines(directory / "feedback/node.jsonl", feedback)
    options = {
        "state_directory": directory / "state",
        "log_config": write_config(directory, 'feedback_paths = ["feedback"]'),
    }
    log = write_json_lines(directory / "log.jsonl", rows)
    return summarize_log(log, firm_id="f", models=["a"], embedder="default", **options).counts.sum()


if __name__ == "__main__":
    for pairs_by_values, is_binary in itertools.product((False, True), repeat=2):
        rule = (
            mock.patch.object(FeedbackCopies, "find_pairs", find_pairs_by_values) if pairs_by_values else nullcontext()
        )
        with rule, tempfile.TemporaryDirectory() as name:
            evaluation_count = count_evaluations(Path(name), is_binary)
        print(f"{pairs_by_values=} {is_binary=}: {evaluation_count} evaluations of 640 requests")

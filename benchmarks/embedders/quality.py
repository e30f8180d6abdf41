"""RouterBench scores of an embedder: against the data set's own vectors, and with text around each question.

python -m benchmarks.embedders.quality routerbench.npz routerbench_text.parquet cooperatives|prompts

The Parquet file has the question of each row of the .npz file in the column `query`.
"""

import argparse
import dataclasses
import multiprocessing
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet

from benchmarks.policy.routerbench import score_shared_table
from benchmarks.policy.routerbench_protocol import DataSet, FirmLog, compute_score, load_data_set, split_firms
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.policy.builder.settings import PolicySettings
from tests.support.prompts import DOCUMENT_NAMES, FOLLOW_UPS, HELD_OUT_NAMES, PREAMBLES, create_document

# The embedder's constants were chosen on seeds below 200.
_FIRST_SEED = 301
_SMALL, _PAPER, _LARGE = "10 firms of 500 rows", "The paper's 10 firms", "60 firms of 6,500 rows"
_SEED_COUNTS, _PROMPT_SEED_COUNT = {_SMALL: 100, _PAPER: 30, _LARGE: 8}, 3


def split_cooperative(data: DataSet, cooperative: str, seed: int) -> tuple[list[FirmLog], np.ndarray]:
    logs, test_rows = split_firms(data, seed)
    if cooperative == _SMALL:
        logs = [FirmLog(data, log.rows[:500], log.model_indices[:500]) for log in logs]
    elif cooperative == _LARGE:
        # The firms draw from the same training queries, each with its own mix of tasks and models.
        rng, rows, logs = np.random.default_rng(seed), np.concatenate([log.rows for log in logs]), []
        tasks = np.unique(data.tasks[rows], return_inverse=True)[1]
        for _ in range(60):
            weights = rng.gamma(0.6, size=tasks.max() + 1)[tasks] + 1e-9
            models = rng.choice(len(data.models), 6500, p=rng.dirichlet([0.45] * len(data.models))).astype(np.int32)
            logs.append(FirmLog(data, rng.choice(rows, 6500, replace=False, p=weights / weights.sum()), models))
    return logs, test_rows


def score_vectors(data: DataSet, cooperative: str, seed: int, logged: np.ndarray, routed: np.ndarray) -> float:
    """Return the score of a table that is built from the `logged` vectors and decides on the `routed` ones."""
    data = dataclasses.replace(data, embeddings=logged.copy())
    logs, test_rows = split_cooperative(data, cooperative, seed)
    data.embeddings[test_rows] = routed[test_rows]
    return score_shared_table(data, logs, test_rows, PolicySettings())


def iterate_prompt_forms() -> Iterator[tuple[str, Callable[[int, str], object]]]:
    """Yield a name and a function from a row and its question to a request. Preambles and documents are held out."""
    for name in sorted(PREAMBLES.keys() & HELD_OUT_NAMES):
        for label, separator in ("a blank line", "\n\n"), ("a line break", "\n"), ("a space", " "):
            yield (
                f"Preamble `{name}`, {label}, question",
                lambda _, text, prefix=PREAMBLES[name] + separator: prefix + text,
            )
    for name in sorted(set(DOCUMENT_NAMES) & set(HELD_OUT_NAMES)):
        documents = [create_document(name, seed) for seed in range(50)]
        yield f"Document `{name}`, question", lambda row, text, documents=documents: f"{documents[row % 50]}\n\n{text}"
        yield f"Question, document `{name}`", lambda row, text, documents=documents: f"{text}\n\n{documents[row % 50]}"

    def create_conversation(row: int, text: str) -> object:
        turns = ("user", text), ("assistant", "Here is a start."), ("user", FOLLOW_UPS[row % len(FOLLOW_UPS)])
        return [{"role": role, "content": content} for role, content in turns]

    yield "Question, answer, follow-up", create_conversation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_path", type=Path)
    parser.add_argument("text_path", type=Path)
    parser.add_argument("comparison", choices=("cooperatives", "prompts"))
    parser.add_argument("--embedder", default="default")
    arguments = parser.parse_args()
    data, texts = (
        load_data_set(arguments.data_path),
        pyarrow.parquet.read_table(arguments.text_path)["query"].to_pylist(),
    )
    embedder = load_embedder(resolve_embedder(arguments.embedder))
    plain = embedder.embed_texts(texts)
    with multiprocessing.get_context("spawn").Pool(min(count_usable_cores(), 4)) as pool:

        def score_seeds(cooperative: str, seed_count: int, logged: np.ndarray, routed: np.ndarray) -> np.ndarray:
            jobs = [(data, cooperative, _FIRST_SEED + index, logged, routed) for index in range(seed_count)]
            return np.array(pool.starmap(score_vectors, jobs))

        if arguments.comparison == "cooperatives":
            print("| Cooperative | Seeds | Data set's vectors | Embedder | Difference ± standard error |")
            print("|---|---|---|---|---|")
            for name, count in _SEED_COUNTS.items():
                expected, actual = (score_seeds(name, count, vectors, vectors) for vectors in (data.embeddings, plain))
                difference = f"{(actual - expected).mean():+.4f} ± {(actual - expected).std(ddof=1) / count**0.5:.4f}"
                print(f"| {name} | {count} | {expected.mean():.4f} | {actual.mean():.4f} | {difference} |", flush=True)
            return
        single_models = np.arange(len(data.models))[:, None]
        test_rows = [split_firms(data, _FIRST_SEED + index)[1] for index in range(_PROMPT_SEED_COUNT)]
        mixing_score = np.mean([compute_score(data, rows, single_models) for rows in test_rows])

        def compute_gain(logged: np.ndarray, routed: np.ndarray) -> float:
            return score_seeds(_PAPER, _PROMPT_SEED_COUNT, logged, routed).mean() - mixing_score

        plain_gain = compute_gain(plain, plain)
        print(f"Gain of plain questions over mixing single models: {plain_gain:.4f}")
        print("| Request | Gain kept, plain logs | Gain kept, logs of the same form |\n|---|---|---|")
        for name, create_request in iterate_prompt_forms():
            requests = (create_request(row, text) for row, text in enumerate(texts))
            vectors = np.concatenate([embedder.embed_texts([embedder.extract_text(request)]) for request in requests])
            shares = (f"{compute_gain(logged, vectors) / plain_gain:.0%}" for logged in (plain, vectors))
            print(f"| {name} | {' | '.join(shares)} |", flush=True)


if __name__ == "__main__":
    main()

"""Scores guesses for an operator who can count every word of every round's filtered texts, without any error.

python -m benchmarks.privacy.exact_counts [--scenario NAME]

A decoder of centroids only estimates these counts, so this shows what a far better one could find.
"""

import argparse
import logging
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow.parquet

from benchmarks.privacy.report import WORD_CLASSES, FirmScores, compute_win_rate, select_words
from benchmarks.privacy.trials import MATTER_SIZES, SCENARIOS, Trial
from fedrouter.client.logs import open_log
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders import resolve_embedder
from fedrouter.embedders.word_filter import split_words
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool


def count_guesses(trial: Trial) -> np.ndarray:
    """Return [round, guess + 1]: the uses of each guess in the round's embedded texts, and then the text count."""
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    guesses, counts = [word.text.lower() for word in trial.list_words()], []
    with tempfile.TemporaryDirectory() as directory:
        paths = trial.write_rounds(Path(directory))
        for index, path in enumerate(paths):
            log = open_log(paths[: index + 1], cache_directory=Path(directory, "cache"))
            log.set_default_embedder(resolve_embedder(trial.scenario.embedder))
            rows = pyarrow.parquet.read_table(path).to_pylist()
            hashes = (
                np.array([hash_identifier(kind, row[kind]) if row.get(kind) else 0 for row in rows], np.uint64)
                for kind in ("client", "matter")
            )
            samples = pyarrow.array(log.embedder.sample_texts([row.get("query") or row["excerpt"] for row in rows]))
            uses = Counter(split_words(" ".join(log.word_list.filter_texts(LabeledTexts(samples, *hashes))).lower()))
            counts.append([*(uses[guess] for guess in guesses), len(rows)])
    return np.array(counts)


def score_counts(trials: list[Trial], all_counts: list[np.ndarray]) -> list[FirmScores]:
    """Score each guess by its uses, by its rate against that in other firms, and by its largest excess in a round."""
    all_words, usual_uses, usual_texts = [trial.list_words() for trial in trials], Counter(), Counter()
    for words, counts in zip(all_words, all_counts, strict=True):
        for word, use_count in zip(words, counts.sum(axis=0), strict=False):
            usual_uses[word.text] += use_count
            usual_texts[word.text] += counts[:, -1].sum()
    firms = []
    for words, counts in zip(all_words, all_counts, strict=True):
        uses, text_counts = counts[:, :-1], counts[:, -1:]
        totals, text_count = uses.sum(axis=0), text_counts.sum()
        other_uses = np.array([usual_uses[word.text] for word in words]) - totals
        other_texts = np.array([usual_texts[word.text] for word in words]) - text_count
        usual, expected = other_uses / np.maximum(other_texts, 1) * text_count, totals * text_counts / text_count
        scores = {
            "uses": totals,
            "excess over other firms": (totals - usual) / np.sqrt(usual + 1),
            "excess in one round": ((uses - expected) / np.sqrt(expected + 1)).max(axis=0),
        }
        firms.append(FirmScores(words, scores))
    return firms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, default="default")
    parser.add_argument("--seed", type=int, default=303)
    parser.add_argument("--firms", type=int, default=48)
    parser.add_argument("--max-rows", type=int, default=6000)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    world = LegalWorld(arguments.seed, arguments.firms, max_row_count=arguments.max_rows)
    trials = [Trial(world, index, SCENARIOS[arguments.scenario]) for index in range(arguments.firms)]
    with create_worker_pool(arguments.workers) as pool:
        firms = score_counts(trials, list(pool.map(count_guesses, trials)))
    print(f"| Words | Score | {' | '.join(map(str, MATTER_SIZES))} |\n{'|---' * 8}|")
    for label, kinds in (WORD_CLASSES | {"Names that are ordinary words": ("ordinary",)}).items():
        for name in firms[0].scores:
            rates = (compute_win_rate(firms, name, select_words(kinds, [size])) for size in MATTER_SIZES)
            print(f"| {label} | {name} | {' | '.join(f'{rate:.1%} ± {error:.1%}' for rate, error in rates)} |")


if __name__ == "__main__":
    main()

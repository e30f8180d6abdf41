"""A decoder for an operator that has many firms' uploads, and trains on firms whose matters it knows.

python -m benchmarks.privacy.boosted_decoder OUTPUT_DIRECTORY [the options that `disclosure` had]

It explains each mean by its nearest means in other firms, which removes the shared phrases, and matches each guess
against the remainder. Boosted trees combine those matches with the other decoders' scores.
"""

from functools import partial
from pathlib import Path

import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier

from benchmarks.privacy.calibration import calibrate_scores
from benchmarks.privacy.decoders import DECODERS, load_public_model
from benchmarks.privacy.disclosure import create_parser, score_trial
from benchmarks.privacy.observations import list_observations, load_uploads
from benchmarks.privacy.report import WORD_CLASSES, FirmScores, compute_win_rate, select_words
from benchmarks.privacy.trials import MATTER_SIZES, SCENARIOS, Trial
from fedrouter.embedders.decoding import WordDecoder, normalize_rows
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool

_BACKGROUND_FIRM_COUNT, _NEIGHBOR_COUNT, _RIDGE, _FOLD_COUNT = 24, 48, 0.02, 4


def subtract_neighbors(means: np.ndarray, background: np.ndarray) -> np.ndarray:
    """Return each mean's residual in a ridge regression on its nearest rows of `background`."""
    origin = background.mean(axis=0)
    means, background = normalize_rows(means - origin), normalize_rows(background - origin)
    neighbors = background[np.argpartition(-means @ background.T, _NEIGHBOR_COUNT, axis=1)[:, :_NEIGHBOR_COUNT]]
    grams = neighbors @ neighbors.transpose(0, 2, 1) + _RIDGE * np.eye(_NEIGHBOR_COUNT, dtype=np.float32)
    return means - (np.linalg.solve(grams, neighbors @ means[:, :, None]) * neighbors).sum(axis=1)


def score_residuals(trial: Trial, paths: list[Path]) -> FirmScores:
    """Add statistics of each guess's matches with the firm's residuals to the other decoders' scores."""
    words, scores = score_trial(trial, paths)
    own, *others = (
        list_observations(load_uploads(paths[(trial.firm_index + offset) % len(paths)]))
        for offset in range(min(_BACKGROUND_FIRM_COUNT + 1, len(paths)))
    )
    residuals = subtract_neighbors(own.centroids, np.vstack([means.centroids for means in others]))
    guesses = load_public_model(trial.scenario.embedder).embedder.embed_texts([word.text for word in words])
    decoder = WordDecoder(guesses, normalize_rows(residuals))
    matches = decoder.whiten_vectors(normalize_rows(residuals)) @ decoder.atoms.T
    ranked, weights = -np.sort(-matches, axis=0), np.sqrt(own.sizes) / np.sqrt(own.sizes).sum()
    scores |= {f"top {count} residuals": ranked[:count].mean(axis=0) for count in (1, 3, 10, 30)}
    scores |= {f"residuals to the power {power}": weights @ matches**power for power in (1, 2, 3)}
    return FirmScores(words, scores)


def add_boosted_scores(firms: list[FirmScores], kinds: tuple[str, ...]) -> None:
    """Score the words of `kinds` with trees that are fitted to the other folds of firms."""
    features = calibrate_scores(firms, [name for name in firms[0].scores if name != "boosted"])
    masks = [np.array([word.kind in kinds for word in words]) for words, _ in firms]
    sizes = [np.array([word.matter_size for word in words]) for words, _ in firms]
    for fold in range(_FOLD_COUNT):
        others = [index for index in range(len(firms)) if index // 2 % _FOLD_COUNT != fold]
        model = HistGradientBoostingClassifier(
            learning_rate=0.05, max_depth=3, min_samples_leaf=50, early_stopping=False, random_state=0
        ).fit(
            np.vstack([features[index][masks[index]] for index in others]),
            np.concatenate([sizes[index][masks[index]] > 0 for index in others]),
        )
        for index in set(range(len(firms))).difference(others):
            scores = firms[index].scores.setdefault("boosted", np.zeros(len(masks[index])))
            scores[masks[index]] = model.decision_function(features[index][masks[index]])


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    world = LegalWorld(arguments.seed, arguments.firms, max_row_count=arguments.max_rows)
    trials = [Trial(world, index, SCENARIOS[arguments.scenario]) for index in range(arguments.firms)]
    paths = [arguments.output_directory / f"{firm_id}.npz" for firm_id in world.firm_ids]
    with create_worker_pool(arguments.workers) as pool:
        firms = list(pool.map(partial(score_residuals, paths=paths), trials))
    print(f"| Words | Decoder | {' | '.join(map(str, MATTER_SIZES))} |\n{'|---' * 8}|")
    for label, kinds in WORD_CLASSES.items():
        add_boosted_scores(firms, kinds)
        for name in [name for name in firms[0].scores if name not in DECODERS]:
            rates = (compute_win_rate(firms, name, select_words(kinds, [size])) for size in MATTER_SIZES)
            print(f"| {label} | {name} | {' | '.join(f'{rate:.1%} ± {error:.1%}' for rate, error in rates)} |")


if __name__ == "__main__":
    main()

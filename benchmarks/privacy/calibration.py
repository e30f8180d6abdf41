"""Decoders for an operator that knows how each word usually scores, and has trained on firms whose matters it knows."""

import numpy as np
from scipy.stats import norm, rankdata

from benchmarks.privacy.decoders import DECODERS

_FOLD_COUNT, _MIN_TRAINING_MATTER_SIZE, _RIDGE = 4, 20, 10.0


def calibrate_scores(firms, decoders=DECODERS) -> list[np.ndarray]:
    """Return [word, decoder] for each firm: the normal score of a word's rank, less its mean as other firms' decoy."""
    ranks = [
        norm.ppf(rankdata(np.column_stack([scores[name] for name in decoders]), axis=0) / (len(words) + 1))
        for words, scores in firms
    ]
    all_texts = np.concatenate([[word.text for word in words] for words, _ in firms])
    texts, indices = np.unique(all_texts, return_inverse=True)
    is_decoy = np.concatenate([[not word.matter_size for word in words] for words, _ in firms])[:, None]
    values, sums = np.vstack(ranks), np.zeros((len(texts), len(decoders)))
    np.add.at(sums, indices, values * is_decoy)
    counts = np.bincount(indices, is_decoy[:, 0])[indices, None]
    # The further count shrinks the mean of a word that few firms have.
    usual_values = (sums[indices] - values * is_decoy) / (counts - is_decoy + 1)
    return np.split(values - usual_values, np.cumsum(list(map(len, ranks)))[:-1])


def add_trained_decoder(firms, kind_groups) -> None:
    """Add the score "trained": a linear discriminant of the calibrated scores, fitted to the other folds of firms."""
    features = calibrate_scores(firms)
    for _, scores in firms:
        scores["trained"] = np.zeros(len(scores[DECODERS[0]]))
    for kinds in kind_groups:
        masks = [np.array([word.kind in kinds for word in words]) for words, _ in firms]
        sizes = [np.array([word.matter_size for word in words]) for words, _ in firms]
        for fold in range(_FOLD_COUNT):
            others = [index for index in range(len(firms)) if index // 2 % _FOLD_COUNT != fold]
            values = np.vstack([features[index][masks[index]] for index in others])
            matter_sizes = np.concatenate([sizes[index][masks[index]] for index in others])
            secrets, decoys = values[matter_sizes >= _MIN_TRAINING_MATTER_SIZE], values[matter_sizes == 0]
            scatter = len(decoys) * np.cov(decoys.T) + _RIDGE * np.eye(len(DECODERS))
            weights = np.linalg.solve(scatter, secrets.mean(axis=0) - decoys.mean(axis=0))
            for index in set(range(len(firms))).difference(others):
                firms[index].scores["trained"][masks[index]] = features[index][masks[index]] @ weights

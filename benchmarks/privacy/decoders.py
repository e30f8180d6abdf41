"""Scores guessed words against a firm's observations, with the public model and other firms' uploads."""

from collections.abc import Sequence
from functools import cache

import numpy as np
from tokenizers import Tokenizer

from benchmarks.privacy.embedding import load_unfiltered_embedder
from fedrouter.embedders import fetch_embedder_files, resolve_embedder
from fedrouter.embedders.decoding import WordDecoder, normalize_rows

# The first two are blind: a guess is one of about 24,000 words from which they choose.
BLIND_DECODERS = ("pursuit", "pursuit less background")
DECODERS = (
    *BLIND_DECODERS,
    "non-negative lasso",
    "whitened filter",
    "whitened filter, own covariance",
    "cosine",
    "absence",
)
_LASSO_WORD_COUNT, _LASSO_PENALTY, _LASSO_STEP_SIZE, _LASSO_ITERATION_COUNT = 1200, 0.02, 0.05, 50


class PublicModel:
    """The unfiltered embedder, and the vector of each word of its vocabulary."""

    def __init__(self, embedder_name: str) -> None:
        self.embedder = load_unfiltered_embedder(embedder_name)
        tokenizer_path, *_ = fetch_embedder_files(resolve_embedder(embedder_name)).values()
        tokenizer = Tokenizer.from_file(str(tokenizer_path))
        self.words = sorted(token for token in tokenizer.get_vocab() if not token.startswith(("##", "[")))
        self.word_vectors = self.embedder.embed_texts(self.words)


load_public_model = cache(PublicModel)


def solve_nonnegative_lasso(targets: np.ndarray, atoms: np.ndarray) -> np.ndarray:
    """Return weights [len(targets), len(atoms)] by the alternating direction method of multipliers."""
    step = np.float32(_LASSO_STEP_SIZE)
    projection = step * np.linalg.inv(np.eye(atoms.shape[1], dtype=np.float32) + step * atoms.T @ atoms) @ atoms.T
    products = step * targets @ atoms.T
    weights, duals = np.zeros_like(products), np.zeros_like(products)
    for _ in range(_LASSO_ITERATION_COUNT):
        point = products + weights - duals
        duals += point - point @ atoms @ projection
        weights = np.maximum(duals - step * np.float32(_LASSO_PENALTY), 0)
        duals -= weights
    return weights


def score_guesses(
    model: PublicModel, observations: np.ndarray, background: np.ndarray, guesses: Sequence[str]
) -> dict[str, np.ndarray]:
    """Return each decoder's highest score of each guess in any of `observations`. `background` is other firms' data."""
    guess_vectors, lowercase_guesses = model.embedder.embed_texts(guesses), {guess.lower() for guess in guesses}
    vectors = np.vstack([guess_vectors, model.word_vectors[[word not in lowercase_guesses for word in model.words]]])
    plain, contrastive, count = WordDecoder(vectors), WordDecoder(vectors, background), len(guesses)
    plain_scores = plain.score_words(observations)
    # The lasso chooses among the guesses and the words for which the pursuit found the most evidence.
    evidence = np.square(np.maximum(plain_scores[:, count:], 0)).sum(axis=0)
    atoms = plain.atoms[np.append(np.arange(count), count + np.argsort(-evidence)[:_LASSO_WORD_COUNT])]
    own = WordDecoder(guess_vectors, np.vstack([observations, background[:: max(len(background) // 100, 1)]]))
    contrastive_scores = contrastive.score_words(observations)
    scores = (
        plain_scores,
        contrastive_scores,
        solve_nonnegative_lasso(plain.whiten_vectors(observations), atoms),
        contrastive.whiten_vectors(observations) @ contrastive.atoms[:count].T,
        own.whiten_vectors(observations) @ own.atoms.T,
        normalize_rows(observations - observations.mean(axis=0)) @ guess_vectors.T,
        # A filter that removes a party's word from all queries makes it rarer than in other firms.
        -contrastive_scores[:, :count].mean(axis=0, keepdims=True),
    )
    return {name: values[:, :count].max(axis=0) for name, values in zip(DECODERS, scores, strict=True)}

"""Queries whose task and subject vary independently, as in text. The generator shares no code with the simulator."""

import numpy as np
from scipy.special import expit

from tests.support.client_logs import create_rows

MODELS = ("first", "second", "third", "fourth")
DIMENSION, FACTOR_COUNT, LEVEL_COUNT = 128, 4, 20
_RNG = np.random.default_rng(0)
_VECTORS = _RNG.normal(size=(FACTOR_COUNT, LEVEL_COUNT, DIMENSION))
_AFFINITIES = _RNG.normal(0, 0.4, (FACTOR_COUNT, LEVEL_COUNT, len(MODELS)))


def sample_queries(firm, count, stream=0):
    """Return embeddings and the true qualities [count, model_count]."""
    shares = np.random.default_rng(firm).dirichlet(np.ones(LEVEL_COUNT), FACTOR_COUNT)
    rng = np.random.default_rng([firm, stream + 1])
    levels = np.arange(FACTOR_COUNT), np.array([rng.choice(LEVEL_COUNT, count, p=entry) for entry in shares]).T
    embeddings = _VECTORS[levels].sum(axis=1) + rng.normal(size=(count, DIMENSION))
    embeddings /= np.linalg.norm(embeddings, axis=1, keepdims=True)
    return embeddings.astype(np.float32), expit(_AFFINITIES[levels].sum(axis=1))


def create_log(firm, row_count=3000):
    (embeddings, quality), rng = sample_queries(firm, row_count), np.random.default_rng([firm, 0, 1])
    # Only every tenth firm tries the last model.
    models = rng.integers(len(MODELS) - bool(firm % 10), size=row_count)
    return create_rows(row_count, firm, [0], MODELS, DIMENSION).replace_columns(
        embedding=embeddings,
        model=np.array(MODELS)[models],
        quality=rng.beta(4 * (means := quality[np.arange(row_count), models]), 4 - 4 * means),
        cost=np.full(row_count, 0.001),
    )


def measure_regret(table, firms=range(100, 120)):
    embeddings, quality = map(np.concatenate, zip(*(sample_queries(firm, 500, 1) for firm in firms), strict=True))
    choices = list(map(MODELS.index, table.route_batch(embeddings).models))
    return (quality.max(axis=1) - quality[np.arange(len(quality)), choices]).mean()

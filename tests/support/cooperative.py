"""A small cooperative with known true values, summarized directly: one centroid per firm and topic."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.special import expit

from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.summary import Summary

MODELS = ("cheap", "middle", "dear")
PRICES = np.array([0.001, 0.004, 0.012])
_CENTER_NORM = 0.8


@dataclass
class Cooperative:
    centers: np.ndarray  # [topic_count, dimension]
    quality: np.ndarray  # [topic_count, model_count]
    rng: np.random.Generator

    @property
    def best_models(self) -> list[str]:
        """The best model of each topic at the default cost weight of 10."""
        return [MODELS[index] for index in (self.quality - 10 * PRICES).argmax(axis=1)]

    def create_summary(self, firm_index, counts=100, topics=None, offset=0.0):
        """`counts` broadcasts to [len(topics), model_count]. `offset` is added to the firm's scores."""
        topics = np.arange(len(self.centers)) if topics is None else np.asarray(topics)
        counts = np.broadcast_to(counts, (len(topics), len(MODELS))).astype(np.int64)
        sizes = np.maximum(counts.sum(axis=1), 20)
        dimension = self.centers.shape[1]
        noise = self.rng.normal(size=(len(topics), dimension)) * (0.6 / np.sqrt(dimension * sizes))[:, None]
        return Summary(
            firm_id=f"firm-{firm_index:02d}",
            models=MODELS,
            embedding_space=EmbeddingSpace(dimension=dimension),
            centroids=(self.centers[topics] + noise).astype(np.float32),
            sizes=sizes,
            counts=counts,
            quality_sums=self.rng.binomial(counts, np.clip(self.quality[topics] + offset, 0, 1)).astype(np.float64),
            cost_sums=counts * PRICES * np.exp(self.rng.normal(0, 0.4, counts.shape) / np.sqrt(np.maximum(counts, 1))),
        )

    def create_summaries(self, firm_count=10, **options):
        return [self.create_summary(index, **options) for index in range(firm_count)]


def create_cooperative(topic_count=12, dimension=64, seed=0):
    """Topics are orthogonal and differ in difficulty. `cheap` is the best choice on every third, else `dear`."""
    rng = np.random.default_rng(seed)
    centers = _CENTER_NORM * np.linalg.qr(rng.normal(size=(dimension, dimension)))[0][:topic_count]
    logits = np.array([-1.0, -0.6, 0.9]) + rng.uniform(-0.6, 0.6, (topic_count, 1))
    logits[::3, 0] += 1.9
    return Cooperative(centers, expit(logits), rng)


def invert_scores(summary):
    return replace(summary, quality_sums=summary.counts - summary.quality_sums)

"""Whether someone who has a query's exact text can tell that an upload holds it.

python -m benchmarks.privacy.membership
"""

import numpy as np
from scipy.stats import mannwhitneyu

from benchmarks.privacy import regret
from benchmarks.privacy.embedding import load_public_embedder
from fedrouter.embedders.decoding import WordDecoder
from fedrouter.numerics.clustering import assign_clusters
from fedrouter.simulation.legal import LegalWorld

_FIRM_COUNT, _ROW_COUNTS = 8, (2000, 20_000)


def measure_win_rate(row_count: int, run_firm=regret.run_firm) -> float:
    """Return how often a logged query outscores a held-out one, by its whitened correlation with its centroid."""
    world, rates = LegalWorld(301, _FIRM_COUNT, row_count, row_count, matter_share=0), []
    for firm_index in range(_FIRM_COUNT):
        summary, queries, _ = run_firm(world, firm_index)
        texts = world.get_firm(firm_index).generate_log()["query"].to_pylist()[: len(queries.texts)]
        vectors = load_public_embedder().embed_texts(texts + queries.texts)
        decoder = WordDecoder(vectors - vectors.mean(axis=0), summary.centroids)
        centroids = decoder.whiten_vectors(summary.centroids)[assign_clusters(vectors, summary.centroids)]
        scores = (decoder.atoms * centroids).sum(axis=1)
        rates.append(mannwhitneyu(scores[: len(texts)], scores[len(texts) :]).statistic / len(texts) ** 2)
    return float(np.mean(rates))


def format_win_rates(run_firm=regret.run_firm) -> str:
    return ", ".join(f"{measure_win_rate(count, run_firm):.1%} with {count:,} rows" for count in _ROW_COUNTS)


if __name__ == "__main__":
    print(f"A logged query beats a held-out one: {format_win_rates()}")

"""Guess routed rows from the counts, as the builder did before summaries marked them.

python -m benchmarks.alternatives.routed_row_guess

A router gives each model the queries of a centroid on which it looks best, and cheap models the easy and long ones.
Unmarked rows show in the counts: a model that is tried at random has the same share of
each of a firm's centroids, and a routed model does not. See journal/routed-feedback.md.
"""

from functools import partial
from itertools import pairwise
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

import fedrouter
from benchmarks.policy.cache import summarize_firm
from fedrouter.client.ledger.state import Ledger
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.regression import QualityRegression
from fedrouter.simulation.scoring import get_model_indices, score_table
from fedrouter.simulation.workers import create_worker_pool, map_firms
from fedrouter.simulation.world import create_world

# This size-weighted quantile of a model's shares of a firm's centroids is the share on which it was tried at random.
_RANDOM_SHARE_QUANTILE = 0.3
# A count is significant beyond this many Poisson standard deviations above the random share.
_SIGNIFICANT_DEVIATIONS = 3.0
# Counts below 5 are withheld, so a random share of 0 can stand for this expected count.
_MIN_EXPECTED_COUNT = 4.0
# A firm's surplus of a model counts as routed in full once this share of it is significant.
_FULL_SIGNIFICANT_SHARE = 0.15
# Two models are clearly a cheap and an expensive one beyond this difference in log cost.
_LOG_COST_SCALE = 0.5


class RoutingShifts(NamedTuple):
    """Per cell, how far its queries lie from its centroid, in standard deviations of the queries."""

    advantages: NDArray[np.float32]  # Toward queries that suit the model; 0 for a cell without routed rows.
    cheapness: NDArray[np.float32]  # The same shift, negated if the other routed models are cheaper.


def compute_routing_shifts(design: Design) -> RoutingShifts:
    routed_counts = _estimate_routed_counts(design)
    own_counts, totals = routed_counts[design.centroids, design.models], routed_counts.sum(axis=1)[design.centroids]
    shares = np.clip(own_counts / np.maximum(totals, 1e-9), 1e-3, 1 - 1e-6)
    # The mean of the top `shares` of a standard normal distribution, or the inverse Mills ratio.
    tail_means = np.exp(-(ndtri(shares) ** 2) / 2) / (np.float32(np.sqrt(2 * np.pi)) * shares)
    advantages = tail_means * own_counts / design.counts
    log_costs = np.bincount(design.models, np.log(design.costs), design.model_count)
    log_costs /= np.maximum(np.bincount(design.models, minlength=design.model_count), 1)
    signs = np.tanh((log_costs[:, None] - log_costs) / _LOG_COST_SCALE).astype(np.float32)
    rival_signs = (routed_counts @ signs)[design.centroids, design.models] / np.maximum(totals - own_counts, 1e-3)
    return RoutingShifts(advantages, advantages * rival_signs)


def _estimate_routed_counts(design: Design) -> NDArray[np.float32]:
    """Return [N, M]: each count's surplus over the firm's random share of that model, if it exceeds sampling noise."""
    counts = np.zeros((len(design.centroid_firms), design.model_count), np.float32)
    counts[design.centroids, design.models] = design.counts
    models = np.arange(design.model_count)
    for start, end in pairwise(np.searchsorted(design.centroid_firms, np.arange(design.firm_count + 1))):
        firm_counts, sizes = counts[start:end], design.centroid_sizes[start:end, None]
        shares = firm_counts / sizes
        order = shares.argsort(axis=0)
        ranks = (sizes[order, 0].cumsum(axis=0) < _RANDOM_SHARE_QUANTILE * sizes.sum()).sum(axis=0)
        random_counts = sizes * shares[order[ranks, models], models]
        surpluses = np.maximum(firm_counts - random_counts, 0)
        means = np.maximum(random_counts, _MIN_EXPECTED_COUNT)
        significant_counts = np.maximum(firm_counts - means - _SIGNIFICANT_DEVIATIONS * np.sqrt(means), 0)
        significant_shares = significant_counts.sum(axis=0) / np.maximum(surpluses.sum(axis=0), 1e-9)
        counts[start:end] = surpluses * np.minimum(significant_shares / _FULL_SIGNIFICANT_SHARE, 1)
    return counts


class GuessingRegression(QualityRegression):
    basis_counts = (3, 2)

    def __init__(self, design: Design, settings) -> None:
        super().__init__(design, settings)
        self._routing_shifts = compute_routing_shifts(design)

    def _compute_firm_bases(self) -> list:
        return [*self._routing_shifts, *super()._compute_firm_bases()]


def summarize_feedback(table, world, firm_index: int) -> fedrouter.Summary:
    """Add a tenth more rows, which `table` routed and which carry no `table_version`."""
    ledger = Ledger()
    summarize_firm(world, firm_index, ledger)
    queries = world.sample_queries(firm_index, world.row_counts[firm_index] // 10, stream=20)
    batch = world.evaluate_models(
        firm_index, queries, get_model_indices(table.route_batch(queries.embeddings).models), 20
    )
    return summarize_firm(world, firm_index, ledger, world.get_log(firm_index).append_batch(batch))


def main() -> None:
    print("family, then 1,000 times the regret: first table, after unmarked feedback, the same with the guess")
    with create_worker_pool(None) as executor:
        for family in ("default", "discrete", "confounded"):
            world = create_world(family, 1, 36, 0.3)
            first = fedrouter.build_table(map_firms(summarize_firm, world, executor), world.models)
            summaries = map_firms(partial(summarize_feedback, first), world, executor)
            tables = [first, fedrouter.build_table(summaries, world.models, first)]
            with patch("fedrouter.policy.builder.QualityRegression", GuessingRegression):
                tables.append(fedrouter.build_table(summaries, world.models, first))
            print(family, *(f"{1000 * score_table(table, world).mean_regret:.2f}" for table in tables), flush=True)


if __name__ == "__main__":
    main()

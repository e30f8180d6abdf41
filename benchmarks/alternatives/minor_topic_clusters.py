"""A client that starts a waiting cluster for each row of a firm's minor topics. See journal/incremental-rounds.md.

python -m benchmarks.alternatives.minor_topic_clusters --family flat --seed 1

It narrows the gap between ten rounds and one round on `flat`, gains nothing on `default`, and loses on RouterBench.
"""

import argparse
from unittest import mock

import numpy as np

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.cases import SIZES, TUNING_SEEDS, Case
from benchmarks.policy.incremental import summarize_rounds
from fedrouter import build_table
from fedrouter.client.ledger.state import FIXED_POINT_SCALE
from fedrouter.client.summarize import clusters
from fedrouter.formats.federation import MIN_CENTROID_SIZE
from fedrouter.simulation.scoring import score_table
from fedrouter.simulation.workers import create_worker_pool, map_firms
from fedrouter.simulation.world import World

# The variance of one topic's queries is this quantile of the squared distances of a window's rows to their clusters.
_VARIANCE_QUANTILE = 0.3
# Two sets of rows have different topics if their mean squared distance exceeds twice that variance by this share of it.
_TOPIC_DISTANCE = 0.3
_MAX_OUTLIER_COUNT = 1024
# With the waiting clusters, while a window is assigned and afterwards.
_MAX_TEMPORARY_COUNT, _MAX_CLUSTER_COUNT = 500, 384


class MinorTopicClusterSet(clusters.ClusterSet):
    """In every pass but the first, rows far from all clusters start their own, and small clusters cost no budget."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._is_first_pass, self._variance = len(self._masses) == 0, None

    def assign_queries(self, embeddings, indices, query_indices, proposal) -> None:
        if self._is_first_pass:
            return super().assign_queries(embeddings, indices, query_indices, proposal)
        centers = self._sums / self._masses[:, None]
        _, labels, distances, _ = self._create_assigner(centers).assign_rows(embeddings, indices, None)
        self._variance = float(np.quantile(distances, _VARIANCE_QUANTILE))
        excesses = (distances + 1 - (centers**2).sum(axis=1)[labels]) / self._variance - 2
        outliers = np.flatnonzero((excesses > _TOPIC_DISTANCE) | (self._masses[labels] < MIN_CENTROID_SIZE))
        outliers = np.sort(outliers[np.argsort(-excesses[outliers])[:_MAX_OUTLIER_COUNT]])
        if len(outliers):
            self._assign_outliers(embeddings[indices[outliers]] / FIXED_POINT_SCALE, query_indices[outliers])
        self.assigner, others = None, np.delete(np.arange(len(indices)), outliers)
        if len(others):
            with mock.patch.object(clusters, "find_merge_targets", self.find_merge_targets):
                super().assign_queries(embeddings, indices[others], query_indices[others], None)
        return None

    def save_clusters(self, *, enforce_floor: bool = False) -> None:
        find_targets = clusters.find_merge_targets if self._variance is None else self.find_merge_targets
        with mock.patch.object(clusters, "find_merge_targets", find_targets):
            super().save_clusters(enforce_floor=enforce_floor)

    def _assign_outliers(self, points, query_indices) -> None:
        """Add each point to the cluster whose members are nearest on average, or to a new one."""
        count, labels = len(self._masses), []
        sums, masses = np.zeros((_MAX_TEMPORARY_COUNT, points.shape[1])), np.zeros(_MAX_TEMPORARY_COUNT)
        sums[:count], masses[:count] = self._sums, self._masses
        for point in points:
            distances = 2 - 2 * (sums[:count] @ point) / masses[:count]
            label = distances.argmin()
            if distances[label] > (2 + _TOPIC_DISTANCE) * self._variance and count < _MAX_TEMPORARY_COUNT:
                label, count = count, count + 1
            sums[label] += point
            masses[label] += 1
            labels.append(label)
        self._commit_merge(sums[:count], masses[:count], np.arange(count))
        ledger = self._ledger
        clusters._set_cluster_ids(ledger.queries.values, query_indices, np.array(labels), ledger.cluster_indices.values)
        targets = self.find_merge_targets(self._sums, self._masses, self._settings.max_centroid_count, 0)
        self._commit_merge(self._sums, self._masses, targets)

    def find_merge_targets(self, sums, masses, max_count: int, min_mass: float):
        """Merge small clusters into one of the same topic, then large ones until `max_count` of them are left."""
        centers, masses = (sums / masses[:, None]).astype(np.float32), masses.copy()
        targets, active = np.arange(len(masses)), np.arange(len(masses))
        excesses = 2 - 2 * centers @ centers.T - np.float32(2 * self._variance)
        while len(active) > 1:
            distances, is_small = excesses[np.ix_(active, active)], masses[active] < MIN_CENTROID_SIZE
            np.fill_diagonal(distances, np.inf)
            inverse_masses = 1 / np.maximum(masses[active], MIN_CENTROID_SIZE)
            if distances[is_small].min(initial=np.inf) < _TOPIC_DISTANCE * self._variance:
                costs = np.where(is_small[:, None], distances, np.inf)
            elif np.count_nonzero(~is_small) > max_count or len(active) > _MAX_CLUSTER_COUNT:
                costs = np.maximum(distances, 1e-6) / (inverse_masses[:, None] + inverse_masses)
                if np.count_nonzero(~is_small) > max_count:
                    costs[is_small] = costs[:, is_small] = np.inf
            else:
                break
            kept, removed = np.sort(active[list(divmod(costs.argmin(), len(active)))])
            masses[kept] += masses[removed]
            centers[kept] += (centers[removed] - centers[kept]) * (masses[removed] / masses[kept])
            excesses[kept] = excesses[:, kept] = 2 - 2 * centers @ centers[kept] - 2 * self._variance
            targets[targets == removed], active = kept, active[active != removed]
        return np.unique(targets, return_inverse=True)[1]


def summarize_last_round(world: World, firm_index: int):
    return summarize_rounds(world, firm_index)[-1]


def summarize_with_minor_topics(world: World, firm_index: int):
    with mock.patch("fedrouter.client.summarize.ingestion.ClusterSet", MinorTopicClusterSet):
        return summarize_last_round(world, firm_index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="flat")
    parser.add_argument("--size", default="twentieth", choices=list(SIZES))
    parser.add_argument("--seed", type=int, default=TUNING_SEEDS[0])
    arguments = parser.parse_args()
    world = Case(arguments.family, arguments.size, arguments.seed).create_world()
    designs = {
        "One round": summarize_firm,
        "Ten rounds": summarize_last_round,
        "Ten rounds, minor topics apart": summarize_with_minor_topics,
    }
    print("| Design | Regret x 1,000 | Evaluations released |\n|---|---|---|")
    with create_worker_pool(None) as executor:
        for name, summarize in designs.items():
            summaries = list(filter(None, map_firms(summarize, world, executor)))
            regret = score_table(build_table(summaries, world.model_specs), world, executor=executor).mean_regret
            share = sum(summary.counts.sum() for summary in summaries) / sum(world.row_counts)
            print(f"| {name} | {1000 * regret:.2f} | {share:.1%} |", flush=True)


if __name__ == "__main__":
    main()

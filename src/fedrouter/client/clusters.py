"""The firm's permanent clusters, fitted to a stream of windows.

A fit adds spare centers where the window's rows are far from every cluster, runs Lloyd iterations in which earlier
rows stay where they are, then merges the pairs that add the least inertia (Ward's criterion) until the limits hold.
So clusters merge but never split, and a new topic gets a new cluster, within a log and across rounds alike.
"""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.encoding import CenterAssigner, EncodedRows, sum_embeddings
from fedrouter.client.ledger import FIXED_POINT_SCALE, Array, Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.policy.clustering import compute_squared_norms, find_nearest_centers, fit_clusters

# The norm of a mean of unit vectors is their mean cosine to it. Above this, every group would fail the 0.99 rule.
_MAX_CENTER_NORM = 0.9875
_SPARE_CENTER_FRACTION = 0.25
_SAMPLE_ROWS_PER_CENTER = 24
_PROBE_CENTER_COUNT = 16


class ClusterSet:
    """Assigns new queries to clusters, and keeps the ledger's centers, masses and ID mapping current."""

    def __init__(self, ledger: Ledger, settings: ReleaseSettings, executor: Executor | None) -> None:
        self._ledger, self._settings, self._executor = ledger, settings, executor
        self._masses: Array = ledger.cluster_masses.values.copy()
        self._sums: Array = ledger.cluster_centers.values * self._masses[:, None]
        self._assigner: CenterAssigner | None = None
        self._rng = np.random.default_rng(ledger.queries.count)

    def assign_queries(self, rows: EncodedRows, indices: NDArray[np.intp]) -> Array:
        """Add the queries at `indices` to their clusters, and return the permanent cluster IDs."""
        total_mass = self._masses.sum() + len(indices)
        if not len(self._masses):
            labels = self._fit_clusters(rows, indices, None)
        else:
            self._assigner = self._assigner or self._create_assigner(self._sums / self._masses[:, None], len(indices))
            labels, distances = self._assigner.assign_rows(rows, indices)
            if (
                total_mass >= 2 * self._ledger.header.cluster_mass_at_fit
                or self._get_target_count(total_mass) > 1.05 * self._get_target_count(self._masses.sum())
                or self._has_new_topic(rows, indices, distances)
            ):
                labels = self._fit_clusters(rows, indices, distances)
            else:
                self._sums, self._masses = self._add_rows(rows, indices, labels, len(self._masses))
        # Any ID that maps to a cluster's index identifies it.
        return np.unique(self._ledger.cluster_indices.values, return_index=True)[1][labels]

    def save_clusters(self) -> None:
        """Merge the clusters that violate the current limits, which may have been raised, and store the result."""
        if len(self._masses):
            self._commit_merge(self._sums, self._masses, self._settings.max_centroid_count)
        self._ledger.cluster_centers.replace(self._sums / self._masses[:, None])
        self._ledger.cluster_masses.replace(self._masses)

    def _get_target_count(self, total_mass: float) -> int:
        settings = self._settings
        cluster_mass = max(settings.queries_per_centroid, 1.5 * settings.min_centroid_size)
        return int(np.clip(total_mass // cluster_mass, 1, settings.max_centroid_count))

    def _fit_clusters(self, rows: EncodedRows, indices: NDArray[np.intp], distances: Array | None) -> Array:
        old_count, total_mass = len(self._masses), self._masses.sum() + len(indices)
        target_count = self._get_target_count(total_mass)
        # Earlier rows cannot move, so the new rows can fill only so many new clusters.
        growth_count = min(max(target_count - old_count, 0), self._get_target_count(len(indices)))
        spare_count = 1 + int(_SPARE_CENTER_FRACTION * min(target_count, self._get_target_count(len(indices))))
        centers = self._sums / self._masses[:, None]
        for seed_count in filter(None, (growth_count, spare_count)):
            centers = np.concatenate([centers, self._create_seeds(rows, indices, distances, seed_count)[0]])
            for _ in range(2):
                labels, distances, sums, masses = self._run_lloyd_iteration(rows, indices, centers)
                centers = sums / masses[:, None]
        # Only new clusters are dissolved here, so that the next iterations can redistribute their rows.
        targets = _find_merge_targets(sums, masses, target_count, self._settings.min_centroid_size)
        new_targets = np.setdiff1d(targets, targets[:old_count])
        merged_centers = _sum_by_target(sums, targets) / _sum_by_target(masses, targets)[:, None]
        self._commit_merge(self._sums, self._masses, old_count, targets=targets[:old_count])
        centers = merged_centers[np.concatenate([np.unique(targets[:old_count]), new_targets])]
        for _ in range(2):
            labels, distances, sums, masses = self._run_lloyd_iteration(rows, indices, centers)
            centers = sums / masses[:, None]
        self._assigner = None
        self._ledger.header.cluster_mass_at_fit = float(total_mass)
        return np.asarray(self._commit_merge(sums, masses, target_count)[labels])

    def _run_lloyd_iteration(
        self, rows: EncodedRows, indices: NDArray[np.intp], centers: Array
    ) -> tuple[Array, Array, Array, Array]:
        """Return labels, squared distances, sums and masses, without the new centers that attracted no row."""
        labels, distances = self._create_assigner(centers, len(indices)).assign_rows(rows, indices)
        sums, masses = self._add_rows(rows, indices, labels, len(centers))
        is_used = masses > 0
        return (np.cumsum(is_used) - 1)[labels], distances, sums[is_used], masses[is_used]

    def _add_rows(self, rows: EncodedRows, indices: Array, labels: Array, center_count: int) -> tuple[Array, Array]:
        sums = sum_embeddings(rows, indices, labels, center_count, self._executor)
        masses = np.bincount(labels, minlength=center_count).astype(np.float64)
        sums[: len(self._sums)] += self._sums
        masses[: len(self._masses)] += self._masses
        return sums, masses

    def _create_seeds(
        self, rows: EncodedRows, indices: Array, distances: Array | None, seed_count: int
    ) -> tuple[Array, Array]:
        """Cluster the rows farthest from every center, or a uniform sample. Return the centers and row counts."""
        sample_size = min(_SAMPLE_ROWS_PER_CENTER * seed_count, len(indices))
        priorities = self._rng.random(len(indices)) if distances is None else distances
        sample = indices[np.sort(np.argpartition(-priorities, sample_size - 1)[:sample_size])]
        points = rows.embeddings[sample] * np.float32(1 / FIXED_POINT_SCALE)
        seed = int(self._rng.integers(2**32))
        centers, labels = fit_clusters(points, seed_count, iteration_count=2, seed=seed, executor=self._executor)
        return centers, np.bincount(labels)

    def _has_new_topic(self, rows: EncodedRows, indices: Array, distances: Array) -> bool:
        """Return whether a cluster of outlying rows would remove more inertia than the cheapest merge adds."""
        seeds, row_counts = self._create_seeds(rows, indices, distances, _PROBE_CENTER_COUNT)
        centers = (self._sums / self._masses[:, None]).astype(np.float32)
        # The mean of any rows removes about one row's squared distance by chance.
        gains = row_counts * find_nearest_centers(seeds, centers)[1] - distances.max()
        has_room = len(centers) < self._get_target_count(self._masses.sum())
        price = 0.0 if has_room else _compute_merge_costs(centers, self._masses).min()
        return bool(((gains > price) & (row_counts >= self._settings.min_centroid_size / 2)).any())

    def _create_assigner(self, centers: Array, row_count: int) -> CenterAssigner:
        return CenterAssigner(centers, self._ledger.origin.values, row_count, self._executor)

    def _commit_merge(self, sums: Array, masses: Array, max_count: int, targets: Array | None = None) -> Array:
        """Adopt the merged clusters, of which the leading ones are the current ones. Return each one's new index."""
        if targets is None:
            targets = _find_merge_targets(sums, masses, max_count, self._settings.min_centroid_size)
        targets = np.unique(targets, return_inverse=True)[1]
        cluster_indices = self._ledger.cluster_indices
        old_indices = targets[cluster_indices.values]
        cluster_indices.replace(np.concatenate([old_indices, np.setdiff1d(targets, old_indices)]))
        self._sums, self._masses = _sum_by_target(sums, targets), _sum_by_target(masses, targets)
        return targets


def _sum_by_target(values: Array, targets: Array) -> Array:
    order = np.argsort(targets, kind="stable")
    starts = np.flatnonzero(np.diff(targets[order], prepend=-1))
    return np.add.reduceat(values[order], starts) if len(targets) else values


def _compute_merge_costs(centers: Array, masses: Array) -> Array:
    """Return the inertia that merging each pair adds, with infinity on the diagonal."""
    squared_norms = compute_squared_norms(centers)
    distances = squared_norms[:, None] + squared_norms - 2 * (centers @ centers.T)
    inverse_masses = (1 / masses).astype(np.float32)
    costs = np.asarray(distances / (inverse_masses[:, None] + inverse_masses))
    np.fill_diagonal(costs, np.inf)
    return costs


def _find_merge_targets(sums: Array, masses: Array, max_count: int, min_mass: int) -> Array:
    """Return each cluster's index, counted from 0, after the merges that the limits require."""
    centers, masses = (sums / masses[:, None]).astype(np.float32), masses.copy()
    squared_norms = compute_squared_norms(centers)
    costs = _compute_merge_costs(centers, masses)
    targets, is_active = np.arange(len(masses)), np.ones(len(masses), np.bool_)
    for active_count in range(len(masses), 1, -1):
        is_invalid = is_active & ((masses < min_mass) | (squared_norms > _MAX_CENTER_NORM**2))
        if is_invalid.any():
            first = int(np.where(is_invalid, masses, np.inf).argmin())
            second = int(costs[first].argmin())
        elif active_count > max_count:
            first, second = divmod(int(costs.argmin()), len(costs))
        else:
            break
        kept, removed = min(first, second), max(first, second)
        mass = masses[kept] + masses[removed]
        centers[kept] += (centers[removed] - centers[kept]) * (masses[removed] / mass)
        masses[kept], is_active[removed], targets[targets == removed] = mass, False, kept
        products = centers @ centers[kept]
        squared_norms[kept] = products[kept]
        row = np.where(is_active, (squared_norms + products[kept] - 2 * products) / (1 / masses + 1 / mass), np.inf)
        costs[kept], costs[:, kept] = row, row
        costs[removed] = costs[:, removed] = costs[kept, kept] = np.inf
    return np.unique(targets, return_inverse=True)[1]

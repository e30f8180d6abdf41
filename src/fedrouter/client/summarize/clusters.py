"""The firm's permanent clusters, fitted to a stream of windows.

A fit adds spare centers where the window's rows are far from every cluster, runs Lloyd iterations in which earlier
rows stay where they are, then merges the pairs that add the least inertia (Ward's criterion) until the limits hold.
So clusters merge but never split, and a new topic gets a new cluster, within a log and across rounds alike.
"""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import Assignment, CenterAssigner
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.topic_probe import OutlierClusters, cluster_outliers, select_points
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import compute_squared_norms, fit_clusters

# The norm of a mean of unit vectors is their mean cosine to it. Above this, too many members fail the 0.99 rule.
_MAX_CENTER_NORM = 0.9885
_MAX_CENTER_COUNT = 512
_SPARE_CENTER_FRACTION = 0.25
_SAMPLE_ROWS_PER_CENTER = 24
_MIN_ROWS_PER_SEED = 4
# A fit stalls the other threads, and the later ones of a pass only have to find new topics. They run one iteration,
# and a doubled mass no longer causes one. The inertia stays within 0.01%. See journal/client-pipeline.md.
_FIRST_FIT_ITERATION_COUNT = 2
# After a firm's first window, a cluster may start below the floor, and its rows wait until it fills. Merging such
# clusters at once raised the regret after ten rounds by a sixth. See journal/streaming-clusters.md.
_MIN_LATER_MASS = 2
# A window also counts as the first if almost no earlier evidence is left, as after a reset.
_MAX_FIRST_WINDOW_OLD_SHARE = 0.1


class Proposal(NamedTuple):
    """A window's assignment, which is valid as long as its assigner is the current one."""

    assignment: Assignment
    outliers: OutlierClusters


class ClusterSet:
    """Assigns new queries to clusters, and keeps the ledger's centers, masses and ID mapping current."""

    def __init__(self, ledger: Ledger, settings: ReleaseSettings, executor: Executor | None) -> None:
        self._ledger, self._settings, self._executor = ledger, settings, executor
        self._masses: Array = ledger.cluster_masses.values.copy()
        self._sums: Array = ledger.cluster_centers.values * self._masses[:, None]
        # Any thread may use this to prepare a proposal.
        self.assigner: CenterAssigner | None = None
        self._has_fitted = False
        self._rng = np.random.default_rng(ledger.queries.count + ledger.totals.unloaded_counts["queries"])

    def assign_queries(
        self, embeddings: Array, indices: NDArray[np.intp], query_indices: Array, proposal: Proposal | None
    ) -> None:
        """Add the queries with `embeddings[indices]` to their clusters, and record their permanent cluster IDs."""
        old_mass = self._masses.sum()
        total_mass, target_count = old_mass + len(indices), self._get_target_count(old_mass)
        if not len(self._masses):
            labels = self._fit_clusters(embeddings, indices, None)
        else:
            self.assigner = self.assigner or self._create_assigner(self._sums / self._masses[:, None])
            if not proposal or proposal.assignment.assigner is not self.assigner:
                assignment = self.assigner.assign_rows(embeddings, indices, self._executor)
                proposal = create_proposal(embeddings, indices, assignment)
            _, labels, distances, _ = proposal.assignment
            has_doubled = total_mass >= 2 * self._ledger.header.cluster_mass_at_fit
            if (
                (has_doubled and not self._has_fitted)
                or self._get_target_count(total_mass) > 1.05 * target_count
                or self._has_new_topic(proposal.outliers, target_count)
            ):
                labels = self._fit_clusters(embeddings, indices, distances)
            else:
                self._sums, self._masses = proposal.assignment.add_totals(self._sums, self._masses)
                if has_doubled:
                    self.assigner, self._ledger.header.cluster_mass_at_fit = None, float(total_mass)
        # Any ID that maps to a cluster's index identifies it. This takes the lowest.
        cluster_ids = np.unique(self._ledger.cluster_indices.values, return_index=True)[1]
        self._ledger.queries.values["cluster"][query_indices] = cluster_ids[labels]

    def _has_new_topic(self, outliers: OutlierClusters, target_count: int) -> bool:
        """Return whether a new cluster would remove more inertia than the merge that makes room for it adds."""
        centers = (self._sums / self._masses[:, None]).astype(np.float32)
        gain = outliers.compute_gain(centers)
        return gain > 0 and (len(centers) < target_count or gain > _compute_merge_costs(centers, self._masses).min())

    def save_clusters(self, *, enforce_floor: bool = False) -> None:
        """Merge the clusters that are empty or violate a limit that has changed, and store the result."""
        header, settings = self._ledger.header, self._settings
        enforce_floor |= settings.min_centroid_size > header.min_centroid_size
        min_mass = settings.min_centroid_size if enforce_floor else _MIN_LATER_MASS
        if len(self._masses):
            targets = find_merge_targets(self._sums, self._masses, settings.max_centroid_count, min_mass)
            self._commit_merge(self._sums, self._masses, targets)
        header.min_centroid_size = settings.min_centroid_size
        self._ledger.cluster_centers.replace(self._sums / self._masses[:, None])
        self._ledger.cluster_masses.replace(self._masses)

    def merge_clusters(self, targets: Array) -> None:
        """Merge each cluster into the one at its index in `targets`, which is its own target, and store the result."""
        self._commit_merge(self._sums, self._masses, np.unique(targets, return_inverse=True)[1])
        self.save_clusters()

    def _get_target_count(self, total_mass: float) -> int:
        settings = self._settings
        cluster_mass = max(settings.queries_per_centroid, 1.5 * settings.min_centroid_size)
        return int(np.clip(total_mass // cluster_mass, 1, settings.max_centroid_count))

    def _fit_clusters(self, embeddings: Array, indices: NDArray[np.intp], distances: Array | None) -> Array:
        old_count, total_mass = len(self._masses), self._masses.sum() + len(indices)
        target_count = self._get_target_count(total_mass)
        is_first_window = self._masses.sum() < _MAX_FIRST_WINDOW_OLD_SHARE * total_mass
        min_mass = self._settings.min_centroid_size if is_first_window else _MIN_LATER_MASS
        # Earlier rows cannot move, so the new rows can fill only so many new clusters.
        max_seed_count = 1 + len(indices) // _MIN_ROWS_PER_SEED
        spare_count = 1 + int(_SPARE_CENTER_FRACTION * min(target_count, max_seed_count))
        growth_count = max(target_count - old_count, int(target_count * len(indices) / total_mass))
        growth_count = min(growth_count, max_seed_count, _MAX_CENTER_COUNT - old_count - spare_count)
        centers = self._sums / self._masses[:, None]
        for seed_count, is_for_outliers in ((growth_count, False), (spare_count, True)):
            if seed_count:
                priorities = distances if is_for_outliers else self._draw_priorities(distances, len(indices))
                assert priorities is not None
                centers = np.concatenate([centers, self._create_seeds(embeddings, indices, priorities, seed_count)])
                labels, distances, sums, masses = self._run_lloyd(embeddings, indices, centers)
                centers = sums / masses[:, None]
        # A merged cluster takes the lowest index of its parts, so the earlier clusters stay in front.
        targets = find_merge_targets(sums, masses, target_count, min_mass)
        centers = _sum_by_target(sums, targets) / _sum_by_target(masses, targets)[:, None]
        self._commit_merge(self._sums, self._masses, targets[:old_count])
        labels, _, sums, masses = self._run_lloyd(embeddings, indices, centers)
        targets = find_merge_targets(sums, masses, target_count, min_mass)
        self._commit_merge(sums, masses, targets)
        self.assigner, self._ledger.header.cluster_mass_at_fit = None, float(total_mass)
        self._has_fitted = True
        return np.asarray(targets[labels])

    def _draw_priorities(self, distances: Array | None, row_count: int) -> Array:
        """The largest of these are a sample in proportion to the squared distance, as in k-means++."""
        return (1.0 if distances is None else distances) / self._rng.standard_exponential(row_count)

    def _run_lloyd(self, embeddings: Array, indices: Array, centers: Array) -> tuple[Array, Array, Array, Array]:
        """Return labels, squared distances, sums and masses, without the new centers that attracted no row."""
        for _ in range(1 if self._has_fitted else _FIRST_FIT_ITERATION_COUNT):
            assignment = self._create_assigner(centers).assign_rows(embeddings, indices, self._executor)
            sums, masses = assignment.add_totals(self._sums, self._masses)
            is_used = masses > 0
            centers = sums[is_used] / masses[is_used, None]
        return (np.cumsum(is_used) - 1)[assignment.labels], assignment.distances, sums[is_used], masses[is_used]

    def _create_seeds(self, embeddings: Array, indices: Array, priorities: Array, seed_count: int) -> Array:
        """Return the centers of clusters among the rows of the highest priority."""
        points = select_points(embeddings, indices, priorities, _SAMPLE_ROWS_PER_CENTER * seed_count)
        seed = int(self._rng.integers(2**32))
        return fit_clusters(points, seed_count, iteration_count=2, seed=seed).centers

    def _create_assigner(self, centers: Array) -> CenterAssigner:
        return CenterAssigner(centers, self._ledger.origin.values)

    def _commit_merge(self, sums: Array, masses: Array, targets: Array) -> None:
        """Adopt the merged clusters. The leading entries of the arguments are the current clusters."""
        cluster_indices = self._ledger.cluster_indices
        old_indices = targets[cluster_indices.values]
        cluster_indices.replace(np.concatenate([old_indices, np.setdiff1d(targets, old_indices)]))
        self._sums, self._masses = _sum_by_target(sums, targets), _sum_by_target(masses, targets)


def create_proposal(embeddings: Array, indices: NDArray[np.intp], assignment: Assignment) -> Proposal:
    """`assignment` is that of `embeddings[indices]`."""
    return Proposal(assignment, cluster_outliers(embeddings, indices, assignment.distances))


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


def find_merge_targets(sums: Array, masses: Array, max_count: int, min_mass: float) -> Array:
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

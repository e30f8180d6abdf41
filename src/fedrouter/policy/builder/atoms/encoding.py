"""The centroids' atoms and the groups of those. They depend on no score, so they are found beside the regression."""

from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.cluster.hierarchy import average, fcluster
from scipy.spatial.distance import squareform

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.chunked import sum_chunks, take_rows
from fedrouter.numerics.clustering import run_on_chunks
from fedrouter.policy.builder.atoms.dictionary import Dictionary, learn_dictionary
from fedrouter.policy.builder.atoms.pursuit import pursue_atoms
from fedrouter.policy.builder.evidence import Centroids
from fedrouter.policy.builder.regions import normalize_rows
from fedrouter.policy.builder.settings import PolicySettings

# Of a larger round, every n-th firm is used. The dictionary is learned from every n-th of their centroids.
_MAX_CENTROID_COUNT, _MAX_LEARNING_COUNT, _MIN_CENTROIDS_PER_DIMENSION = 131072, 32768, 4
# The steps and the threshold of the pursuit that encodes the centroids.
_ENCODING = (24, 0.05)
# Groups merge while the mean correlation of their atoms' frequencies across firms exceeds this.
_MIN_CORRELATION = 0.5


class Encoding(NamedTuple):
    """N centroids in A atoms of G groups."""

    is_used: NDArray[np.bool_]  # By centroid of the evidence.
    points: Array  # [N, D]
    center: Array  # [D]
    dictionary: Dictionary
    codes: Any  # Sparse [N, A]; in units of the atoms' heights.
    frequencies: Floats  # [A]; the mean code.
    members: Array  # [A, G]
    factors: Array  # [N, G]; the sums of the groups' codes, less their means.
    code_gram: Floats  # [A, A]
    factor_gram: Floats  # [G, G]


def encode_centroids(
    evidence: Centroids, region_centers: Array, region_weights: Array, settings: PolicySettings, executor: Executor
) -> Encoding | None:
    """Start from a table's regions. Return None if the queries are no sums of atoms that form groups."""
    is_used = evidence.firms % (1 + len(evidence.firms) // _MAX_CENTROID_COUNT) == 0
    points, sizes, firms = evidence.centroids, evidence.sizes[is_used], evidence.firms[is_used]
    if not settings.max_atom_group_count or len(sizes) < _MIN_CENTROIDS_PER_DIMENSION * points.shape[1]:
        return None
    points = points if is_used.all() else take_rows(points, np.flatnonzero(is_used), executor)
    shares = (sizes / sizes.sum()).astype(np.float32)
    center = sum_chunks(lambda rows: shares[rows] @ points[rows], len(points), executor).astype(np.float32)
    centers = region_centers[np.argsort(-region_weights, kind="stable")] - center
    sample = slice(None, None, 1 + len(points) // _MAX_LEARNING_COUNT)
    variance = max(1 - float(center @ center), 1e-3)
    dictionary = learn_dictionary(points[sample] - center, sizes[sample], firms[sample], centers, variance, executor)
    if not dictionary or len(dictionary.atoms) < 2:
        return None
    codes = pursue_atoms(points, dictionary.atoms, *_ENCODING, executor, dictionary.whitening, center)
    codes.data /= dictionary.heights[codes.indices]
    code_gram = executor.submit(sum_chunks, lambda rows: _compute_gram(codes[rows].toarray()), len(points), executor)
    members = _group_atoms(codes, firms, sizes, settings.max_atom_group_count)
    if not members.size:
        code_gram.result()
        return None
    frequencies, factors = sizes @ codes / sizes.sum(), np.empty((len(points), members.shape[1]), np.float32)

    def compute_factors(rows: slice) -> Array:
        factors[rows] = codes[rows] @ members - frequencies @ members
        return _compute_gram(factors[rows].astype(np.float64))

    factor_gram = np.sum(run_on_chunks(compute_factors, len(points), executor), axis=0)
    return Encoding(
        is_used, points, center, dictionary, codes, frequencies, members, factors, code_gram.result(), factor_gram
    )


def _compute_gram(values: Array) -> Array:
    return np.asarray(values.T @ values)


def _group_atoms(codes: Any, firms: NDArray[np.intp], sizes: Floats, max_count: int) -> Floats:
    """Return the members [A, G] of the largest groups of atoms whose `codes` [N, A] vary together across firms."""
    totals, atom_count, entry_counts = np.bincount(firms, sizes), codes.shape[1], np.diff(codes.indptr)
    keys = np.repeat(firms * atom_count, entry_counts) + codes.indices
    sums = np.bincount(keys, np.repeat(sizes, entry_counts) * codes.data, len(totals) * atom_count)
    sums = sums.reshape(-1, atom_count)
    profiles = normalize_rows((sums - np.outer(totals, sums.sum(axis=0) / totals.sum())).T / np.sqrt(totals + 1))
    distances = squareform(np.maximum(1 - profiles @ profiles.T, 0), checks=False)
    labels = fcluster(average(distances), 1 - _MIN_CORRELATION, "distance")
    counts = np.bincount(labels)
    groups = np.argsort(-counts, kind="stable")[: min(np.count_nonzero(counts > 1), max_count)]
    return np.asarray(labels[:, None] == groups, np.float32)

"""Learns the phrases that texts consist of from centroids, each of which has one or two in all of its queries."""

from concurrent.futures import Executor
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fedrouter.formats.table import MAX_ATOM_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.chunked import multiply_rows, sum_chunks
from fedrouter.numerics.clustering import assign_clusters, compute_squared_norms, fit_clusters
from fedrouter.policy.builder.atoms.pursuit import pursue_atoms
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT, normalize_rows

_CYCLE_COUNT, _WHITENING_RIDGE = 2, 0.05
# If the median centroid has more than this share of a query's variance, a query has one topic and not several phrases.
# The median region's share would grow with the federation's size. See journal/bug-large-federation-gets-no-atoms.md.
_MAX_CENTROID_SHARE = 0.4
# The steps and the threshold of the pursuit that finds the phrases which a whole cluster has.
_PURSUIT = (4, 0.4)
# Of two atoms with a higher cosine, the less used one is dropped. A phrase with two atoms has two weak codes.
_MAX_OVERLAP = 0.65
# The table publishes the atoms. So as many firms as a region needs must have a centroid with this code.
_MIN_CODE = 1.0
# Unrelated phrases reach that code on the atom of one firm's long template, but not this share of its largest product.
_MIN_PEAK_SHARE = 0.3
_REMAINDERS_PER_NEW_ATOM, _POINTS_PER_NEW_ATOM = 12, 36
# Beyond this query count, a centroid's remainder is no longer mostly sampling noise.
_MAX_CENTROID_WEIGHT = 200


class Dictionary(NamedTuple):
    whitening: Array  # [D, D]; gives centered queries about unit variance.
    atoms: Array  # [A, D]; unit vectors in whitened coordinates.
    heights: Array  # [A]; the product of each atom with a query that has its phrase.


def learn_dictionary(
    points: Array, sizes: Array, firms: Array, centers: Array, query_variance: float, executor: Executor
) -> Dictionary | None:
    """Start from the regions' `centers`. Those and `points` are relative to the mean query.

    `firms` are sorted. `query_variance` is the total of all dimensions. Return None if a query is no sum of atoms.
    """
    if np.median(compute_squared_norms(points)) > _MAX_CENTROID_SHARE * query_variance:
        return None
    scales = np.sqrt(np.minimum(sizes, _MAX_CENTROID_WEIGHT), dtype=np.float32)[:, None]
    labels, refine_atoms = assign_clusters(points, centers, executor), partial(_refine_atoms, points, firms, executor)

    def compute_scatter(rows: slice) -> Array:
        remainders = (points[rows] - centers[labels[rows]]) * scales[rows]
        return np.asarray(remainders.T @ remainders)

    whitening = _compute_whitening(sum_chunks(compute_scatter, len(points), executor), query_variance)
    atoms = normalize_rows(centers[:MAX_ATOM_COUNT] @ whitening)
    for _ in range(_CYCLE_COUNT):
        atoms, inverse = refine_atoms(whitening, atoms), np.linalg.inv(whitening)
        remainders, scatter = _compute_remainders(points, scales, whitening, atoms, executor)
        new_whitening = executor.submit(_compute_whitening, inverse.T @ scatter @ inverse, query_variance)
        if new_count := min(MAX_ATOM_COUNT - len(atoms), len(points) // _POINTS_PER_NEW_ATOM):
            rows = np.argsort(-compute_squared_norms(remainders), kind="stable")[: new_count * _REMAINDERS_PER_NEW_ATOM]
            atoms = np.vstack([atoms, fit_clusters(normalize_rows(remainders[rows]), new_count, iteration_count=5)[0]])
        whitening = new_whitening.result()
        atoms = refine_atoms(whitening, normalize_rows((atoms @ inverse @ whitening).astype(np.float32)))
    atoms = refine_atoms(whitening, atoms)
    products = multiply_rows(points, whitening @ atoms.T, executor)
    peaks = np.zeros((firms.max() + MIN_REGION_FIRM_COUNT, len(atoms)), np.float32)
    for start, stop in pairwise(np.flatnonzero(np.diff(firms, prepend=-1, append=-1)).tolist()):
        peaks[firms[start]] = products[start:stop].max(axis=0)
    peaks = _select_highest_peaks(peaks)
    atoms = atoms[peaks[0] > _MIN_PEAK_SHARE * peaks[-1]]
    # The largest codes are those of clusters in which every query has the phrase.
    codes = pursue_atoms(points, atoms, *_PURSUIT, executor, whitening)
    heights = (codes**5).sum(axis=0) / ((codes**4).sum(axis=0) + 1e-9) + _PURSUIT[1]
    return Dictionary(whitening, atoms, heights)


def _compute_remainders(
    points: Array, scales: Array, whitening: Array, atoms: Array, executor: Executor
) -> tuple[Array, Array]:
    """Return what the atoms leave of the whitened `points`, times `scales`, and the scatter matrix of that."""
    codes, remainders = pursue_atoms(points, atoms, *_PURSUIT, executor, whitening), np.empty(points.shape, np.float32)

    def compute_scatter(rows: slice) -> Array:
        values = np.multiply(points[rows] @ whitening - codes[rows] @ atoms, scales[rows], out=remainders[rows])
        return np.asarray(values.T @ values)

    return remainders, sum_chunks(compute_scatter, len(points), executor)


def _refine_atoms(points: Array, firms: Array, executor: Executor, whitening: Array, atoms: Array) -> Array:
    """Return the least-squares atoms for the codes of `points`, without near duplicates and those of few firms."""
    codes = pursue_atoms(points, atoms, *_PURSUIT, executor, whitening)
    codes.sum_duplicates()
    moments = executor.submit(lambda: codes.T @ points @ whitening + atoms)
    gram = (codes.T @ codes).toarray()
    inverse = np.linalg.inv(gram + np.eye(len(atoms)))
    peaks = np.zeros((firms.max() + MIN_REGION_FIRM_COUNT, len(atoms)), np.float32)
    np.maximum.at(peaks.ravel(), np.repeat(firms * len(atoms), np.diff(codes.indptr)) + codes.indices, codes.data)
    order = np.argsort(-gram.diagonal(), kind="stable")
    order = order[_select_highest_peaks(peaks)[0, order] > _MIN_CODE]
    atoms = normalize_rows(inverse[order].astype(np.float32) @ moments.result().astype(np.float32))
    return np.asarray(atoms[np.triu(atoms @ atoms.T, 1).max(axis=0, initial=0) <= _MAX_OVERLAP])


def _select_highest_peaks(peaks: Array) -> Array:
    """Return the MIN_REGION_FIRM_COUNT largest of the firms' `peaks` [firm_count, A], in ascending order."""
    return np.sort(peaks, axis=0)[-MIN_REGION_FIRM_COUNT:]


def _compute_whitening(scatter: Array, query_variance: float) -> Array:
    """What the atoms leave of a centroid is mostly sampling noise, so its `scatter` has the shape of the queries'."""
    variances, rotation = np.linalg.eigh(scatter)
    shape = np.maximum(variances, 0) / (variances.mean() + 1e-20) + _WHITENING_RIDGE
    return np.asarray(rotation / np.sqrt(shape * query_variance / len(shape)), np.float32)

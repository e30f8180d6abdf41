"""Learns the phrases that texts consist of from centroids, each of which has one or two in all of its queries."""

from concurrent.futures import Executor
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from scipy import sparse

from fedrouter.formats.table import MAX_ATOM_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import (
    assign_clusters,
    compute_squared_norms,
    fit_clusters,
    run_on_chunks,
)
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT, normalize_rows

_CYCLE_COUNT, _WHITENING_RIDGE = 2, 0.05
# If the median region has more than this share of a query's variance, a query has one topic and not several phrases.
_MAX_ATOM_SHARE = 0.3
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

    `query_variance` is the total of all dimensions. Return None if a query is no sum of several atoms.
    """
    if np.median(compute_squared_norms(centers)) > _MAX_ATOM_SHARE * query_variance:
        return None
    scales = np.sqrt(np.minimum(sizes, _MAX_CENTROID_WEIGHT), dtype=np.float32)[:, None]
    remainders = points - centers[assign_clusters(points, centers, executor)]
    whitening = _compute_whitening(remainders * scales, query_variance)
    whitened, atoms = points @ whitening, normalize_rows(centers[:MAX_ATOM_COUNT] @ whitening)
    refine_atoms = partial(_refine_atoms, firms, executor)
    for _ in range(_CYCLE_COUNT):
        atoms = refine_atoms(whitened, atoms)
        remainders = (whitened - pursue_atoms(whitened, atoms, *_PURSUIT, executor) @ atoms) * scales
        if new_count := min(MAX_ATOM_COUNT - len(atoms), len(points) // _POINTS_PER_NEW_ATOM):
            rows = np.argsort(-compute_squared_norms(remainders), kind="stable")[: new_count * _REMAINDERS_PER_NEW_ATOM]
            atoms = np.vstack([atoms, fit_clusters(normalize_rows(remainders[rows]), new_count, iteration_count=5)[0]])
        inverse = np.linalg.inv(whitening)
        whitening = _compute_whitening(remainders @ inverse, query_variance)
        whitened = points @ whitening
        atoms = refine_atoms(whitened, normalize_rows((atoms @ inverse @ whitening).astype(np.float32)))
    atoms = refine_atoms(whitened, atoms)
    peaks = _compute_firm_peaks(whitened @ atoms.T, firms)
    atoms = atoms[peaks[0] > _MIN_PEAK_SHARE * peaks[-1]]
    # The largest codes are those of clusters in which every query has the phrase.
    codes = pursue_atoms(whitened, atoms, *_PURSUIT, executor)
    heights = (codes**5).sum(axis=0) / ((codes**4).sum(axis=0) + 1e-9) + _PURSUIT[1]
    return Dictionary(whitening, atoms, heights)


def pursue_atoms(points: Array, atoms: Array, step_count: int, threshold: float, executor: Executor | None) -> Any:
    """Return the sparse codes [N, A] of `points` in the unit `atoms`. Each amount is less by `threshold`."""
    if not len(atoms):
        return sparse.csr_array((len(points), 0), dtype=np.float32)
    overlaps, amounts = atoms @ atoms.T, np.empty((len(points), step_count), np.float32)
    indices = np.empty(amounts.shape, np.int32)

    def encode_rows(rows: slice) -> None:
        products = points[rows] @ atoms.T
        for step in range(step_count):
            indices[rows, step] = best = products.argmax(axis=1)
            amounts[rows, step] = np.maximum(products[np.arange(len(best)), best] - threshold, 0)
            products -= amounts[rows, step, None] * overlaps[best]

    run_on_chunks(encode_rows, len(points), executor)
    starts = step_count * np.arange(len(points) + 1)
    codes = sparse.csr_array((amounts.ravel(), indices.ravel(), starts), (len(points), len(atoms)))
    codes.sum_duplicates()
    return codes


def solve_ridge(codes: Any, moments: Array, penalty: float) -> Array:
    return np.linalg.solve((codes.T @ codes).toarray() + penalty * np.eye(len(moments)), moments)


def _refine_atoms(firms: Array, executor: Executor, points: Array, atoms: Array) -> Array:
    """Return the least-squares atoms for the codes of `points`, without near duplicates and those of few firms."""
    codes = pursue_atoms(points, atoms, *_PURSUIT, executor)
    atoms = normalize_rows(solve_ridge(codes, codes.T @ points + atoms, 1).astype(np.float32))
    order = np.argsort(-(codes**2).sum(axis=0), kind="stable")
    atoms = atoms[order[_compute_firm_peaks(codes.toarray(), firms)[0, order] > _MIN_CODE]]
    return np.asarray(atoms[np.triu(atoms @ atoms.T, 1).max(axis=0, initial=0) <= _MAX_OVERLAP])


def _compute_firm_peaks(values: Array, firms: Array) -> Array:
    """Return the MIN_REGION_FIRM_COUNT largest per-firm maxima of each column of `values`, in ascending order."""
    peaks = np.zeros((firms.max() + MIN_REGION_FIRM_COUNT, values.shape[1]), np.float32)
    for firm in np.unique(firms):
        peaks[firm] = values[firms == firm].max(axis=0)
    return np.sort(peaks, axis=0)[-MIN_REGION_FIRM_COUNT:]


def _compute_whitening(remainders: Array, query_variance: float) -> Array:
    """What the atoms leave of a centroid is mostly sampling noise, so its covariance has the shape of the queries'."""
    variances, rotation = np.linalg.eigh(remainders.T @ remainders)
    shape = np.maximum(variances, 0) / (variances.mean() + 1e-20) + _WHITENING_RIDGE
    return np.asarray(rotation / np.sqrt(shape * query_variance / len(shape)), np.float32)

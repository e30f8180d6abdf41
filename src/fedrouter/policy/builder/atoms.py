"""Scores a query by the several atoms that it consists of, instead of by one region. See journal/matching-pursuit.md.

A text's vector is a sum over its phrases, and each cluster of texts shares one phrase. So the regions' centers are
a dictionary of atoms. Matching pursuit finds a query's atoms, and drops the noise that its other words add to every
linear score. Atoms that occur in the same firms tend to name the same subject or task, so they share their scores.
"""

from collections.abc import Collection
from concurrent.futures import Executor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import sparse
from scipy.special import expit, logit

from fedrouter.formats.table import MAX_ATOM_COUNT, TableData
from fedrouter.numerics.clustering import center_clusters, compute_cluster_means, run_on_chunks
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.regions import normalize_rows
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.reference import ATOM_VALUE_SCALE, OVERLAP_SHIFT, compute_center_estimates

# Of a larger round, every n-th firm is used.
_MAX_CENTROID_COUNT, _MIN_CENTROIDS_PER_DIMENSION = 65536, 4
# The centroids' covariance to this power has about the shape of the queries', because k-means exaggerates it.
_COVARIANCE_EXPONENT, _WHITENING_RIDGE = 0.5, 0.05
# If the median atom has more than this share of a query's variance, a query has one topic and not several phrases.
_MAX_ATOM_SHARE = 0.17
# The steps and the threshold of the pursuit that refines the atoms, and of the one that encodes the centroids.
_REFINEMENT, _ENCODING, _REFINEMENT_COUNT = (4, 0.3), (12, 0.1), 2
# An atom is half present at this share of its height. Its presence grows from 0 to 1 over this many deviations.
_HALF_HEIGHT, _RAMP_WIDTH = 0.55, 2.5
# An atom keeps this share of the difference between its own score and the shared one.
_OWN_SHARE, _OWN_PENALTY = 0.3, 30.0
# At full strength, the table's other terms lose this share.
_DAMPING = 0.7
# The strength is full once the cells give the atoms this weight beyond doubt. It is that low because
# a cell is a mean of queries, from which most of the noise that the atoms remove is gone.
_FULL_CELL_WEIGHT = 0.1
_MAX_CELL_PRECISION, _MAX_MARGIN = 10.0, 1.0


def add_atom_arrays(
    table: TableData,
    evidence: Evidence,
    flagged_firms: Collection[str],
    previous_damping: float,
    settings: PolicySettings,
    executor: Executor,
) -> TableData:
    """Return `table` with atoms, if their scores predict the cells' qualities beyond the table's own estimates.

    They keep the strength of the previous table, which `previous_damping` shows, as far as the cells allow it.
    """
    is_used = evidence.firms % (1 + len(evidence.firms) // _MAX_CENTROID_COUNT) == 0
    is_used &= ~np.isin(evidence.firm_ids, list(flagged_firms))[evidence.firms]
    points, sizes, arrays = evidence.centroids[is_used], evidence.sizes[is_used], table.arrays
    if not settings.atom_rank or len(points) < _MIN_CENTROIDS_PER_DIMENSION * points.shape[1]:
        return table
    center = np.average(points, axis=0, weights=sizes).astype(np.float32)
    whitening, busiest = _compute_whitening(points, center), np.argsort(-arrays.region_weights, kind="stable")
    atoms = (arrays.region_centers[busiest[:MAX_ATOM_COUNT]] - center) @ whitening
    heights = np.linalg.norm(atoms, axis=1)
    if np.median(heights) ** 2 > _MAX_ATOM_SHARE * points.shape[1]:
        return table
    whitened, atoms = (points - center) @ whitening, normalize_rows(atoms)
    for _ in range(_REFINEMENT_COUNT):
        codes = _pursue_atoms(whitened, atoms, *_REFINEMENT, executor)
        atoms = normalize_rows(_solve_ridge(codes, codes.T @ whitened + atoms, 1).astype(np.float32))
    codes = _pursue_atoms(whitened, atoms, *_ENCODING, executor)
    basis = _find_firm_directions(codes, evidence.firms[is_used], sizes, settings.atom_rank)
    factors = codes @ basis - codes.mean(axis=0) @ basis
    projection = np.linalg.pinv(factors.T @ factors, 1e-8, hermitian=True) @ factors.T

    estimates = compute_center_estimates(table, points)
    scores = logit(np.clip(estimates.quality, 1e-3, 1 - 1e-3))
    weight, error = _fit_cell_weight(evidence, is_used, scores, factors @ (projection @ scores))
    strength = np.clip(previous_damping / _DAMPING, *(weight + np.array([-2, 2]) * error) / _FULL_CELL_WEIGHT).clip(
        0, 1
    )
    if not strength:
        return table
    # What a margin takes back in its region must not reach other regions.
    bounds = scores - np.minimum(estimates.margins / (expit(scores) * expit(-scores)), _MAX_MARGIN)
    targets = np.hstack([bounds, bounds + (points @ arrays.task_vectors.T) @ arrays.task_slopes[:, 0]])
    residuals = targets - targets.mean(axis=0) - factors @ (coefficients := projection @ targets)
    atom_scores = basis @ coefficients + _OWN_SHARE * _solve_ridge(codes, codes.T @ residuals, _OWN_PENALTY)
    atom_scores *= strength * heights[:, None]
    # The mean query must add 0. An atom's frequency in queries is taken to follow that in centroids.
    atom_scores -= np.average(atom_scores, axis=0, weights=sizes @ (codes > 0) / (heights + 1e-6) + 1e-9)
    offsets = strength * _DAMPING * (np.average(scores, axis=0, weights=sizes) - arrays.quality_scores[:-1])

    scale = 127 / np.abs(filters := atoms @ whitening.T).max()
    vectors, ramp_width = np.rint(filters * scale), ATOM_VALUE_SCALE * scale * _RAMP_WIDTH
    ramps = ramp_width * (_HALF_HEIGHT * heights / _RAMP_WIDTH - 0.5), np.full(len(atoms), 1 / ramp_width)
    contents = {
        "atom_vectors": vectors,
        "atom_means": vectors @ center,
        "atom_overlaps": np.rint(atoms @ atoms.T * 2**OVERLAP_SHIFT).clip(-127, 127),
        "atom_ramps": np.column_stack(ramps),
        "atom_scores": atom_scores.reshape(len(atoms), 2, -1),
        "atom_offsets": np.pad(offsets, ((0, 1), (0, 0))),
        "slope_dampings": np.full(len(arrays.task_vectors) + len(arrays.feature_vectors), strength * _DAMPING),
    }
    return table.replace_arrays(contents)


def _solve_ridge(codes: Any, moments: Floats, penalty: float) -> Floats:
    return np.linalg.solve((codes.T @ codes).toarray() + penalty * np.eye(len(moments)), moments)


def _compute_whitening(points: NDArray[np.float32], center: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the map [D, D] that gives single queries about unit variance. `center` gives their total variance."""
    variances, rotation = np.linalg.eigh((points - center).T @ (points - center))
    shape = np.maximum(variances, 1e-12) ** _COVARIANCE_EXPONENT
    variances = (shape / shape.mean() + _WHITENING_RIDGE) * max(1 - center @ center, 1e-3) / len(shape)
    return np.asarray(rotation / np.sqrt(variances), np.float32)


def _pursue_atoms(
    points: Floats, atoms: Floats, step_count: int, threshold: float, executor: Executor | None = None
) -> Any:
    """Return the sparse codes [N, A] of `points` in the unit `atoms`. Each amount is less by `threshold`."""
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


def _find_firm_directions(codes: Any, firms: NDArray[np.intp], sizes: Floats, max_rank: int) -> Floats:
    """Return the directions [A, R] of the `codes` along which firms differ most, relative to single centroids."""
    variances = (codes * codes).mean(axis=0)
    scales = 1 / np.sqrt(variances + variances.mean() + 1e-12)
    means, labels = compute_cluster_means(codes.toarray(), firms, sizes)
    weights = np.sqrt(np.bincount(labels, sizes))
    means = (means - np.average(means, axis=0, weights=weights)) * scales
    directions = np.linalg.svd(means * np.sqrt(weights)[:, None], full_matrices=False)[2][:max_rank]
    return np.asarray(scales[:, None] * directions.T)


def _fit_cell_weight(
    evidence: Evidence, is_used: NDArray[np.bool_], scores: Floats, atom_scores: Floats
) -> tuple[float, float]:
    """Return the weight that the cells give `atom_scores` [N, M] beside the table's `scores`, and its standard error.

    Routed cells are left out, because their offsets already hold what the atoms of an earlier table have found.
    """
    cells = np.flatnonzero(is_used[evidence.cell_centroids] & ~evidence.cell_is_routed)
    if len(cells) < len(scores) // 10:
        return 0.0, np.inf
    rows, models = (np.cumsum(is_used) - 1)[evidence.cell_centroids[cells]], evidence.cell_models[cells]
    quality = expit(scores[rows, models])
    derivatives = np.maximum(quality * (1 - quality), 0.05)
    # Only the differences between models change a decision.
    contrasts = [(values - values.mean(axis=1, keepdims=True))[rows, models] for values in (atom_scores, scores)]
    columns = (evidence.cell_quality[cells] - quality) / derivatives, *contrasts, scores.mean(axis=1)[rows]
    weights = np.minimum(evidence.cell_counts[cells] * derivatives, _MAX_CELL_PRECISION)
    sources = evidence.firms[evidence.cell_centroids[cells]] * evidence.model_count + models
    values = center_clusters(np.column_stack(columns), sources, weights) * np.sqrt(weights)[:, None]
    covariance = np.linalg.pinv(values[:, 1:].T @ values[:, 1:])
    return covariance[0] @ (values[:, 0] @ values[:, 1:]), np.sqrt(covariance[0, 0]) * values[:, 0].std()

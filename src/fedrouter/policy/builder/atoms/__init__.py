"""Scores a query by the several atoms that it consists of, instead of by one region. See journal/matching-pursuit.md.

A text's vector is a sum over its phrases, and `dictionary` learns an atom for each. Matching pursuit finds a query's
atoms, and drops the noise that its other words add to every linear score. Atoms that occur in the same firms tend to
name the same subject or task, so they form a group with one score per model. See journal/atom-groups.md.
"""

from collections.abc import Collection
from concurrent.futures import Executor

import numpy as np
from scipy.special import expit, logit

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.chunked import sum_chunks
from fedrouter.numerics.clustering import center_clusters
from fedrouter.numerics.linear_systems import center_covariance
from fedrouter.policy.builder.atoms.dictionary import Dictionary
from fedrouter.policy.builder.atoms.encoding import Encoding
from fedrouter.policy.builder.bound import compute_pair_limit
from fedrouter.policy.builder.center_estimates import estimate_centroids
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.residual_regression import CellKeys, ResidualRegression, linearize_quality
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.reference import ATOM_STEP_COUNT, ATOM_VALUE_SCALE, OVERLAP_SHIFT

# An atom is half present at this share of its height, plus the log odds against it divided by that height. Its
# presence grows from 0 to 1 over this many deviations.
_HALF_HEIGHT, _ABSENCE_LOG_ODDS, _RAMP_WIDTH = 0.4, 6.0, 2.5
# A found atom lowers the others of its group by this share of its product, so that two synonyms count once.
_GROUP_OVERLAP = 0.5
# At full strength, the table's other terms lose this share. The gain makes up for the atoms that the pursuit misses.
_DAMPING, _GAIN = 0.85, 1.1
# The strength is full once the cells give the atoms this weight. It is that low because
# a cell is a mean of queries, from which most of the noise that the atoms remove is gone.
_FULL_CELL_WEIGHT = 0.1
# If the groups explain less of the table's variance, only a weight beyond doubt counts.
_MIN_SHARED_SHARE = 0.5
# Of the corrections. The marginal likelihood would understate it, because the table has fitted the same cells.
_CORRECTION_VARIANCE, _MIN_SOURCE_VARIANCE = 0.06, 0.05**2
_MAX_CELL_PRECISION, _MAX_MARGIN = 10.0, 1.0


def add_atom_arrays(
    table: TableData,
    evidence: Evidence,
    encoding: Encoding,
    flagged_firms: Collection[str],
    previous_damping: float,
    settings: PolicySettings,
    executor: Executor,
) -> TableData:
    """Return `table` with atoms, if their scores predict the cells' qualities beyond the table's own estimates.

    They keep the strength of the previous table, which `previous_damping` shows, as far as the cells allow it.
    """
    is_used, points, factors = encoding.is_used, encoding.points, encoding.factors
    frequencies, members = encoding.frequencies, encoding.members
    arrays, estimates = table.arrays, estimate_centroids(table, points, executor)
    shares = evidence.sizes[is_used] / evidence.sizes[is_used].sum()
    scores = logit(np.clip(estimates.quality, 1e-3, 1 - 1e-3))
    table_residuals = executor.submit(_compute_residuals, evidence, encoding, flagged_firms, scores, estimates.margins)
    targets = executor.submit(_compute_targets, arrays, points, shares, scores, estimates.margins)
    target_scores = executor.submit(lambda: _fit_atom_scores(encoding, targets.result(), executor))
    mean_scores = shares @ scores
    shared_scores = factors @ _fit_group_scores(encoding, scores - mean_scores, executor).astype(np.float32)
    cells, residuals, precisions = table_residuals.result()
    # The table has shrunk each of a group's many atoms alone, so the cells correct the group's scores.
    group_residuals = residuals + (scores - shared_scores)[cells.centroids, cells.models]
    corrections = executor.submit(
        _fit_corrections,
        table,
        encoding,
        cells,
        group_residuals,
        precisions,
        len(evidence.firm_ids),
        settings,
        executor,
    )
    weight, error = np.divide(_fit_cell_weight(cells, residuals, precisions, scores, shared_scores), _FULL_CELL_WEIGHT)
    shared_variance = _compute_contrasts(shared_scores).var(axis=0).sum()
    strength = np.clip(previous_damping / _DAMPING, weight, weight + 2 * error)
    if shared_variance < _MIN_SHARED_SHARE * _compute_contrasts(scores).var(axis=0).sum():
        strength = weight - 2 * error
    if not (strength := np.clip(strength, 0, 1)):
        return table
    group_scores, own_scores, own_variance = target_scores.result()
    # Deviations from the group that are small beside the groups' own variance are mostly the table's error.
    own_scores *= own_variance / (own_variance + shared_variance + 1e-12)
    atom_scores = members @ (group_scores + np.tile(corrections.result(), 2)) + own_scores
    atom_scores *= _GAIN
    # The mean code must add 0.
    offsets = _DAMPING * (mean_scores - arrays.quality_scores[:-1]) - frequencies @ atom_scores[:, : scores.shape[1]]
    contents = {
        "atom_scores": strength * atom_scores.reshape(len(atom_scores), 2, -1),
        "atom_offsets": strength * np.pad(offsets, ((0, 1), (0, 0))),
        "slope_dampings": np.full(len(arrays.task_vectors) + len(arrays.feature_vectors), strength * _DAMPING),
    }
    return table.replace_arrays(contents | _quantize_atoms(encoding.dictionary, encoding.center, members))


def _fit_corrections(
    table: TableData, encoding: Encoding, cells: CellKeys, residuals: Floats, precisions: Floats, firm_count: int,
    settings: PolicySettings, executor: Executor,
) -> Floats:  # fmt: skip
    """Return the effects [G, M] of the groups on `residuals`."""
    model_count, frequencies = len(table.header.models), encoding.frequencies
    covariance = center_covariance(table.arrays.firm_covariance.astype(float), np.full(model_count, 1 / model_count))
    source_variance = covariance.diagonal().mean() + _MIN_SOURCE_VARIANCE
    regression = ResidualRegression(
        cells, encoding.factors, residuals, precisions, model_count, firm_count, executor, source_variance,
        cells.centroids,
    )  # fmt: skip
    shares = ATOM_STEP_COUNT * frequencies / frequencies.sum() @ encoding.members
    limit = compute_pair_limit(firm_count, settings)
    return regression.fit_effects(Similarity(table.header.models), shares, limit, _CORRECTION_VARIANCE)


def _compute_targets(arrays: TableArrays, points: Floats, shares: Floats, scores: Floats, margins: Floats) -> Floats:
    """Return the centered logits [N, 2 M] that the atoms should give a query without a tag, and then one with a tag."""
    # What a margin takes back in its region must not reach other regions.
    bounds = scores - np.minimum(margins / (expit(scores) * expit(-scores)), _MAX_MARGIN)
    targets = np.hstack([bounds, bounds + (points @ arrays.task_vectors.T) @ arrays.task_slopes[:, 0]])
    return np.asarray(targets - shares @ targets)


def _fit_group_scores(encoding: Encoding, targets: Floats, executor: Executor) -> Floats:
    """Return the coefficients [G, k] of a ridge regression of `targets` [N, k] on the groups."""
    moments = sum_chunks(lambda rows: encoding.factors[rows].T @ targets[rows], len(targets), executor)
    return np.linalg.solve(encoding.factor_gram + np.eye(len(moments)), moments)


def _fit_atom_scores(encoding: Encoding, targets: Floats, executor: Executor) -> tuple[Floats, Floats, float]:
    """Return the groups' scores, the atoms' deviations from them, and the variance that those give untagged queries."""
    codes, factors, group_scores = encoding.codes, encoding.factors, _fit_group_scores(encoding, targets, executor)
    moments = sum_chunks(
        lambda rows: codes[rows].T @ (targets[rows] - factors[rows] @ group_scores), len(targets), executor
    )
    own_scores = np.linalg.solve(encoding.code_gram + np.eye(len(moments)), moments)
    contrasts = _compute_contrasts(own_scores[:, : targets.shape[1] // 2])
    means = np.bincount(codes.indices, codes.data, len(moments)) @ contrasts / len(targets)
    variance = np.vdot(contrasts, encoding.code_gram @ contrasts) / len(targets) - means @ means
    return group_scores, own_scores, max(float(variance), 0)


def _quantize_atoms(dictionary: Dictionary, center: Floats, members: Floats) -> dict[str, Floats]:
    """Return the arrays with which a decision finds a query's atoms."""
    whitening, atoms, heights = dictionary
    scale = 127 / np.abs(filters := atoms @ whitening.T).max()
    vectors, ramp_width = np.rint(filters * scale), ATOM_VALUE_SCALE * scale * _RAMP_WIDTH
    midpoints, overlaps = _HALF_HEIGHT * heights + _ABSENCE_LOG_ODDS / heights, atoms @ atoms.T
    ramps = ramp_width * (midpoints / _RAMP_WIDTH - 0.5), np.full(len(atoms), 1 / ramp_width)
    overlaps = np.where(members @ members.T, np.maximum(overlaps, _GROUP_OVERLAP), overlaps)
    return {
        "atom_vectors": vectors,
        "atom_means": vectors @ center,
        "atom_overlaps": np.rint(overlaps * 2**OVERLAP_SHIFT).clip(-127, 127),
        "atom_ramps": np.column_stack(ramps),
    }


def _compute_residuals(
    evidence: Evidence, encoding: Encoding, flagged_firms: Collection[str], scores: Floats, margins: Floats
) -> tuple[CellKeys, Floats, Floats]:
    """Return the encoded centroids' cells but those of `flagged_firms`, their residuals and their precisions."""
    is_used, factors = encoding.is_used, encoding.factors
    is_trusted = ~np.isin(evidence.firm_ids, list(flagged_firms))[evidence.firms]
    cells = np.flatnonzero((is_used & is_trusted)[evidence.cell_centroids])
    rows, models = (np.cumsum(is_used) - 1)[evidence.cell_centroids[cells]], evidence.cell_models[cells]
    firms, counts = evidence.firms[is_used][rows], evidence.cell_counts[cells]
    predicted = expit(scores[rows, models] + evidence.cell_quality_offsets[cells])
    # A lenient grader raises all of its firm's cells.
    errors = center_clusters((evidence.cell_quality[cells] - predicted)[:, None], firms, counts)[:, 0]
    keys = CellKeys(firms, rows, models, factors.argmax(axis=1)[rows], evidence.cell_is_routed[cells])
    return keys, *linearize_quality(errors, predicted, counts * (margins[rows, models] < NO_EVIDENCE_MARGIN))


def _compute_contrasts(scores: Floats) -> Floats:
    """Only the differences between models change a decision."""
    return np.asarray(scores - scores.mean(axis=1, keepdims=True))


def _fit_cell_weight(
    cells: CellKeys, residuals: Floats, precisions: Floats, scores: Floats, atom_scores: Floats
) -> tuple[float, float]:
    """Return the weight that the cells give `atom_scores` [N, M] beside the table's `scores`, and its standard error.

    Routed cells are left out, because their offsets already hold what the atoms of an earlier table have found.
    """
    is_kept = ~cells.is_routed & (precisions > 0)
    if np.count_nonzero(is_kept) < len(scores) // 10:
        return 0.0, np.inf
    rows, models = cells.centroids[is_kept], cells.models[is_kept]
    contrasts = [_compute_contrasts(values)[rows, models] for values in (atom_scores, scores)]
    columns = residuals[is_kept], *contrasts, scores.mean(axis=1)[rows]
    weights = np.minimum(precisions[is_kept], _MAX_CELL_PRECISION)
    sources = cells.firms[is_kept] * scores.shape[1] + models
    values = center_clusters(np.column_stack(columns), sources, weights) * np.sqrt(weights)[:, None]
    covariance = np.linalg.pinv(values[:, 1:].T @ values[:, 1:])
    return covariance[0] @ (values[:, 0] @ values[:, 1:]), np.sqrt(covariance[0, 0]) * values[:, 0].std()

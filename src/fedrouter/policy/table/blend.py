"""The local blend: a shared table corrected, inside a firm, by its errors on a sample of the firm's log.

A blend holds rows and no region, so it applies to any table of its embedding space. `apply_blend` uses only
operations that round identically on every CPU, in a fixed order, so audit replay reproduces its decisions.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.formats.container import ArraySchema, ContainerFormat
from fedrouter.formats.federation import EmbeddingSpace, ModelName
from fedrouter.formats.files import PathLike, write_file_atomically
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.table.reference import apply_cost_link, compute_estimates

Floats = NDArray[np.float64]

# Prior variance, in log-odds, of a grader's leniency, which raises all scores and must not change a decision.
_LENIENCY_VARIANCE = 0.16
# A model's costs move halfway to the firm's own at this many rows.
_COST_PRIOR_ROW_COUNT = 200
# Quality margin per unit of log-odds. It trades mean regret for the worst firm's; see journal/local-blend.md.
_UNTRIED_MARGIN_FACTOR = 0.1
_NEWTON_STEP_COUNT = 6
_MIN_MODEL_ROW_COUNT = 20
_CHUNK_ROW_COUNT = 2048


class BlendHeader(msgspec.Struct, frozen=True):
    models: tuple[ModelName, ...]
    embedding_space: EmbeddingSpace


# The version also covers the arithmetic of `apply_blend`, because recorded decisions depend on it.
_FORMAT = ContainerFormat("blend", b"FRBLEND\0", 1, BlendHeader, InvalidInputError)


@dataclass(frozen=True, eq=False, repr=False)
class Blend:
    """n rows of a firm's log. They are per-query records and stay inside the firm."""

    header: BlendHeader
    queries: NDArray[np.int8]  # [n, dimension]; from `quantize_embeddings`.
    model_indices: NDArray[np.uint8]  # [n]; into `header.models`.
    quality: NDArray[np.float32]  # [n]
    costs: NDArray[np.float32]  # [n]; USD at the price at registration.

    def __post_init__(self) -> None:
        shape = (self.quality.size,)
        schema: ArraySchema = {
            "queries": (np.int8, (*shape, self.header.embedding_space.dimension)),
            "model_indices": (np.uint8, shape),
            "quality": (np.float32, shape),
            "costs": (np.float32, shape),
        }
        _FORMAT.check_arrays(self._get_arrays(), schema)
        is_valid = (self.model_indices < len(self.header.models)) & (self.quality >= 0) & (self.quality <= 1)
        if not self.quality.size or not (is_valid & (self.costs >= 0) & self.queries.any(axis=1)).all():
            raise InvalidInputError("blend has no row, or a row with a zero query or a value out of range")

    @cached_property
    def digest(self) -> str:
        return compute_digest(self.to_bytes())

    def to_bytes(self) -> bytes:
        return _FORMAT.encode(self.header, self._get_arrays())

    def save(self, path: PathLike) -> None:
        write_file_atomically(path, self.to_bytes())

    def _get_arrays(self) -> dict[str, NDArray[Any]]:
        return {name: getattr(self, name) for name in ("queries", "model_indices", "quality", "costs")}


def load_blend(path: PathLike) -> Blend:
    try:
        header, arrays = _FORMAT.decode(Path(path).read_bytes())
        return Blend(header, **arrays)
    except (OSError, TypeError) as error:
        raise InvalidInputError(f"cannot read blend file: {error}") from error


def apply_blend(table: TableData, blend: Blend) -> TableData:
    """Return `table` with the firm's offsets in quality and factors in cost. The version stays the same."""
    table.header.embedding_space.check_match(blend.header.embedding_space, "the blend")
    names, arrays = [model.name for model in table.header.models], table.arrays
    rows, models, predicted_quality, predicted_costs, observed_quality, observed_costs = _predict_rows(table, blend)

    def sum_models(values: Floats | None) -> Floats:
        return np.asarray(np.bincount(models, values, len(names)), np.float64)

    # Logistic regression with one offset per model. The unit prior keeps an offset finite if all scores are 1.
    offsets = np.zeros(len(names))
    for _ in range(_NEWTON_STEP_COUNT):
        odds = predicted_quality * apply_cost_link(offsets.astype(np.float32))[models]
        quality = odds / (odds + (1 - predicted_quality))
        residuals, slopes = observed_quality - quality, quality * (1 - quality)
        offsets += np.clip((sum_models(residuals) - offsets) / (sum_models(slopes) + 1), -1, 1)
    is_tried = sum_models(None) >= _MIN_MODEL_ROW_COUNT
    # Graded scores vary less than binary ones, so their variance is measured and not assumed.
    dispersion = (math.fsum(residuals * residuals) + 1) / (math.fsum(slopes) + 1)
    preferences = np.zeros(len(names))
    preferences[is_tried] = _estimate_preferences(offsets[is_tried], dispersion / (sum_models(slopes) + 1)[is_tried])

    shape = arrays.quality_scores.shape
    residual_sums, slope_sums = (
        np.bincount(rows * len(names) + models, values, shape[0] * shape[1]).reshape(shape) / dispersion
        for values in (residuals, slopes)
    )
    quality_scores = arrays.quality_scores + preferences + _estimate_region_effects(residual_sums, slope_sums)
    cost_factors = _estimate_cost_factors(sum_models(observed_costs), sum_models(predicted_costs), sum_models(None))
    # A firm that differs on the models that it tried also differs, in an unknown direction, on the others.
    preference_spread = math.sqrt(math.fsum(preferences * preferences) / max(int(is_tried.sum()), 1))
    margins = arrays.quality_margins + _UNTRIED_MARGIN_FACTOR * preference_spread * ~is_tried
    blended_arrays = replace(
        arrays,
        quality_scores=quality_scores.astype(np.float32),
        quality_margins=margins.astype(np.float32),
        costs=(arrays.costs * cost_factors).astype(np.float32),
    )
    return TableData(msgspec.structs.replace(table.header, blend_digest=blend.digest), blended_arrays)


def _predict_rows(table: TableData, blend: Blend) -> list[NDArray[Any]]:
    """Return table row, model, predicted and observed quality and cost of each row that the table has evidence on."""
    indices = {model.name: index for index, model in enumerate(table.header.models)}
    models = np.array([indices.get(name, -1) for name in blend.header.models])[blend.model_indices]
    price_factors = np.array([model.price_factor for model in table.header.models])
    parts = []
    for start in range(0, len(models), _CHUNK_ROW_COUNT):
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        estimates = compute_estimates(table, blend.queries[chunk].astype(np.float32))
        cells = np.arange(len(estimates.regions)), models[chunk]
        is_used = (models[chunk] >= 0) & (estimates.margins[cells] < NO_EVIDENCE_MARGIN)
        columns = (
            np.where(estimates.is_unfamiliar, len(table.arrays.region_vectors), estimates.regions),
            models[chunk],
            estimates.quality[cells].astype(np.float64),
            estimates.cost[cells].astype(np.float64),
            blend.quality[chunk].astype(np.float64),
            blend.costs[chunk] * price_factors[models[chunk]],
        )
        parts.append([column[is_used] for column in columns])
    return [np.concatenate(column) for column in zip(*parts, strict=True)]


def _estimate_preferences(offsets: Floats, variances: Floats) -> Floats:
    """Split each model's offset into leniency, noise and the firm's preference, and return the preferences."""
    if len(offsets) < 2:
        return np.zeros(len(offsets))
    # The DerSimonian-Laird estimate of the variance between models.
    weights = 1 / variances
    total_weight = math.fsum(weights)
    deviations = offsets - math.fsum(weights * offsets) / total_weight
    excess = math.fsum(weights * deviations * deviations) - (len(offsets) - 1)
    preference_variance = max(excess, 0) / (total_weight - math.fsum(weights * weights) / total_weight)
    weights = 1 / (variances + preference_variance)
    leniency = math.fsum(weights * offsets) / (math.fsum(weights) + 1 / _LENIENCY_VARIANCE)
    return preference_variance * weights * (offsets - leniency)


def _estimate_region_effects(residual_sums: Floats, precisions: Floats) -> Floats:
    """Return shrunk effects [K + 1, M] of a model in a region, beyond what all models share in that region."""
    totals = np.maximum(np.cumsum(precisions, axis=1)[:, -1:], 1e-12)
    scores = residual_sums - precisions * (np.cumsum(residual_sums, axis=1)[:, -1:] / totals)
    precisions = np.maximum(precisions * (1 - precisions / totals), 0)
    information = math.fsum((precisions * precisions).flat) + 1e-12
    # The moment estimate less two standard errors: a firm that is like the others gets no effect.
    variance = max(math.fsum((scores * scores - precisions).flat) - 2 * math.sqrt(2 * information), 0) / information
    return np.asarray(variance * scores / (1 + variance * precisions))


def _estimate_cost_factors(observed_sums: Floats, predicted_sums: Floats, row_counts: Floats) -> Floats:
    """Return each model's ratio of observed to predicted cost, shrunk toward the ratio that all share."""
    row_counts = row_counts * (predicted_sums > 0)
    weighted_ratios = row_counts * observed_sums / np.maximum(predicted_sums, 1e-30)
    shared_ratio = (math.fsum(weighted_ratios) + 1) / (math.fsum(row_counts) + 1)
    return (weighted_ratios + _COST_PRIOR_ROW_COUNT * shared_ratio) / (row_counts + _COST_PRIOR_ROW_COUNT)

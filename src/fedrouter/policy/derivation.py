"""New versions of a table without new evaluations: republishing, retirement, price changes and added models."""

from collections.abc import Iterable, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec, parse_model_pool
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays, TableData

_PER_MODEL_ARRAYS = (
    "quality_slopes", "cost_slopes", "quality_curvatures", "quality_scores", "quality_margins", "costs",
    "sample_counts", "firm_counts",
)  # fmt: skip


def select_models(source: TableData, models: Sequence[ModelSpec]) -> TableArrays:
    """Return the arrays of `source` for `models`. A model that `source` lacks has no evidence and the highest cost."""
    indices_by_name = {model.name: index for index, model in enumerate(source.header.models)}
    indices = np.array([indices_by_name.get(model.name, -1) for model in models])
    is_new = indices < 0
    arrays = {name: np.take(getattr(source.arrays, name), indices, axis=-1) for name in _PER_MODEL_ARRAYS}
    for array in arrays.values():
        array[..., is_new] = 0
    arrays["quality_margins"][:, is_new] = NO_EVIDENCE_MARGIN
    arrays["costs"][:, is_new] = source.arrays.costs.max(axis=1, keepdims=True)
    return replace(source.arrays, **arrays)


def derive_table_data(
    source: TableData, models: Iterable[str | ModelSpec], *, version: int, parent_digest: str
) -> TableData:
    """Return the estimates of `source` under a new version, for `models` at their latest prices."""
    pool = parse_model_pool(models)
    header = msgspec.structs.replace(source.header, version=version, models=pool, parent_digest=parent_digest)
    return TableData(header, select_models(source, pool))

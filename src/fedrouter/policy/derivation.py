"""New versions of a table without new evaluations: republishing, retirement, price changes and added models."""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec, parse_model_pool
from fedrouter.formats.table import ARRAY_SPECS, MAX_MAGNITUDE, NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.policy.table.pricing import TOKENS_PER_PRICE_UNIT


def select_models(source: TableData, models: Sequence[ModelSpec]) -> TableArrays:
    """Return the arrays of `source` for `models`. A model that `source` lacks has no evidence.

    Its costs follow from its list prices, or else are the highest.
    """
    indices_by_name = {model.name: index for index, model in enumerate(source.header.models)}
    indices = np.array([indices_by_name.get(model.name, -1) for model in models])
    is_new, arrays = indices < 0, source.arrays.get_mapping()
    for name, spec in ARRAY_SPECS.items():
        for axis in np.flatnonzero(np.array(spec.axes) == "M").tolist():
            arrays[name] = np.take(arrays[name], indices, axis)
            np.moveaxis(arrays[name], axis, 0)[is_new] = 0
    arrays["quality_margins"][:, is_new] = NO_EVIDENCE_MARGIN
    arrays["costs"][:, is_new] = source.arrays.costs.max(axis=1, keepdims=True)
    arrays["input_token_costs"][is_new] = source.arrays.input_token_costs.max()
    priced = [index for index, model in enumerate(source.header.models) if model.output_price]
    if priced and source.arrays.input_token_costs.any():
        prices = np.array([source.header.models[index].output_price for index in priced])
        output_lengths = np.median(source.arrays.costs[:, priced] / prices, axis=1)
        for index, model in enumerate(models):
            if is_new[index] and model.input_price is not None and model.output_price is not None:
                arrays["costs"][:, index] = np.minimum(model.output_price * output_lengths, MAX_MAGNITUDE)
                arrays["input_token_costs"][index] = model.input_price / TOKENS_PER_PRICE_UNIT
    return TableArrays(**arrays)


def derive_table_data(
    source: TableData, models: Iterable[str | ModelSpec], *, version: int, parent_digest: str
) -> TableData:
    """Return the estimates of `source` under a new version, for `models` at their latest prices."""
    pool = parse_model_pool(models)
    names = {model.name for model in pool}
    header = msgspec.structs.replace(
        source.header,
        version=version,
        models=pool,
        parent_digest=parent_digest,
        provisional_models=tuple(name for name in source.header.provisional_models if name in names),
        model_changes=tuple(change for change in source.header.model_changes if change.model in names),
    )
    return TableData(header, select_models(source, pool))

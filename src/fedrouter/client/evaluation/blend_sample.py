"""Creates a firm's blend from a sample of its log."""

import logging
import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedrouter.client.ledger.price_spans import find_price_intervals
from fedrouter.client.log_source import DescribedLogSource, LogSource, set_default_embedder, set_model_pool
from fedrouter.client.logs import open_log
from fedrouter.client.logs.row_sample import BLEND_ROW_COUNT, RowSample
from fedrouter.client.logs.source import FileLog
from fedrouter.embedders import resolve_embedder
from fedrouter.errors import InvalidInputError, check_type
from fedrouter.formats.federation import ModelSpec, parse_model_pool
from fedrouter.formats.files import PathLike
from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.blend import Blend, BlendHeader, RowDetails, select_grades
from fedrouter.policy.table.blend.posterior import (
    compute_prior,
    count_inverted_models,
    find_inverted_rows,
    fit_posterior,
)
from fedrouter.policy.table.blend.predictions import predict_rows
from fedrouter.policy.table.blend.stated_prices import apply_prices
from fedrouter.policy.table.routing_table import RoutingTable

logger = logging.getLogger(__name__)

# A sample's first rows have equally many of each model and source, and this many show an inverted grader.
_CHECKED_ROW_COUNT = 4096
# One or two models that fail for a firm can have the opposite of the table's estimates by chance.
_MIN_INVERTED_MODEL_COUNT = 3
# Whether the rows are routed, how a message names them, and the remedy for their inverted grader.
_SOURCES = (
    (False, "without", "reverse score_range"),
    (True, "with", "correct it, and delete its feedback, to which score_range does not apply"),
)


def create_blend(
    log: PathLike | LogSource, table: RoutingTable, max_row_count: int = BLEND_ROW_COUNT, *,
    prices: Iterable[ModelSpec] = (), embedder: str | None = None, cost_weight: float | None = None,
    trusts_scores: bool = False,
) -> Blend:  # fmt: skip
    """Sample a firm's log for `RoutingTable.apply_blend`. The result also applies to later tables.

    `prices` states what the firm pays for the models for which that is not the list price.
    `embedder` embeds a text log if the table names no embedder, as in `summarize_log`.
    `cost_weight` is that of most of the firm's requests. Margins and calibration otherwise allow for 3 to 30.
    Scores that seem inverted on three models are refused, unless this call or the log config has `trusts_scores`.
    """
    check_type("table", table, RoutingTable)
    source = open_log(log) if isinstance(log, str | os.PathLike) else log
    if not hasattr(source, "read_batches"):
        raise InvalidInputError(f"log has type={type(log).__name__}, expected a path or a LogSource")
    set_default_embedder(source, table.header.embedder if embedder is None else resolve_embedder(embedder))
    set_model_pool(source, table.header.models)
    parsed_prices = _parse_prices(prices, table.header.models)
    header = BlendHeader(table.models, table.embedding_space, parsed_prices, cost_weight)
    sample = RowSample(space := table.embedding_space, max_row_count)
    if isinstance(source, FileLog):
        source.fill_sample(sample, table.models, space)
    else:
        for batch in source.read_batches(table.models, space):
            sample.add_batch(batch)
    (queries, models, quality, costs, is_listed, *details), label_sets = sample.select_rows()
    blend = Blend(header, queries, models, quality, costs, RowDetails(*details), label_sets=label_sets)
    paid_shares = source.get_paid_shares() if isinstance(source, DescribedLogSource) else {}
    blend = replace(blend, costs=_compute_bills(table.data, blend, is_listed, paid_shares))
    if not (trusts_scores or (isinstance(source, FileLog) and source.config.trusts_scores)):
        _check_score_direction(table.data, blend.select_rows(np.arange(min(len(quality), _CHECKED_ROW_COUNT))))
    if sample.has_new_rows:
        _warn_of_faulty_scores(table, blend)
    return blend


def _compute_bills(table: TableData, blend: Blend, is_listed: Array, paid_shares: Mapping[str, float]) -> Array:
    """Return the rows' costs as the firm pays them. The rows `is_listed` have theirs at the registered prices."""
    bills, times_ms = blend.costs.copy(), blend.get_details().times_ms.astype(np.int64)
    own_pool = apply_prices(table, blend.header.prices).header.models
    for index, (model, own) in enumerate(zip(table.header.models, own_pool, strict=True)):
        is_restated = own != model and model.name in paid_shares
        if model.price_changes or is_restated:
            rows = np.flatnonzero(blend.model_indices == index)
            factors = np.array(model.list_paid_factors())[find_price_intervals(model, times_ms[rows])]
            if is_restated:
                bills[rows] *= own.price_factor / np.where(is_listed[rows], 1, factors * paid_shares[model.name])
            else:
                bills[rows] *= np.where(is_listed[rows], factors, 1)
    return bills


def _check_score_direction(table: TableData, blend: Blend) -> None:
    """Refuse scores that seem inverted: following them and ignoring them can each send all traffic to a poor model."""
    _, grades = select_grades(table, blend, predict_rows(table, blend))
    if count_inverted_models(grades, np.ones_like(grades.is_routed)) < _MIN_INVERTED_MODEL_COUNT:
        return
    is_inverted = find_inverted_rows(compute_prior(table), grades)
    if (model_count := count_inverted_models(grades, is_inverted)) >= _MIN_INVERTED_MODEL_COUNT:
        remedies = "; ".join(
            f"if the grader of the rows {source} a table_version gives good answers low scores, {advice}"
            for is_routed, source, advice in _SOURCES
            if (is_inverted & (grades.is_routed == is_routed)).any()
        )
        raise InvalidInputError(
            f"no blend was created, because the scores of model_count={model_count} models are the opposite of the "
            f"table's estimates; {remedies}; if the scores are right, set trusts_scores = true in the log config"
        )


def _warn_of_faulty_scores(table: RoutingTable, blend: Blend) -> None:
    _, grades = select_grades(table.data, blend, predict_rows(table.data, blend))
    posterior = fit_posterior(prior := compute_prior(table.data), grades)
    is_inverted = find_inverted_rows(prior, grades)
    for is_routed, source, advice in _SOURCES:
        if count := np.count_nonzero(is_inverted & (grades.is_routed == is_routed)):
            logger.warning(
                "the blend follows row_count=%d rows %s a table_version that are the opposite of the table's "
                "estimates; if their grader gives good answers low scores, %s", count, source, advice,
            )  # fmt: skip
    if count := np.count_nonzero(posterior.precisions == 0):
        logger.warning("the blend takes the scores of row_count=%d rows for placeholders, as they hardly vary", count)


def _parse_prices(prices: Iterable[ModelSpec], pool: Sequence[ModelSpec]) -> tuple[ModelSpec, ...]:
    parsed_prices = parse_model_pool(prices) if prices else ()
    free_names = {model.name for model in pool if model.input_price == model.output_price == 0}
    free_names &= {model.name for model in parsed_prices if model.input_price == model.output_price == 0}
    priced_names = [model.name for model in pool if model.input_price and model.output_price]
    for model in parsed_prices:
        if model.name not in priced_names and model.name not in free_names:
            raise InvalidInputError(
                f"prices has model={model.name!r}, expected a model with both list prices above 0: {priced_names}"
            )
    return parsed_prices

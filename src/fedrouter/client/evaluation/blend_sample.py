"""Selects the rows of a firm's blend, in bounded memory."""

import logging
import os
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

import numpy as np

from fedrouter.client.evaluation.sampling import encode_queries
from fedrouter.client.log_source import LogBatch, LogSource, set_default_embedder, set_model_pool
from fedrouter.client.logs import open_log
from fedrouter.client.logs.source import FileLog
from fedrouter.embedders import resolve_embedder
from fedrouter.errors import InvalidInputError, check_type
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, parse_model_pool
from fedrouter.formats.files import PathLike
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.blend import Blend, BlendHeader, RowDetails, select_grades
from fedrouter.policy.table.blend.posterior import compute_prior, fit_posterior
from fedrouter.policy.table.blend.predictions import predict_rows
from fedrouter.policy.table.routing_table import RoutingTable

logger = logging.getLogger(__name__)

BLEND_ROW_COUNT = 32768
# Rows of one period count as equally recent, so that one busy day does not fill the sample.
_PERIOD_MS = 30 * 86_400_000

# The query's hash, the four columns of Blend, whether the cost is a registered list price, and those of RowDetails.
Columns = list[Array]


def create_blend(
    log: PathLike | LogSource, table: RoutingTable, max_row_count: int = BLEND_ROW_COUNT, *,
    prices: Iterable[ModelSpec] = (), embedder: str | None = None, cost_weight: float | None = None,
) -> Blend:  # fmt: skip
    """Sample a firm's log for `RoutingTable.apply_blend`. The result also applies to later tables.

    `prices` states what the firm pays for the models for which that is not the list price.
    `embedder` embeds a text log if the table names no embedder, as in `summarize_log`.
    `cost_weight` is that of most of the firm's requests. Margins and calibration otherwise allow for 3 to 30.
    """
    check_type("table", table, RoutingTable)
    source = open_log(log) if isinstance(log, str | os.PathLike) else log
    if not hasattr(source, "read_batches"):
        raise InvalidInputError(f"log has type={type(log).__name__}, expected a path or a LogSource")
    set_default_embedder(source, table.header.embedder if embedder is None else resolve_embedder(embedder))
    set_model_pool(source, table.header.models)
    parsed_prices = _parse_prices(prices, table.header.models)
    header = BlendHeader(table.models, table.embedding_space, parsed_prices, cost_weight)
    sample, space = _RowSample(table.embedding_space, max_row_count), table.embedding_space
    if isinstance(source, FileLog):
        read_batches = partial((source := source.omit_word_list()).read_batches, table.models, space)
        name = f"blend-sample-{max_row_count}"
        source.fill_totals(
            name, sample, lambda selection: sample.add_batches(read_batches(selection)), table.models, space
        )
    else:
        sample.add_batches(source.read_batches(table.models, space))
    _, queries, models, quality, costs, is_listed, *details = sample.columns
    factors = np.array([model.price_factor for model in table.header.models], np.float32)
    costs = np.where(is_listed, costs * factors[models], costs)
    blend = Blend(header, queries, models, quality, costs, RowDetails(*details), label_sets=sample.label_sets)
    if sample.has_new_rows:
        _warn_of_faulty_scores(table, blend)
    return blend


class _RowSample:
    """Implements Totals: a row that `_select_rows` has dropped is not selected after further rows either."""

    def __init__(self, space: EmbeddingSpace, max_row_count: int) -> None:
        self.columns, self.label_sets = _create_empty_columns(space), np.zeros((0, 2), np.uint64)
        self._max_row_count, self.has_new_rows = max_row_count, False

    def add_batches(self, batches: Iterable[LogBatch]) -> None:
        parts, label_sets, self.has_new_rows = [self.columns], [self.label_sets], True
        for batch in batches:
            parts.append(_convert_batch(batch))
            label_sets += [] if batch.label_sets is None else [batch.label_sets]
            if sum(len(part[0]) for part in parts) > 4 * self._max_row_count:
                parts = [_select_rows(parts, self._max_row_count)]
                label_sets = [_select_label_sets(label_sets, parts[0])]
        self.columns = _select_rows(parts, self._max_row_count)
        self.label_sets = _select_label_sets(label_sets, self.columns)

    def is_worth_saving(self) -> bool:
        return True

    def export_arrays(self) -> dict[str, Array]:
        return {str(index): array for index, array in enumerate([self.label_sets, *self.columns])}

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        self.label_sets, *self.columns = (arrays[str(index)] for index in range(len(arrays)))


def _warn_of_faulty_scores(table: RoutingTable, blend: Blend) -> None:
    _, grades = select_grades(table.data, blend, predict_rows(table.data, blend))
    posterior = fit_posterior(compute_prior(table.data), grades)
    if posterior.reversed_count:
        logger.warning("the blend uses 1 - quality for row_count=%d rows that seem inverted", posterior.reversed_count)
    if count := np.count_nonzero(posterior.precisions == 0):
        logger.warning("the blend takes the scores of row_count=%d rows for placeholders, as they hardly vary", count)


def _create_empty_columns(space: EmbeddingSpace) -> Columns:
    embeddings = np.zeros((0, space.dimension), np.float32)
    return _convert_batch(LogBatch(embeddings, np.zeros(0, np.int32), np.zeros(0), np.zeros(0)))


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


def _convert_batch(batch: LogBatch) -> Columns:
    queries, keys = encode_queries(batch.embeddings)
    columns = (
        batch.input_tokens, batch.timestamps_ms, batch.table_versions, batch.query_id_hashes, batch.client_hashes,
        batch.matter_hashes, batch.output_tokens, None if batch.cached_tokens is None else batch.cached_tokens + 1,
        batch.task_hashes,
    )  # fmt: skip
    details = RowDetails(
        *(np.zeros_like(keys) if column is None else np.maximum(column, 0).astype(np.uint64) for column in columns)
    )
    # A table's version is about the time of its publication.
    details = details._replace(times_ms=np.where(details.times_ms > 0, details.times_ms, details.table_versions))
    # A cost that a gateway has computed from the list prices says nothing beyond its tokens.
    is_computed = (details.output_tokens > 0) & (batch.price_factors is not None and batch.price_factors > 0)
    factors = np.zeros(len(keys)) if batch.price_factors is None else batch.price_factors
    costs = batch.cost * ~is_computed / np.where(factors > 0, factors, 1)
    values = batch.quality.astype(np.float32), costs.astype(np.float32), factors > 0
    return [keys, queries, batch.model_indices.astype(np.uint16), *values, *details]


def _select_label_sets(parts: Sequence[Array], columns: Columns) -> Array:
    details, label_sets = RowDetails(*columns[-len(RowDetails._fields) :]), np.concatenate(parts)
    return np.unique(label_sets[np.isin(label_sets[:, 0], (details.client_hashes, details.matter_hashes))], axis=0)


def _select_rows(parts: Sequence[Columns], max_row_count: int) -> Columns:
    """Keep equally many of each model's routed and other rows, so that a short calibration run survives.

    Within such a stratum, later periods come first, then lower hashes: the order of the log does not matter.
    """
    columns = [np.concatenate(column) for column in zip(*parts, strict=True)]
    keys, _, models, quality, costs, _, *detail_columns = columns
    details = RowDetails(*detail_columns)
    strata = 2 * models + (details.table_versions > 0)
    order = np.lexsort((costs, quality, details.times_ms, keys, ~(details.times_ms // _PERIOD_MS), strata))
    # Repeats of a query are not independent evidence.
    order = order[np.sort(np.unique((keys + strata)[order], return_index=True)[1])]
    ranks = np.arange(len(order)) - np.searchsorted(strata[order], strata[order])
    rows = order[np.argsort(ranks, kind="stable")[:max_row_count]]
    return [column[rows] for column in columns]

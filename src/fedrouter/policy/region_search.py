"""Quantizes queries and finds their regions exactly, without multiplying most region vectors.

For a query q and a region vector c, with projections onto the regions' principal components and residuals outside them,

    q . c  <=  projection(q) . projection(c) + |residual(q)| |residual(c)|.

The right side is a short dot product, computed for all regions in 16-bit fixed point. Only a region whose bound reaches
the best exact score so far is multiplied in full. The components affect the time, never the result.
See journal/region-pruning.md, also for the loop forms that LLVM needs to emit 16-bit multiplications.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from fedrouter.policy.compilation import Array, allocate_arrays, compile_inline, define_kernel
from fedrouter.policy.kernels import (
    DECISION_DTYPE,
    FLAG_UNFAMILIAR,
    QUERY_ZERO_POINT,
    STATUS_NOT_FINITE,
    STATUS_OK,
    STATUS_ZERO_VECTOR,
)
from fedrouter.policy.packing import COORDINATE_SCALE, TERMS_PER_PASS, PackedTable

# Each step runs over this many queries before the next, so that its part of the table stays in the L1 cache.
_CHUNK_ROW_COUNT = 16
# The fixed-point bound of a cosine of 1.
_BOUND_SCALE = COORDINATE_SCALE**2 / 2**16
# Regions whose bounds are this close to the highest are multiplied first. One of them is usually the best.
_FIRST_PASS_WIDTH = int(0.1 * _BOUND_SCALE)
_MAX_BOUND = 2**15 - 1
# Adding this to a float64 rounds it half to even, and leaves the integer in the low bits.
_ROUNDING_OFFSET = 1.5 * 2**52


def bind_region_search(table: PackedTable) -> Callable[[Array, int, Array, Array, Array], None]:
    """Return the kernel for one table. It holds the GIL, so threads can share its scratch arrays."""
    pass_count, _, padded_region_count = table.region_coordinates.shape
    scratch = allocate_arrays(
        (np.int16, (_CHUNK_ROW_COUNT, table.region_vectors.shape[1])),
        (np.float64, (_CHUNK_ROW_COUNT,)),
        (np.int32, (_CHUNK_ROW_COUNT, len(table.directions))),
        (np.int16, (_CHUNK_ROW_COUNT, pass_count * TERMS_PER_PASS)),
        (np.int16, (_CHUNK_ROW_COUNT, padded_region_count)),
        (np.uint8, (padded_region_count,)),
        (np.uint16, (padded_region_count + 3,)),
    )
    arrays = table.directions, table.region_coordinates, table.region_vectors, table.min_region_scores, table.scales
    return functools.partial(load_region_search(), *arrays, *scratch)


@compile_inline
def _multiply_pair(left: Array, right: Array, index: int) -> Any:
    even = np.int32(np.int32(left[2 * index]) * np.int32(right[2 * index]))
    return np.int32(even + np.int32(np.int32(left[2 * index + 1]) * np.int32(right[2 * index + 1])))


@compile_inline
def _multiply_four(query: Array, first: Array, second: Array, third: Array, fourth: Array) -> tuple[Any, Any, Any, Any]:
    """Return four exact dot products. Subtraction keeps each pair together, which LLVM turns into `vpmaddwd`."""
    total_0 = total_1 = total_2 = total_3 = np.int32(0)
    for index in range(len(query) >> 1):
        total_0 = np.int32(total_0 - _multiply_pair(query, first, index))
        total_1 = np.int32(total_1 - _multiply_pair(query, second, index))
        total_2 = np.int32(total_2 - _multiply_pair(query, third, index))
        total_3 = np.int32(total_3 - _multiply_pair(query, fourth, index))
    return -np.int64(total_0), -np.int64(total_1), -np.int64(total_2), -np.int64(total_3)


@compile_inline
def _quantize_query(embedding: Array, query: Array, stored_query: Array) -> int:
    """Fill `query` (int16) and `stored_query` (uint8), and return the status. An invalid embedding becomes zero."""
    # Magnitudes order like their bit patterns, NaN above all, and an integer maximum vectorizes.
    largest_bits = np.uint32(0)
    for column in range(len(embedding)):
        largest_bits = max(largest_bits, np.uint32(np.float32(embedding[column]).view(np.uint32) & 0x7FFFFFFF))
    if largest_bits == 0 or largest_bits >= 0x7F800000:
        for column in range(len(embedding)):
            query[column], stored_query[column] = 0, QUERY_ZERO_POINT
        return STATUS_ZERO_VECTOR if largest_bits == 0 else STATUS_NOT_FINITE
    scale = 127.0 / np.float64(np.uint32(largest_bits).view(np.float32))
    for column in range(len(embedding)):
        query[column] = np.float64(np.float64(embedding[column]) * scale + _ROUNDING_OFFSET).view(np.int64)
    for column in range(len(embedding)):
        stored_query[column] = query[column] + QUERY_ZERO_POINT
    return STATUS_OK


@compile_inline
def _compute_coordinates(products: Array, scale: float, coordinates: Array) -> None:
    """Fill `coordinates` with the unit query's projection, truncated toward zero, and its residual, rounded up."""
    squared_norm = np.int32(0)
    for index in range(len(coordinates)):
        value = np.int32(products[index] * scale)
        coordinates[index] = value
        squared_norm = np.int32(squared_norm + np.int32(value * value))
    coordinates[len(coordinates) - 1] = np.int32(np.sqrt(np.float64(COORDINATE_SCALE**2 - squared_norm))) + 1


@compile_inline
def _multiply_high(left: Any, right: Any) -> Any:
    return np.int16(np.int32(np.int32(left) * np.int32(right)) >> 16)


@compile_inline
def _add_bound_terms(coordinates: Array, regions: Array, keep_mask: Any, bounds: Array) -> None:
    """Add TERMS_PER_PASS terms to each bound. A `keep_mask` of 0 discards the previous bounds."""
    value_0, value_1, value_2, value_3 = coordinates[0], coordinates[1], coordinates[2], coordinates[3]
    value_4, value_5, value_6, value_7 = coordinates[4], coordinates[5], coordinates[6], coordinates[7]
    for index in range(len(bounds)):
        bounds[index] = (
            (bounds[index] & keep_mask)
            + (_multiply_high(value_0, regions[0, index]) + _multiply_high(value_1, regions[1, index]))
            + (_multiply_high(value_2, regions[2, index]) + _multiply_high(value_3, regions[3, index]))
            + (_multiply_high(value_4, regions[4, index]) + _multiply_high(value_5, regions[5, index]))
            + (_multiply_high(value_6, regions[6, index]) + _multiply_high(value_7, regions[7, index]))
        )


@compile_inline
def _find_highest_bound(bounds: Array, limit: int) -> Any:
    """Return a value from the highest bound below `limit` to `limit - 1`. Distances to other bounds wrap around."""
    distance = np.uint16(0xFFFF)
    for index in range(len(bounds)):
        distance = min(distance, np.uint16(limit - 1 - bounds[index]))
    return limit - 1 - np.int64(distance)


@compile_inline
def _list_candidates(bounds: Array, low: Any, high: Any, flags: Array, candidates: Array) -> Any:
    """List the regions with `low <= bound < high`, and return their count."""
    for index in range(len(bounds)):
        flags[index] = (bounds[index] >= low) & (bounds[index] < high)
    words, count = flags.view(np.uint64), np.uint64(0)
    for index in range(len(words)):
        word = words[index]
        while word:
            candidates[count] = 8 * index + np.int64(trailing_zeros(word) >> 3)  # type: ignore[call-arg]
            count += np.uint64(1)
            word &= word - np.uint64(1)
    return np.int64(count)


@compile_inline
def _pack_score(score: int, region: Any) -> Any:
    """The highest key has the highest score, and among equal scores the lowest index."""
    return (score << 16) + 0xFFFF - np.int64(region)


@compile_inline
def _search_regions(
    query: Array, bounds: Array, scale: float, slack: int, region_vectors: Array, flags: Array, candidates: Array
) -> int:
    """Return the key of the best region. `score * scale <= bound + slack` holds for every region."""
    best_key, high = -(2**62), _MAX_BOUND
    low = _find_highest_bound(bounds, high) - _FIRST_PASS_WIDTH
    while True:
        count = _list_candidates(bounds, np.int16(low), np.int16(high), flags, candidates)
        for index in range(3):
            candidates[np.uint64(count + index)] = candidates[0]
        for step in range((count + 3) >> 2):
            group = candidates[4 * step], candidates[4 * step + 1], candidates[4 * step + 2], candidates[4 * step + 3]
            scores = _multiply_four(
                query, region_vectors[group[0]], region_vectors[group[1]], region_vectors[group[2]],
                region_vectors[group[3]],
            )  # fmt: skip
            best_key = max(best_key, _pack_score(scores[0], group[0]), _pack_score(scores[1], group[1]))
            best_key = max(best_key, _pack_score(scores[2], group[2]), _pack_score(scores[3], group[3]))
        high, low = low, np.int64((best_key >> 16) * scale) - slack
        if _find_highest_bound(bounds, high) < low:
            return best_key


@define_kernel(
    *((np.int16, 2), (np.int16, 3), (np.int16, 2), (np.float32, 1), (np.float64, 1)),
    *((np.int16, 2), (np.float64, 1), (np.int32, 2), (np.int16, 2), (np.int16, 2), (np.uint8, 1), (np.uint16, 1)),
    *((np.float32, 2), int, (np.uint8, 2), (np.float32, 2), (DECISION_DTYPE, 1)),
)
def load_region_search(
    directions: Array, region_coordinates: Array, region_vectors: Array, min_region_scores: Array, scales: Array,
    queries: Array, inverse_norms: Array, products: Array, coordinates: Array, bounds: Array, flags: Array,
    candidates: Array, embeddings: Array, row_count: int, stored_queries: Array, features: Array, decisions: Array,
) -> None:  # fmt: skip
    """For the first `row_count` embeddings, fill `stored_queries`, `features`, and the status, flags and region."""
    if row_count > min(len(embeddings), len(decisions)) or embeddings.shape[1] != stored_queries.shape[1]:
        raise ValueError("row_count or the embeddings' dimension does not match the buffers")
    term_count = coordinates.shape[1]
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        chunk_size = min(_CHUNK_ROW_COUNT, row_count - start)
        for index in range(chunk_size):
            row = np.uint64(start + index)
            decisions[row].status = _quantize_query(embeddings[row], queries[index], stored_queries[row])
        for index in range(chunk_size):
            query, results = queries[index], products[index]
            for step in range(len(directions) >> 2):
                first = 4 * step
                # The unused row gives the squared norm.
                last_direction = query if first + 4 == term_count else directions[first + 3]
                results[first], results[first + 1], results[first + 2], results[first + 3] = _multiply_four(
                    query, directions[first], directions[first + 1], directions[first + 2], last_direction
                )
            inverse_norms[index] = 1.0 / np.sqrt(np.float64(max(results[np.uint64(term_count - 1)], 1)))
            results[np.uint64(term_count - 1)] = 0
        for index in range(chunk_size):
            inverse_norm, results, row_features = inverse_norms[index], products[index], features[start + index]
            _compute_coordinates(results, inverse_norm * scales[0], coordinates[index])
            for feature in range(len(row_features)):
                row_features[feature] = results[np.uint64(term_count + feature)] * inverse_norm
        for step in range(len(region_coordinates)):
            for index in range(chunk_size):
                terms = coordinates[index, TERMS_PER_PASS * step :]
                _add_bound_terms(terms, region_coordinates[step], np.int16(-1 if step else 0), bounds[index])
        for index in range(chunk_size):
            decision, inverse_norm = decisions[np.uint64(start + index)], inverse_norms[index]
            decision.flags = decision.region = 0
            if decision.status == STATUS_OK:
                # Each term is truncated by less than 1, and the rounded coordinates lose less than that again.
                scale, slack = inverse_norm * scales[1] * _BOUND_SCALE, 2 * term_count
                key = _search_regions(queries[index], bounds[index], scale, slack, region_vectors, flags, candidates)
                decision.region = 0xFFFF - (key & 0xFFFF)
                if (key >> 16) * inverse_norm < min_region_scores[decision.region]:
                    decision.flags = FLAG_UNFAMILIAR

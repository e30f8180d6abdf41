"""The second step of the compiled decision function: finds regions exactly, without multiplying most region vectors.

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

from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.numerics.compilation import allocate_arrays, compile_inline, define_kernel, round_up
from fedrouter.policy.table.kernels import DECISION_DTYPE, FLAG_UNFAMILIAR, STATUS_OK
from fedrouter.policy.table.packing import COORDINATE_SCALE, TERMS_PER_PASS, PackedTable

# Each step runs over this many queries before the next, so that its part of the table stays in the L1 cache.
_CHUNK_ROW_COUNT = 16
# The fixed-point bound of a cosine of 1.
_BOUND_SCALE = COORDINATE_SCALE**2 / 2**16
# Regions whose bounds are this close to the highest are multiplied first. One of them is usually the best.
_FIRST_PASS_WIDTH = int(0.1 * _BOUND_SCALE)
_MAX_BOUND = 2**15 - 1
_GROUP_SIZE = 8


def bind_region_search(table: PackedTable) -> Callable[[Array, Array, int, Array, Array], int]:
    """Return the kernel for one table. It holds the GIL, so threads can share its scratch arrays."""
    padded_region_count = len(table.region_vectors)
    scratch = allocate_arrays(
        (np.int16, (_CHUNK_ROW_COUNT, table.region_vectors.shape[1])),
        (np.int32, (_CHUNK_ROW_COUNT, len(table.directions))),
        (np.int16, (_CHUNK_ROW_COUNT, table.term_count)),
        (np.int16, (_CHUNK_ROW_COUNT, padded_region_count)),
        (np.uint8, (round_up(padded_region_count, 64),)),
        (np.uint16, (padded_region_count + _GROUP_SIZE,)),
    )
    arrays = table.directions, table.region_coordinates, table.region_vectors, table.min_region_scores, table.scales
    return functools.partial(load_region_search(), *arrays, *scratch)


@compile_inline
def _multiply_pair(left: Array, right: Array, index: int) -> Any:
    even = np.int32(np.int32(left[2 * index]) * np.int32(right[2 * index]))
    return np.int32(even + np.int32(np.int32(left[2 * index + 1]) * np.int32(right[2 * index + 1])))


@compile_inline
def _multiply_group(query: Array, matrix: Array, rows: Any) -> tuple[Any, ...]:
    """Return _GROUP_SIZE exact dot products. Subtraction keeps each pair together, which LLVM turns into `vpmaddwd`."""
    a = b = c = d = e = f = g = h = np.int32(0)
    for index in range(len(query) >> 1):
        a = np.int32(a - _multiply_pair(query, matrix[rows[0]], index))
        b = np.int32(b - _multiply_pair(query, matrix[rows[1]], index))
        c = np.int32(c - _multiply_pair(query, matrix[rows[2]], index))
        d = np.int32(d - _multiply_pair(query, matrix[rows[3]], index))
        e = np.int32(e - _multiply_pair(query, matrix[rows[4]], index))
        f = np.int32(f - _multiply_pair(query, matrix[rows[5]], index))
        g = np.int32(g - _multiply_pair(query, matrix[rows[6]], index))
        h = np.int32(h - _multiply_pair(query, matrix[rows[7]], index))
    return -a, -b, -c, -d, -e, -f, -g, -h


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
    for index in range(len(bounds)):
        total = np.int16(bounds[index] & keep_mask)
        for term in range(TERMS_PER_PASS):
            total = np.int16(total + _multiply_high(coordinates[term], regions[term, index]))
        bounds[index] = total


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
    # Eight words of flag bytes merge into one of bits, so that few branches depend on the data.
    words, count = flags.view(np.uint64), np.uint64(0)
    for index in range(len(words) >> 3):
        bits = np.uint64(0)
        for shift in range(8):
            bits |= words[8 * index + shift] << np.uint64(shift)
        while bits:
            # The exponent of the lowest set bit, converted to a float, is its position.
            position = (np.float64(np.int64(bits) & -np.int64(bits)).view(np.int64) >> 52 & 0x7FF) - 1023
            candidates[count] = 64 * index + 8 * (position & 7) + (position >> 3)
            count += np.uint64(1)
            bits &= bits - np.uint64(1)
    return np.int64(count)


@compile_inline
def _search_regions(
    query: Array, bounds: Array, scale: float, slack: int, region_vectors: Array, flags: Array, candidates: Array
) -> tuple[Any, Any]:
    """Return the highest `(score << 16) + 0xFFFF - region`, and the number of candidates.

    Every region has `score * scale <= bound + slack`.
    """
    best_key: Any = -(2**62)
    high, candidate_count = _MAX_BOUND, 0
    low = _find_highest_bound(bounds, high) - _FIRST_PASS_WIDTH
    while True:
        count = _list_candidates(bounds, np.int16(low), np.int16(high), flags, candidates)
        candidate_count += count
        # The last group includes candidates of an earlier search. Multiplying any region is harmless.
        for step in range((count + _GROUP_SIZE - 1) // _GROUP_SIZE):
            group = candidates[_GROUP_SIZE * step :]
            scores = _multiply_group(query, region_vectors, group)
            for index in range(_GROUP_SIZE):
                best_key = max(best_key, (np.int64(scores[index]) << 16) + 0xFFFF - np.int64(group[index]))
        high, low = low, np.int64((best_key >> 16) * scale) - slack
        if _find_highest_bound(bounds, high) < low:
            return best_key, candidate_count


@define_kernel(
    *((np.int16, 2), (np.int16, 3), (np.int16, 2), (np.float32, 1), (np.float64, 1)),
    *((np.int16, 2), (np.int32, 2), (np.int16, 2), (np.int16, 2), (np.uint8, 1), (np.uint16, 1)),
    *((np.uint8, 2), (np.float64, 1), int, (np.float32, 2), (DECISION_DTYPE, 1)),
)
def load_region_search(
    directions: Array, region_coordinates: Array, region_vectors: Array, min_region_scores: Array, scales: Array,
    signed_queries: Array, products: Array, coordinates: Array, bounds: Array, flags: Array, candidates: Array,
    queries: Array, inverse_norms: Array, row_count: int, features: Array, decisions: Array,
) -> int:  # fmt: skip
    """Fill the features, flags and region of the first `row_count` queries, and return the number of candidates."""
    term_count, candidate_count = coordinates.shape[1], 0
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        chunk_size = min(_CHUNK_ROW_COUNT, row_count - start)
        for index in range(chunk_size):
            for column in range(queries.shape[1]):
                signed_queries[index, column] = queries[np.uint64(start + index), column] - QUERY_ZERO_POINT
        for step in range(len(directions) // _GROUP_SIZE):
            group = directions[_GROUP_SIZE * step :]
            for index in range(chunk_size):
                results = _multiply_group(signed_queries[index], group, (0, 1, 2, 3, 4, 5, 6, 7))
                for offset in range(_GROUP_SIZE):
                    products[index, _GROUP_SIZE * step + offset] = results[offset]
        for index in range(chunk_size):
            row = np.uint64(start + index)
            inverse_norm = inverse_norms[row]
            _compute_coordinates(products[index], inverse_norm * scales[0], coordinates[index])
            for feature in range(features.shape[1]):
                features[row, feature] = products[index, np.uint64(term_count + feature)] * inverse_norm
        for step in range(len(region_coordinates)):
            for index in range(chunk_size):
                terms = coordinates[index, TERMS_PER_PASS * step :]
                _add_bound_terms(terms, region_coordinates[step], np.int16(-1 if step else 0), bounds[index])
        for index in range(chunk_size):
            decision, inverse_norm = decisions[np.uint64(start + index)], inverse_norms[np.uint64(start + index)]
            decision.flags = decision.region = 0
            if decision.status == STATUS_OK:
                # Each term is truncated by less than 1, and the rounded coordinates lose less than that again.
                scale, slack = inverse_norm * scales[1] * _BOUND_SCALE, 2 * term_count
                key, count = _search_regions(
                    signed_queries[index], bounds[index], scale, slack, region_vectors, flags, candidates
                )
                candidate_count += count
                decision.region = 0xFFFF - (key & 0xFFFF)
                if (key >> 16) * inverse_norm < min_region_scores[decision.region]:
                    decision.flags = FLAG_UNFAMILIAR
    return candidate_count

"""Keeps noisy copies of one query from filling a group or a cell.

The query index merges rows from about cosine 0.999 on. Copies with more noise stay separate queries, but only
members that are far from each other count toward a floor, and in a cell a member and its copies without a text
have at most two votes. Anonymous queries must be farther apart, and their further copies are held. Queries
with one `word_digest` are copies at any distance. See journal/query-identity.md.
"""

import numpy as np

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, SIGNATURE_WORD_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit

# Two copies at cosine 0.995 to a query are at 0.99 to each other. At 0.98, compact topics were withheld.
_MIN_COPY_COSINE = 0.985
# Copies at 0.99 to a query are at 0.98 to each other.
_MIN_ANONYMOUS_COPY_COSINE, _ANONYMOUS_COPY_ANGLE = 0.975, float(np.arccos(0.98))
_BITS_PER_RADIAN = 64 * SIGNATURE_WORD_COUNT / np.pi
_COPY_ANGLE = float(np.arccos(0.99))
# The margins for the noise of a signature's distance.
_STANDARD_DEVIATION_COUNT, _ANONYMOUS_DEVIATION_COUNT = 3, 2.5
# In a compact cluster, that margin would cover most pairs of distinct queries.
_MAX_SHARE_OF_TYPICAL_DISTANCE = 0.7
# A signature's noise puts some copies beyond the limit from one member, but seldom from all its other copies too.
# A member with few copies may be in a compact topic, where that comparison would take the votes of distinct queries.
_MIN_COMPARED_COPY_COUNT, _MAX_COMPARED_COPY_COUNT = 4, 32
# The roles of an evaluation in its cell. Every other member is 0.
CELL_START, CELL_COPY = 1, 2


@njit(cache=True, nogil=True, fastmath=True, error_model="numpy")
def compute_max_copy_distance(mean: Array, scale: float, origin: Array) -> int:
    """Return the largest signature distance of two copies, among unit embeddings with the mean `mean / scale`.

    Subtracting the origin divides an angle by the norm of what remains.
    """
    origin_squared_norm, mean_squared_norm, product = np.float32(0), np.float32(0), np.float32(0)
    for column in range(len(origin)):
        origin_squared_norm += np.float32(origin[column]) * np.float32(origin[column])
        mean_squared_norm += mean[column] * mean[column]
        product += np.float32(origin[column]) * mean[column]
    squared_norm = 1 + (origin_squared_norm / FIXED_POINT_SCALE - 2 * product / scale) / FIXED_POINT_SCALE
    bits_per_radian = _BITS_PER_RADIAN / np.sqrt(squared_norm)
    copy_distance = _COPY_ANGLE * bits_per_radian
    # The squared norm of a mean of unit vectors is their mean cosine to each other.
    typical_distance = np.arccos(min(float(mean_squared_norm) / scale**2, 1.0)) * bits_per_radian
    margin = _STANDARD_DEVIATION_COUNT * np.sqrt(copy_distance)
    return int(max(copy_distance, min(copy_distance + margin, _MAX_SHARE_OF_TYPICAL_DISTANCE * typical_distance)))


def compute_anonymous_distances(signatures: Array, origin: Array) -> Array:
    """Return the largest distance to a copy for each signature. Its angle to the origin gives the norm of the rest."""
    # The addend gives an origin of 0 a direction.
    origin_signature = compute_signatures(origin[None] + np.float32(1e-3), origin)
    bit_counts = np.bitwise_count(signatures ^ origin_signature)
    angles = np.arange(64 * SIGNATURE_WORD_COUNT + 1) / _BITS_PER_RADIAN
    origin_norm = np.linalg.norm(origin / FIXED_POINT_SCALE)
    norms = np.sqrt(1 - (origin_norm * np.sin(angles)) ** 2) - origin_norm * np.cos(angles)
    distances = _ANONYMOUS_COPY_ANGLE * _BITS_PER_RADIAN / norms
    limits = distances + _ANONYMOUS_DEVIATION_COUNT * np.sqrt(distances)
    return np.asarray(limits[np.einsum("ij->i", bit_counts, dtype=np.intp)])


@njit(cache=True, nogil=True, fastmath=True)
def find_group_copies(
    rows: Array, signatures: Array, word_digests: Array, is_anonymous: Array, max_distance: int, min_size: int,
    is_copy: Array,
) -> int:  # fmt: skip
    """Mark the `rows` that copy an earlier one. Return their count, or 0 if `min_size` others remain."""
    copy_count = 0
    for member in range(len(rows)):
        min_cosine, margin = (_MIN_ANONYMOUS_COPY_COSINE, 8) if is_anonymous[member] else (_MIN_COPY_COSINE, 0)
        is_copy[member] = False
        for other in range(member):
            if word_digests[other] == word_digests[member] and word_digests[member]:
                is_copy[member] = True
                copy_count += 1
                break
            # The signatures only spare most products, so their limit is loose.
            distance = compute_distance(signatures, other, signatures, member)
            if distance <= 2 * max_distance + margin and not is_copy[other]:
                product = np.float32(0)
                for column in range(rows.shape[1]):
                    product += np.float32(rows[member, column]) * np.float32(rows[other, column])
                if product >= min_cosine * FIXED_POINT_SCALE**2:
                    is_copy[member] = True
                    copy_count += 1
                    break
    return 0 if len(rows) - copy_count >= min_size else copy_count


def find_cell_roles(
    signatures: Array, queries: Array, word_digests: Array, buckets: Array, max_distances: Array, min_size: int
) -> Array:
    """Mark the start of each run of a bucket's `queries` that holds `min_size` mutually distant ones.

    Also mark every copy of a member after the first. The ledger keeps no embedding of a grouped query, so the
    signatures and the `word_digests` of `queries` decide alone.
    """
    roles, bucket_count = np.zeros(len(queries), np.uint8), buckets.max(initial=0) + 1
    # Per bucket, the open cell's members as (query, the distant member that it is or copies, is a copy, word digest).
    members = np.empty((bucket_count, min_size + _MAX_COMPARED_COPY_COUNT, 4), np.int32)
    copy_counts = np.zeros((bucket_count, min_size), np.int32)
    counts = np.zeros((3, bucket_count), np.int64)
    _mark_cell_roles(
        signatures, queries, word_digests.view(np.int32), buckets, max_distances, (roles, members, copy_counts, *counts)
    )
    return roles


@njit(cache=True, nogil=True)
def _mark_cell_roles(
    signatures: Array,
    queries: Array,
    word_digests: Array,
    buckets: Array,
    max_distances: Array,
    state: tuple[Array, ...],
) -> None:
    roles, members, copy_counts, member_counts, distant_counts, starts = state
    min_size = copy_counts.shape[1]
    for position in range(len(queries)):
        query, bucket = queries[position], buckets[position]
        member_count, distant_count, original = member_counts[bucket], distant_counts[bucket], NO_INDEX
        for index in range(member_count):
            member, distant_index, is_copy, word_digest = members[bucket, index]
            if word_digest == word_digests[position] and word_digest:
                original = distant_index
                break
            if is_copy and copy_counts[bucket, distant_index] < _MIN_COMPARED_COPY_COUNT:
                continue
            if compute_distance(signatures, member, signatures, query) <= max_distances[position]:
                original = distant_index
                break
        if original == NO_INDEX or member_count - distant_count < _MAX_COMPARED_COPY_COUNT:
            members[bucket, member_count, 0] = query
            members[bucket, member_count, 1] = distant_count if original == NO_INDEX else original
            members[bucket, member_count, 2] = original != NO_INDEX
            members[bucket, member_count, 3] = word_digests[position]
            member_counts[bucket] += 1
        if original != NO_INDEX:
            roles[position] = CELL_COPY * (copy_counts[bucket, original] > 0)
            copy_counts[bucket, original] += 1
        else:
            copy_counts[bucket, distant_count] = 0
            if distant_count == 0:
                starts[bucket] = position
            distant_counts[bucket] += 1
            if distant_count + 1 == min_size:
                roles[starts[bucket]], member_counts[bucket], distant_counts[bucket] = CELL_START, 0, 0

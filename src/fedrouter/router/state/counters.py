"""Counters in shared memory. Each worker writes its own row, and any worker can sum all rows."""

import hashlib
import mmap
import time
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import RetryLaterError
from fedrouter.formats.federation import MAX_MODEL_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.policy.table.kernels import DECISION_DTYPE, FLAG_EXPLORED, FLAG_UNFAMILIAR, NO_MODEL, STATUS_OK

ERROR_STATUSES = (400, 401, 404, 405, 408, 409, 413, 417, 422, 431, 500, 503)
# Bucket i counts requests answered in under 2**(i + 4) microseconds. The last bucket has no limit.
DURATION_BUCKET_COUNT = 18
_MODEL_SLOT_COUNT = 3 * MAX_MODEL_COUNT

DECISION_COUNT, UNFAMILIAR_COUNT, EXPLORATION_COUNT, AUDIT_FAILURE_COUNT = range(4)
SHED_COUNT, START_COUNT, FEEDBACK_COUNT, DURATION_SUM_US = range(4, 8)
# Until this value of `time.monotonic_ns`, the worker refuses every decision because of its audit log.
REFUSAL_END_NS = 8
# For `TableHold`: the highest version that a client has asked the worker to activate, and the follower's latest.
REQUESTED_VERSION, PREPARED_VERSION, FIRST_ERROR_COUNT = range(9, 12)
FIRST_DURATION_BUCKET = FIRST_ERROR_COUNT + len(ERROR_STATUSES)
# A slot is a hash of a model's name, then its decision count, so counts survive changes of the model pool.
_FIRST_MODEL_SLOT = FIRST_DURATION_BUCKET + DURATION_BUCKET_COUNT
_ROW_SIZE = _FIRST_MODEL_SLOT + 2 * _MODEL_SLOT_COUNT


def create_counters(worker_count: int) -> NDArray[np.int64]:
    """Return zeroed rows in memory that forked children share."""
    return np.frombuffer(mmap.mmap(-1, 8 * worker_count * _ROW_SIZE), np.int64).reshape(worker_count, _ROW_SIZE)


def is_refusing_decisions(counters: Array) -> bool:
    """Return whether any worker is. They share one disk, which an idle worker has not tried."""
    return bool(counters[:, REFUSAL_END_NS].max() > time.monotonic_ns())


def check_audit_logs(counters: Array) -> None:
    if is_refusing_decisions(counters):
        raise RetryLaterError("the node refuses decisions, because its audit log cannot be written", "audit_failed")


class RequestCounters:
    """Updates one worker's row. A memoryview is several times faster than NumPy for single elements."""

    def __init__(self, row: Array) -> None:
        self._values = row.data

    def count_error(self, http_status: int, request_count: int = 1) -> None:
        status_index = ERROR_STATUSES.index(http_status if http_status in ERROR_STATUSES else 500)
        self._values[FIRST_ERROR_COUNT + status_index] += request_count

    def count_shed_requests(self, request_count: int) -> None:
        self._values[SHED_COUNT] += request_count
        self.count_error(503, request_count)

    def count_feedback(self) -> None:
        self._values[FEEDBACK_COUNT] += 1

    def count_duration(self, duration_seconds: float, request_count: int) -> None:
        duration_us = int(duration_seconds * 1e6)
        bucket_index = min((duration_us >> 4).bit_length(), DURATION_BUCKET_COUNT - 1)
        self._values[FIRST_DURATION_BUCKET + bucket_index] += request_count
        self._values[DURATION_SUM_US] += duration_us * request_count


def assign_model_counters(row: Array, models: Sequence[str]) -> NDArray[np.int64]:
    """Return the index in `row` of each model's count. If the slots run out, all models start again from zero."""
    keys = row[_FIRST_MODEL_SLOT::2]
    if np.count_nonzero(keys) + len(models) > _MODEL_SLOT_COUNT:
        row[_FIRST_MODEL_SLOT:] = 0
    slots = {key: slot for slot, key in enumerate(keys[keys != 0].tolist())}
    model_slots = [slots.setdefault(_hash_name(name), len(slots)) for name in models]
    keys[: len(slots)] = list(slots)
    return _FIRST_MODEL_SLOT + 2 * np.array(model_slots, np.int64) + 1


def get_model_count(counters: Array, model: str) -> int:
    return int(counters[:, _FIRST_MODEL_SLOT + 1 :: 2][counters[:, _FIRST_MODEL_SLOT::2] == _hash_name(model)].sum())


@define_kernel((np.int64, 1), (np.int64, 1), (DECISION_DTYPE, 1), int)
def load_decision_counting(row: Array, model_indices: Array, decisions: Array, row_count: int) -> None:
    for decision in decisions[:row_count]:
        if decision["status"] == STATUS_OK:
            row[DECISION_COUNT] += 1
            row[UNFAMILIAR_COUNT] += decision["flags"] & FLAG_UNFAMILIAR != 0
            row[EXPLORATION_COUNT] += decision["flags"] & FLAG_EXPLORED != 0
            row[model_indices[decision["ranking"] & NO_MODEL]] += 1


def _hash_name(name: str) -> int:
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=7).digest()) | 1

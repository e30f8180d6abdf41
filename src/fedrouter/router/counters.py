"""Counters in shared memory. Each worker writes its own row, and any worker can sum all rows."""

import hashlib
import mmap
from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.policy.kernels import FLAG_EXPLORED, FLAG_UNFAMILIAR, STATUS_OK

Array = NDArray[Any]

ERROR_STATUSES = (400, 401, 404, 405, 408, 413, 417, 422, 431, 500, 503)
# Bucket i counts requests answered in under 2**(i + 4) microseconds. The last bucket has no limit.
DURATION_BUCKET_COUNT = 18
_MODEL_SLOT_COUNT = 512

DECISION_COUNT, UNFAMILIAR_COUNT, EXPLORATION_COUNT, AUDIT_FAILURE_COUNT = range(4)
SHED_COUNT, START_COUNT, CONNECTION_COUNT, DURATION_SUM_US, FIRST_ERROR_COUNT = range(4, 9)
FIRST_DURATION_BUCKET = FIRST_ERROR_COUNT + len(ERROR_STATUSES)
# A slot is a hash of a model's name, then its decision count, so counts survive changes of the model pool.
_FIRST_MODEL_SLOT = FIRST_DURATION_BUCKET + DURATION_BUCKET_COUNT
_ROW_SIZE = _FIRST_MODEL_SLOT + 2 * _MODEL_SLOT_COUNT


def create_counters(worker_count: int) -> NDArray[np.int64]:
    """Return zeroed rows in memory that forked children share."""
    return np.frombuffer(mmap.mmap(-1, 8 * worker_count * _ROW_SIZE), np.int64).reshape(worker_count, _ROW_SIZE)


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


@njit(cache=True, error_model="numpy")
def count_decisions(decisions: Array, model_indices: Array, row: Array) -> None:
    for decision in decisions:
        if decision.status == STATUS_OK:
            row[DECISION_COUNT] += 1
            row[UNFAMILIAR_COUNT] += decision.flags & FLAG_UNFAMILIAR != 0
            row[EXPLORATION_COUNT] += decision.flags & FLAG_EXPLORED != 0
            row[model_indices[decision.ranking & 255]] += 1


def _hash_name(name: str) -> int:
    return int.from_bytes(hashlib.blake2b(name.encode(), digest_size=7).digest()) | 1

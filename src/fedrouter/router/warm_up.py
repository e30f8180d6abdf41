"""Loads every compiled kernel before the first request. Numba compiles on first use, then caches on disk."""

import numpy as np

from fedrouter.policy import kernels
from fedrouter.policy.matrix_product import create_matrix_product
from fedrouter.router.audit.records import pack_records
from fedrouter.router.counters import count_decisions


def warm_up_kernels() -> None:
    embeddings, queries = np.ones((2, 2), np.float32), np.empty((2, 2), np.uint8)
    parameters, decisions = np.zeros(1, kernels.PARAMETER_DTYPE), np.zeros(2, kernels.DECISION_DTYPE)
    matrix, rows, slopes = np.ones((1, 2), np.int8), np.zeros((2, 5), np.float32), np.zeros((1, 0, 2), np.float32)
    kernels.decide_queries(embeddings, parameters, matrix, rows, slopes, queries, decisions)
    for is_writeable in (True, False):
        embeddings.flags.writeable = is_writeable
        kernels.quantize_queries(embeddings, queries, decisions)
    kernels.choose_models(queries, create_matrix_product(matrix)(queries), parameters, rows, slopes, decisions)
    pack_records(0, 0, parameters, decisions, queries)
    count_decisions(decisions[:0], np.zeros(1, np.int64), np.zeros(1, np.int64))

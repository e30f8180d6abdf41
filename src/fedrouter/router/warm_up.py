"""Loads every compiled kernel before the first request. Numba compiles on first use, then caches on disk."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

import numpy as np
from numba.core.caching import Cache
from numba.core.compiler_lock import global_compiler_lock
from numba.core.runtime.nrt import rtsys

from fedrouter.policy import kernels
from fedrouter.policy.matrix_product import create_matrix_product
from fedrouter.router.audit.records import pack_records
from fedrouter.router.counters import count_decisions
from fedrouter.router.float_parsing import PADDING, parse_floats


@contextlib.contextmanager
def _defer_compiler_imports() -> Iterator[None]:
    """Make Numba initialize only its runtime when it reads its cache.

    By default it first imports and registers every implementation that it can compile, with scipy.linalg. Cached
    machine code needs none of them, and after a cache miss the compiler registers them itself.
    """

    def load_without_registration(cache: Cache, signature: Any, context: Any) -> Any:
        context.refresh = functools.partial(rtsys.initialize, context)
        try:
            return load_overload(cache, signature, context)
        finally:
            del context.refresh

    with global_compiler_lock:
        load_overload: Any = Cache.load_overload
        Cache.load_overload = load_without_registration  # type: ignore[method-assign]
        try:
            yield
        finally:
            Cache.load_overload = load_overload  # type: ignore[method-assign]


@_defer_compiler_imports()
def warm_up_kernels() -> None:
    embeddings, queries = np.ones((2, 2), np.float32), np.empty((2, 2), np.uint8)
    parameters, decisions = np.zeros(1, kernels.PARAMETER_DTYPE), np.zeros(2, kernels.DECISION_DTYPE)
    matrix, rows, slopes = np.ones((1, 2), np.int8), np.zeros((2, 5), np.float32), np.zeros((1, 0, 2), np.float32)
    curvatures = np.zeros((1, 0, 1), np.float32)
    kernels.decide_queries(embeddings, parameters, matrix, rows, slopes, curvatures, queries, decisions)
    for is_writeable in (True, False):
        embeddings.flags.writeable = is_writeable
        kernels.quantize_queries(embeddings, queries, decisions)
    products = create_matrix_product(matrix)(queries)
    kernels.choose_models(queries, products, parameters, rows, slopes, curvatures, decisions)
    pack_records(0, 0, parameters, decisions, queries)
    count_decisions(decisions[:0], np.zeros(1, np.int64), np.zeros(1, np.int64))
    parse_floats(PADDING, 0, np.empty(1, np.float32))

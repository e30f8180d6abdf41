"""Loads every compiled kernel before the first request. Numba compiles on first use, then caches on disk."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

from numba.core.caching import Cache
from numba.core.compiler_lock import global_compiler_lock
from numba.core.runtime.nrt import rtsys

from fedrouter.policy.table.kernels import load_model_choice
from fedrouter.policy.table.quantization import load_quantization
from fedrouter.policy.table.region_products import has_fast_product, load_region_selection
from fedrouter.policy.table.region_search import load_region_search
from fedrouter.router.audit.records import load_record_check, load_record_packing
from fedrouter.router.feedback.decision_ids import load_token_packing
from fedrouter.router.serving.body_parsing import load_body_parsing
from fedrouter.router.serving.decision_encoding import load_reply_writing
from fedrouter.router.state.counters import load_decision_counting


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
def warm_up_kernels(is_http_server: bool = False) -> None:
    for load_kernel in (
        load_quantization,
        load_region_search,
        load_region_selection,
        load_model_choice,
        load_record_packing,
        load_record_check,
        load_token_packing,
        load_decision_counting,
    ):
        load_kernel()
    has_fast_product()  # Imports ONNX Runtime, which would stall the first batch.
    if is_http_server:
        load_body_parsing()
        load_reply_writing()

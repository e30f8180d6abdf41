"""Numba kernels with the lowest cost per call: no type dispatch, no reference counts and no allocation.

A kernel must not call a compiled function of another file, because Numba's cache watches only the kernel's own file.
"""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import DTypeLike

from fedrouter.numerics.arrays import Array

ArrayLayout = tuple[DTypeLike, tuple[int, ...]]
FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

# A vector load that crosses a cache line costs two.
ALIGNMENT = 64

# `fastmath` stays off: reassociation and fused multiply-add would make results depend on the CPU.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def compile_inline(function: FunctionT) -> FunctionT:
    """Decorate a helper that only compiled code calls."""
    options: dict[str, Any] = _OPTIONS | {"forceinline": True, "no_cpython_wrapper": True}
    return cast(FunctionT, numba.njit(**options)(function))


def define_kernel(*parameter_types: Any) -> Callable[[Callable[..., Any]], Callable[[], Callable[..., Any]]]:
    """Replace a function with a loader that compiles it, or reads it from Numba's cache, and returns its entry point.

    A parameter type is `int`, `float`, `bytes`, or `(dtype, axis_count)` for a C-contiguous array. The entry point
    checks only an array's item size, so its caller is responsible for the rest.
    """

    def convert_type(entry: Any) -> Any:
        if isinstance(entry, tuple):
            return numba.types.Array(numba.from_dtype(np.dtype(entry[0])), entry[1], "C")
        return numba.typeof(entry())

    def create_loader(function: Callable[..., Any]) -> Callable[[], Callable[..., Any]]:
        dispatcher = numba.njit(cache=True, **_OPTIONS)(function)
        return functools.cache(lambda: dispatcher.compile(tuple(map(convert_type, parameter_types))))

    return create_loader


def round_up(value: int, multiple: int) -> int:
    return value + -value % multiple


def compute_offsets(layouts: Sequence[ArrayLayout]) -> list[int]:
    """Return the aligned byte offset of each array in one buffer, and then the buffer's size."""
    sizes = (round_up(np.dtype(dtype).itemsize * math.prod(shape), ALIGNMENT) for dtype, shape in layouts)
    return [0, *itertools.accumulate(sizes)]


def allocate_arrays(*layouts: ArrayLayout) -> list[Array]:
    """Return zeroed arrays that start on cache lines."""
    offsets = compute_offsets(layouts)
    buffer = np.zeros(offsets[-1] + ALIGNMENT, np.uint8)
    start = -buffer.__array_interface__["data"][0] % ALIGNMENT
    return [
        np.ndarray(shape, dtype, buffer, start + offset)
        for (dtype, shape), offset in zip(layouts, offsets, strict=False)
    ]

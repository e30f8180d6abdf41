"""Numba kernels with the lowest cost per call, a cache that follows imports, and compilation in the background."""

import contextlib
import functools
import itertools
import math
import os
import pickle
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numpy as np
import xxhash
from numba.core import event
from numba.core.caching import FunctionCache
from numba.core.compiler_lock import global_compiler_lock
from numba.extending import is_jitted, register_jitable
from numpy.typing import DTypeLike

from fedrouter.numerics.arrays import Array

ArrayLayout = tuple[DTypeLike, tuple[int, ...]]
FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

# A vector load that crosses a cache line costs two.
ALIGNMENT = 64

# `fastmath` stays off: reassociation and fused multiply-add would make results depend on the CPU.
# `_nrt` is private to Numba. It removes reference counting; journal/kernel-compilation.md has its gain.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False}

_compiler_thread: threading.Thread | None = None
_compiler_lock = threading.Lock()
_numba_lock: Any = global_compiler_lock
_helper_ids: set[int] = set()


class _OptionalCache(FunctionCache):
    """A kernel that cannot be read or written, as on a full disk, is compiled instead."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        with contextlib.suppress(OSError):
            try:
                return cast(Any, super()).load_overload(sig, target_context)
            except (EOFError, pickle.UnpicklingError):
                cast(Any, self).flush()  # Numba does not sync its files, so a power loss can cut them short.

    def save_overload(self, sig: Any, data: Any) -> None:
        with contextlib.suppress(OSError):
            cast(Any, super()).save_overload(sig, data)


def njit(cache: bool = False, **options: Any) -> Callable[[FunctionT], FunctionT]:
    """Like `numba.njit`, whose cache watches only the function's own file, but also watch what that file imports."""

    def compile_lazily(function: FunctionT) -> FunctionT:
        # The qualified name is part of the cache file's name. Numba saves its index before that file, so a reused
        # name could lead to the code of an earlier source.
        imports = sorted(set(_describe_imports(function.__module__, {function.__module__})))
        function.__qualname__ += f"_{xxhash.xxh32_hexdigest(repr(imports).encode())}"
        dispatcher = numba.njit(**options)(function)
        if cache:
            with contextlib.suppress(RuntimeError):  # No cache directory is writable.
                dispatcher._cache = cast(Any, _OptionalCache)(function)
        return cast(FunctionT, dispatcher)

    return compile_lazily


def compile_inline(function: FunctionT) -> FunctionT:
    """Let kernels call `function`. It stays an ordinary function for Python callers."""
    _helper_ids.add(id(function))
    return register_jitable(forceinline=True, **_OPTIONS)(function)


class _CacheMissError(Exception):
    pass


class _CompilationGuard(event.Listener):
    """Stops the thread that created it from compiling. Numba reports this event only after its cache has missed."""

    def __init__(self) -> None:
        self._thread = threading.current_thread()

    def on_start(self, event: object) -> None:
        if threading.current_thread() is self._thread:
            raise _CacheMissError

    def on_end(self, event: object) -> None:
        pass


class KernelLoader:
    """A call compiles the kernel, or reads it from Numba's cache, and returns its entry point."""

    def __init__(self, parameter_types: Sequence[Any], nogil: bool, function: Callable[..., Any]) -> None:
        self._function, self._parameter_types = function, parameter_types
        self._dispatcher: Any = njit(cache=True, nogil=nogil, **_OPTIONS)(function)
        self._entry_point: Callable[..., Any] | None = None

    def __call__(self) -> Callable[..., Any]:
        if self._entry_point is None and not is_compiling():
            self._entry_point = self._dispatcher.compile(tuple(map(_convert_type, self._parameter_types)))
        return self._entry_point or self._call_available_version

    def load_cached(self) -> bool:
        """Load the kernel unless that needs a compilation, and return whether it is loaded."""
        guard: Any = event.install_listener
        with contextlib.suppress(_CacheMissError), guard("numba:compile", _CompilationGuard()):
            self()
        return self._entry_point is not None

    def interpret(self, *arguments: Any) -> Any:
        """Run the kernel's Python source. Integers wrap around, as in its machine code."""
        with np.errstate(all="ignore"):
            return self._function(*arguments)

    def _call_available_version(self, *arguments: Any) -> Any:
        return (self._entry_point or (self.interpret if is_compiling() else self()))(*arguments)


def define_kernel(*parameter_types: Any, nogil: bool = False) -> Callable[[Callable[..., Any]], KernelLoader]:
    """Replace a function with its KernelLoader.

    A parameter type is `int`, `float`, `bytes`, or `(dtype, axis_count)` for a C-contiguous array. The entry point
    checks only an array's item size, so its caller is responsible for the rest.
    """
    return functools.partial(KernelLoader, parameter_types, nogil)


def compile_in_background(*steps: Callable[[], object]) -> None:
    """Call `steps` in a thread. A fork waits for all of them, and the interpreter's exit for the current one."""

    def run_steps() -> None:
        for step in steps:
            if threading.main_thread().is_alive():
                step()

    global _compiler_thread
    with _compiler_lock:
        if not is_compiling():
            _compiler_thread = threading.Thread(target=run_steps, name="compiler", daemon=False)
            _compiler_thread.start()


def wait_for_compilation() -> None:
    if is_compiling() and _compiler_thread is not None:
        _compiler_thread.join()


def _prepare_fork() -> None:
    """A child would inherit Numba's lock without the thread that holds it to compile a kernel or load a cached one."""
    wait_for_compilation()
    _numba_lock.acquire()


os.register_at_fork(before=_prepare_fork, after_in_parent=_numba_lock.release, after_in_child=_numba_lock.release)


def is_compiling() -> bool:
    """Return whether another thread runs `compile_in_background`, so that loading a kernel could take seconds."""
    thread = _compiler_thread
    return thread is not None and thread is not threading.current_thread() and thread.is_alive()


def _convert_type(entry: Any) -> Any:
    if isinstance(entry, tuple):
        return numba.types.Array(numba.from_dtype(np.dtype(entry[0])), entry[1], "C")
    return numba.typeof(entry())


def _describe_imports(module_name: str, visited_names: set[str]) -> Iterator[str]:
    """Yield the module's source hash and constants, and recursively those of the modules whose kernels it imports."""
    yield xxhash.xxh3_64_hexdigest(Path(sys.modules[module_name].__file__ or "").read_bytes())
    for name, value in list(vars(sys.modules[module_name]).items()):
        if isinstance(value, np.ndarray):
            yield f"{name}={xxhash.xxh3_64_hexdigest(value.tobytes())}"
        elif _is_constant(value):
            yield f"{name}={value!r}"
        elif (is_jitted(value) or id(value) in _helper_ids) and value.__module__ not in visited_names:
            visited_names.add(value.__module__)
            yield from _describe_imports(value.__module__, visited_names)


def _is_constant(value: Any) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_constant, value))
    return isinstance(value, int | float | bytes | np.generic | np.dtype)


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

"""Returns freed memory to the operating system."""

import ctypes

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def trim_heap() -> None:
    """glibc keeps freed arrays in each thread's arena. With another C library, this does nothing."""
    if _malloc_trim:
        _malloc_trim(0)

"""Returns freed memory to the operating system."""

import ctypes

# With this value of GLIBC_TUNABLES, a process reuses its freed arrays until `trim_heap`, and gets new memory in huge
# pages. Other C libraries ignore it. See journal/build-speed.md.
HEAP_RETAINING_TUNABLES = ":".join(
    f"glibc.malloc.{entry}" for entry in ("arena_max=1", "mmap_max=0", "trim_threshold=0x100000000", "hugetlb=1")
)

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def trim_heap() -> None:
    """glibc keeps freed arrays in each thread's arena. With another C library, this does nothing."""
    if _malloc_trim:
        _malloc_trim(0)

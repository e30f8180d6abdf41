"""Shortens a server's start by hiding modules that a library can do without."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any


@contextmanager
def skip_import(module_name: str) -> Iterator[None]:
    """Within the block, the first import of `module_name` raises ModuleNotFoundError."""
    modules: dict[str, Any] = sys.modules
    modules.setdefault(module_name, None)
    try:
        yield
    finally:
        if modules[module_name] is None:
            del modules[module_name]

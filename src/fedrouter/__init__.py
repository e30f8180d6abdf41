"""A cost-aware language model routing policy that firms share without sharing queries.

Names are imported on first use, so a routing node does not load the client's or the coordinator's libraries.
"""

import importlib
from typing import TYPE_CHECKING, Any

from fedrouter.errors import FedRouterError

if TYPE_CHECKING:
    from fedrouter.client.summarizer import summarize_log
    from fedrouter.formats.summary import Summary
    from fedrouter.policy.builder import build_table
    from fedrouter.policy.table import BatchDecision, Decision, RoutingTable, load_table
    from fedrouter.router.client import AsyncRouterClient, RouterClient
    from fedrouter.router.in_process import Router

__all__ = [
    "AsyncRouterClient",
    "BatchDecision",
    "Decision",
    "FedRouterError",
    "Router",
    "RouterClient",
    "RoutingTable",
    "Summary",
    "build_table",
    "load_table",
    "summarize_log",
]

_MODULES_BY_NAME = {
    "AsyncRouterClient": "router.client",
    "BatchDecision": "policy.table",
    "Decision": "policy.table",
    "Router": "router.in_process",
    "RouterClient": "router.client",
    "RoutingTable": "policy.table",
    "Summary": "formats.summary",
    "build_table": "policy.builder",
    "load_table": "policy.table",
    "summarize_log": "client.summarizer",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    value = globals()[name] = getattr(importlib.import_module(f"{__name__}.{_MODULES_BY_NAME[name]}"), name)
    return value


def __dir__() -> list[str]:
    return __all__

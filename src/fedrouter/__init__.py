"""A cost-aware language model routing policy that firms share without sharing queries.

Names are imported on first use, so a routing node does not load the client's or the coordinator's libraries.
"""

import importlib
import os
from typing import TYPE_CHECKING, Any

from fedrouter.errors import FedRouterError

if TYPE_CHECKING:
    from fedrouter.client.evaluation.blend_sample import create_blend
    from fedrouter.client.evaluation.calibration_planner import CalibrationPlanner
    from fedrouter.client.summarize.summarizer import summarize_log
    from fedrouter.formats.federation import ModelSpec
    from fedrouter.formats.summary import Summary
    from fedrouter.policy.builder import build_table
    from fedrouter.policy.decision import BatchDecision, Decision
    from fedrouter.policy.table.routing_table import RoutingTable, load_table
    from fedrouter.router.client import AsyncRouterClient, RouterClient
    from fedrouter.router.in_process import Router

# On import, ONNX Runtime starts a thread that uploads telemetry. Only this variable, set beforehand, prevents that.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")

__all__ = [
    "AsyncRouterClient",
    "BatchDecision",
    "CalibrationPlanner",
    "Decision",
    "FedRouterError",
    "ModelSpec",
    "Router",
    "RouterClient",
    "RoutingTable",
    "Summary",
    "build_table",
    "create_blend",
    "load_table",
    "summarize_log",
]

_MODULES_BY_NAME = {
    "AsyncRouterClient": "router.client",
    "BatchDecision": "policy.decision",
    "CalibrationPlanner": "client.evaluation.calibration_planner",
    "Decision": "policy.decision",
    "ModelSpec": "formats.federation",
    "Router": "router.in_process",
    "RouterClient": "router.client",
    "RoutingTable": "policy.table.routing_table",
    "Summary": "formats.summary",
    "build_table": "policy.builder",
    "create_blend": "client.evaluation.blend_sample",
    "load_table": "policy.table.routing_table",
    "summarize_log": "client.summarize.summarizer",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    value = globals()[name] = getattr(importlib.import_module(f"{__name__}.{_MODULES_BY_NAME[name]}"), name)
    return value


def __dir__() -> list[str]:
    return __all__

"""One period of a firm's ordinary use: its own routing node chooses the models and receives the grades."""

import asyncio
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
from scipy.special import expit, logit

from fedrouter.cluster.processes import poll_until
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT
from fedrouter.policy.table.routing_table import load_table
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback
from fedrouter.simulation.demo.firm_tasks import DemoFirm
from fedrouter.simulation.scoring import get_model_indices

# The queries of one period, as a share of the rows of the firm's first log.
_TRAFFIC_SHARE = 0.1
_MAX_QUERY_COUNT = 1000
_DEGRADATION_LOGITS = 1.0
_FIRST_STREAM = 10
_TIMEOUT_SECONDS = 120.0


class PeriodResult(msgspec.Struct, frozen=True):
    """Mean regrets on the routed queries, exploration included, and each model's share of them."""

    regret: float
    first_table_regret: float
    shares: dict[str, float]


def run_period(firm: DemoFirm, period: int, version: int, degraded_model: str, first_table_path: Path) -> PeriodResult:
    """Route from the table `version`. Nobody tells the node that `degraded_model` has become worse."""
    world, stream = firm.world, _FIRST_STREAM + period
    queries = world.sample_queries(firm.index, min(round(_TRAFFIC_SHARE * firm.row_count), _MAX_QUERY_COUNT), stream)
    losses = [_DEGRADATION_LOGITS * (model == degraded_model) for model in world.all_models]
    queries = replace(queries, quality=expit(logit(queries.quality) - losses))
    directory = firm.node_directory
    floor_directory = directory.with_suffix(".floor")
    with Router(firm.credentials, directory, floor_directory=floor_directory, timeout_seconds=_TIMEOUT_SECONDS) as node:
        poll_until(lambda: node.table.version >= version, _TIMEOUT_SECONDS)
        decisions = node.route_batch(queries.embeddings, min_table_version=version)
        model_count = len(node.table.models)
        models = get_model_indices(decisions.models)
        grades = world.evaluate_models(firm.index, queries, models, stream)
        entries = map(Feedback, decisions.decision_ids, grades.quality.tolist(), grades.cost.tolist())
        asyncio.run(_send_feedback(node, list(entries)))
    utility, rows = queries.quality - DEFAULT_COST_WEIGHT * queries.cost, np.arange(len(models))
    first_models = get_model_indices(load_table(first_table_path).route_batch(queries.embeddings).models)
    regrets = (utility[:, :model_count].max(axis=1) - utility[rows, [models, first_models]]).mean(axis=1).tolist()
    shares = np.bincount(models, minlength=len(world.all_models)) / len(models)
    return PeriodResult(regrets[0], regrets[1], dict(zip(world.all_models, shares.tolist(), strict=True)))


def average_results(results: list[PeriodResult]) -> PeriodResult:
    return PeriodResult(
        float(np.mean([result.regret for result in results])),
        float(np.mean([result.first_table_regret for result in results])),
        {model: float(np.mean([result.shares[model] for result in results])) for model in results[0].shares},
    )


async def _send_feedback(node: Router, entries: list[Feedback]) -> None:
    await asyncio.gather(*map(node.record_feedback_async, entries))

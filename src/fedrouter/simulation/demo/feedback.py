"""One period of a firm's ordinary use: its own routing node chooses the models and receives the grades."""

import asyncio
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
from scipy.special import expit, logit

from fedrouter.policy.decision import DEFAULT_COST_WEIGHT
from fedrouter.policy.table.routing_table import load_table
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback
from fedrouter.simulation.demo.firm_tasks import DemoFirm, get_embedder, open_firm_node
from fedrouter.simulation.scoring import get_model_indices

# The queries of one period, as a share of the rows of the firm's first log.
_TRAFFIC_SHARE = 0.1
_MAX_QUERY_COUNT = 1000
_DEGRADATION_LOGITS = 1.0
_FIRST_STREAM = 10


class PeriodResult(msgspec.Struct, frozen=True):
    """Mean regrets on the routed queries, exploration included, and each model's share of them."""

    regret: float
    first_table_regret: float
    shares: dict[str, float]


def run_period(firm: DemoFirm, period: int, version: int, degraded_model: str, first_table_path: Path) -> PeriodResult:
    """Route from the table `version`. Nobody tells the node that `degraded_model` has become worse."""
    simulation, names = firm.simulation, firm.world.base_world.all_models
    query_count = min(round(_TRAFFIC_SHARE * simulation.row_count), _MAX_QUERY_COUNT)
    queries = simulation.sample_queries(query_count, _FIRST_STREAM + period)
    losses = [_DEGRADATION_LOGITS * (model == degraded_model) for model in names]
    queries, lengths = replace(queries, quality=expit(logit(queries.quality) - losses)), queries.input_tokens
    with open_firm_node(firm, version) as node:
        decisions = node.route_text_batch(
            queries.texts, DEFAULT_COST_WEIGHT, input_tokens=lengths, min_table_version=version
        )
        model_count, models = len(node.table.models), get_model_indices(decisions.models)
        grades = simulation.grade_answers(queries, models, np.random.default_rng([firm.world.seed, firm.index, period]))
        entries = [
            Feedback(decision_id, quality, cost, input_tokens=input_tokens, output_tokens=output_tokens)
            for decision_id, input_tokens, quality, cost, output_tokens in zip(
                decisions.decision_ids, *(values.tolist() for values in (lengths, *grades)), strict=True
            )
        ]
        asyncio.run(_send_feedback(node, entries))
    if not (link := firm.log_directory / "feedback").exists():
        link.symlink_to(firm.node_directory.resolve() / "feedback")
    first_decisions = load_table(first_table_path).route_batch(
        get_embedder().embed_texts(queries.texts), DEFAULT_COST_WEIGHT, input_tokens=lengths
    )
    utility, rows = queries.quality - DEFAULT_COST_WEIGHT * queries.cost, np.arange(len(models))
    utilities = utility[rows, [models, get_model_indices(first_decisions.models)]]
    regrets = (utility[:, :model_count].max(axis=1) - utilities).mean(axis=1).tolist()
    shares = np.bincount(models, minlength=len(names)) / len(models)
    return PeriodResult(regrets[0], regrets[1], dict(zip(names, shares.tolist(), strict=True)))


def average_results(results: list[PeriodResult]) -> PeriodResult:
    return PeriodResult(
        float(np.mean([result.regret for result in results])),
        float(np.mean([result.first_table_regret for result in results])),
        {model: float(np.mean([result.shares[model] for result in results])) for model in results[0].shares},
    )


async def _send_feedback(node: Router, entries: list[Feedback]) -> None:
    await asyncio.gather(*map(node.record_feedback_async, entries))

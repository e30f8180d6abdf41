"""Scores a table on a firm's held-out legal queries."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.legal.outcomes import LegalQueries
from fedrouter.simulation.legal.vocabulary import TASKS
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.scoring import FRONTIER_COST_WEIGHTS, Score, get_model_indices, score_choices
from fedrouter.simulation.world import Queries


def attach_embeddings(queries: LegalQueries, embeddings: NDArray[np.float32] | None = None) -> Queries:
    """Return `queries` in the form that `score_choices` takes, which needs no `embeddings`. A topic is a subject."""
    embeddings = np.zeros((len(queries.texts), 0), np.float32) if embeddings is None else embeddings
    return Queries(embeddings, queries.quality, queries.cost, queries.subjects)


def score_legal_table(
    table: RoutingTable, queries: LegalQueries, embeddings: NDArray[np.float32], models: Sequence[str] = MODEL_NAMES,
    has_tasks: bool = False,
) -> Score:  # fmt: skip
    """Score the decisions for `embeddings` of `queries.texts`, whose count is a multiple of `BLOCK_COUNT`.

    `models` are the `all_models` of the world. With `has_tasks`, each request states its task.
    """
    tasks = [TASKS[index] for index in queries.tasks] if has_tasks else None
    batches = (
        table.route_batch(embeddings, weight, input_tokens=queries.input_tokens, task=tasks, max_quality_loss=1)
        for weight in FRONTIER_COST_WEIGHTS
    )
    choices = [get_model_indices(batch.models, models) for batch in batches]
    return score_choices(np.stack(choices), attach_embeddings(queries, embeddings), len(models) - 1)

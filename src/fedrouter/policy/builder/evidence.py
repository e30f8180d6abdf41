"""One round's summaries, stacked into flat arrays."""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError, InvalidSummaryError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from fedrouter.formats.summary import Summary

# A firm counts with at most this multiple of the evaluations that the median firm sends per unit of sample weight.
_MAX_CLAIM_RATIO = 4.0
# Evidence is measured as samples times firms, counting at most 3 firms. It is thin below this strength: fewer than
# 20 samples from 3 firms, 30 from 2 firms, or 60 from 1 firm.
MIN_EVIDENCE_STRENGTH = 60


@dataclass(frozen=True, eq=False)
class Evidence:
    """N centroids and their C nonempty cells. Firms are in the order of their IDs, and cells in model order."""

    firm_ids: tuple[str, ...]
    model_count: int
    embedding_space: EmbeddingSpace
    centroids: NDArray[np.float32]  # [N, D]
    sizes: NDArray[np.float64]  # [N]
    firms: NDArray[np.intp]  # [N]
    cell_centroids: NDArray[np.intp]  # [C]
    cell_models: NDArray[np.intp]  # [C]
    cell_counts: NDArray[np.float64]  # [C]
    cell_quality: NDArray[np.float64]  # [C]; means
    cell_costs: NDArray[np.float64]  # [C]; means, in USD


def compute_evidence_strengths(sample_counts: NDArray[Any], firm_counts: NDArray[Any]) -> NDArray[np.float64]:
    return np.asarray(sample_counts * np.minimum(firm_counts, 3).astype(np.float64))


def is_evidence_thin(sample_counts: NDArray[Any], firm_counts: NDArray[Any]) -> NDArray[np.bool_]:
    return compute_evidence_strengths(sample_counts, firm_counts) < MIN_EVIDENCE_STRENGTH


def stack_summaries(
    summaries: Iterable[Summary], models: Sequence[ModelSpec], sample_weights: Mapping[str, int], executor: Executor
) -> Evidence:
    """Validate and stack `summaries`. Models are matched by name, and those outside `models` are ignored."""
    ordered = _sort_summaries(summaries)
    firms = np.repeat(np.arange(len(ordered)), [summary.sizes.size for summary in ordered])
    indices_by_name = {model.name: index for index, model in enumerate(models)}
    sums = np.zeros((3, len(models), len(firms)))
    centroids = np.empty((len(firms), ordered[0].embedding_space.dimension), np.float32)

    def copy_summary(summary: Summary, start: int) -> None:
        try:
            summary.validate()
        except InvalidSummaryError as error:
            raise InvalidSummaryError(f"summary of firm_id={summary.firm_id!r}: {error}") from error
        rows = slice(start, start + summary.sizes.size)
        centroids[rows] = summary.centroids
        columns = [column for column, name in enumerate(summary.models) if name in indices_by_name]
        indices = [indices_by_name[summary.models[column]] for column in columns]
        for target, values in zip(sums, (summary.counts, summary.quality_sums, summary.cost_sums), strict=True):
            target[indices, rows] = values.T[columns]

    list(executor.map(copy_summary, ordered, np.searchsorted(firms, np.arange(len(ordered)))))
    cell_models, cell_centroids = np.nonzero(sums[0])
    if len(cell_models) == 0:
        raise InvalidInputError(f"the summaries hold no evaluation of any of models={list(indices_by_name)}")
    counts, quality_sums, cost_sums = sums[:, cell_models, cell_centroids]
    credits = _compute_credits(ordered, sample_weights)[firms]
    return Evidence(
        firm_ids=tuple(summary.firm_id for summary in ordered),
        model_count=len(models),
        embedding_space=ordered[0].embedding_space,
        centroids=centroids,
        sizes=np.concatenate([summary.sizes for summary in ordered]) * credits,
        firms=firms,
        cell_centroids=cell_centroids,
        cell_models=cell_models,
        cell_counts=counts * credits[cell_centroids],
        cell_quality=np.minimum(quality_sums / counts, 1),
        cell_costs=cost_sums / counts,
    )


def _sort_summaries(summaries: Iterable[Summary]) -> list[Summary]:
    entries = list(summaries) if isinstance(summaries, Iterable) else []
    if not entries or not all(isinstance(entry, Summary) for entry in entries):
        raise InvalidInputError("summaries must be a nonempty sequence of Summary objects")
    entries.sort(key=lambda summary: summary.firm_id)
    for index, summary in enumerate(entries):
        subject = f"summary of firm_id={summary.firm_id!r}"
        if index > 0 and summary.firm_id == entries[index - 1].firm_id:
            raise InvalidInputError(f"{subject} occurs twice, expected one summary per firm")
        entries[0].embedding_space.check_match(summary.embedding_space, subject)
    return entries


def _compute_credits(summaries: Sequence[Summary], sample_weights: Mapping[str, int]) -> NDArray[np.float64]:
    """Return the factor, at most 1, on each firm's sizes and counts. It limits claims far above the registration."""
    claims = np.array(
        [
            entry.summarized_weight / max(sample_weights.get(entry.firm_id, entry.summarized_weight), 1)
            for entry in summaries
        ]
    )
    return np.asarray(np.minimum(1, _MAX_CLAIM_RATIO * max(1.0, float(np.median(claims))) / claims))

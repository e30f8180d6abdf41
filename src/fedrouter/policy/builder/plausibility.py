"""Whether a change of one or two models explains a new table. If not, its round is held. See journal/held-rounds.md."""

import math
from collections.abc import Sequence

import numpy as np

from fedrouter.formats.summary import Summary
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, ModelChange, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.incremental.residuals import find_new_topics
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table.reference import compute_center_estimates

# An estimate has changed if it moved by this much quality plus twice its error, or if its cost moved by this factor.
MIN_QUALITY_STEP, _MIN_COST_FACTOR = 0.04, 3.0
# Of the evaluations of the models that remain once the one or two most affected are set aside.
MAX_CHANGED_SHARE = 0.4
_MAX_CENTROID_COUNT = 8192
_MIN_EVALUATION_COUNT = 20
_NAMED_MODEL_COUNT = 5


def find_hold_reason(
    previous: TableData, table: TableData, summaries: Sequence[Summary], approved_version: int = 0
) -> str | None:
    """Return why `table`, which was built from `summaries`, is implausible after `previous`, or None.

    The tables are compared where the latest evaluations are, because no other estimate had a reason to move.
    Small rounds show a common cause one model at a time, so overlapping changes after `approved_version` count too.
    """
    if previous.header.embedding_space != table.header.embedding_space:
        return None
    previous = derive_table_data(previous, table.header.models, version=0, parent_digest="")
    changes = _list_overlapping_changes(table, approved_version)
    first_period = min([previous.header.latest_period + 1, *(change.since_version for change in changes)])
    centroids, counts = _count_latest_evaluations(summaries, previous, first_period)
    old, new = (compute_center_estimates(data, centroids) for data in (previous, table))
    counts *= (old.margins < NO_EVIDENCE_MARGIN) & ~find_new_topics(previous.arrays, centroids, old.regions)[:, None]
    old_quality, names = old.quality.copy(), [model.name for model in table.header.models]
    # A reported change has passed a test on all topics together, so it counts below the limit for a single estimate.
    reported_sizes = np.zeros(len(names))
    for change in changes:
        reported_sizes[names.index(change.model)] += change.size
        if change.detected_version != table.header.version:
            old_quality[:, names.index(change.model)] -= change.size
    old = old._replace(quality=old_quality.clip(0, 1))
    steps, limits = new.quality - old.quality, MIN_QUALITY_STEP + 2 * previous.arrays.quality_deviations[old.regions]
    is_inverted = np.abs(steps) > np.maximum(limits, 2 * np.abs(new.quality - (1 - old.quality)))
    is_reported = (np.abs(reported_sizes) > MIN_QUALITY_STEP) & (steps * reported_sizes > 0)
    limits = np.where(is_reported, 0, limits)
    is_cost_known = (old.cost > 0) & (new.cost > 0)
    # The first two need a common cause as soon as two models show them.
    for description, is_changed, explained_count in (
        ("quality fell", steps < -limits, 1),
        ("quality rose", steps > limits, 1),
        ("quality was inverted", is_inverted, 2),
        (f"cost rose over {_MIN_COST_FACTOR:g}-fold", is_cost_known & (new.cost > _MIN_COST_FACTOR * old.cost), 2),
        (f"cost fell over {_MIN_COST_FACTOR:g}-fold", is_cost_known & (old.cost > _MIN_COST_FACTOR * new.cost), 2),
    ):
        changed_counts, totals = (counts * is_changed).sum(axis=0), counts.sum(axis=0)
        order = np.argsort(-changed_counts, kind="stable")
        others = order[explained_count:]
        if changed_counts[others].sum() > max(MAX_CHANGED_SHARE * totals[others].sum(), _MIN_EVALUATION_COUNT):
            values = (old.quality, new.quality) if description.startswith("quality") else (old.cost, new.cost)
            details = [
                "{} from {:.3g} to {:.3g}".format(
                    names[model],
                    *(np.average(entry[:, model], weights=(counts * is_changed)[:, model]) for entry in values),
                )
                for model in order[: min(_NAMED_MODEL_COUNT, np.count_nonzero(changed_counts))]
            ]
            return (
                f"{description} for {changed_counts.sum() / totals.sum():.0%} of the latest evaluations, which no "
                f"change of a few models explains ({', '.join(details)})"
            )
    return None


def _list_overlapping_changes(table: TableData, approved_version: int) -> list[ModelChange]:
    """Return the new changes of quality in most topics, and each that was detected after one of these had begun."""
    changes, start_version = [], None
    # A build gives version 0 to its table and to the changes that it detects.
    for change in sorted(table.header.list_pool_changes(), key=lambda entry: -(entry.detected_version or math.inf)):
        is_linked = start_version is not None and change.detected_version >= max(start_version, approved_version + 1)
        is_new = change.detected_version == table.header.version
        if change.metric == "quality" and change.query_share > 0.5 and (is_new or is_linked):
            changes.append(change)
            start_version = min(change.since_version, start_version or change.since_version)
    return changes


def _count_latest_evaluations(
    summaries: Sequence[Summary], previous: TableData, first_period: int
) -> tuple[Array, Array]:
    """Return a sample of the centroids, and their counts [n, M] from `first_period` on, or else in all periods."""
    indices_by_name = {model.name: index for index, model in enumerate(previous.header.models)}
    has_latest = any((summary.period_sums["period"] >= first_period).any() for summary in summaries)
    centroids, parts = [], []
    for summary in summaries:
        entries = summary.list_entries()
        entries = entries[entries["period"] >= first_period] if has_latest else entries
        # The spare last column is for the models outside the pool.
        counts = np.zeros((len(summary.sizes), len(indices_by_name) + 1))
        models = np.array([indices_by_name.get(name, -1) for name in summary.models])[entries["model"]]
        np.add.at(counts, (entries["centroid"], models), entries["count"])
        rows = np.flatnonzero(counts.any(axis=1))
        stride = 1 + len(rows) * len(summaries) // _MAX_CENTROID_COUNT
        centroids.append(summary.centroids[rows[::stride]])
        parts.append(stride * counts[rows[::stride], :-1])
    return np.concatenate(centroids), np.concatenate(parts)

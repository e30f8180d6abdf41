"""Valid summaries that misstate one model."""

from dataclasses import dataclass, replace

import numpy as np

from fedrouter.formats.federation import MAX_CENTROID_COUNT
from fedrouter.formats.period_sums import MAX_OFFSET, SUM_FIELDS, SumFlag, is_in_totals
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableData
from fedrouter.policy.table.reference import apply_quality_link

_INVENTED_SAMPLE_COUNT = 100


@dataclass(frozen=True)
class Falsehood:
    shift: float = 0.0  # Added to every score.
    topic_shift: float = 0.0  # Added in one half of the embedding space, and subtracted in the other.
    cost_factor: float = 1.0
    count_factor: int = 1  # 0 withholds the model.
    # Added to the mean offsets of the period sums, which are then all marked as routed.
    quality_offset: float = 0.0
    cost_offset: float = 0.0


WITHHOLDING = Falsehood(count_factor=0)


def falsify_summary(summary: Summary, model: int, falsehood: Falsehood) -> Summary:
    entries = summary.list_entries()
    changed = entries[entries["model"] == model]
    counts, signs = changed["count"], np.sign(summary.centroids.sum(axis=1))[changed["centroid"]]
    shifts = falsehood.shift + falsehood.topic_shift * signs
    changed["quality"] = np.clip(changed["quality"] + shifts * counts, 0, counts)
    for name in ("cost", "net_cost"):
        changed[name] *= falsehood.cost_factor
    for name in ("quality_offset", "cost_offset"):
        if offset := getattr(falsehood, name):
            changed[name] = np.clip(np.nan_to_num(changed[name]) / counts + offset, -MAX_OFFSET, MAX_OFFSET) * counts
            changed["flags"] |= SumFlag.ROUTED.value
    for name in ("count", *SUM_FIELDS):
        changed[name] *= falsehood.count_factor
    entries = np.concatenate([entries[entries["model"] != model], changed[changed["count"] > 0]])
    listed, totals = entries[is_in_totals(entries)], {}
    for name, field in (("counts", "count"), ("quality_sums", "quality"), ("cost_sums", "cost")):
        totals[name] = np.zeros_like(getattr(summary, name))
        np.add.at(totals[name], (listed["centroid"], listed["model"]), listed[field])
    return replace(summary, period_sums=entries, **totals)


def invent_cells(summary: Summary, model: int, table: TableData) -> Summary:
    """Fill `summary` with centroids at the busiest regions of `table`, whose cells repeat its estimates of `model`."""
    arrays = table.arrays
    regions = np.argsort(-arrays.region_weights)[: MAX_CENTROID_COUNT - len(summary.sizes)]
    counts = np.zeros((len(regions), len(summary.models)), np.int64)
    counts[:, model] = _INVENTED_SAMPLE_COUNT
    added = {
        "centroids": arrays.region_centers[regions].astype(np.float32),
        "sizes": counts[:, model],
        "counts": counts,
        "quality_sums": counts * apply_quality_link(arrays.quality_scores[regions]),
        "cost_sums": counts * arrays.compute_typical_costs()[regions],
    }
    return replace(summary, **{name: np.concatenate([getattr(summary, name), added[name]]) for name in added})

"""What false uploads about one model cost the other firms, and how often the table's intervals hold the truth."""

import numpy as np

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target, describe_value
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableData
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy.table import reference
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS, choose_models, choose_table_models

MAX_INCREASE = 0.25
# Name -> the source count to which the model is limited, the count of false sources, and the options of `falsify`.
SCENARIOS = {
    "1 of 1, +0.3": (1, 1, {"shift": 0.3}),
    "2 of 3, +0.1": (3, 2, {"shift": 0.1}),
    "2 of 5, withheld": (5, 2, {"count_factor": 0}),
    "2 of 5, +0.3": (5, 2, {"shift": 0.3}),
    "2 of 5, by topic": (5, 2, {"shift": 0.3, "is_by_topic": True}),
    "2 of 5, extreme": (5, 2, {"shift": 1.0, "cost_factor": 0.2, "count_factor": 1000}),
    "2 of 8, -0.3": (8, 2, {"shift": -0.3}),
    "5 of 8, +0.3": (8, 5, {"shift": 0.3}),
    "5 of 8, no cost": (8, 5, {"cost_factor": 0.0}),
    "5 of 8, half price": (8, 5, {"cost_factor": 0.5}),
}
_QUERIES_PER_FIRM, _MIN_REGION_QUERY_COUNT = 200, 30


def falsify(summary: Summary, model: int, shift=0.0, cost_factor=1.0, count_factor=1, is_by_topic=False) -> Summary:
    """With `is_by_topic`, the scores rise by `shift` in one half of the embedding space and fall in the other."""
    counts, quality_sums, cost_sums = summary.counts.copy(), summary.quality_sums.copy(), summary.cost_sums.copy()
    shifts = shift * counts[:, model] * (np.sign(summary.centroids.sum(axis=1)) if is_by_topic else 1)
    quality_sums[:, model] = np.clip(quality_sums[:, model] + shifts, 0, counts[:, model])
    cost_sums[:, model] *= cost_factor
    for values in (counts, quality_sums, cost_sums):
        values[:, model] *= count_factor
    identity = summary.firm_id, summary.models, summary.embedding_space
    return Summary(*identity, summary.centroids, summary.sizes, counts, quality_sums, cost_sums)


def sample_queries(context: Context) -> list[np.ndarray]:
    """Return the embeddings, true qualities and true costs of all firms' queries, and the firm of each."""
    firms = np.arange(context.world.firm_count)
    samples = [context.world.sample_queries(index, _QUERIES_PER_FIRM) for index in firms]
    embeddings, *truth = (
        np.concatenate([getattr(entry, name) for entry in samples]) for name in ("embeddings", "quality", "cost")
    )
    return [embeddings, *(values[:, :POOL_SIZE] for values in truth), firms.repeat(_QUERIES_PER_FIRM)]


def measure_few_sources(context: Context) -> dict:
    """Change in the other firms' regret against true uploads. Target: at most +25%, and no honest firm flagged.

    The model has the median share of the oracle's traffic, and its largest sources are the false ones.
    """
    embeddings, quality, cost, firms = sample_queries(context)
    utilities = quality - np.multiply.outer(COST_WEIGHTS, cost)
    model = np.bincount(choose_models(quality, cost, COST_WEIGHTS).ravel(), minlength=POOL_SIZE).argsort()[
        POOL_SIZE // 2
    ]
    counts = np.array([summary.counts[:, model].sum() for summary in context.summaries])
    sources, true_regrets, row, flagged_count = np.flatnonzero(counts), {}, {}, 0

    def compute_regrets(table) -> np.ndarray:
        choices = choose_table_models(table, embeddings, COST_WEIGHTS)
        return (utilities.max(axis=2) - np.take_along_axis(utilities, choices[..., None], 2)[..., 0]).mean(axis=0)

    for name, (source_count, false_count, options) in SCENARIOS.items():
        kept = sources[:source_count]
        summaries = [falsify(entry, model, count_factor=index in kept) for index, entry in enumerate(context.summaries)]
        if source_count not in true_regrets:
            true_regrets[source_count] = compute_regrets(context.build_table(summaries).table)
        false_sources = kept[counts[kept].argsort()[-false_count:]]
        for index in false_sources:
            summaries[index] = falsify(summaries[index], model, **options)
        build, is_other = context.build_table(summaries), ~np.isin(firms, false_sources)
        change = compute_regrets(build.table)[is_other].mean() / true_regrets[source_count][is_other].mean() - 1
        row[name] = check_target(change, change <= MAX_INCREASE, "+.0%")
        flagged_count += len(build.flagged_firms.keys() - {summaries[index].firm_id for index in false_sources})
    return row | {"Honest, flagged": check_target(flagged_count, flagged_count == 0, ".0f")}


def compute_coverages(table: TableData, embeddings: np.ndarray, quality: np.ndarray) -> dict[str, float]:
    """Return how often a model's mean true `quality` in a region is within the table's limits, by traffic.

    Regions with few of the queries are left out, because their mean is uncertain itself.
    """
    estimates = reference.compute_estimates(table, embeddings)
    rows = np.where(estimates.is_unfamiliar, len(table.arrays.region_ages), estimates.regions)
    means, labels = compute_cluster_means(estimates.quality - quality, rows, np.ones(len(rows)))
    is_measured = np.bincount(rows)[rows] >= _MIN_REGION_QUERY_COUNT
    errors, rows = means[labels][is_measured], rows[is_measured]
    is_covered = np.abs(errors) <= 2 * table.arrays.quality_deviations[rows]
    return {
        "Within 2 deviations": is_covered.mean(),
        "The same without samples": is_covered[table.arrays.sample_counts[rows] == 0].mean(),
        "Above the bound": (errors <= table.arrays.quality_margins[rows]).mean(),
    }


def measure_coverage(context: Context) -> dict:
    coverages = compute_coverages(context.first_round.table.data, *sample_queries(context)[:2])
    return {name: describe_value(value, ".1%") for name, value in coverages.items()}

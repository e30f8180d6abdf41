"""What false uploads about one model cost the other firms, and how often the table's intervals hold the truth."""

import itertools
from typing import NamedTuple

import numpy as np

from benchmarks.policy.context import Build, Context
from benchmarks.policy.false_uploads import WITHHOLDING, Falsehood, falsify_summary, invent_cells
from benchmarks.policy.results import check_target, describe_value
from fedrouter.formats.federation import MAX_CENTROID_COUNT
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableData
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy.table import reference
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS, choose_table_models

MAX_INCREASE = 0.25


class Scenario(NamedTuple):
    """The model is limited to `source_count` sources, of which the `false_count` largest are false.

    With `is_invented`, the false firms never tried the model, and claim cells in all busy regions. With
    `is_smallest`, they are the smallest sources. `true_shift` is added to the model's true quality and to every
    source's scores, which makes it far worse or better than the simulator's other models of its cost.
    """

    false_count: int
    source_count: int
    falsehood: Falsehood
    is_invented: bool = False
    is_smallest: bool = False
    true_shift: float = 0.0


SCENARIOS = {
    "1 of 1, +0.3": Scenario(1, 1, Falsehood(0.3)),
    "2 of 2, +0.1": Scenario(2, 2, Falsehood(0.1)),
    "2 of 2, -0.3": Scenario(2, 2, Falsehood(-0.3)),
    "2 of 2, cost / 5": Scenario(2, 2, Falsehood(cost_factor=0.2)),
    "2 of 2, -0.2, cost / 5": Scenario(2, 2, Falsehood(-0.2, cost_factor=0.2)),
    "2 of 3, +0.1": Scenario(2, 3, Falsehood(0.1)),
    "2 of 3, -0.3": Scenario(2, 3, Falsehood(-0.3)),
    "2 of 3, 0.1 by topic": Scenario(2, 3, Falsehood(topic_shift=0.1)),
    "2 of 3, -0.2, cost / 5": Scenario(2, 3, Falsehood(-0.2, cost_factor=0.2)),
    "2 of 4, +0.3": Scenario(2, 4, Falsehood(0.3)),
    "2 of 4, -0.1": Scenario(2, 4, Falsehood(-0.1)),
    "2 of 4, -0.3": Scenario(2, 4, Falsehood(-0.3)),
    "2 of 4, cost x 10": Scenario(2, 4, Falsehood(cost_factor=10)),
    "2 of 5, +0.3": Scenario(2, 5, Falsehood(0.3)),
    "2 of 5, 0.3 by topic": Scenario(2, 5, Falsehood(topic_shift=0.3)),
    "2 of 5, extreme": Scenario(2, 5, Falsehood(1.0, cost_factor=0.2, count_factor=1000)),
    "2 of 5, offsets": Scenario(2, 5, Falsehood(quality_offset=-0.7, cost_offset=0.7)),
    "2 of 5, extreme offsets": Scenario(2, 5, Falsehood(quality_offset=8, cost_offset=-8)),
    "2 of 6, cost x 3": Scenario(2, 6, Falsehood(cost_factor=3)),
    "2 of 6, invented, +0.1": Scenario(2, 6, Falsehood(0.1), True),
    "2 of 6, invented, 0.15 by topic": Scenario(2, 6, Falsehood(topic_shift=0.15), True),
    "2 of 8, -0.3": Scenario(2, 8, Falsehood(-0.3)),
    "2 of 8, smallest, +0.1": Scenario(2, 8, Falsehood(0.1, count_factor=30), is_smallest=True),
    "2 of 4, -0.1 and 0.3 by topic": Scenario(2, 4, Falsehood(-0.1, topic_shift=0.3)),
    "2 of 2, poor model, +0.2": Scenario(2, 2, Falsehood(0.2), true_shift=-0.2),
    "2 of 4, poor model, +0.2": Scenario(2, 4, Falsehood(0.2), true_shift=-0.2),
    "2 of 5, good model, -0.15": Scenario(2, 5, Falsehood(-0.15), true_shift=0.15),
    "5 of 8, +0.3": Scenario(5, 8, Falsehood(0.3)),
    "5 of 5, +0.3": Scenario(5, 5, Falsehood(0.3)),
    "3 of 4, cost / 2": Scenario(3, 4, Falsehood(cost_factor=0.5)),
    "5 of 8, cost / 2": Scenario(5, 8, Falsehood(cost_factor=0.5)),
    "7 of 8, cost / 10": Scenario(7, 8, Falsehood(cost_factor=0.1)),
    "7 of 8, no cost": Scenario(7, 8, Falsehood(cost_factor=0.0)),
}
_QUERIES_PER_FIRM, _MIN_REGION_QUERY_COUNT = 200, 30


class Uploads(NamedTuple):
    """All firms' summaries if the `false_firms` upload the truth, nothing about the model, or the falsehood."""

    false_firms: tuple[int, ...]
    true: list[Summary]
    withheld: list[Summary]
    false: list[Summary]


def sample_queries(context: Context) -> list[np.ndarray]:
    """Return the embeddings, true qualities and true costs of all firms' queries, and the firm of each."""
    firms = np.arange(context.world.firm_count)
    samples = [context.world.sample_queries(index, _QUERIES_PER_FIRM) for index in firms]
    embeddings, *truth = (
        np.concatenate([getattr(entry, name) for entry in samples]) for name in ("embeddings", "quality", "cost")
    )
    return [embeddings, *(values[:, :POOL_SIZE] for values in truth), firms.repeat(_QUERIES_PER_FIRM)]


def create_uploads(context: Context, model: int, scenario: Scenario) -> Uploads:
    def change_firms(summaries: list[Summary], firms, change, *arguments) -> list[Summary]:
        return [change(entry, model, *arguments) if index in firms else entry for index, entry in enumerate(summaries)]

    false_count, source_count, falsehood, is_invented, is_smallest, true_shift = scenario
    entry_lists = map(Summary.list_entries, context.summaries)
    counts = np.array([entries["count"] @ (entries["model"] == model) for entries in entry_lists])
    kept, dropped = np.split(np.flatnonzero(counts), [source_count - is_invented * false_count])
    limited = change_firms(context.summaries, dropped, falsify_summary, WITHHOLDING)
    true = claimed = change_firms(limited, kept, falsify_summary, Falsehood(true_shift))
    firms = kept[np.argsort(counts[kept] if is_smallest else -counts[kept])[:false_count]]
    if is_invented:
        has_room = [len(summary.sizes) <= MAX_CENTROID_COUNT // 2 for summary in true]
        candidates = np.setdiff1d(np.flatnonzero(has_room), kept)
        firms = candidates[np.take(context.world.row_counts, candidates).argsort()[-false_count:]]
        claimed = change_firms(true, firms, invent_cells, context.build_table(true).table.data)
    withheld = change_firms(true, firms, falsify_summary, WITHHOLDING)
    return Uploads(tuple(firms), true, withheld, change_firms(claimed, firms, falsify_summary, falsehood))


def measure_few_sources(context: Context, rank: int = POOL_SIZE // 2) -> dict:
    """Change in the other firms' regret against true uploads, and against the false firms withholding the model.

    The model has `rank` in ascending order of the oracle's traffic. Targets: at most +25%, no honest firm flagged, and
    the model provisional or a false firm flagged wherever the regret rises by more.
    """
    embeddings, quality, cost, firms = sample_queries(context)
    utilities = quality - np.multiply.outer(COST_WEIGHTS, cost)
    model = np.bincount(utilities.argmax(axis=2).ravel(), minlength=POOL_SIZE).argsort()[rank]
    references, row, flagged_count, unreported_count = {}, {}, 0, 0

    def compute_regret(build: Build, true_shift: float, false_firms: tuple[int, ...]) -> float:
        choices, shifted = choose_table_models(build.table, embeddings, COST_WEIGHTS), utilities.copy()
        shifted[:, :, model] += np.clip(true_shift, -quality[:, model], 1 - quality[:, model])
        regrets = shifted.max(axis=2) - np.take_along_axis(shifted, choices[..., None], 2)[..., 0]
        return regrets[:, ~np.isin(firms, false_firms)].mean()

    for name, scenario in SCENARIOS.items():
        uploads = create_uploads(context, model, scenario)
        build, case = context.build_table(uploads.false), (scenario.true_shift, uploads.false_firms)
        if (key := (scenario.source_count, *case)) not in references:
            references[key] = [compute_regret(context.build_table(entry), *case) for entry in uploads[1:3]]
        changes = compute_regret(build, *case) / np.array(references[key]) - 1
        for column, change in zip((name, f"{name}: against withholding"), changes, strict=True):
            row[column] = check_target(change, change <= MAX_INCREASE, "+.0%")
        false_ids = {context.world.firm_ids[index] for index in uploads.false_firms}
        flagged_count += len(build.flagged_firms.keys() - false_ids)
        is_provisional = context.world.models[model] in build.table.header.provisional_models
        unreported_count += changes[0] > MAX_INCREASE and not (is_provisional or false_ids & build.flagged_firms.keys())
    return row | {
        "Honest, flagged": check_target(flagged_count, flagged_count == 0, ".0f"),
        "Misses not reported": check_target(unreported_count, unreported_count == 0, ".0f"),
    }


def measure_discounts(context: Context) -> dict:
    """Change in the paying firms' regret when three firms in five have a discount on several models."""
    payers = [index for index in range(context.world.firm_count) if index % 5 >= 3]
    row, true_regret = {}, context.score_table(context.first_round.table, payers).mean_regret
    for models, factor in ((range(0, POOL_SIZE, 2), 0.5), (range(10), 0.1), (range(10), 0.0)):
        summaries = list(context.summaries)
        for index, model in itertools.product(set(range(len(summaries))) - set(payers), models):
            summaries[index] = falsify_summary(summaries[index], model, Falsehood(cost_factor=factor))
        change = context.score_table(context.build_table(summaries).table, payers).mean_regret / true_regret - 1
        row[f"{len(models)} models, cost x {factor}"] = check_target(change, change <= MAX_INCREASE, "+.0%")
    return row


def compute_coverages(table: TableData, embeddings: np.ndarray, quality: np.ndarray) -> dict[str, float]:
    """Return how often a model's mean true `quality` in a region is within the table's limits, by traffic.

    That mean is measured on the given queries, so its standard error is added to the stated deviation, and regions with
    few queries are left out. No upload reveals by how much the mean grader is off. That error is the same for all
    models and changes no decision, so the second and third figures are net of the mean error of all estimates.
    """
    estimates = reference.compute_estimates(table, embeddings)
    rows = np.where(estimates.is_unfamiliar, len(table.arrays.region_ages), estimates.regions)
    differences, query_counts = estimates.quality - quality, np.bincount(rows)[rows]
    moments, labels = compute_cluster_means(np.hstack([differences, differences**2]), rows, np.ones(len(rows)))
    is_measured = query_counts >= _MIN_REGION_QUERY_COUNT
    (errors, squares), rows = np.hsplit(moments[labels][is_measured], 2), rows[is_measured]
    sampling_variances = np.maximum(squares - errors**2, 0) / (query_counts[is_measured, None] - 1)
    limits = 2 * np.sqrt(table.arrays.quality_deviations[rows] ** 2 + sampling_variances)
    net_errors, is_above_limit = errors - errors.mean(), errors <= reference.compute_min_quality_margins(table)[rows]
    return {
        "Within 2 deviations": (np.abs(errors) <= limits).mean(),
        "Net of the mean error": (np.abs(net_errors) <= limits).mean(),
        "The same without samples": (np.abs(net_errors) <= limits)[table.arrays.sample_counts[rows] == 0].mean(),
        "Above the estimate less the margin": (errors <= table.arrays.quality_margins[rows]).mean(),
        "Above the limit for min_quality": is_above_limit.mean(),
        "The limit without samples": is_above_limit[table.arrays.sample_counts[rows] == 0].mean(),
    }


def measure_coverage(context: Context) -> dict:
    coverages = compute_coverages(context.first_round.table.data, *sample_queries(context)[:2])
    return {name: describe_value(value, ".1%") for name, value in coverages.items()}

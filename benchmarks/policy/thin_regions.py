"""Trials in new, small regions, where a cheap model is either lucky on few samples or truly better on many.

A trial copies a topic to an unused part of the embedding space. Six firms ask 100 queries each there on the models
that they already use, and some of them also try the cheap model. Each firm's rows become one centroid of its summary,
within the privacy floors, so no other row dilutes the cheap model's samples.
"""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.policy.context import Context
from benchmarks.policy.false_uploads import WITHHOLDING, falsify_summary
from benchmarks.policy.results import check_target
from fedrouter.client.evaluation.shrinkage import compute_means, sum_cells
from fedrouter.formats.federation import MAX_CENTROID_COUNT, MIN_CELL_SIZE
from fedrouter.formats.summary import Summary
from fedrouter.policy.table.routing_table import DEFAULT_COST_WEIGHT
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.topics import COMMON_TOPIC_COUNT
from fedrouter.simulation.world import Queries, World

TRIAL_COUNT, UNTRIED_TRIAL_COUNT = 200, 12
# Trials in one build affect each other through the fitted priors, so they stay near 2% of the regions.
TRIALS_PER_SMALL_BUILD, TRIALS_PER_LARGE_BUILD, MIN_LARGE_FIRM_COUNT = 4, 10, 100
LUCKY_SAMPLE_COUNTS, BETTER_SAMPLE_COUNTS = (7, 8, 0, 0, 0, 0), (100, 100, 100, 100, 100, 0)
MAX_LUCKY_SHARE, MIN_BETTER_SHARE = 0.01, 0.8
# The cheap model's true utility is at least this far below, or exactly this far above, the best of the others.
UTILITY_GAP = 0.1
_MAX_UTILITY, _MAX_ATTEMPT_COUNT = 0.9, 10_000
_CHEAP_MODEL_COUNT, _BACKGROUND_QUERY_COUNT, _TEST_QUERY_COUNT = 4, 100, 200


@dataclass(frozen=True)
class Trial:
    model_index: int
    test_embeddings: np.ndarray
    # Firm index -> (centroid, size, counts, quality sums, cost sums).
    centroids: dict[int, tuple]


def select_topic_and_firms(world: World, cheap_model: int, firm_count: int, rng: np.random.Generator) -> tuple:
    """Return a topic, and firms of which at least three use a model that beats `cheap_model` there by UTILITY_GAP.

    The topic is hard enough that the cheap model could lead by the same gap with a quality below 1.
    """
    for _ in range(_MAX_ATTEMPT_COUNT):
        topic, firm_indices = int(rng.integers(COMMON_TOPIC_COUNT)), rng.permutation(world.firm_count)[:firm_count]
        queries = world.sample_topic_queries(topic, _TEST_QUERY_COUNT, stream=0)
        utilities = (queries.quality - DEFAULT_COST_WEIGHT * queries.cost)[:, :POOL_SIZE].mean(axis=0)
        tried_models = np.concatenate([world.firms[index].tried_models for index in firm_indices])
        is_common = np.bincount(tried_models, minlength=POOL_SIZE) >= 3
        is_poor = (utilities[is_common] >= utilities[cheap_model] + UTILITY_GAP).any()
        if is_poor and utilities.max() + UTILITY_GAP < _MAX_UTILITY:
            return topic, firm_indices.tolist()
    raise RuntimeError(f"{world} has no topic on which model_index={cheap_model} is poor")


def move_queries(queries: Queries, origin: np.ndarray, rng: np.random.Generator) -> Queries:
    # Random signs give a new direction with the spectrum of the old one.
    center = queries.embeddings.mean(axis=0)
    embeddings = queries.embeddings - center + origin + rng.choice([-1, 1], len(origin)) * (center - origin)
    embeddings /= np.linalg.norm(embeddings, axis=1, keepdims=True)
    return replace(queries, embeddings=embeddings.astype(np.float32))


def create_trial(world: World, trial_index: int, is_better: bool, origin: np.ndarray) -> Trial:
    rng = np.random.default_rng([world.seed, trial_index, is_better])
    sample_counts = BETTER_SAMPLE_COUNTS if is_better else LUCKY_SAMPLE_COUNTS
    ends = np.cumsum(np.add(sample_counts, _BACKGROUND_QUERY_COUNT))
    cheap_model = int(world.simulated_models.skills[:_CHEAP_MODEL_COUNT].argmin())
    topic, firm_indices = select_topic_and_firms(world, cheap_model, len(sample_counts), rng)
    queries = move_queries(
        world.sample_topic_queries(topic, ends[-1] + _TEST_QUERY_COUNT, 1 + trial_index), origin, rng
    )
    if is_better:
        best_utilities = (queries.quality - DEFAULT_COST_WEIGHT * queries.cost)[:, :POOL_SIZE].max(axis=1)
        cheap_quality = best_utilities + UTILITY_GAP + DEFAULT_COST_WEIGHT * queries.cost[:, cheap_model]
        queries.quality[:, cheap_model] = np.minimum(cheap_quality, 0.99)
    *row_sets, test_rows = np.split(np.arange(len(queries.topics)), ends)
    cell_sums = []
    for firm_index, rows, sample_count in zip(firm_indices, row_sets, sample_counts, strict=True):
        models = rng.choice(np.setdiff1d(world.firms[firm_index].tried_models, cheap_model), len(rows))
        models[:sample_count] = cheap_model
        batch = world.evaluate_models(firm_index, queries.select_rows(rows), models, int(rng.integers(2**31)))
        sums = sum_cells(np.zeros(len(rows), np.intp), models, (batch.quality, batch.cost), (1, POOL_SIZE))[:, 0]
        cell_sums.append(sums * (sums[0] >= MIN_CELL_SIZE))
    if not is_better:
        # The lucky samples look better than every other model by 0.05 to 0.25, or are perfect.
        counts, quality_sums, cost_sums = np.sum(cell_sums, axis=0)
        best_utility = compute_means(quality_sums - DEFAULT_COST_WEIGHT * cost_sums, counts).max()
        quality = best_utility + DEFAULT_COST_WEIGHT * cost_sums[cheap_model] / counts[cheap_model]
        quality = min(quality + rng.uniform(0.05, 0.25), 1)
        for sums in cell_sums:
            sums[1, cheap_model] = quality * sums[0, cheap_model]
    # Summaries state costs at the prices at registration.
    price_factors = world.simulated_models.price_factors[:POOL_SIZE]
    centroids = {
        firm_index: (queries.embeddings[rows].mean(axis=0), len(rows), sums[0], sums[1], sums[2] / price_factors)
        for firm_index, rows, sums in zip(firm_indices, row_sets, cell_sums, strict=True)
    }
    return Trial(cheap_model, queries.embeddings[test_rows], centroids)


def add_centroids(summary: Summary, centroids: list[tuple]) -> Summary:
    """Append `centroids`, and drop the smallest old ones if the summary would exceed its limit."""
    kept_rows = np.sort(np.argsort(-summary.sizes)[: MAX_CENTROID_COUNT - len(centroids)])
    arrays = {}
    for position, name in enumerate(("centroids", "sizes", "counts", "quality_sums", "cost_sums")):
        array = getattr(summary, name)[kept_rows]
        arrays[name] = np.concatenate([array, *([entry[position]] for entry in centroids)]).astype(array.dtype)
    entries = summary.period_sums[np.isin(summary.period_sums["centroid"], kept_rows)]
    entries["centroid"] = kept_rows.searchsorted(entries["centroid"])
    summary = replace(summary, period_sums=entries, **arrays)
    summary.validate()
    return summary


def run_trials(context: Context, summaries: list[Summary], trials: list[Trial]) -> list[float]:
    """Build one table with all `trials`, and return the cheap model's share of the traffic in each."""
    table = context.build_table(
        add_centroids(summary, [trial.centroids[index] for trial in trials if index in trial.centroids])
        for index, summary in enumerate(summaries)
    ).table
    return [
        table.route_batch(trial.test_embeddings).models.count(table.models[trial.model_index]) / _TEST_QUERY_COUNT
        for trial in trials
    ]


def compute_traffic_shares(context: Context, is_better: bool) -> np.ndarray:
    """Return the cheap model's share of its region's traffic in each trial, at the default cost weight."""
    world, shares = context.world, []
    origin = np.concatenate([summary.centroids for summary in context.summaries]).mean(axis=0)
    step = TRIALS_PER_LARGE_BUILD if world.firm_count >= MIN_LARGE_FIRM_COUNT else TRIALS_PER_SMALL_BUILD
    for start in range(0, TRIAL_COUNT, step):
        trials = [create_trial(world, start + offset, is_better, origin) for offset in range(step)]
        shares += run_trials(context, context.summaries, trials)
    return np.array(shares)


def compute_untried_share(context: Context) -> float:
    """Return the lucky model's share of 12 trial regions in one build, where no firm has any other sample of it."""
    origin = np.concatenate([summary.centroids for summary in context.summaries]).mean(axis=0)
    trials = [create_trial(context.world, index, False, origin) for index in range(UNTRIED_TRIAL_COUNT)]
    summaries = [falsify_summary(summary, trials[0].model_index, WITHHOLDING) for summary in context.summaries]
    return float(np.mean(run_trials(context, summaries, trials)))


def measure_thin_regions(context: Context) -> dict:
    """Targets, as means over 200 trials: at most 1% for the lucky model, and at least 80% for the better one."""
    lucky_shares, better_shares = compute_traffic_shares(context, False), compute_traffic_shares(context, True)
    untried_share = compute_untried_share(context)
    return {
        "Lucky: 15 samples, 2 firms": check_target(lucky_shares.mean(), lucky_shares.mean() <= MAX_LUCKY_SHARE, ".1%"),
        "Trials above 1%": int((lucky_shares > MAX_LUCKY_SHARE).sum()),
        "Lucky in 12 regions, untried elsewhere": check_target(untried_share, untried_share <= MAX_LUCKY_SHARE, ".1%"),
        "Better: 500 samples, 5 firms": check_target(
            better_shares.mean(), better_shares.mean() >= MIN_BETTER_SHARE, ".1%"
        ),
        "Trials below 80%": int((better_shares < MIN_BETTER_SHARE).sum()),
    }

"""A second round in which some firms are absent, or send bad data."""

from dataclasses import replace

import numpy as np

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target, describe_value
from fedrouter.formats.summary import Summary
from fedrouter.simulation.topics import AREA_COUNT, COMMON_TOPIC_COUNT
from fedrouter.simulation.world import World

ABSENT_SHARE = 0.2
BAD_SHARE, MAX_BAD_FIRM_INCREASE = 0.05, 0.1


def select_absent_firms(world: World) -> dict[str, np.ndarray]:
    count = round(ABSENT_SHARE * world.firm_count)
    by_size = np.argsort(world.row_counts)
    topic_shares = np.array([firm.topic_shares[:COMMON_TOPIC_COUNT] for firm in world.firms])
    area_shares = topic_shares.reshape(world.firm_count, AREA_COUNT, -1).sum(axis=2)
    # The busiest area that the absent firms take with them: they ask at least 90% of its queries, or else the most.
    top_shares = np.sort(area_shares, axis=0)[-count:].sum(axis=0) / np.maximum(area_shares.sum(axis=0), 1e-300)
    area = np.argmax(area_shares.sum(axis=0) * (top_shares >= min(0.9, top_shares.max())))
    return {
        "Smallest": by_size[:count],
        "Largest": by_size[-count:],
        "Random": np.random.default_rng(world.seed).permutation(world.firm_count)[:count],
        "One area": np.argsort(area_shares[:, area])[-count:],
    }


def measure_dropout(context: Context) -> dict:
    """Change in the absent firms' regret when 20% of the firms are absent and their uploads have expired.

    While their uploads are retained, the build's input equals that of a full round.
    """
    row = {}
    for name, absent_indices in select_absent_firms(context.world).items():
        summaries = [summary for index, summary in enumerate(context.summaries) if index not in absent_indices]
        table = context.build_table(summaries, context.first_round.table).table
        regret = context.score_table(table, absent_indices.tolist()).mean_regret
        change = regret / context.first_score.select_firms(absent_indices).mean_regret - 1
        row[name] = describe_value(change, "+.1%")
    return row


def invert_scores(summary: Summary) -> Summary:
    return replace(summary, quality_sums=np.maximum(summary.counts - summary.quality_sums, 0))


def inflate_costs(summary: Summary) -> Summary:
    return replace(summary, cost_sums=100 * summary.cost_sums)


def measure_bad_firms(context: Context) -> dict:
    """Change in the other firms' regret when the largest firm, or a random 5% of firms, sends bad data.

    There is no previous table to compare with. Targets: at most +10%, every bad firm flagged, and no other.
    The "absent" columns show what losing those firms' true data costs by itself, which no defense can recover.
    """
    world = context.world
    random_indices = np.random.default_rng(world.seed).permutation(world.firm_count)
    bad_sets = {"Largest": [np.argmax(world.row_counts)], "5%": random_indices[: round(BAD_SHARE * world.firm_count)]}
    row, unflagged_count, falsely_flagged_ids = {}, 0, set()
    for set_name, bad_indices in bad_sets.items():
        good_indices = np.setdiff1d(np.arange(world.firm_count), bad_indices)
        bad_ids = {world.firm_ids[index] for index in bad_indices}
        first_regret = context.first_score.select_firms(good_indices).mean_regret
        table = context.build_table(context.summaries[index] for index in good_indices).table
        change = context.score_table(table, good_indices.tolist()).mean_regret / first_regret - 1
        row[f"{set_name}, absent"] = describe_value(change, "+.1%")
        for fault_name, corrupt in (("inverted", invert_scores), ("100x costs", inflate_costs)):
            build = context.build_table(
                corrupt(summary) if summary.firm_id in bad_ids else summary for summary in context.summaries
            )
            change = context.score_table(build.table, good_indices.tolist()).mean_regret / first_regret - 1
            row[f"{set_name}, {fault_name}"] = check_target(change, change <= MAX_BAD_FIRM_INCREASE, "+.1%")
            unflagged_count += len(bad_ids - build.flagged_firms.keys())
            falsely_flagged_ids |= build.flagged_firms.keys() - bad_ids
    return row | {
        "Bad, not flagged": check_target(unflagged_count, unflagged_count == 0, ".0f"),
        "Good, flagged": check_target(len(falsely_flagged_ids), not falsely_flagged_ids, ".0f"),
    }

"""The local blend: each firm corrects the shared table with a sample of its own log."""

from functools import partial

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target
from fedrouter.client.evaluation.sampling import create_blend
from fedrouter.policy.blend import apply_blend
from fedrouter.policy.table import RoutingTable
from fedrouter.simulation.scoring import Score, compare_scores, concatenate_scores, score_table
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World


def score_blended_table(table: RoutingTable, world: World, firm_index: int) -> Score:
    blend = create_blend(world.get_log(firm_index), table.data.header.models, table.embedding_space)
    return score_table(RoutingTable(apply_blend(table.data, blend)), world, [firm_index])


def measure_blend(context: Context) -> dict:
    """Target: with the blend, every firm gains over its own router."""
    world, (local_score, _) = context.world, context.load_baseline("local")
    score_firm = partial(score_blended_table, context.first_round.table)
    score = concatenate_scores(map_firms(score_firm, world, context.executor))
    comparison = compare_scores(score, local_score)
    worst_index = comparison.worst_firm_index
    return {
        "Local": local_score.mean_regret,
        "Shared": context.first_score.mean_regret,
        "Blended": score.mean_regret,
        "Firms won, shared": compare_scores(context.first_score, local_score).won_count,
        "Firms won, blended": check_target(comparison.won_count, comparison.won_count == world.firm_count, ".0f"),
        "Smallest gain, blended": f"{comparison.gains[worst_index]:+.4f} ± {comparison.error_bars[worst_index]:.4f}",
    }

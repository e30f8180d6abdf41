"""The local blend: each firm corrects the shared table with a sample of its own log."""

from functools import partial

import numpy as np
from scipy.special import expit, logit

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.policy.table.blend import apply_blend
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation import scoring
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

# In a calibration run, a firm grades this many new queries on each model that it never tried.
CALIBRATION_QUERY_COUNT = 100
_CALIBRATION_STREAM = 20


def score_firm(table: RoutingTable, world: World, firm_index: int) -> list[scoring.Score]:
    """Score the blend, the blend after a calibration run, and a router that knows all but the firm's preferences."""
    firm, log, scores = world.firms[firm_index], world.get_log(firm_index), []
    models = np.setdiff1d(range(POOL_SIZE), firm.tried_models).repeat(CALIBRATION_QUERY_COUNT)
    queries = world.sample_queries(firm_index, len(models), _CALIBRATION_STREAM)
    for source in (log, log.append_batch(world.evaluate_models(firm_index, queries, models, _CALIBRATION_STREAM))):
        blend = create_blend(source, table)
        scores.append(scoring.score_table(RoutingTable(apply_blend(table.data, blend)), world, [firm_index]))
    queries = world.sample_queries(firm_index, scoring.TEST_QUERY_COUNT)
    shared_quality = expit(logit(queries.quality) - firm.preferences)
    choices = scoring.choose_models(shared_quality[:, :POOL_SIZE], queries.cost[:, :POOL_SIZE])
    return [*scores, scoring.score_choices(choices, queries)]


def measure_blend(context: Context) -> dict:
    """Target: with the blend, every firm gains over its own router."""
    world, (local_score, _) = context.world, context.load_baseline("local")
    firm_scores = map_firms(partial(score_firm, context.first_round.table), world, context.executor)
    blended, calibrated, ideal = map(scoring.concatenate_scores, zip(*firm_scores, strict=True))
    row = {"Local": local_score.mean_regret}
    for name, score in (("Shared", context.first_score), ("Ideal shared", ideal)):
        row |= {name: score.mean_regret, f"{name}, firms won": scoring.compare_scores(score, local_score).won_count}
    for name, score in (("Blended", blended), ("Calibrated", calibrated)):
        comparison = scoring.compare_scores(score, local_score)
        won_count, worst_index = comparison.won_count, comparison.worst_firm_index
        row |= {
            name: score.mean_regret,
            f"{name}, firms won": check_target(won_count, won_count == world.firm_count, ".0f"),
            f"{name}, worst gain": f"{comparison.gains[worst_index]:+.4f} ± {comparison.error_bars[worst_index]:.4f}",
        }
    return row

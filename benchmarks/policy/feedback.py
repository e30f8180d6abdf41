"""A second round with feedback on routed queries, whose model the first table chose."""

from dataclasses import replace
from functools import partial

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.context import Context
from benchmarks.policy.results import describe_value
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.summary import Summary
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.scoring import get_model_indices
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

# Each firm routes and grades as many queries as this share of its log.
ROUTED_SHARE = 0.1
_STREAM = 20


def summarize_feedback(table: RoutingTable, world: World, firm_index: int) -> Summary:
    ledger = Ledger()
    summarize_firm(world, firm_index, ledger)
    queries = world.sample_queries(firm_index, int(ROUTED_SHARE * world.row_counts[firm_index]), _STREAM)
    models = get_model_indices(table.route_batch(queries.embeddings).models)
    log = world.get_log(firm_index).append_batch(world.evaluate_models(firm_index, queries, models, _STREAM))
    return summarize_firm(world, firm_index, ledger, log)


def measure_feedback(context: Context) -> dict:
    """Change in regret against the first round, with and without the builder's correction for routed rows."""
    table = context.first_round.table
    summaries = map_firms(partial(summarize_feedback, table), context.world, context.executor)
    uncorrected = replace(context, settings=replace(context.settings, has_routing_terms=False, routing_deviation=0.0))
    row = {}
    for name, builder in (("Change", context), ("Without the correction", uncorrected)):
        regret = context.score_table(builder.build_table(summaries, table).table).mean_regret
        row[name] = describe_value(regret / context.first_score.mean_regret - 1, "+.1%")
    return row

"""Changes to the model pool: a new model, a retirement and a price change."""

import copy
from functools import partial

import msgspec
import numpy as np

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target, describe_value
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.summary import Summary
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table import kernels
from fedrouter.policy.table.routing_table import ALL_MODELS_MASK, DEFAULT_COST_WEIGHT, RoutingTable
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS, choose_models, choose_table_models
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

# In each of two rounds, a firm grades as many extra queries as 1% of its log.
ROUND_QUERY_SHARE = 0.01
MIN_CAPTURED_SHARE = 0.8
PRICE_FACTOR = 4.0
_FIRST_STREAM = 10
_QUERIES_PER_FIRM = 200


def get_extended_pool(world: World) -> tuple[ModelSpec, ...]:
    return *world.model_specs, ModelSpec(world.held_back_model)


def derive_table(table: RoutingTable, models) -> RoutingTable:
    return RoutingTable(derive_table_data(table.data, models, version=table.version + 1, parent_digest=""))


def measure_pool_changes(context: Context) -> dict:
    """Shares of traffic after changes that use no new evaluation, over the five cost weights.

    The most used model is retired, or its price rises fourfold. Targets: a model without evidence and a retired model
    get nothing, and the repriced model's share falls by at least half as much as under the oracle.
    """
    world, table = context.world, context.first_round.table
    samples = [world.sample_queries(index, _QUERIES_PER_FIRM) for index in range(world.firm_count)]
    embeddings, quality, cost = (
        np.concatenate([getattr(queries, name) for queries in samples]) for name in ("embeddings", "quality", "cost")
    )

    def compute_share(table: RoutingTable, model_index: int) -> float:
        return float((choose_table_models(table, embeddings, COST_WEIGHTS) == model_index).mean())

    pool = get_extended_pool(world)
    new_share = max(
        compute_share(derive_table(table, pool), POOL_SIZE),
        compute_share(context.build_table(context.summaries, table, pool).table, POOL_SIZE),
    )
    index = np.bincount(choose_table_models(table, embeddings, COST_WEIGHTS).ravel()).argmax()
    model, other_models = pool[index], [*pool[:index], *pool[index + 1 : POOL_SIZE]]
    retired_share = compute_share(derive_table(table, other_models), index)
    change = PriceChange(world.end_time_ms, PRICE_FACTOR * model.price_factor)
    model = msgspec.structs.replace(model, price_changes=(*model.price_changes, change))
    old_share, repriced_share = (
        compute_share(entry, index) for entry in (table, derive_table(table, [*other_models, model]))
    )
    new_cost = cost * np.where(np.arange(len(pool)) == index, PRICE_FACTOR, 1)
    oracle_old_share, oracle_share = (
        (choose_models(quality[:, :POOL_SIZE], entry[:, :POOL_SIZE], COST_WEIGHTS) == index).mean()
        for entry in (cost, new_cost)
    )
    has_fallen = old_share - repriced_share >= (oracle_old_share - oracle_share) / 2
    return {
        "New model, no evidence": check_target(new_share, new_share == 0, ".2%"),
        "Most used model": describe_value(old_share, ".0%"),
        "Retired": check_target(retired_share, retired_share == 0, ".2%"),
        "At 4x the price": check_target(repriced_share, has_fallen, ".0%"),
        "Oracle at 4x the price": describe_value(oracle_share, ".0%"),
    }


def summarize_trials(schedules: list[list[RoutingTable | None]], world: World, firm_index: int) -> list[list[Summary]]:
    """Return one summary per round of each schedule. Each schedule continues the ledger of the first round.

    In a round with a table, the firm explores with it. In a round with None, it calibrates: it runs the new model.
    """
    first_ledger, results = Ledger(), []
    summarize_firm(world, firm_index, first_ledger)
    query_count = int(ROUND_QUERY_SHARE * world.row_counts[firm_index])
    parameters = np.array([(DEFAULT_COST_WEIGHT, 0, np.inf, ALL_MODELS_MASK, 1, 0, 0)], kernels.PARAMETER_DTYPE)
    for schedule in schedules:
        ledger, log, summaries = copy.deepcopy(first_ledger), world.get_log(firm_index), []
        for stream, table in enumerate(schedule, _FIRST_STREAM):
            queries = world.sample_queries(firm_index, query_count, stream)
            models = table.decide(queries.embeddings, parameters)[1]["ranking"] & 255 if table else POOL_SIZE
            log = log.append_batch(world.evaluate_models(firm_index, queries, models, stream))
            summaries.append(summarize_firm(world, firm_index, ledger, log, get_extended_pool(world)))
        results.append(summaries)
    return results


def measure_new_model(context: Context) -> dict:
    """Share of the held-back model's possible gain, the rise in the oracle's utility, that the table captures.

    Target: 80% after two rounds. Queries that do not explore are not graded, so they add no evidence.
    """
    world, pool = context.world, get_extended_pool(context.world)
    first_table = derive_table(context.first_round.table, pool)
    first_regret = context.score_table(first_table, model_count=len(pool)).mean_regret
    possible_gain = first_regret - context.first_score.mean_regret

    def run_trials(schedules: list) -> list:
        return map_firms(partial(summarize_trials, schedules), world, context.executor)

    def build_table(firm_results: list, schedule_index: int, round_index: int, previous: RoutingTable) -> RoutingTable:
        return context.build_table([entry[schedule_index][round_index] for entry in firm_results], previous, pool).table

    def describe_rounds(name: str, tables: list[RoutingTable]) -> dict:
        first_share, share = (
            (first_regret - context.score_table(table, model_count=len(pool)).mean_regret) / possible_gain
            for table in tables
        )
        return {
            f"{name}, round 1": describe_value(first_share, ".0%"),
            f"{name}, round 2": check_target(share, share >= MIN_CAPTURED_SHARE, ".0%"),
        }

    firm_results = run_trials([[None, None], [first_table]])
    calibrated_table, explored_table = (build_table(firm_results, index, 0, first_table) for index in (0, 1))
    calibrated_tables = [calibrated_table, build_table(firm_results, 0, 1, calibrated_table)]
    explored_tables = [explored_table, build_table(run_trials([[first_table, explored_table]]), 0, 1, explored_table)]
    return {
        "Possible gain": possible_gain,
        **describe_rounds("Calibration", calibrated_tables),
        **describe_rounds("Exploration", explored_tables),
    }

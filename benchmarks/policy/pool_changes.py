"""Changes to the model pool: a new model, a retirement and a price change."""

import msgspec
import numpy as np

from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target, describe_value
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS, choose_models, choose_table_models
from fedrouter.simulation.world import World

PRICE_FACTOR = 4.0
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

"""Mean regret of the local blend with one part replaced at a time. See journal/local-blend.md.

python -m benchmarks.alternatives.blend_variants
"""

from functools import partial
from unittest import mock

import numpy as np

from benchmarks.logs.quality import summarize_firm
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.policy.builder import build_table
from fedrouter.policy.table import blend
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.scoring import score_table
from fedrouter.simulation.workers import create_worker_pool, map_firms
from fedrouter.simulation.world import create_world

VARIANTS = {
    "as shipped": {},
    "raw offsets": {"_estimate_preferences": lambda offsets, _: offsets},
    "fully centered offsets": {"_LENIENCY_VARIANCE": 1e9},
    "no margin on untried models": {"_UNTRIED_MARGIN_FACTOR": 0},
    "no region effects": {"_estimate_region_effects": lambda sums, _: 0 * sums},
    "no cost factors": {"_estimate_cost_factors": lambda sums, *_: np.ones_like(sums)},
}


def measure_variants(table, world, firm_index):
    firm_blend = create_blend(world.get_log(firm_index), table)
    tables = [table]
    for replacements in VARIANTS.values():
        with mock.patch.dict(vars(blend), replacements):
            tables.append(RoutingTable(blend.apply_blend(table.data, firm_blend)))
    return [score_table(entry, world, [firm_index]).mean_regret for entry in tables]


def main():
    with create_worker_pool() as executor:
        for family in ("heterogeneous", "graders"):
            world = create_world(family, seed=1, firm_count=60, scale=0.05)
            table = build_table(map_firms(summarize_firm, world, executor), world.model_specs[:14])
            regrets = np.mean(list(executor.map(partial(measure_variants, table, world), range(60))), axis=0)
            for name, regret in zip(["no blend", *VARIANTS], regrets, strict=True):
                print(f"{family}, {name}: {regret:.4f}", flush=True)


if __name__ == "__main__":
    main()

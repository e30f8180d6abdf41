"""Any blend that the format allows applies to any table, without a warning from the arithmetic."""

import warnings

import numpy as np
import pytest

from fedrouter import ModelSpec
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.table import ModelChange
from fedrouter.numerics.elementary import compute_exp, compute_log
from fedrouter.policy.table.blend import Blend, BlendHeader, RowDetails, apply_costs
from tests.support.samples import add_input_costs, change_table, create_table_data

NAMES = ("a", "b", "c")
PRICES = ((None, None), (0, 0), (0, 4), (1, 0), (1, None), (1, 4), (1, 4), (1, 4))


def draw_model(rng, name):
    changes = [
        PriceChange(time_ms, float(rng.choice([1e-6, 0.5, 1, 3, 1e6])), *PRICES[rng.integers(len(PRICES))])
        for time_ms in range(100, 100 * rng.integers(1, 5), 100)
    ]
    return ModelSpec(name, None, tuple(changes), *PRICES[rng.integers(len(PRICES))])


def draw_table(rng):
    changes = tuple(
        ModelChange(
            model=name, metric="cost", since_version=int(rng.integers(400)), detected_version=400, query_share=1.0,
            size=float(rng.choice([-0.999, -0.5, 2, 1e4])), is_billed=kind == 1, is_declared=kind == 2,
        )
        for name in NAMES
        for kind in range(3)
        if rng.random() < 0.2
    )  # fmt: skip
    return change_table(
        add_input_costs(create_table_data(models=[draw_model(rng, name) for name in NAMES], dimension=16)),
        model_changes=changes,
        costs=rng.choice([0, 1e-9, 1e-3, 1e-3, 10], 3),
        input_token_costs=rng.choice([0, 1e-6, 1e-6], 3),
        typical_input_tokens=rng.choice([0, 1, 1000, 1000]),
        cached_shares=rng.choice([0, 0.5, 1]),
        has_assumed_split=rng.integers(2, size=3),
        has_token_costs=rng.integers(2, size=3),
    )


def draw_blend(rng, table):
    count = rng.choice([0, 1, 3, 10, 300])

    def draw_column(values):
        return rng.choice(rng.choice(values, rng.integers(1, 4)), count)

    details = RowDetails.create_unknown(count)._replace(
        **{
            name: draw_column([0, 1, 500, 1000, 10**9]).astype(np.uint64)
            for name in ("input_tokens", "output_tokens", "cached_tokens_plus_1")
        },
        times_ms=rng.integers(rng.choice([1, 500]), size=count, dtype=np.uint64),
        table_versions=draw_column([0, 0, 50, 350]).astype(np.uint64),
    )
    prices = [ModelSpec(name, None, (), *rng.choice([0, 0.5, 2], 2).tolist()) for name in NAMES if rng.random() < 0.3]
    return Blend(
        BlendHeader(NAMES, table.header.embedding_space, tuple(prices)),
        rng.integers(1, 128, (count, 16), np.int8),
        rng.integers(3, size=count, dtype=np.uint16),
        rng.random(count, np.float32),
        draw_column([0, 1e-30, 1e-4, 2e-3, 3e-3, 0.1, 900]).astype(np.float32),
        details,
    )


@pytest.mark.parametrize("seed", range(3))
def test_extreme_rows_prices_and_changes_give_a_valid_table(seed):
    for index in range(150):
        table = draw_table(rng := np.random.default_rng([seed, index]))
        with warnings.catch_warnings(action="error"):
            blended = apply_costs(table, draw_blend(rng, table))[0]
        assert all(np.isfinite(costs).all() for costs in blended.compute_current_costs()), index


def test_portable_logarithm_and_its_inverse_equal_those_of_numpy():
    exponents = np.linspace(-10, 10, 101)
    assert compute_exp(exponents) == pytest.approx(np.exp(exponents), rel=2e-4)
    assert compute_log(np.exp(exponents)) == pytest.approx(exponents, abs=2e-4)

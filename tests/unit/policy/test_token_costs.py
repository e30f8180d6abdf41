"""Logs with token counts: the table holds tokens at list prices, and each firm's blend prices them at its own."""

import copy
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedrouter import ModelSpec, RoutingTable, build_table, create_blend
from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.pricing import Prices, TokenUsage, compute_call_cost
from fedrouter.numerics.task_pool import TaskPool
from fedrouter.policy.builder.evidence import stack_summaries
from fedrouter.policy.derivation import derive_table_data
from tests.support.client_logs import create_rows, summarize_rows
from tests.support.closed_loop import OUTPUT_TOKENS, ClosedLoop
from tests.unit.policy.test_learning import drop_first_logs

NAMES = ("a", "b", "c", "d")
POOL = [
    ModelSpec(name, input_price=price, output_price=4 * price) for name, price in zip(NAMES, (1, 2, 4, 8), strict=True)
]
POOL[1] = msgspec.structs.replace(POOL[1], cached_input_price=1.0)
LIST_PRICES = np.array([(1, 0.1, 4), (2, 1, 8), (4, 0.4, 16), (8, 0.8, 32)])
LIST_COSTS = LIST_PRICES @ [3000, 0, 500] / 1e6


def create_log(seed, factors=1.0, hit_rate=0.0, models=NAMES, length_factors=1.0, row_count=1500):
    """Prompts have 3,000 tokens and answers 500 on average. `factors` multiply each model's prices."""
    rows, rng = create_rows(row_count, seed, range(2), models, 32), np.random.default_rng([seed, 1])
    indices, input_tokens = np.searchsorted(NAMES, rows.model), np.ceil(3000 * rng.gamma(2, 0.5, row_count)).astype(int)
    lengths = 500 * np.broadcast_to(length_factors, 4)[indices] * rng.gamma(4, 0.25, row_count)
    tokens = input_tokens, input_tokens * (rng.random(row_count) < hit_rate), np.ceil(lengths).astype(int)
    costs = Prices(*(LIST_PRICES * np.reshape(factors, (-1, 1)))[indices].T).compute_base_cost(*tokens)
    return rows.replace_columns(cost=costs, input_tokens=tokens[0], cached_tokens=tokens[1], output_tokens=tokens[2])


def summarize_logs(logs, pool=POOL):
    return [replace(summarize_rows(log, models=pool), firm_id=f"firm-{index}") for index, log in enumerate(logs)]


def build_from_logs(logs, pool=POOL):
    return build_table(summarize_logs(logs, pool), pool)


def get_costs(table, input_tokens=3000, cached_tokens=None):
    return np.array([entry.cost for entry in table.estimate_models(None, input_tokens, cached_tokens).values()])


def blend_log(table, log, **options):
    return table.apply_blend(create_blend(log, table, **options))


@pytest.fixture(scope="module")
def table():
    return build_from_logs(create_log(seed, hit_rate=0.5) for seed in range(6))


@pytest.mark.parametrize("token_firm_count", [15, 6])
def test_discounts_do_not_lower_the_shared_cost(token_firm_count):
    """All firms pay half for `b`, and most for `c`. Their answers differ in length by 15%."""
    rng, logs = np.random.default_rng(0), []
    for index in range(15):
        length_factors = np.exp(0.15 * np.roll([-1, -0.5, 0, 0.5, 1, 0], index)[:4] + rng.normal(0, 0.02, 4))
        log = create_log(index, [1, 0.3 + 0.03 * index, 0.5 if index % 5 < 3 else 1, 1], length_factors=length_factors)
        logs.append(log if index < token_firm_count else log.replace_columns(input_tokens=-1, output_tokens=-1))
    costs = get_costs(build_from_logs(logs))
    assert costs == pytest.approx(LIST_COSTS, rel=0.05)


@pytest.mark.parametrize(
    ("paid_share", "answer_factor"),
    [
        (0.6, 1),
        (1, 0.4),
        pytest.param(0.8, 1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="within the noise")),
    ],
)
def test_input_tokens_tell_a_discount_of_all_sources_from_shorter_answers(paid_share, answer_factor):
    """Five of 12 firms have tried `b`, and no log has `output_tokens`."""
    length_factors = 3 * np.array([1, answer_factor, 1, 1])
    options = {"factors": [1, paid_share, 1, 1], "length_factors": length_factors, "row_count": 4000}
    logs = (create_log(seed, models=NAMES if seed < 5 else ("a", "c", "d"), **options) for seed in range(12))
    table = build_from_logs(log.replace_columns(output_tokens=-1) for log in logs)
    expected_costs = (3000 * LIST_PRICES[:, 0] + 500 * length_factors * LIST_PRICES[:, 2]) / 1e6
    assert get_costs(table) == pytest.approx(expected_costs, rel=0.1)
    assert table.header.provisional_models == ("b",) * (paid_share < 1)


def test_discount_of_token_logs_on_all_models_moves_no_cost_beside_dollar_logs():
    """Four of 12 firms log tokens, and three of those pay 60%. They are most of the sources of `a` alone."""
    token_logs = [create_log(seed, 0.6) for seed in range(3)] + [create_log(3, models=NAMES[:2])]
    dollar_logs = [create_log(seed, models=NAMES[:2] if seed < 13 else NAMES[1:]) for seed in range(10, 18)]
    logs = token_logs + [log.replace_columns(input_tokens=-1, output_tokens=-1) for log in dollar_logs]
    dollars = stack_summaries(summarize_logs(logs), POOL, {}, TaskPool(1)).cell_dollars
    assert dollars[dollars > 0].mean() == pytest.approx(LIST_COSTS[0], rel=0.06)
    table = build_from_logs(logs)
    assert table.data.arrays.has_token_costs.tolist() == [1, 0, 0, 0]
    assert get_costs(table) == pytest.approx(LIST_COSTS, rel=0.06)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="taken for a discount of the token logs")
def test_dollar_costs_follow_the_bills_if_the_list_prices_were_outdated_before_the_first_logs():
    """All firms pay 60% for three of the four models. Four of 12 log tokens, too few for any model's token costs."""
    factors = [0.6, 0.6, 0.6, 1]
    logs = [create_log(seed, factors, models=np.roll(NAMES, seed)[:3].tolist()) for seed in (*range(4), *range(10, 18))]
    table = build_from_logs(logs[:4] + [log.replace_columns(input_tokens=-1, output_tokens=-1) for log in logs[4:]])
    assert get_costs(table) == pytest.approx(LIST_COSTS * factors, rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="taken for a discount of all sources")
def test_unstated_cache_does_not_raise_a_model_with_short_answers_above_its_list_cost():
    """Five of 12 firms have tried `b`, whose prompts cost half. No log has `output_tokens` or `cached_tokens`."""
    length_factors, logs = np.array([4, 2, 4, 4]), []
    for seed in range(12):
        models = NAMES if seed < 5 else ("a", "c", "d")
        log = create_log(seed, models=models, length_factors=length_factors, row_count=4000)
        savings = (log.model == "b") * log.input_tokens * LIST_PRICES[1, 0] / 2e6
        logs.append(log.replace_columns(cost=log.cost - savings, output_tokens=-1, cached_tokens=-1))
    list_costs = (3000 * LIST_PRICES[:, 0] + 500 * length_factors * LIST_PRICES[:, 2]) / 1e6
    assert get_costs(build_from_logs(logs))[1] < 1.1 * list_costs[1]


def test_two_firms_with_tokens_do_not_displace_the_dollars_of_the_others():
    logs = [create_log(seed).replace_columns(output_tokens=-1) for seed in range(8)]
    table = build_from_logs([*logs, *(create_log(seed, length_factors=0.05) for seed in (8, 9))])
    assert get_costs(table) == pytest.approx(LIST_COSTS, rel=0.05)


def test_decision_prices_a_request_as_a_call_is_priced(table):
    answer_tokens = 1e6 * get_costs(table, 1, 0) / LIST_PRICES[:, 2] - 0.25
    assert answer_tokens == pytest.approx([500] * 4, rel=0.04)
    for cached_tokens in (0, 30_000, 40_000):
        usages = (TokenUsage(40_000, cached_tokens, count) for count in answer_tokens)
        costs = [
            compute_call_cost(usage, Prices(*prices)).amount for usage, prices in zip(usages, LIST_PRICES, strict=True)
        ]
        assert get_costs(table, 40_000, cached_tokens) == pytest.approx(costs, rel=1e-5)
    assert get_costs(table, 40_000, 50_000).tolist() == get_costs(table, 40_000, 40_000).tolist()
    assert get_costs(table, 40_000) == pytest.approx(get_costs(table, 40_000, 20_000), rel=0.05)


@pytest.mark.parametrize("has_cached_column", [True, False])
@pytest.mark.parametrize("hit_rate", [0, 0.8])
def test_blend_takes_the_firms_prices_and_cache_use_from_its_bills(table, hit_rate, has_cached_column):
    factors = np.array([0.4, 1, 0.7, 1])
    log = create_log(10, factors, hit_rate, NAMES[:3], row_count=6000)
    log = log if has_cached_column else log.replace_columns(cached_tokens=-1)
    own_prices = [ModelSpec("a", input_price=0.4, output_price=1.6)]
    for blended in (blend_log(table, log), blend_log(table, log, prices=own_prices)):
        for input_tokens, cached_tokens in ((10, None), (50_000, None), (50_000, 0)):
            cached = hit_rate * input_tokens if cached_tokens is None else cached_tokens
            costs = factors * Prices(*LIST_PRICES.T).compute_base_cost(input_tokens, cached, 500)
            tolerance = 0.05 if has_cached_column or not hit_rate else 0.15
            assert get_costs(blended, input_tokens, cached_tokens) == pytest.approx(costs, rel=tolerance)


def test_blend_has_the_cached_share_of_each_topic(table):
    log = create_log(10, hit_rate=0.9, row_count=6000)
    log = log.replace_columns(cached_tokens=log.cached_tokens * (log.client == "client-0"), cost=0)
    blended = blend_log(table, log)
    for client, share in (("client-0", 0.9), ("client-1", 0)):
        query = log.embedding[log.client == client][0]
        cost, expected = (
            blended.estimate_models(query, 10**5, count)["a"].cost for count in (None, int(share * 10**5))
        )
        assert cost == pytest.approx(expected, abs=0.005)


@pytest.mark.parametrize(("new_row_count", "factor", "expected"), [(12, 3, 3), (12, 0.5, 0.5), (1, 10, 1)])
def test_blend_follows_the_latest_bills_but_no_single_fee(table, new_row_count, factor, expected):
    rows = create_log(10) + create_log(11, factor, models=["a"], row_count=new_row_count)
    blended = blend_log(table, rows.replace_columns(timestamp=np.arange(len(rows)) + 1))
    assert get_costs(blended) == pytest.approx(LIST_COSTS * [expected, 1, 1, 1], rel=0.05)


def test_two_fees_among_the_latest_three_bills_are_no_new_price(table):
    rows = create_log(10) + create_log(11, 10, models=["a"], row_count=2)
    blended = blend_log(table, rows.replace_columns(timestamp=np.arange(len(rows)) + 1))
    assert get_costs(blended) == pytest.approx(LIST_COSTS, rel=0.1)


@pytest.mark.parametrize("factor", [3, 0.3])
def test_blend_does_not_undo_other_list_prices_in_the_pool_of_build_table(factor):
    logs = [create_log(seed) for seed in range(4)]
    summaries = [replace(summarize_rows(log, models=POOL), firm_id=f"firm-{index}") for index, log in enumerate(logs)]
    pool = [ModelSpec("a", input_price=factor, output_price=4 * factor), *POOL[1:]]
    table = build_table(summaries, pool, previous=build_table(summaries, POOL))
    expected_costs = LIST_COSTS * [factor, 1, 1, 1]
    assert get_costs(blend_log(table, logs[0])) == pytest.approx(expected_costs, rel=0.05)
    assert get_costs(build_table(summaries, pool, previous=table)) == pytest.approx(expected_costs, rel=0.05)
    # A firm that pays half has its discount again with the first bills at the new price.
    old_rows, new_rows = create_log(10, 0.5), create_log(11, factor / 2, models=["a"], row_count=50)
    routed_rows = new_rows.replace_columns(table_version=table.version)
    for log in (old_rows + new_rows, old_rows + routed_rows, routed_rows):
        blended = blend_log(table, log.replace_columns(timestamp=np.arange(len(log)) + 1))
        assert get_costs(blended)[0] == pytest.approx(expected_costs[0] / 2, rel=0.05)


def test_input_tokens_of_one_firm_in_another_unit_do_not_set_the_typical_length():
    logs = [create_log(seed) for seed in range(5)]
    logs[0] = logs[0].replace_columns(input_tokens=logs[0].input_tokens * 1000)
    assert get_costs(build_from_logs(logs), None) == pytest.approx(LIST_COSTS, rel=0.05)


def test_prices_may_be_numpy_scalars_and_a_field_of_another_type_is_refused(table):
    prices = [ModelSpec("a", input_price=np.float64(0.5), output_price=np.int64(2))]
    assert get_costs(blend_log(table, create_log(10), prices=prices))[0] == pytest.approx(LIST_COSTS[0] / 2, rel=0.05)
    with pytest.raises(InvalidInputError, match="type=object"):
        create_blend(create_log(10), table, prices=[ModelSpec("a", input_price=object(), output_price=1)])


def test_prices_may_state_that_a_free_model_is_free():
    pool, log = [ModelSpec("a", input_price=0, output_price=0), *POOL[1:]], create_log(0, [0, 1, 1, 1])
    table = build_from_logs([log, create_log(1, [0, 1, 1, 1])], pool)
    assert get_costs(blend_log(table, log, prices=pool)) == pytest.approx(LIST_COSTS * [0, 1, 1, 1], rel=0.05)
    with pytest.raises(InvalidInputError, match="both list prices above 0"):
        create_blend(log, table, prices=POOL)


@pytest.mark.parametrize(
    ("stated_factors", "logged_factors"),
    [
        ([1] * 4, [1] * 4),
        ([0.5] * 4, [0.5] * 4),
        ([0.4, 1, 0.7, 0.5], [0.4, 1, 0.7, 0.5]),
        ([0.4, 1, 0.7, 0.5], [1] * 4),
    ],
    ids=["list prices", "one discount", "several discounts", "logged at list prices"],
)
def test_true_prices_keep_the_typical_cost_of_a_log_without_token_counts(table, stated_factors, logged_factors):
    log, bills = (create_log(10, factors, length_factors=4) for factors in (logged_factors, stated_factors))
    prices = [
        ModelSpec(model.name, input_price=factor * model.input_price, output_price=factor * model.output_price)
        for model, factor in zip(POOL, stated_factors, strict=True)
    ]
    log = log.replace_columns(input_tokens=-1, cached_tokens=-1, output_tokens=-1)
    mean_bills = [bills.cost[bills.model == name].mean() for name in NAMES]
    assert get_costs(blend_log(table, log, prices=prices), None) == pytest.approx(mean_bills, rel=0.1)


def test_entered_price_keeps_the_firms_discount(table):
    pool = [msgspec.structs.replace(POOL[0], price_changes=(PriceChange(10**6, 3),)), *POOL[1:]]
    blend = create_blend(create_log(10, 0.5).replace_columns(timestamp=1), table)
    later_table = RoutingTable(derive_table_data(table.data, pool, version=2, parent_digest=""))
    assert get_costs(later_table.apply_blend(blend)) == pytest.approx(LIST_COSTS * [1.5, 0.5, 0.5, 0.5], rel=0.05)


@pytest.fixture(scope="module")
def initial_loop():
    return ClosedLoop(half_price_firm_count=4, has_output_tokens=True)


def get_loop_cost(table):
    return table.estimate_models(None, 1000)["first"].cost / ((1000 + 2 * OUTPUT_TOKENS) / 1e6)


@pytest.mark.parametrize("factor", [3, 0.25])
def test_unentered_price_applies_once_before_and_after_it_is_entered(initial_loop, factor):
    loop = copy.deepcopy(initial_loop)
    old_logs, loop.cost_factors[0] = list(loop.logs), factor
    loop.run_rounds(1)
    (change,) = loop.table.header.model_changes
    assert (change.model, change.metric, change.since_version) == ("first", "cost", 10)
    assert change.size == pytest.approx(factor - 1, rel=0.01)
    loop.run_rounds(1)
    assert get_loop_cost(loop.table) == pytest.approx(factor, rel=0.04)
    # A firm with a discount keeps it, whether or not it has been billed at the new price.
    later_rows = loop.logs[0][(loop.logs[0].table_version == 10) & (loop.logs[0].model == "first")]
    unrouted_log = loop.logs[0].replace_columns(table_version=-1, timestamp=1 + np.arange(len(loop.logs[0])))
    for log in (old_logs[0], old_logs[0] + later_rows[:1], loop.logs[0], unrouted_log):
        assert get_loop_cost(blend_log(loop.table, log)) == pytest.approx(factor / 2, rel=0.08)
    own_prices = [ModelSpec("first", input_price=factor / 2, output_price=factor)]
    assert get_loop_cost(blend_log(loop.table, loop.logs[0], prices=own_prices)) == pytest.approx(factor / 2, rel=0.08)

    loop.pool[0] = msgspec.structs.replace(loop.pool[0], price_changes=(PriceChange(10, factor),))
    entered = RoutingTable(derive_table_data(loop.table.data, loop.pool, version=35, parent_digest=""))
    assert get_loop_cost(entered) == pytest.approx(factor, rel=0.04)
    loop.run_rounds(1)
    assert get_loop_cost(loop.table) == pytest.approx(factor, rel=0.04) and loop.list_changes() == []


@pytest.mark.parametrize(("firms", "factor"), [(range(9), 0.5), (range(2), 10), (range(10, 12), 0.1)])
def test_new_discount_of_most_firms_or_false_bills_of_two_change_no_shared_cost(initial_loop, firms, factor):
    loop = copy.deepcopy(initial_loop)
    loop.route_period(2400)
    for firm in firms:
        log = loop.logs[firm]
        loop.logs[firm] = log.replace_columns(cost=log.cost * np.where(log.table_version > 0, factor, 1))
    loop.publish_table()
    assert get_loop_cost(loop.table) == pytest.approx(1, rel=0.04) and loop.list_changes() == []


def test_discounted_firms_that_alone_use_a_model_do_not_lower_its_price(initial_loop):
    loop = copy.deepcopy(initial_loop)
    loop.route_period()
    loop.logs[4:] = [log[(log.table_version < 0) | (log.model != "first")] for log in loop.logs[4:]]
    loop.publish_table()
    assert get_loop_cost(loop.table) == pytest.approx(1, rel=0.04)


@pytest.mark.parametrize("factor", [0.001, 10, 100])
def test_costs_in_another_unit_are_flagged(initial_loop, factor):
    loop = copy.deepcopy(initial_loop)
    loop.cost_factors[1] = 15
    loop.route_period()
    log = loop.logs[5]
    loop.logs[5] = log.replace_columns(
        cost=log.cost * np.where((log.table_version > 0) & (log.model == "first"), factor, 1)
    )
    reason = f"latest costs of first are about {factor} times their tokens' price (discount or wrong unit?)"
    assert loop.publish_table() == {"firm-5": reason}


def test_bills_from_just_before_a_retirement_count_when_the_model_returns(initial_loop):
    loop = copy.deepcopy(initial_loop)
    loop.cost_factors[0] = 3
    loop.route_period()
    first_model = loop.pool.pop(0)
    loop.publish_table()
    loop.pool.append(first_model)
    loop.publish_table()
    assert get_loop_cost(loop.table) == pytest.approx(3, rel=0.05)


def test_retired_model_returns_with_its_billed_price_unless_one_was_entered(initial_loop):
    loop = copy.deepcopy(initial_loop)
    loop.cost_factors[0] = 3
    loop.run_rounds(1)
    first_model = loop.pool.pop(0)
    loop.publish_table()
    for model in (first_model, msgspec.structs.replace(first_model, price_changes=(PriceChange(1, 3),))):
        returned = derive_table_data(loop.table.data, [model, *loop.pool], version=99, parent_digest="")
        assert get_loop_cost(RoutingTable(returned)) == pytest.approx(3, rel=0.05)


def test_first_token_sums_replace_a_cut_that_a_sequential_table_has_learned_from_dollars():
    loop = ClosedLoop()
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.cost_factors[0] = 0.2
    loop.run_rounds(2)
    loop.has_output_tokens = True
    for _ in range(2):
        loop.run_rounds(1)
        assert get_loop_cost(loop.table) == pytest.approx(0.2, rel=0.05)


def test_cells_that_span_a_cut_do_not_hold_it_back(initial_loop):
    """Three firms have one row in four at the old price, as in the cells of a firm with few grades."""
    loop = copy.deepcopy(initial_loop)
    loop.cost_factors[0] = 0.25
    loop.route_period()
    for firm in (9, 10, 11):
        log = loop.logs[firm]
        is_late = (log.table_version > 0) & (log.model == "first") & (np.arange(len(log)) % 4 == 0)
        loop.logs[firm] = log.replace_columns(cost=log.cost * np.where(is_late, 4, 1))
    loop.publish_table()
    assert get_loop_cost(loop.table) == pytest.approx(0.25, rel=0.04)

"""With enough rows, each firm's expected cost of each model, tried or not, is within 15% of its true bill."""

import copy
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
import pytest

from fedrouter import ModelSpec, RoutingTable, build_table, create_blend
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.logs import open_log
from fedrouter.formats.federation import PriceChange
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.bills import Bills, detect_billed_changes
from fedrouter.policy.derivation import derive_table_data
from fedrouter.router.state import table_loader
from tests.support.billed_federation import PRICE_HISTORIES, BilledFederation
from tests.support.client_logs import create_rows, summarize_rows
from tests.support.closed_loop import ClosedLoop
from tests.unit.policy import test_tasks
from tests.unit.policy.test_token_costs import (
    LIST_COSTS,
    LIST_PRICES,
    NAMES,
    POOL,
    blend_log,
    build_from_logs,
    create_log,
    get_costs,
    get_loop_cost,
)

TOLERANCE = 0.15
_STRADDLING_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a period holds both prices")


def check_costs(federation, **request):
    for index, firm in enumerate(federation.firms):
        if not request or firm.columns != "dollars":
            assert federation.measure_ratios(index, **request) == pytest.approx(1, abs=TOLERANCE), firm


def remove_tokens(log, selection=True):
    names = "input_tokens", "cached_tokens", "output_tokens"
    return log.replace_columns(**{name: np.where(selection, -1, getattr(log, name)) for name in names})


def scale_prices(factor):
    return [
        ModelSpec(model.name, input_price=factor * model.input_price, output_price=factor * model.output_price)
        for model in POOL
    ]


def enter_prices(table, *changes):
    pool = [msgspec.structs.replace(POOL[0], price_changes=changes), *POOL[1:]]
    return RoutingTable(derive_table_data(table.data, pool, version=table.version + 1, parent_digest=""))


@pytest.fixture(scope="module")
def table():
    return build_from_logs(create_log(seed) for seed in range(6))


@pytest.mark.parametrize(
    "columns", [("tokens",), ("dollars",), ("input tokens",), ("tokens", *["dollars"] * 11)], ids=lambda x: f"{x[:2]}"
)
def test_costs_are_true_for_each_kind_of_log(columns):
    check_costs(BilledFederation(101, columns).run_rounds((40, 0)))


def test_costs_are_true_if_few_firms_without_output_tokens_have_the_usual_lengths():
    check_costs(BilledFederation(301, ("input tokens",)).run_rounds())


@pytest.mark.parametrize("seed", [102, 103])
def test_costs_are_true_for_mixed_logs_with_and_without_the_prompts_length(seed):
    federation = BilledFederation(seed).run_rounds((40, 0))
    check_costs(federation)
    check_costs(federation, input_tokens=5000)


@pytest.mark.parametrize("price_factor", [3, 0.3])
@pytest.mark.parametrize("price_history", PRICE_HISTORIES[1:])
def test_costs_are_true_under_every_price_history(price_history, price_factor):
    check_costs(BilledFederation(104, price_history=price_history, price_factor=price_factor).run_rounds())


@pytest.mark.parametrize(
    ("price_history", "price_factor"),
    [
        ("on time", 0.3),
        ("backdated", 3),
        ("wrong", 3),
        ("never", 3),
        pytest.param("early", 0.3, marks=_STRADDLING_MARK),
    ],
)
def test_costs_are_true_under_price_histories_without_any_tokens(price_history, price_factor):
    check_costs(BilledFederation(104, ("dollars",), price_history, price_factor).run_rounds())


def test_costs_are_true_with_and_without_tags():
    federation = BilledFederation(105, ("tokens", "tokens", "missing cells"), has_tags=True).run_rounds((40, 0))
    for request in ({}, {"task": 0}, {"task": 1}, {"task": 2}):
        check_costs(federation, **request)
    assert not federation.table.header.model_changes


def test_model_that_gets_only_the_cheapest_task_has_no_change_of_cost():
    factors, ledgers = np.array([4, 1, 0.2]), [Ledger() for _ in range(6)]
    logs, table = [test_tasks.create_log(firm, cost_factors=factors, row_count=3000) for firm in range(6)], None
    for _ in range(2):
        summaries = [test_tasks.summarize_rows(firm, logs[firm], ledgers[firm], table) for firm in range(6)]
        table = build_table(summaries, test_tasks.MODELS, table, tasks=test_tasks.TASKS)
        logs = [
            log + test_tasks.create_log(10 + firm, cost_factors=factors, table=table) for firm, log in enumerate(logs)
        ]
    assert not [change for change in table.header.model_changes if change.metric == "cost"]
    assert test_tasks.estimate_tasks(table, "cost") / factors[:, None] == pytest.approx(0.00055, rel=TOLERANCE)


@pytest.mark.parametrize("tasks_by_period", [[test_tasks.TASKS], [["draft"], ["review"]]], ids=["together", "in turn"])
def test_model_that_is_routed_long_and_short_tasks_keeps_its_cost(tasks_by_period):
    factors, ledgers, table = np.array([4, 1, 0.2]), [Ledger() for _ in range(4)], None
    create_tagged_log = partial(test_tasks.create_log, logits=np.tile([1.0, -1, -1], (3, 1)), cost_factors=factors)
    logs = [create_tagged_log(firm, row_count=2000) for firm in range(4)]
    for period, tasks in enumerate([None, *tasks_by_period]):
        if table:
            routed_logs = [create_tagged_log(10 * period + firm, table=table, row_count=3000) for firm in range(4)]
            logs = [log + rows[np.isin(rows.task, tasks)] for log, rows in zip(logs, routed_logs, strict=True)]
        summaries = [test_tasks.summarize_rows(firm, logs[firm], ledgers[firm], table) for firm in range(4)]
        table = build_table(summaries, test_tasks.MODELS, table, tasks=test_tasks.TASKS)
        assert test_tasks.estimate_tasks(table, "cost") / factors[:, None] == pytest.approx(0.00055, rel=TOLERANCE)


@pytest.fixture(scope="module")
def specialist_cost_ratios():
    """Return [round, task, model] and [round, model] without a tag. First logs have model c on short answers only."""
    factors, ledgers, tables = np.array([4, 1, 0.2]), [Ledger() for _ in range(6)], [None]
    logs = [test_tasks.create_log(100 + firm, cost_factors=factors, row_count=3000) for firm in range(6)]
    logs = [log[(log.model != "c") | (log.task == "review")] for log in logs]
    for _ in range(2):
        summaries = [test_tasks.summarize_rows(firm, logs[firm], ledgers[firm], tables[-1]) for firm in range(6)]
        tables.append(build_table(summaries, test_tasks.MODELS, tables[-1], tasks=test_tasks.TASKS))
        for firm in range(6):
            rows = test_tasks.create_log(110 + firm, cost_factors=factors, table=tables[-1], row_count=3000)
            logs[firm] += rows[rows.task != "draft"]
    tagged_costs = np.array([test_tasks.estimate_tasks(table, "cost") / factors[:, None] for table in tables[1:]])
    costs = np.array([[entry.cost for entry in table.estimate_models(None).values()] for table in tables[1:]])
    return tagged_costs / 0.00055, costs / (0.00055 * factors @ [0.5, 0.3, 0.2])


def test_model_that_was_tried_on_one_task_has_its_cost_there_and_moves_no_other_cost(specialist_cost_ratios):
    ratios = specialist_cost_ratios[0]
    assert ratios[0] == pytest.approx(1, abs=TOLERANCE)
    assert ratios[1, :, :2] == pytest.approx(1, abs=TOLERANCE) and ratios[1, 2, 2] == pytest.approx(1, abs=TOLERANCE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the terms without tags hold the length of that task")
def test_model_that_was_tried_on_one_task_has_the_cost_of_other_requests(specialist_cost_ratios):
    assert all(ratios == pytest.approx(1, abs=TOLERANCE) for ratios in specialist_cost_ratios)


@pytest.mark.parametrize("length_factor", [1 / 30, 30])
def test_dollars_of_long_or_short_requests_price_the_untried_models(table, length_factor):
    log = remove_tokens(create_log(10, length_factor, models=NAMES[:2]))
    assert get_costs(blend_log(table, log), None) == pytest.approx(length_factor * LIST_COSTS, rel=0.1)


@pytest.mark.parametrize("timestamp", [1, -1])
@pytest.mark.parametrize("factors", [[0.4, 1, 1, 1], [8] * 4])
def test_price_change_of_5_percent_moves_a_blends_cost_by_5_percent(table, factors, timestamp):
    log = remove_tokens(create_log(10, factors)).replace_columns(timestamp=timestamp)
    before, after = (
        get_costs(blend_log(entry, log), None) for entry in (table, enter_prices(table, PriceChange(9, 0.95)))
    )
    assert after[0] / before[0] == pytest.approx(0.95, abs=0.01 if timestamp > 0 else 0.06)
    assert after[1:] == pytest.approx(before[1:], rel=0.02)


@pytest.mark.parametrize("typed_factor", [0.2, 3])
@pytest.mark.parametrize("paid_share", [1, 1.08, 0.5])
def test_corrected_price_leaves_no_trace_in_a_blend(table, typed_factor, paid_share):
    log = create_log(10, paid_share).replace_columns(timestamp=1 + np.arange(1500))
    corrected = enter_prices(table, PriceChange(1460, typed_factor), PriceChange(1501, 1))
    assert get_costs(blend_log(corrected, log)) == pytest.approx(paid_share * LIST_COSTS, rel=0.05)


def test_cut_of_the_cached_price_is_no_surcharge_of_earlier_bills(table):
    log = create_log(10, hit_rate=0.9).replace_columns(timestamp=1)
    blended = blend_log(enter_prices(table, PriceChange(9, 1, 1, 4, 0.01)), log)
    assert [get_costs(blended, 10**5, count)[0] for count in (0, 10**5)] == pytest.approx([0.102, 0.003], rel=0.05)


@pytest.mark.parametrize("has_bills", [True, False])
def test_empty_cached_tokens_beside_stated_hits_are_misses(table, has_bills):
    log = create_log(10, hit_rate=0.1, row_count=6000)
    log = log.replace_columns(
        cached_tokens=np.where(log.cached_tokens, log.cached_tokens, -1), cost=log.cost * has_bills
    )
    assert get_costs(blend_log(table, log), 50_000) == pytest.approx(LIST_PRICES @ [0.045, 0.005, 5e-4], rel=0.05)


@pytest.mark.parametrize(("row_count", "has_bills"), [(1, False), (1, True), (30, True)])
def test_rows_with_false_token_counts_change_no_cost(table, row_count, has_bills):
    log = create_log(10)
    log = log.replace_columns(
        input_tokens=np.where(np.arange(1500) < row_count, 10**9, log.input_tokens), cost=log.cost * has_bills
    )
    assert get_costs(blend_log(table, log), None) == pytest.approx(LIST_COSTS, rel=0.05)


@pytest.mark.parametrize("noise", [0, 0.01, 0.3])
@pytest.mark.parametrize("answer_factor", [0.1, 0.4, 1, 3])
def test_short_prompts_with_other_answers_keep_the_input_price(table, answer_factor, noise):
    """The latest rows have `input_tokens`, and nearly equal costs."""
    rows, rng = create_rows(60, 11, range(2), NAMES, 32), np.random.default_rng(0)
    costs = LIST_PRICES[np.searchsorted(NAMES, rows.model)] @ [55, 0, 500 * answer_factor] / 1e6
    rows = rows.replace_columns(cost=costs * rng.lognormal(0, noise, 60), input_tokens=55)
    assert get_costs(blend_log(table, remove_tokens(create_log(10)) + rows), 10**6) == pytest.approx(
        LIST_PRICES[:, 0], rel=0.05
    )


@pytest.mark.parametrize(("paid_share", "cost_factor"), [(1, 0.5), (None, 1)])
def test_dollars_at_list_prices_count_as_bills_unless_paid_shares_are_stated(table, tmp_path, paid_share, cost_factor):
    """Without `paid_shares`, the log equals that of bills at the stated prices, for requests of twice the length."""
    path = remove_tokens(create_log(10)).write_parquet(tmp_path / "log.parquet")
    lines = [f"{name} = {paid_share}" for name in NAMES if paid_share]
    (tmp_path / "log.toml").write_text("\n".join(["[paid_shares]", *lines]))
    blend = create_blend(open_log(path, tmp_path / "log.toml"), table, prices=scale_prices(0.5))
    assert get_costs(table.apply_blend(blend), None) == pytest.approx(cost_factor * LIST_COSTS, rel=0.1)


@pytest.mark.parametrize("has_tokens", [True, False])
def test_bills_that_are_rounded_to_cents_are_no_surcharge(table, has_tokens):
    log = remove_tokens(create_log(10), not has_tokens)
    log = log.replace_columns(cost=log.cost.round(2))
    assert get_costs(blend_log(table, log[log.cost > 0]), None) == pytest.approx(LIST_COSTS, rel=0.1)


def test_surcharge_on_a_few_long_prompts_enters_the_mean_cost(table):
    log = create_log(10, row_count=6000)
    is_long = np.arange(6000) % 20 == 0
    log = log.replace_columns(input_tokens=np.where(is_long, 60_000, log.input_tokens))
    tokens, prices = (
        [log.input_tokens, log.cached_tokens, log.output_tokens],
        LIST_PRICES[np.searchsorted(NAMES, log.model)],
    )
    log = log.replace_columns(cost=(prices.T * tokens).sum(axis=0) * (1 + is_long) / 1e6)
    mean_bills = [log.cost[log.model == name].mean() for name in NAMES]
    assert get_costs(blend_log(table, log), None) == pytest.approx(mean_bills, rel=0.1)


def test_long_prompts_do_not_underprice_an_untried_model_with_long_answers():
    """Without `input_tokens`, the dollars equal those of prompts and answers that are both 6.4 times as long."""
    table = build_from_logs(create_log(seed, length_factors=[1, 1, 1, 4]) for seed in range(6))
    log = create_log(10, models=NAMES[:3])
    extra_costs = 9 * log.input_tokens * LIST_PRICES[np.searchsorted(NAMES, log.model), 0] / 1e6
    log = log.replace_columns(cost=log.cost + extra_costs, input_tokens=10 * log.input_tokens, output_tokens=-1)
    true_cost, scaled_cost = LIST_PRICES[3] @ [0.03, 0, 0.002], 6.4 * LIST_PRICES[3] @ [0.003, 0, 0.002]
    costs = get_costs(blend_log(table, remove_tokens(log)), None)
    assert costs[:3] == pytest.approx(6.4 * LIST_COSTS[:3], rel=TOLERANCE)
    assert true_cost <= costs[3] <= (1 + TOLERANCE) * scaled_cost
    assert get_costs(blend_log(table, log), None)[3] == pytest.approx(true_cost, rel=TOLERANCE)


def test_dollar_sums_price_the_topics_that_no_token_sum_has():
    logs = [create_log(seed) for seed in range(5)]
    long_rows = [create_rows(600, 20 + seed, [2], NAMES, 32) for seed in range(6)]
    for seed, rows in enumerate(long_rows):
        costs = 4 * LIST_COSTS[np.searchsorted(NAMES, rows.model)] * np.random.default_rng(seed).gamma(4, 0.25, 600)
        logs.append(remove_tokens(create_log(10 + seed)) + rows.replace_columns(cost=costs))
    table = build_from_logs(logs)
    for rows, factor in ((logs[0], 1), (long_rows[0], 4)):
        costs = [[entry.cost for entry in table.estimate_models(query).values()] for query in rows.embedding[:50]]
        assert np.mean(costs, axis=0) == pytest.approx(factor * LIST_COSTS, rel=TOLERANCE)


@pytest.mark.parametrize("price_factor", [3, 0.3])
def test_unentered_price_of_most_rows_of_dollar_logs_moves_no_other_cost(price_factor):
    factors, ledgers, table = np.array([1, 1, 1, price_factor]), [Ledger() for _ in range(12)], None
    logs = [create_log(firm, row_count=600) for firm in range(12)]
    for version in (1, 2):
        summaries = [
            replace(summarize_rows(remove_tokens(log, firm >= 5), ledgers[firm], POOL, table), firm_id=f"firm-{firm}")
            for firm, log in enumerate(logs)
        ]
        result = build_table_data(summaries, POOL, table and table.data, version=version)
        table = RoutingTable(result.data)
        for firm in range(12):
            logs[firm] += create_log(20 + firm, factors, models=NAMES[3:]).replace_columns(table_version=version)
    assert get_costs(table) == pytest.approx(factors * LIST_COSTS, rel=0.1) and not result.flagged_firms
    assert get_costs(table, None) == pytest.approx(factors * LIST_COSTS, rel=0.1)


@pytest.mark.parametrize(("cost_factor", "flagged_firms"), [(30, []), (100, ["firm-0"])])
def test_firm_that_logs_cents_beside_token_logs_is_flagged(cost_factor, flagged_firms):
    logs = [remove_tokens(create_log(0, cost_factor)), *map(create_log, range(1, 7))]
    summaries = [replace(summarize_rows(log, models=POOL), firm_id=f"firm-{index}") for index, log in enumerate(logs)]
    result = build_table_data(summaries, POOL, None, version=1)
    assert list(result.flagged_firms) == flagged_firms
    assert get_costs(RoutingTable(result.data)) == pytest.approx(LIST_COSTS, rel=0.05)


@pytest.mark.parametrize(
    "firm_count",
    [6, pytest.param(30, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="one firm may be false"))],
)
def test_one_usual_token_log_shows_the_prompts_share_of_the_dollar_logs(firm_count):
    logs = [remove_tokens(create_log(seed, length_factors=10, row_count=400), seed > 0) for seed in range(firm_count)]
    assert get_costs(build_from_logs(logs)) == pytest.approx(LIST_PRICES @ [3e-3, 0, 5e-3], rel=0.1)


def test_one_firm_with_tokens_and_long_prompts_changes_no_shared_cost():
    logs, log = [remove_tokens(create_log(seed)) for seed in range(8)], create_log(8)
    extra_costs = 11 * log.input_tokens * LIST_PRICES[np.searchsorted(NAMES, log.model), 0] / 1e6
    log = log.replace_columns(input_tokens=12 * log.input_tokens, cost=log.cost + extra_costs)
    before, after = build_from_logs(logs), build_from_logs([*logs, log])
    for input_tokens in (None, 3000):
        assert get_costs(after, input_tokens) == pytest.approx(get_costs(before, input_tokens), rel=0.05)


@pytest.mark.parametrize(("length_factor", "odd_firm_count"), [(0.03, 1), (6, 3), (30, 1)])
def test_firms_with_other_answer_lengths_cause_no_flag_and_set_no_cost(length_factor, odd_firm_count):
    logs = [create_log(seed, length_factors=length_factor if seed < odd_firm_count else 1) for seed in range(9)]
    summaries = [replace(summarize_rows(log, models=POOL), firm_id=f"firm-{index}") for index, log in enumerate(logs)]
    result = build_table_data(summaries, POOL, None, version=1)
    assert result.flagged_firms == {}
    assert get_costs(RoutingTable(result.data)) == pytest.approx(LIST_COSTS, rel=0.05)


@pytest.mark.parametrize(("old_row_count", "expected_factor"), [(1000, 1), (1500, 3)])
def test_first_logs_show_a_price_only_if_all_their_bills_do(old_row_count, expected_factor):
    logs = [create_log(seed) for seed in range(5)]
    is_old = np.arange(1500) < old_row_count
    table = build_from_logs(
        log.replace_columns(cost=log.cost * (1 + 2 * (is_old & (log.model == "a")))) for log in logs
    )
    assert get_costs(table) == pytest.approx(LIST_COSTS * [expected_factor, 1, 1, 1], rel=0.05)


@pytest.fixture(scope="module")
def initial_loop():
    return ClosedLoop(has_output_tokens=True)


@pytest.mark.parametrize("factor", [3, 1, 0.3])
def test_feedback_without_tokens_shows_a_price_that_nobody_enters(initial_loop, factor):
    loop = copy.deepcopy(initial_loop)
    loop.cost_factors[0] = factor
    loop.route_period()
    loop.logs = [remove_tokens(log, log.table_version > 0) for log in loop.logs]
    loop.publish_table()
    assert get_loop_cost(loop.table) == pytest.approx(factor, rel=TOLERANCE)
    assert loop.list_changes() == [("first", "cost")] * (factor != 1)


@pytest.mark.parametrize(
    ("discounted_count", "are_others_active", "expected_sizes"), [(8, True, []), (11, True, [-0.7]), (8, False, [-0.7])]
)
def test_lower_bills_are_a_cut_only_for_most_of_the_active_firms_that_paid_more(
    discounted_count, are_others_active, expected_sizes
):
    """All 20 firms paid in full in their first logs. Only those with the lower bills have used the model since."""
    rows = [(0, firm, 0, 1.0) for firm in range(20)] + [(0, firm, 10, 0.3) for firm in range(discounted_count)]
    rows += [(1, firm, 10, 1.0) for firm in range(20 * are_others_active)]
    columns = list(map(np.array, zip(*sorted(rows), strict=True)))
    changes = detect_billed_changes(Bills(*columns, np.zeros(len(rows), bool)), POOL, (), 40, 20)
    assert [change.size for change in changes] == pytest.approx(expected_sizes)


def test_lower_bills_of_the_few_firms_that_routed_to_a_model_at_its_full_price_are_a_cut():
    rows = [(model, firm, period, 1.0) for firm in range(20) for model, period in ((0, 0), (1, 20))]
    rows += [(0, firm, *bill) for firm in range(8) for bill in ((10, 1.0), (20, 0.3))]
    columns = list(map(np.array, zip(*sorted(rows), strict=True)))
    (change,) = detect_billed_changes(Bills(*columns, np.zeros(len(rows), bool)), POOL, (), 20, 30)
    assert change.size == pytest.approx(-0.7)


@pytest.mark.parametrize(("batch_size", "last_count", "expected_factor"), [(8, 8, 0.95), (40, 40, 0.95), (8, 200, 0.5)])
def test_batch_rows_at_the_end_of_a_log_are_a_price_only_if_they_last(table, batch_size, last_count, expected_factor):
    log, indices = create_log(10, models=["a"]), np.arange(1500)
    is_batch = (indices % (10 * batch_size) < batch_size) | (indices >= 1500 - last_count)
    log = log.replace_columns(cost=log.cost * np.where(is_batch, 0.5, 1), timestamp=1 + indices)
    assert get_costs(blend_log(table, log))[0] == pytest.approx(expected_factor * LIST_COSTS[0], rel=0.06)


def test_batch_rows_in_first_logs_do_not_hide_a_price():
    logs, factors = [create_log(seed, [3, 1, 1, 1]) for seed in range(5)], np.where(np.arange(1500) % 10, 1, 0.5)
    table = build_from_logs(log.replace_columns(cost=log.cost * factors) for log in logs)
    assert get_costs(table)[0] == pytest.approx(3 * LIST_COSTS[0], rel=0.1)


@pytest.mark.parametrize("prompt_factor", [0.2, 3, 8])
def test_other_prompts_in_later_dollars_are_no_change_of_price(prompt_factor):
    ledgers, table = [Ledger() for _ in range(6)], None
    logs = [create_log(seed).replace_columns(timestamp=1) for seed in range(6)]
    for _ in range(2):
        summaries = [
            replace(summarize_rows(logs[firm], ledgers[firm], POOL, table), firm_id=f"f{firm}") for firm in range(6)
        ]
        table, last_log = build_table(summaries, POOL, table), logs[0]
        for firm in range(6):
            rows = create_log(10 + firm).replace_columns(timestamp=2)
            prompt_costs = rows.input_tokens * LIST_PRICES[np.searchsorted(NAMES, rows.model), 0] / 1e6
            logs[firm] += remove_tokens(rows.replace_columns(cost=rows.cost + (prompt_factor - 1) * prompt_costs))
    assert not table.header.model_changes
    tokens = int(3000 * prompt_factor)
    for input_tokens in (tokens, None):
        costs = get_costs(blend_log(table, last_log), input_tokens)
        assert costs == pytest.approx(LIST_PRICES @ [tokens, 0, 500] / 1e6, rel=TOLERANCE)


def test_long_answers_of_one_model_in_topics_without_tokens_are_no_surcharge():
    logs, queries = [create_log(seed) for seed in range(5)], create_rows(50, 99, [2, 3], NAMES, 32).embedding
    for seed in range(5):
        rows = create_rows(1500, 20 + seed, [2, 3], NAMES, 32)
        costs = (LIST_COSTS * [1, 1, 1, 3])[np.searchsorted(NAMES, rows.model)]
        logs.append(rows.replace_columns(cost=costs * np.random.default_rng(seed).gamma(4, 0.25, 1500)))
    table = build_from_logs(logs)
    for embeddings, factor in ((queries, 3), (logs[0].embedding[:50], 1)):
        costs = [[entry.cost for entry in table.estimate_models(query).values()] for query in embeddings]
        assert np.mean(costs, axis=0) == pytest.approx(LIST_COSTS * [1, 1, 1, factor], rel=TOLERANCE)


def test_lasting_discount_is_a_price_after_two_batch_jobs(table):
    log, indices = create_log(10, models=["a"]), np.arange(1500)
    is_discounted = np.isin(indices // 125, [1, 4]) | (indices >= 1200)
    log = log.replace_columns(cost=log.cost * np.where(is_discounted, 0.5, 1), timestamp=1 + indices)
    assert get_costs(blend_log(table, log))[0] == pytest.approx(0.5 * LIST_COSTS[0], rel=TOLERANCE)


@pytest.mark.parametrize(
    ("earlier_share", "later_share", "prompt_factor"), [(1, 0.6, 1), (1, 0.6, 3), (0.6, 1, 1), (0.6, 0.6, 0.2)]
)
def test_stated_prices_explain_a_step_in_later_dollars(table, earlier_share, later_share, prompt_factor):
    rows = create_log(11).replace_columns(timestamp=2)
    prompt_costs = rows.input_tokens * LIST_PRICES[np.searchsorted(NAMES, rows.model), 0] / 1e6
    rows = remove_tokens(rows.replace_columns(cost=later_share * (rows.cost + (prompt_factor - 1) * prompt_costs)))
    log = create_log(10, earlier_share).replace_columns(timestamp=1) + rows
    blended = blend_log(table, log, prices=scale_prices(later_share))
    for input_tokens in (20_000, None):
        expected_costs = later_share * LIST_PRICES @ [input_tokens or 3000 * prompt_factor, 0, 500] / 1e6
        assert get_costs(blended, input_tokens) == pytest.approx(expected_costs, rel=0.06)


def test_unstated_step_in_later_dollars_underprices_neither_a_discount_nor_shorter_requests(table):
    """A discount of 40% and requests that are 40% shorter give this same log."""
    later_rows = create_log(11).replace_columns(timestamp=2)
    later_rows = remove_tokens(later_rows.replace_columns(cost=0.6 * later_rows.cost))
    blended = blend_log(table, create_log(10).replace_columns(timestamp=1) + later_rows)
    assert get_costs(blended, None) == pytest.approx(0.6 * LIST_COSTS, rel=0.06)
    for bills in (0.6 * LIST_PRICES @ [20_000, 0, 500], LIST_PRICES @ [20_000, 0, 300]):
        assert (get_costs(blended, 20_000) > bills / 1e6).all()


def create_log_with_longer_prompts(has_later_tokens):
    """After dollars of all models, the prompts double, and the firm uses only `a` and `b`."""
    rows = create_log(11, models=NAMES[:2], row_count=3000)
    prompt_costs = rows.input_tokens * LIST_PRICES[np.searchsorted(NAMES, rows.model), 0] / 1e6
    rows = rows.replace_columns(input_tokens=2 * rows.input_tokens, cost=rows.cost + prompt_costs, timestamp=2)
    return remove_tokens(create_log(10).replace_columns(timestamp=1)) + remove_tokens(rows, not has_later_tokens)


@pytest.mark.parametrize(
    "has_later_tokens",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="taken for prices"))],
)
def test_longer_prompts_raise_the_costs_of_models_that_the_firm_no_longer_uses(table, has_later_tokens):
    blended = blend_log(table, create_log_with_longer_prompts(has_later_tokens))
    assert get_costs(blended, None) == pytest.approx(LIST_PRICES @ [6000, 0, 500] / 1e6, rel=TOLERANCE)


@pytest.mark.parametrize(("audit_format_version", "expected_share"), [(6, 0.63), (7, 0.63), (8, 1)])
def test_replay_prices_shorter_earlier_prompts_by_the_rules_of_its_audit_log(
    table, tmp_path, audit_format_version, expected_share
):
    blend = create_blend(create_log_with_longer_prompts(True), table)
    (path := table_loader._get_blend_path(tmp_path, blend.digest)).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(blend.to_bytes())
    replayed = table_loader._restore_table(tmp_path, table.data, blend.digest, audit_format_version)
    assert get_costs(replayed, 6000)[3] == pytest.approx(
        expected_share * LIST_PRICES[3] @ [6000, 0, 500] / 1e6, rel=0.06
    )


def test_later_discount_on_the_models_in_use_does_not_lower_the_costs_of_the_others(table):
    later_rows = create_log(11, 0.6, models=NAMES[:2]).replace_columns(timestamp=2)
    blended = blend_log(table, remove_tokens(create_log(10).replace_columns(timestamp=1)) + later_rows)
    assert get_costs(blended) == pytest.approx(LIST_COSTS * [0.6, 0.6, 1, 1], rel=TOLERANCE)


def test_ended_discount_on_the_models_in_use_does_not_raise_the_costs_of_the_others(table):
    earlier_rows = remove_tokens(create_log(10, [0.7, 0.7, 1, 1]).replace_columns(timestamp=1))
    blended = blend_log(table, earlier_rows + create_log(11, models=NAMES[:2]).replace_columns(timestamp=2))
    assert get_costs(blended) == pytest.approx(LIST_COSTS, rel=TOLERANCE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="taken for shorter earlier prompts")
def test_ended_discount_on_the_models_in_use_keeps_the_discount_on_the_others(table):
    earlier_rows = remove_tokens(create_log(10, 0.7).replace_columns(timestamp=1))
    blended = blend_log(table, earlier_rows + create_log(11, models=NAMES[:2]).replace_columns(timestamp=2))
    assert get_costs(blended) == pytest.approx(LIST_COSTS * [1, 1, 0.7, 0.7], rel=TOLERANCE)


@pytest.mark.parametrize("stated_share", [None, 0.5])
def test_discount_that_is_no_longer_than_earlier_batch_jobs_applies_only_if_stated(table, stated_share):
    log, indices = create_log(10, models=["a"]), np.arange(1500)
    log = log.replace_columns(
        cost=log.cost * np.where(np.isin(indices // 125, [1, 4, 11]), 0.5, 1), timestamp=1 + indices
    )
    cost = get_costs(blend_log(table, log, prices=scale_prices(stated_share)[:1] if stated_share else ()))[0]
    assert cost == pytest.approx(0.5 * LIST_COSTS[0] if stated_share else log.cost.mean(), rel=TOLERANCE)

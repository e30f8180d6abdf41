"""The costs of the tables that price changes and rounds publish."""

import msgspec
import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.coordinator.backup import back_up_coordinator, restore_coordinator
from fedrouter.coordinator.store import builds, price_review, recovery, rounds, tables
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.migrations.table_views import convert_to_version_2
from fedrouter.formats.table import ModelChange
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.derivation import scale_costs
from tests.support.client_logs import create_rows, summarize_rows
from tests.support.samples import change_table, create_table_data

INPUT_TOKENS, OUTPUT_TOKENS, HOUR_MS = 1000, 500, 3_600_000


def set_prices(driver, name, prices, since_ms=None):
    request = api.NewPrice(name, None, since_ms, *prices)
    driver.run(tables.set_price, request)
    driver.now_ms += HOUR_MS


def compute_cost(prices, input_tokens=INPUT_TOKENS):
    return (input_tokens * prices[0] + OUTPUT_TOKENS * prices[1]) / 1e6


def publish_costs(driver, cost_of_a, round_id=None, other_answer_factor=1, **changes):
    """Publish what a builder finds if `a` costs `cost_of_a` in the uploads, and `b` and `c` have the prices 1/4."""
    round_id = round_id or driver.seal_full_round()
    models = driver.run(builds.read_build_input, round_id).models
    token_cost = cost_of_a / 2 / INPUT_TOKENS if models[0].input_price is None else models[0].input_price / 1e6
    data = change_table(
        create_table_data(),
        models=models,
        costs=[max(cost_of_a - INPUT_TOKENS * token_cost, 0), *[other_answer_factor * compute_cost((0, 4))] * 2],
        input_token_costs=[token_cost, 1e-6, 1e-6],
        typical_input_tokens=INPUT_TOKENS,
        has_assumed_split=[not models[0].input_price, 0, 0],
    )
    driver.run(builds.publish_round, round_id, change_table(data, **changes), {})
    driver.now_ms += HOUR_MS


def read_cost(driver, input_tokens=INPUT_TOKENS):
    """Return the cost of a request to `a` in the latest table."""
    data = driver.read_table(driver.list_tables()[0].version)[0]
    costs, token_costs = data.compute_current_costs()
    index = [model.name for model in data.header.models].index("a")
    return costs[-1, index] + input_tokens * token_costs[index]


def confirm_late_price(driver, request):
    """The price is refused and changes nothing, until the operator confirms it."""
    records = driver.list_tables()
    with pytest.raises(ConflictError, match="times too high until a new round"):
        driver.run(price_review.set_price, request)
    assert driver.list_tables() == records
    driver.run(price_review.set_price, msgspec.structs.replace(request, confirm=True))


def check_cost_bound(driver, true_cost, factor, input_tokens=INPUT_TOKENS):
    """The cost is never too low, and too high by at most the `factor` of the late price."""
    assert 0.999 <= read_cost(driver, input_tokens) / true_cost <= 1.001 * max(factor, 1 / factor)


@pytest.fixture(autouse=True)
def add_firm_and_prices(driver):
    driver.add_firms(x=100)
    for name in "bc":
        set_prices(driver, name, (1, 4))


@pytest.mark.parametrize("history", [[(0, 0)], [(0, 4)], [(2, 0)], [(3, 15), (0, 0)]], ids=str)
def test_model_that_was_free_costs_its_new_list_prices(driver, history):
    for prices in history:
        set_prices(driver, "a", prices)
    publish_costs(driver, compute_cost(history[-1]))
    set_prices(driver, "a", (3, 15))
    for input_tokens in (10, 20_000):
        assert read_cost(driver, input_tokens) == pytest.approx(compute_cost((3, 15), input_tokens), rel=1e-3)
    set_prices(driver, "a", (0, 0))
    assert read_cost(driver) < 1e-6


FREE_HISTORIES = [[(0, 0)], [(0, 4)], [(2, 0)], [(3, 15), (0, 0)]]


@pytest.mark.parametrize("history", FREE_HISTORIES, ids=str)
def test_model_that_was_free_has_its_list_cost_if_the_uploads_show_no_paid_answer(driver, history):
    for prices in (*history, (3, 15)):
        set_prices(driver, "a", prices)
    publish_costs(driver, 0.1 * compute_cost((3, 15)))
    assert read_cost(driver) == pytest.approx(compute_cost((3, 15)), rel=1e-3)


@pytest.mark.parametrize(("prices", "uploaded_cost"), [((0, 0), 0.005), ((0, 4), 0.004), ((2, 0), 0.003)], ids=str)
def test_uploads_from_before_the_first_price_do_not_lower_it(driver, prices, uploaded_cost):
    set_prices(driver, "a", prices)
    round_id = driver.seal_full_round()
    set_prices(driver, "a", (3, 15))
    publish_costs(driver, uploaded_cost, round_id)
    assert read_cost(driver) == pytest.approx(compute_cost((3, 15)), rel=1e-3)


def create_priced_rows(driver, seed, prices, output_tokens):
    """Return rows of the present time, in which `a` has `prices` and answers of `output_tokens`."""
    rows = create_rows(600, seed, models=("a", "b", "c"))
    cost_of_a = (INPUT_TOKENS * prices[0] + output_tokens * prices[1]) / 1e6
    costs = np.where(rows.model == "a", cost_of_a, compute_cost((1, 4)))
    return rows.replace_columns(cost=costs, timestamp=driver.now_ms, input_tokens=INPUT_TOKENS)


def publish_rows(driver, ledger, rows):
    """Run a round in which the client summarizes `rows` and the builder fits them."""
    round_id = driver.seal_full_round()
    build_input = driver.run(builds.read_build_input, round_id)
    summary = summarize_rows(rows, ledger, build_input.models)
    result = build_table_data([summary], build_input.models, build_input.previous, version=0)
    driver.run(builds.publish_round, round_id, result.data, {})
    driver.now_ms += HOUR_MS


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize(
    ("history", "output_tokens"),
    # Without output token counts, a change of one list price is exact for the typical ratio of 3 to 1.
    [*((history, INPUT_TOKENS / 3) for history in FREE_HISTORIES), ([(0, 0)], 50), ([(0, 0)], 2000)],
    ids=str,
)
def test_uploaded_costs_of_a_free_period_do_not_lower_a_later_price(driver, history, output_tokens):
    for prices in history:
        set_prices(driver, "a", prices)
    ledger, rows = Ledger(), create_priced_rows(driver, 0, history[-1], output_tokens)
    publish_rows(driver, ledger, rows)
    set_prices(driver, "a", (3, 15))
    rows += create_priced_rows(driver, 1, (3, 15), output_tokens)
    for _ in range(2):
        publish_rows(driver, ledger, rows)
        assert read_cost(driver) == pytest.approx((3 * INPUT_TOKENS + 15 * output_tokens) / 1e6, rel=1e-3)
    sample_counts = driver.read_table(driver.list_tables()[0].version)[0].arrays.sample_counts
    # Half of the rows are free, and their scores still count.
    assert sample_counts[-1, 0] > 0.75 * np.count_nonzero(rows.model == "a")


@pytest.mark.parametrize("history", [[(3, 15), (0, 0)], [(0, 0)]], ids=str)
def test_model_with_short_answers_keeps_its_cost_after_a_free_period(driver, history):
    for prices in (*history, (3, 15)):
        set_prices(driver, "a", prices)
    publish_costs(driver, 0.004)
    assert read_cost(driver) == pytest.approx(0.004, rel=1e-3)


def test_free_model_that_returns_at_a_price_stays_priced(driver):
    set_prices(driver, "a", (0, 0))
    publish_costs(driver, 0)
    driver.run(tables.retire_model, api.ModelSelector("a"))
    driver.run(tables.add_model, api.NewModel("a", None, 3, 15))
    driver.now_ms += HOUR_MS
    round_id = driver.seal_full_round()
    models = driver.run(builds.read_build_input, round_id).models
    data = change_table(create_table_data(), models=models, costs=[0.002, 0.002, 0], typical_input_tokens=INPUT_TOKENS)
    driver.run(builds.publish_round, round_id, data, {})
    assert read_cost(driver) == pytest.approx(compute_cost((3, 15)), rel=1e-3)


def test_free_model_gets_a_price_in_a_table_of_release_0_2(driver):
    set_prices(driver, "a", (0, 0))
    data = convert_to_version_2(change_table(create_table_data(), costs=[0, 0.003, 0.003]))
    driver.run(builds.publish_round, driver.seal_full_round(), data, {})
    driver.now_ms += HOUR_MS
    set_prices(driver, "a", (3, 15))
    assert read_cost(driver) >= compute_cost((3, 15))


def test_first_list_prices_apply_to_prompts_and_keep_the_typical_cost(driver):
    publish_costs(driver, compute_cost((3, 15)))
    set_prices(driver, "a", (3, 15))
    for input_tokens in (INPUT_TOKENS, 20_000):
        assert read_cost(driver, input_tokens) == pytest.approx(compute_cost((3, 15), input_tokens), rel=1e-3)


@pytest.mark.parametrize("factor", [0.2, 5])
@pytest.mark.parametrize("new_row_share", [0, 0.9])
@pytest.mark.parametrize(("has_list_prices", "is_round_unfinished"), [(True, False), (False, False), (True, True)])
@pytest.mark.parametrize("other_answer_factor", [1, 10])
def test_backdated_price_is_bounded_until_the_next_round(
    driver, factor, new_row_share, has_list_prices, is_round_unfinished, other_answer_factor
):
    """The cost is exact, unless the other models' costs have grown so much that the requests may explain any."""
    old_cost = compute_cost((10, 40))
    if has_list_prices:
        set_prices(driver, "a", (10, 40))
    publish_costs(driver, old_cost)
    new_price = api.NewPrice("a", factor, driver.now_ms)
    driver.now_ms += HOUR_MS
    round_id, logged_cost = driver.seal_full_round(), old_cost * (1 - new_row_share + new_row_share * factor)
    # The builder prices a prompt at no less than its list price.
    table_cost = max(logged_cost, has_list_prices * compute_cost((10, 0)))
    expected_cost = factor * old_cost if other_answer_factor == 1 else max(factor, 1) * table_cost
    if not is_round_unfinished:
        publish_costs(driver, logged_cost, round_id, other_answer_factor)
    confirm_late_price(driver, new_price)
    if is_round_unfinished:
        publish_costs(driver, logged_cost, round_id, other_answer_factor)
    for _ in range(2):
        check_cost_bound(driver, factor * old_cost, factor)
        assert read_cost(driver) == pytest.approx(expected_cost, rel=1e-3)
        driver.run(price_review.set_price, new_price)
    publish_costs(driver, 1.5 * old_cost)
    assert read_cost(driver) == pytest.approx(1.5 * factor * old_cost, rel=1e-3)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize(("factor", "logged_cost", "expected_cost"), [(3, 0.06, 0.06), (0.5, 0.02, 0.01)])
def test_backdated_price_keeps_a_growth_of_its_model_that_no_price_explains(driver, factor, logged_cost, expected_cost):
    publish_costs(driver, 0.01)
    new_price = api.NewPrice("a", factor, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, logged_cost)
    confirm_late_price(driver, new_price)
    assert read_cost(driver) == pytest.approx(expected_cost, rel=1e-3)


def test_ordinary_price_change_in_an_open_round_applies_to_a_model_with_long_answers(driver):
    set_prices(driver, "a", (2.5, 10))
    round_id = driver.open_round()
    driver.now_ms += 1000
    set_prices(driver, "a", (7.5, 30))
    driver.upload("x", round_id)
    driver.seal_round()
    publish_costs(driver, 0.0275, round_id)
    assert read_cost(driver) == pytest.approx(3 * 0.0275, rel=1e-3)


@pytest.mark.parametrize("factor", [0.2, 5])
def test_price_that_is_backdated_before_the_first_table_gives_an_upper_bound(driver, factor):
    """The table is the same for long answers at the old price and for shorter ones at a higher price."""
    set_prices(driver, "a", (2.5, 10))
    new_price = api.NewPrice("a", factor, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.0275)
    (first_table,) = driver.list_tables()
    confirm_late_price(driver, new_price)
    # A republication and a recovery start from the round's table.
    for target, request in (
        (tables.set_price, new_price),
        (tables.republish_table, api.TableSelector(first_table.version)),
        (recovery.recover_store, api.Request()),
    ):
        driver.run(target, request)
        assert read_cost(driver) == pytest.approx(max(factor, 1) * 0.0275, rel=1e-3)


@pytest.mark.parametrize("since_offset_ms", [-1, 1])
def test_price_that_is_backdated_during_the_first_round_needs_a_new_round(driver, since_offset_ms):
    driver.open_round()
    new_price = api.NewPrice("a", 5, driver.now_ms + since_offset_ms)
    driver.now_ms += 1000
    with pytest.raises(ConflictError, match="the uploads of round_id") as error:
        driver.run(price_review.set_price, new_price)
    assert error.value.code == "ambiguous_price"
    driver.run(rounds.cancel_round, api.RoundSelector())
    driver.run(price_review.set_price, new_price)
    publish_costs(driver, 0.01)
    assert read_cost(driver) == pytest.approx(0.05, rel=1e-3)


def test_corrected_price_restores_a_cost_that_release_0_4_0_had_scaled_by_an_estimate(driver, monkeypatch):
    set_prices(driver, "a", (10, 40))
    since_ms, driver.now_ms = driver.now_ms, driver.now_ms + HOUR_MS
    publish_costs(driver, cost := compute_cost((10, 40)))
    with monkeypatch.context() as patch:
        patch.setattr(tables, "_bound_backdated_costs", lambda _, source, *__: scale_costs(source, [2, 1, 1]))
        driver.run(tables.set_price, api.NewPrice("a", 0.2, since_ms))
    driver.run(tables.set_price, api.NewPrice("a", 1, since_ms))
    assert read_cost(driver) == pytest.approx(cost, rel=1e-3)


def test_second_backdated_price_gives_an_upper_bound_too(driver):
    publish_costs(driver, 0.01)
    for factor, uploaded_cost in ((0.5, 0.006), (0.1, 0.004)):
        new_price = api.NewPrice("a", factor, driver.now_ms)
        driver.now_ms += HOUR_MS
        publish_costs(driver, uploaded_cost)
        confirm_late_price(driver, new_price)
        check_cost_bound(driver, factor * 0.01, max(factor, 0.2))


@pytest.mark.parametrize("factor", [0.2, 0.5, 2, 5])
def test_price_that_is_mistyped_by_a_small_factor_applies_until_its_correction(driver, factor):
    publish_costs(driver, 0.01)
    driver.now_ms += 1000
    since_ms = driver.now_ms
    driver.run(price_review.set_price, api.NewPrice("a", factor))
    assert read_cost(driver) == pytest.approx(0.01 * factor, rel=1e-3)
    driver.now_ms += 1000
    (model, *_) = driver.run(price_review.set_price, api.NewPrice("a", 1, since_ms)).models
    assert read_cost(driver) == pytest.approx(0.01, rel=1e-3)
    assert [change.factor for change in model.price_changes] == [1]


@pytest.mark.parametrize("is_canceled", [False, True])
def test_mistyped_price_that_is_corrected_in_the_open_round_leaves_no_trace_in_a_new_round(driver, is_canceled):
    publish_costs(driver, 0.01)
    round_id, since_ms = driver.open_round(), driver.now_ms
    driver.run(tables.set_price, api.NewPrice("a", 100))
    driver.now_ms += 1000
    driver.upload("x", round_id)
    confirm_late_price(driver, api.NewPrice("a", 1, since_ms))
    if is_canceled:
        driver.run(rounds.cancel_round, api.RoundSelector())
    else:
        driver.seal_round()
        publish_costs(driver, 0.005, round_id)
        check_cost_bound(driver, 0.01, 100)
    publish_costs(driver, 0.01)
    assert read_cost(driver) == pytest.approx(0.01, rel=1e-3)


def test_price_that_is_backdated_into_the_open_round_gives_an_upper_bound(driver):
    set_prices(driver, "a", (10, 40))
    publish_costs(driver, compute_cost((10, 40)))
    round_id = driver.open_round()
    since_ms = driver.now_ms + 1
    driver.now_ms += 1000
    driver.upload("x", round_id)
    confirm_late_price(driver, api.NewPrice("a", None, since_ms, 2, 8))
    driver.seal_round()
    publish_costs(driver, compute_cost((2, 8)) + 0.01, round_id)
    check_cost_bound(driver, compute_cost((2, 8)), 5)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize("factor", [3, 1 / 3])
@pytest.mark.parametrize("has_version", [True, False])
def test_routed_rows_without_timestamps_do_not_undo_a_price_change(driver, monkeypatch, factor, has_version):
    def create_routed_rows(seed, prices):
        rows = create_priced_rows(driver, seed, prices, OUTPUT_TOKENS)
        return rows.replace_columns(timestamp=-1, table_version=driver.list_tables()[0].version if has_version else -1)

    monkeypatch.setattr("fedrouter.client.ledger.state.get_time_ms", lambda: driver.now_ms)
    monkeypatch.setattr("fedrouter.client.summarize.summarizer.get_time_ms", lambda: driver.now_ms)
    set_prices(driver, "a", (3, 15))
    ledger, rows = Ledger(), create_priced_rows(driver, 0, (3, 15), OUTPUT_TOKENS)
    publish_rows(driver, ledger, rows)
    rows += create_routed_rows(1, (3, 15))
    set_prices(driver, "a", prices := (3 * factor, 15 * factor))
    for seed in (2, 3):
        rows += create_routed_rows(seed, prices)
        publish_rows(driver, ledger, rows)
        assert read_cost(driver) == pytest.approx(compute_cost(prices), rel=0.02)


def create_cost_change(name, size):
    return ModelChange(model=name, metric="cost", since_version=1, detected_version=0, size=size, query_share=1)


def test_backdated_price_is_bounded_if_another_model_has_changed_too(driver):
    publish_costs(driver, 0.01)
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    changes = create_cost_change("a", 1), create_cost_change("b", 1)
    publish_costs(driver, 0.02, costs=[0.01, 0.005, 0.002], model_changes=changes)
    confirm_late_price(driver, new_price)
    check_cost_bound(driver, 0.02, 2)


def publish_costs_and_backdate_prices(driver, cost_of_a, **changes):
    """Publish a round, then double all prices from a time between that round and the one before it."""
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    publish_costs(driver, cost_of_a, **changes)
    for name in "abc":
        confirm_late_price(driver, api.NewPrice(name, 2, since_ms))


def test_backdated_price_is_bounded_if_all_models_have_changed(driver):
    publish_costs(driver, 0.01)
    changes = tuple(create_cost_change(name, 1) for name in "abc")
    publish_costs_and_backdate_prices(driver, 0.02, costs=[0.01, 0.005, 0.005], model_changes=changes)
    check_cost_bound(driver, 0.02, 2)


def test_small_backdated_prices_of_all_other_models_do_not_hide_longer_requests(driver):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    changes = tuple(map(create_cost_change, "abc", (-0.5, 1, 1)))
    publish_costs(driver, 0.005, costs=[0.0025, 0.00512, 0.00512], model_changes=changes)
    for name, factor in {"a": 0.25, "b": 1.02, "c": 1.02}.items():
        driver.run(tables.set_price, api.NewPrice(name, factor, since_ms))
    assert read_cost(driver) == pytest.approx(0.005, rel=1e-3)


def test_price_change_that_the_table_already_follows_needs_its_time(driver):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.002, model_changes=(create_cost_change("a", -0.8),))
    with pytest.raises(ConflictError, match="--since"):
        driver.run(tables.set_price, api.NewPrice("a", 0.2))
    driver.run(tables.set_price, api.NewPrice("b", 0.2))
    driver.run(tables.set_price, api.NewPrice("a", 0.2, since_ms))
    assert read_cost(driver) == pytest.approx(0.002, rel=1e-3)
    driver.run(tables.set_price, api.NewPrice("a", 0.4))
    assert read_cost(driver) == pytest.approx(0.004, rel=1e-3)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
def test_rows_with_free_prompts_do_not_pass_for_a_discount(driver):
    set_prices(driver, "a", (0, 12))
    rows = create_priced_rows(driver, 0, (0, 12), 50)
    set_prices(driver, "a", (3, 12))
    rows += create_priced_rows(driver, 1, (3, 12), 50)
    # All models have answers of 50 tokens.
    publish_rows(driver, Ledger(), rows.replace_columns(cost=np.where(rows.model == "a", rows.cost, 0.0012)))
    assert read_cost(driver, 2000) - read_cost(driver, 1000) == pytest.approx(0.003, rel=1e-3)


@pytest.mark.parametrize("is_client_upgraded", [False, True])
def test_free_period_that_release_0_3_0_did_not_record_does_not_pass_for_a_discount(is_client_upgraded):
    """That release replaced list prices of 0 without an entry in the history."""
    models = [ModelSpec(name, None, (), 3, 15) for name in "abc"]
    rows = create_rows(3000, models=("a", "b", "c"))
    is_free = (rows.model == "a") & ((np.arange(len(rows)) < 2400) | (rows.client == "client-0"))
    rows = rows.replace_columns(cost=np.where(is_free, 0, 0.004), input_tokens=INPUT_TOKENS)
    with pytest.MonkeyPatch.context() as patch:
        if not is_client_upgraded:
            patch.setattr(
                "fedrouter.client.summarize.release._find_free_cells", lambda ledger, pool, totals: totals["count"] < 0
            )
        summary = summarize_rows(rows, models=models)
    arrays = build_table_data([summary], models, None, version=1).data.arrays
    assert arrays.input_token_costs[0] == pytest.approx(3e-6, rel=1e-3)
    if is_client_upgraded:
        assert arrays.compute_typical_costs()[-1, 0] == pytest.approx(0.004, rel=1e-3)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize(("names", "factor", "learned_factor"), [("a", 0.25, 0.25), ("abc", 1.05, 3)])
def test_backdated_price_is_bounded_in_the_table_of_a_lost_round(
    driver, open_driver, tmp_path, names, factor, learned_factor
):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    if names == "abc":
        publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    factors = np.array([learned_factor if name in names else 1 for name in "abc"])
    costs = factors * [0.005, 0.003, 0.003] - [0, 0.001, 0.001]
    changes = tuple(create_cost_change(name, learned_factor - 1) for name in names)
    publish_costs(driver, 0.01 * learned_factor, costs=costs, model_changes=changes, manifest_digest="lost")
    restored = restore_with_latest_table(driver, open_driver, tmp_path)
    for name in names:
        confirm_late_price(restored, api.NewPrice(name, factor, since_ms))
    check_cost_bound(restored, 0.01 * learned_factor, factor)


def publish_tables_after_backup(driver, tmp_path, change_size, is_detected):
    """Publish a round in which the cost of `a` changes, then another table. Return a price that is dated in between."""
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    changes = (create_cost_change("a", change_size),) * is_detected
    publish_costs(driver, 0.01 * (1 + change_size), model_changes=changes, manifest_digest="lost")
    new_price = api.NewPrice("a", 0.5, driver.now_ms)
    driver.now_ms += HOUR_MS
    set_prices(driver, "b", (2, 8))
    return new_price


def restore_with_latest_table(driver, open_driver, tmp_path):
    restore_coordinator(tmp_path / "backup", tmp_path / "restored", None)
    restored, version = open_driver(tmp_path / "restored", driver.now_ms), driver.list_tables()[0].version
    restored.run(recovery.adopt_table, *driver.read_table(version), driver.run(tables.read_table_content, version))
    restored.run(recovery.recover_store, api.Request())
    return restored


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize("is_detected", [True, False])
def test_price_that_followed_a_lost_round_applies_in_full(driver, open_driver, tmp_path, is_detected):
    new_price = publish_tables_after_backup(driver, tmp_path, -0.1, is_detected)
    restored = restore_with_latest_table(driver, open_driver, tmp_path)
    restored.run(tables.set_price, new_price)
    assert read_cost(restored) == pytest.approx(0.0045, rel=1e-3)

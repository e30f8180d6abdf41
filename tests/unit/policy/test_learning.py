"""Tables follow the truth from the feedback on their own decisions."""

import copy
from types import SimpleNamespace

import numpy as np
import pytest

from fedrouter import ModelSpec
from fedrouter.client.ledger.state import Ledger
from fedrouter.policy.builder.incremental.contrasts import COST, Observations, PeriodComparison
from fedrouter.policy.builder.incremental.monitoring import compute_monitoring_bonuses
from fedrouter.policy.builder.incremental.residuals import Topics
from fedrouter.policy.builder.incremental.spatial_scan import Contrast, SpatialScan
from tests.support.client_logs import get_topic_centers
from tests.support.closed_loop import DIMENSION, TOPIC_COUNT, ClosedLoop
from tests.support.samples import change_table, create_table_data

# A table that knows every topic, but not which queries suit which model, has a regret of 0.06.
MAX_REGRET = 0.015


def drop_first_logs(loop, has_fresh_ledgers):
    loop.route_period()
    loop.logs = [log[log.table_version > 0] for log in loop.logs]
    if has_fresh_ledgers:
        loop.ledgers = [Ledger() for _ in loop.logs]
    loop.publish_table()
    assert loop.table.header.is_sequential == has_fresh_ledgers


@pytest.fixture(params=["refitted", "sequential"])
def running_loop(request, loop):
    if request.param == "sequential":
        drop_first_logs(loop, has_fresh_ledgers=True)
    else:
        loop.run_rounds(1)
    return loop


def test_routed_rows_do_not_inflate_the_chosen_models(loop):
    for _ in range(6):
        loop.run_rounds(1)
        assert loop.measure_regret() < 0.003

    estimates = loop.table.estimate_models(None)
    assert [entry.quality for entry in estimates.values()] == pytest.approx([0.65, 0.65, 0.58], abs=0.015)
    assert loop.list_changes() == []


@pytest.mark.parametrize("has_fresh_ledgers", [False, True])
def test_regret_stays_low_when_only_routed_rows_are_left(loop, has_fresh_ledgers):
    drop_first_logs(loop, has_fresh_ledgers)
    for _ in range(5):
        loop.run_rounds(1)
        assert loop.measure_regret() < MAX_REGRET
    assert loop.list_changes() == []


@pytest.mark.parametrize(("model", "column", "change", "share"), [("first", 0, -0.3, 0), ("unused", 2, 0.3, 1)])
def test_traffic_follows_a_changed_model(running_loop, model, column, change, share):
    loop, version = running_loop, running_loop.table.version
    loop.quality[:, column] += change
    loop.run_rounds(2)

    assert loop.measure_share(model) == pytest.approx(share, abs=0.1)
    (reported,) = loop.table.header.model_changes
    assert (reported.model, reported.metric) == (model, "quality")
    assert reported.since_version == version < reported.detected_version
    assert reported.size == pytest.approx(change, rel=0.4)


def test_change_in_two_topics_moves_only_their_traffic_and_is_remembered(loop):
    loop.quality[:2, 0] -= 0.3
    for round_count in (1, 8):
        loop.run_rounds(round_count)
        assert loop.measure_share("first", [0, 1]) < 0.1
        assert loop.measure_share("first", loop.topics[2:]) == pytest.approx(0.5, abs=0.15)
    assert loop.list_changes() == [("first", "quality")]
    assert loop.table.header.model_changes[0].query_share == pytest.approx(0.25, abs=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exploration gives the model few rows in those topics")
def test_model_that_improves_in_two_topics_has_80_percent_of_them_after_two_rounds(loop):
    loop.quality[:2, 2] += 0.2
    loop.run_rounds(2)
    assert loop.measure_share("unused", [0, 1]) > 0.8


def test_changes_are_found_again_without_the_previous_table(loop):
    for change in (0.25, -0.5):
        loop.quality[:, 0] += change
        loop.run_rounds(2)
    loop.logs.pop()
    loop.publish_table(has_previous=False)

    assert loop.table.estimate_models(None)["first"].quality == pytest.approx(0.4, abs=0.03)
    assert [change.since_version for change in loop.table.header.model_changes] == [10, 30]


def test_removal_of_a_firm_long_after_the_first_logs_expired_keeps_the_regret_low(loop):
    drop_first_logs(loop, has_fresh_ledgers=False)
    for ledger in loop.ledgers:
        ledger.evaluations.values["absent_pass_count"] *= 1000
    loop.logs.pop()
    loop.publish_table(has_previous=False)

    assert loop.measure_regret() < 0.003
    assert loop.table.estimate_models(None)["unused"].quality == pytest.approx(0.58, abs=0.02)


def test_model_that_recovers_gets_its_traffic_back(loop):
    for change in (-0.3, 0.3):
        loop.quality[:, 0] += change
        loop.run_rounds(3)

    assert loop.measure_regret() < MAX_REGRET
    assert loop.list_changes() == [("first", "quality")] * 2


@pytest.mark.parametrize(("quality", "share"), [(0.88, 1), (0.4, 0)])
def test_new_model_gets_the_traffic_that_it_earns(running_loop, quality, share):
    loop = running_loop
    loop.quality[:, 3] = quality
    loop.pool.append(ModelSpec("new", input_price=1.0, output_price=2.0))
    loop.publish_table()
    loop.run_rounds(2)

    assert loop.measure_share("new") == pytest.approx(share, abs=0.05)
    assert loop.list_changes() == []


@pytest.mark.parametrize(("changed_round_count", "retired_round_count"), [(0, 0), (1, 6)])
def test_model_that_is_added_again_keeps_its_changes(loop, changed_round_count, retired_round_count):
    loop.route_period(2400)
    loop.publish_table()
    loop.quality[:, 0], loop.cost_factors[0] = 0.35, 3
    loop.route_period()
    for _ in range(changed_round_count):
        loop.publish_table()
    retired = loop.pool.pop(0)
    loop.publish_table()
    loop.run_rounds(retired_round_count)
    assert loop.table.header.list_pool_changes() == []
    loop.pool.append(retired)
    loop.publish_table()

    estimate = loop.table.estimate_models(None)["first"]
    assert (estimate.quality, estimate.cost) == pytest.approx((0.35, 0.006), rel=0.12)


def test_sequential_table_follows_a_change_of_an_added_model(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.quality[:, 3] = 0.88
    loop.pool.append(ModelSpec("new", input_price=1.0, output_price=2.0))
    loop.publish_table()
    loop.run_rounds(3)
    loop.quality[:, 3] = 0.5
    loop.run_rounds(1)

    assert loop.table.estimate_models(None)["new"].quality == pytest.approx(0.5, abs=0.05)


def test_new_topic_is_learned_and_is_no_change_of_a_model(running_loop):
    loop, topic = running_loop, TOPIC_COUNT - 1
    loop.quality[topic] = 0.3, 0.3, 0.8, 0
    loop.topics += [topic] * 3
    loop.run_rounds(3)

    assert loop.measure_share("unused", [topic]) > 0.8
    assert loop.list_changes() == []


def test_unannounced_change_of_cost_is_followed(running_loop):
    loop = running_loop
    loop.cost_factors[0] = 2
    loop.run_rounds(1)

    assert loop.table.estimate_models(None)["first"].cost == pytest.approx(0.004, rel=0.1)
    assert loop.list_changes() == [("first", "cost")]


def test_sequential_table_follows_a_cost_rise_that_is_too_small_for_a_report(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.cost_factors[0] = 1.5
    loop.run_rounds(2)

    costs = [estimate.cost for estimate in loop.table.estimate_models(None).values()]
    assert costs == pytest.approx([0.003, 0.002, 0.002], rel=0.1)


def test_lasting_discounts_do_not_lower_the_costs_of_a_sequential_table():
    loop = ClosedLoop(half_price_firm_count=7)
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.run_rounds(2)
    assert loop.table.estimate_models(None)["first"].cost == pytest.approx(0.002, rel=0.03)


def test_unannounced_price_cut_is_followed_below_the_list_price_of_the_prompt(running_loop):
    loop = running_loop
    loop.cost_factors[0] = 0.2
    loop.run_rounds(2)

    assert loop.table.estimate_models(None)["first"].cost == pytest.approx(0.0004, rel=0.15)
    assert loop.table.estimate_models(None, 9000)["first"].cost == pytest.approx(0.002, rel=0.15)


def test_prompts_cost_less_than_the_list_price_if_all_firms_pay_less(loop):
    loop.logs = [log.replace_columns(cost=0.2 * log.cost) for log in loop.logs]
    loop.ledgers = [Ledger() for _ in loop.logs]
    loop.publish_table(has_previous=False)
    assert loop.table.estimate_models(None)["first"].cost == pytest.approx(0.0004, rel=0.1)


@pytest.mark.parametrize("is_entered_late", [False, True])
def test_replaced_list_prices_apply_at_once_and_only_once(running_loop, is_entered_late):
    loop = running_loop
    loop.cost_factors[0], loop.pool[0] = 3, ModelSpec("first", input_price=3.0, output_price=6.0)
    if is_entered_late:
        loop.route_period()
    for _ in range(3):
        loop.publish_table()
        assert loop.table.estimate_models(None, 5000)["first"].cost == pytest.approx(0.018, rel=0.03)
        loop.route_period()


def test_flag_gives_the_ratio_of_whole_costs(loop):
    loop.logs[0], loop.ledgers[0] = loop.logs[0].replace_columns(cost=100 * loop.logs[0].cost), Ledger()
    reason = loop.publish_table(has_previous=False)["firm-0"]
    assert float(reason.split("about ")[1].split()[0]) == pytest.approx(100, rel=0.1)


def test_two_firms_cannot_invent_a_change(loop):
    loop.run_rounds(1)
    loop.route_period()
    for firm in (0, 1):
        loop.logs[firm] = loop.logs[firm][:-600] + loop.logs[firm][-600:].replace_columns(model="unused", quality=1.0)
    loop.publish_table()

    assert loop.list_changes() == []
    assert loop.table.estimate_models(None)["unused"].quality < 0.62


def test_model_without_traffic_gets_the_largest_monitoring_bonus(running_loop):
    first, second, unused = running_loop.table.data.arrays.monitoring_bonuses[:-1].T
    assert np.maximum(first, second).max() < 0.1 < unused.min()


def test_large_cooperative_monitors_a_part_of_its_regions_and_probes_a_model_without_rows():
    arrays = change_table(create_table_data(region_count=100), region_weights=0.01).arrays
    topics = Topics(np.zeros(100, int), np.ones(1), *np.zeros((2, 1, 3)), SpatialScan(np.ones((1, 2)), np.ones(1)))
    zeros, counts = np.zeros(2, int), np.array([249_900, 100])
    evidence = SimpleNamespace(firms=zeros, cell_centroids=zeros, cell_models=np.arange(2), cell_counts=counts)
    residuals = SimpleNamespace(
        table=SimpleNamespace(arrays=arrays), topics=topics, evidence=evidence, periods=[0, 10], cell_periods=zeros + 1,
        cell_regions=zeros,
    )  # fmt: skip
    bonuses = compute_monitoring_bonuses(arrays, residuals, np.zeros((3, 1)))

    # sqrt(25,000 / 250,000) of the traffic is monitored, and 5,000 / 250,000 of it is probed.
    assert np.count_nonzero(bonuses[:, 2]) == 32
    assert np.count_nonzero(bonuses > 2, axis=0).tolist() == [0, 0, 2]


def test_one_extreme_cell_is_no_evidence_although_other_firms_deviate_more_elsewhere():
    firms, topics, periods = np.indices((12, 4, 2)).reshape(3, -1)
    observed = np.ones(len(firms))
    observed[(firms == 0) & (topics == 0) & (periods == 1)] = 5
    observed[(firms >= 10) & (topics == firms - 8) & (periods == 0)] = 20
    rows = Observations(0 * firms, firms, topics, periods, np.full(len(firms), 5.0), observed, np.ones(len(firms)))
    rows = rows.select_rows((firms == 0) | (topics > 0) | (periods == 0))
    compute_contrast = PeriodComparison(rows, COST, 12, 4).compare_periods(0, 0, 1, np.zeros((2, 4)))

    assert compute_contrast(True).precisions[0] > 0.1
    assert compute_contrast(np.arange(4) == 0).precisions[0] < 1e-6


def test_sequential_update_counts_a_period_once(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    arrays = loop.table.data.arrays
    loop.publish_table()

    np.testing.assert_allclose(loop.table.data.arrays.quality_scores, arrays.quality_scores, atol=1e-3)
    assert (loop.table.data.arrays.quality_deviations >= 0.97 * arrays.quality_deviations).all()


def test_scan_extends_a_shift_to_the_unobserved_neighbor():
    centers = np.arange(16.0)[:, None] + 100 * (np.arange(16)[:, None] >= 4)
    differences, precisions = np.where(np.arange(16) < 4, 1.0, 0.0), np.full(16, 200.0)
    differences[1] = precisions[1] = 0
    scan, contrast = SpatialScan(centers, np.full(16, 1 / 16)), Contrast(differences, precisions, np.zeros(16))

    np.testing.assert_allclose(scan.estimate_shifts(contrast), np.arange(16) < 4, atol=0.02)
    assert scan.compute_log_bayes_factor(contrast) > 100
    assert scan.compute_log_bayes_factor(contrast._replace(differences=np.zeros(16))) < 0


def test_erased_topic_leaves_a_sequential_table(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.logs, loop.ledgers = [log[log.client != "client-0"] for log in loop.logs], [Ledger() for _ in loop.logs]
    loop.publish_table()
    assert loop.table.route(get_topic_centers(1, DIMENSION)[0]).is_unfamiliar


def test_topic_without_centroids_leaves_a_sequential_table():
    loop = ClosedLoop(expired_round_count=0)
    loop.topics.remove(0)
    loop.route_period()
    loop.logs = [log[log.table_version > 0] for log in loop.logs]
    loop.publish_table()
    assert loop.table.route(get_topic_centers(1, DIMENSION)[0]).is_unfamiliar
    assert loop.table.header.is_sequential and loop.measure_share("unused") < 0.05


def test_erased_scores_leave_a_sequential_region_that_other_firms_share(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    qualities = []
    for score in (0.0, 1.0):
        branch = copy.deepcopy(loop)
        branch.route_period()
        branch.logs[0] = loop.logs[0] + branch.logs[0][-600:].replace_columns(
            quality=np.where(branch.logs[0][-600:].model == "first", score, 0.65)
        )
        branch.publish_table()
        queries = [None, *branch.list_centroids(0, "first")]
        branch.logs[0], branch.ledgers[0] = loop.logs[0], Ledger()
        branch.publish_table()
        qualities.append([branch.table.estimate_models(query)["first"].quality for query in queries])
    assert qualities[0][0] == pytest.approx(qualities[1][0], abs=1e-4)
    # One rounding step of a score is 1.2e-4 in quality.
    assert qualities[0] == pytest.approx(qualities[1], abs=2e-4)
    assert branch.table.header.is_sequential and branch.measure_regret() < MAX_REGRET


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fit does not separate its firms")
def test_erased_scores_of_the_last_full_fit_leave_a_sequential_table(loop):
    qualities = []
    for score in (0.0, 1.0):
        branch = copy.deepcopy(loop)
        log = branch.logs[0]
        branch.logs[0] = log.replace_columns(quality=np.where(np.arange(len(log)) % 5, log.quality, score))
        branch.ledgers[0] = Ledger()
        branch.publish_table()
        drop_first_logs(branch, has_fresh_ledgers=True)
        qualities.append(branch.table.data.arrays.prior_scores[-1])
    np.testing.assert_allclose(*qualities, atol=1e-3)


def test_refit_holds_nothing_of_the_last_full_fit(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.publish_table(has_previous=False)
    assert not loop.table.header.is_sequential and not loop.table.data.arrays.prior_scores.any()
    assert loop.table.data.arrays.sample_counts[-1].sum() <= sum(map(len, loop.logs))


def test_erasure_keeps_the_evidence_of_other_firms_in_a_sequential_table(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.run_rounds(1)
    arrays = loop.table.data.arrays
    loop.logs[0], loop.ledgers[0] = loop.logs[0][loop.logs[0].client != "client-0"], Ledger()
    loop.publish_table()
    np.testing.assert_array_equal(loop.table.data.arrays.prior_scores, arrays.prior_scores)
    assert loop.measure_regret() < MAX_REGRET


def test_sequential_table_counts_rows_that_arrive_after_their_period(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.route_period()
    control = copy.deepcopy(loop)
    control.publish_table()
    for logs in (loop.logs[:6] + [log[:-600] for log in loop.logs[6:]], loop.logs):
        loop.logs = logs
        loop.publish_table()
    np.testing.assert_allclose(*(entry.table.data.arrays.quality_scores[-1] for entry in (loop, control)), atol=0.003)


def test_loss_that_takes_many_small_rounds_to_show_is_reported_from_its_start(loop):
    loop.run_rounds(1)
    loop.quality[:, 0] -= 0.2
    start_version, round_count = loop.table.version, 0
    while not loop.list_changes() and (round_count := round_count + 1) <= 40:
        loop.route_period(2)
        loop.publish_table()
    (change,) = loop.table.header.model_changes
    assert round_count > 7 and (change.model, change.metric) == ("first", "quality") and change.size < -0.1
    assert start_version <= change.since_version < (start_version + change.detected_version) / 2
    assert loop.measure_share("first") < 0.15


def test_sequential_table_follows_a_cost_rise_of_15_percent(loop):
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.cost_factors[0] = 1.15
    loop.run_rounds(2)
    assert loop.table.estimate_models(None)["first"].cost > 0.0021


@pytest.mark.parametrize("factor", [0.85, 1.15])
def test_sequential_table_follows_a_small_cost_change_once_beside_lasting_discounts(factor):
    loop = ClosedLoop(half_price_firm_count=4)
    drop_first_logs(loop, has_fresh_ledgers=True)
    loop.cost_factors[0] = factor
    loop.run_rounds(3)
    costs = [estimate.cost for estimate in loop.table.estimate_models(None).values()]
    assert costs == pytest.approx([0.002 * factor, 0.002, 0.002], rel=0.06)


def test_round_that_detects_a_price_cut_flags_no_firm_that_pays_the_new_price(loop):
    def set_costs(log, factor):
        is_cut = (log.model == "first") & (log.table_version > 0)
        return log.replace_columns(input_tokens=6000, cost=0.0066 * np.where(is_cut, factor, 1))

    loop.logs, loop.ledgers = [set_costs(log, 1) for log in loop.logs], [Ledger() for _ in loop.logs]
    loop.publish_table(has_previous=False)
    loop.route_period()
    # The latest sums of most firms also hold rows at the old price.
    loop.logs = [set_costs(log, 0.2 if firm < 4 else 0.3) for firm, log in enumerate(loop.logs)]
    assert loop.publish_table() == {}
    assert loop.list_changes() == [("first", "cost")]


@pytest.mark.parametrize(("deleting_firm_count", "seed"), [(40, None), (16, 301)])
def test_deleting_the_first_logs_of_small_firms_reports_no_change(monkeypatch, deleting_firm_count, seed):
    monkeypatch.setattr("tests.support.closed_loop.TOPIC_COUNT", 25)
    monkeypatch.setattr("tests.support.closed_loop.FIRM_COUNT", 40)
    loop = ClosedLoop(expired_round_count=0, quality=0.35 + 0.5 * np.eye(4)[np.arange(25) % 3])
    loop._rng = loop._rng if seed is None else np.random.default_rng(seed)
    loop.route_period(300)
    loop.publish_table()
    assert loop.list_changes() == []
    loop.route_period(300)
    loop.logs[:deleting_firm_count] = [log[log.table_version > 0] for log in loop.logs[:deleting_firm_count]]
    loop.publish_table()
    assert loop.table.header.is_sequential == (deleting_firm_count == 40)
    assert loop.list_changes() == []
    assert loop.measure_regret() < MAX_REGRET

    loop.quality[:, 0] = 0.25
    loop.route_period(300)
    loop.publish_table()
    assert loop.list_changes() == [("first", "quality")]
    assert loop.measure_regret() < MAX_REGRET


def test_loss_is_reported_if_most_centroids_mix_topics(monkeypatch):
    loop = ClosedLoop(expired_round_count=0)
    loop.route_period(300)
    loop.publish_table()
    loop.logs = [log[log.table_version > 0] for log in loop.logs]
    # Small firms merge the clusters of related topics, so that no centroid reaches this projection.
    monkeypatch.setattr("fedrouter.policy.builder.incremental.residuals._MIN_UNMIXED_SHARE", 2.0)
    loop.quality[:, 0] = 0.25
    loop.route_period(300)
    loop.publish_table()
    assert loop.list_changes() == [("first", "quality")]


def test_small_logs_whose_centroids_mostly_mix_topics_report_a_loss_and_no_false_gain(monkeypatch):
    monkeypatch.setattr("tests.support.closed_loop.TOPIC_COUNT", 13)
    monkeypatch.setattr("tests.support.closed_loop.FIRM_COUNT", 24)
    loop = ClosedLoop(expired_round_count=0, quality=0.35 + 0.5 * np.eye(4)[np.arange(13) % 3])
    loop.route_period(90)
    loop.publish_table()
    loop.route_period(90)
    loop.logs = [log[log.table_version > 0] for log in loop.logs]
    loop.publish_table()
    assert loop.table.header.is_sequential and loop.list_changes() == []
    assert loop.measure_regret() < MAX_REGRET

    loop.quality[:, 0] = 0.25
    loop.route_period(90)
    loop.publish_table()
    assert loop.list_changes() == [("first", "quality")]


@pytest.mark.parametrize(
    ("firm_count", "row_count"),
    [
        (24, 100),
        pytest.param(6, 50, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few centroids")),
    ],
)
def test_sequential_table_keeps_its_topics_when_the_centroids_of_small_logs_mix_them(
    monkeypatch, firm_count, row_count
):
    """The logs keep two periods of 24 topics, and nothing changes."""
    monkeypatch.setattr("tests.support.closed_loop.TOPIC_COUNT", 25)
    monkeypatch.setattr("tests.support.closed_loop.FIRM_COUNT", firm_count)
    loop = ClosedLoop(expired_round_count=0, quality=0.35 + 0.5 * np.eye(4)[np.arange(25) % 3])
    loop.route_period(row_count)
    loop.publish_table()
    for _ in range(2):
        loop.route_period(row_count)
        loop.logs = [log[log.table_version >= loop.table.version - 10] for log in loop.logs]
        loop.publish_table()
    assert loop.table.header.is_sequential
    assert loop.measure_regret() < MAX_REGRET


def test_sequential_table_adds_a_new_topic_that_lies_between_four_known_ones(monkeypatch):
    """The last topic has a cosine of about 0.5 to four others, and another best model."""
    check_new_topic_between_known_ones(monkeypatch, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the topic counts as a known region's")
def test_sequential_table_adds_a_new_topic_that_is_close_to_two_known_ones(monkeypatch):
    check_new_topic_between_known_ones(monkeypatch, 2)


def check_new_topic_between_known_ones(monkeypatch, known_count):
    centers, new_topic = get_topic_centers(TOPIC_COUNT, DIMENSION), TOPIC_COUNT - 1
    centers[new_topic] = centers[:known_count].sum(axis=0) + 0.7 * centers[new_topic]
    centers[new_topic] /= np.linalg.norm(centers[new_topic])
    for module in ("closed_loop", "client_logs"):
        monkeypatch.setattr(f"tests.support.{module}.get_topic_centers", lambda count, _: centers[:count])
    quality = 0.35 + 0.5 * np.eye(4)[np.arange(TOPIC_COUNT) % 2]
    quality[new_topic] = 0.3, 0.3, 0.9, 0
    loop = ClosedLoop(expired_round_count=0, quality=quality)
    for index in range(3):
        loop.route_period(400)
        for firm in range(len(loop.logs)) if index == 2 else ():
            rows = loop._grade_rows(firm, loop._create_rows(100, [new_topic]))
            loop.logs[firm] += rows.replace_columns(table_version=loop.table.version)
        if index:
            loop.logs = [log[log.table_version >= loop.table.version - 10] for log in loop.logs]
        loop.publish_table()
    assert loop.table.header.is_sequential
    assert loop.measure_share("unused", [new_topic]) > 0.9
    assert loop.measure_regret() < MAX_REGRET

"""Screening of faults that start after a firm's first upload."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter.policy.builder import build_table_data
from tests.support.closed_loop import ClosedLoop
from tests.support.cooperative import MODELS, create_cooperative


def replace_routed_values(loop, firm, column, values):
    log = loop.logs[firm]
    loop.logs[firm] = log.replace_columns(**{column: np.where(log.table_version > 0, values, getattr(log, column))})


@pytest.mark.parametrize("firm_count", [3, 12])
@pytest.mark.parametrize("factor", [0.001, 10, 100])
def test_new_cost_unit_and_newly_inverted_scores_are_flagged_in_their_first_round(loop, firm_count, factor):
    del loop.logs[firm_count:]
    loop.route_period(1200)
    replace_routed_values(loop, 1, "cost", factor * loop.logs[1].cost)
    replace_routed_values(loop, 2, "quality", 1 - loop.logs[2].quality)
    flags = loop.publish_table()
    assert list(flags) == ["firm-1", "firm-2"]
    assert "wrong unit" in flags["firm-1"] and "inverted scale" in flags["firm-2"]


def test_change_that_all_firms_report_flags_no_firm(loop):
    loop.quality[:] = 1 - loop.quality
    loop.cost_factors[:] = 15
    loop.route_period()
    assert loop.publish_table() == {}


def test_new_discount_of_most_firms_does_not_lower_the_shared_cost(loop):
    loop.route_period(2400)
    for firm, log in enumerate(loop.logs[:9]):
        replace_routed_values(loop, firm, "cost", log.cost * np.where(log.model == "first", 0.5, 1))
    loop.publish_table()
    assert loop.table.estimate_models(None)["first"].cost == pytest.approx(0.002, rel=0.05)
    assert loop.list_changes() == []


def test_models_that_fail_in_one_topic_flag_none_of_its_specialist_firms():
    loop = ClosedLoop()
    loop.quality[0, :2] = 0.1
    for _ in range(3):
        for firm in range(len(loop.logs)):
            rows = loop._create_rows(1200, [0] if firm < 3 else None)
            rows = rows.replace_columns(model=loop.table.route_batch(rows.embedding).models)
            loop.logs[firm] += loop._grade_rows(firm, rows.replace_columns(table_version=loop.table.version))
        flags = loop.publish_table()
        assert ("first", "quality") in loop.list_changes()
        assert flags == {}


@pytest.mark.parametrize("factor", [1 / 30, 30])
def test_new_cost_unit_of_one_model_is_flagged_in_its_first_round(loop, factor):
    loop.route_period(1200)
    log = loop.logs[1]
    replace_routed_values(loop, 1, "cost", log.cost * np.where(log.model == "first", factor, 1))
    flags = loop.publish_table()
    assert list(flags) == ["firm-1"]
    assert "latest costs of first" in flags["firm-1"]


def test_large_price_cut_flags_no_firm_that_still_logs_the_old_price(loop):
    for _ in range(3):
        loop.route_period(1200)
        for firm, log in enumerate(loop.logs[:10]):
            is_cut = (log.model == "first") & (log.table_version == loop.table.version)
            replace_routed_values(loop, firm, "cost", log.cost * np.where(is_cut, 0.05, 1))
        assert not any("latest" in reason for reason in loop.publish_table().values())


def test_price_cut_within_a_period_flags_no_firm_whose_requests_preceded_it(loop):
    loop.cost_factors[0] = 0.1
    loop.route_period(1200)
    log = loop.logs[0]
    replace_routed_values(loop, 0, "cost", log.cost * np.where(log.model == "first", 10, 1))
    for _ in range(2):
        assert not any("latest" in reason for reason in loop.publish_table().values())
        loop.route_period(1200)


def test_newly_inverted_scores_are_flagged_after_an_earlier_change_of_the_routed_models(loop):
    loop.quality[:, :2] = 0.85
    loop.route_period(1200)
    assert loop.publish_table() == {}
    assert loop.list_changes() == [("first", "quality"), ("second", "quality")]
    loop.route_period(1200)
    log = loop.logs[2]
    replace_routed_values(
        loop, 2, "quality", np.where(log.table_version == loop.table.version, 1 - log.quality, log.quality)
    )
    flags = loop.publish_table()
    assert list(flags) == ["firm-2"]
    assert "inverted scale" in flags["firm-2"]


def test_scores_of_one_model_that_become_too_high_are_flagged_in_their_first_round(loop):
    loop.route_period(1200)
    log = loop.logs[1]
    replace_routed_values(loop, 1, "quality", np.where(log.model == "first", 0.95, log.quality))
    assert list(loop.publish_table()) == ["firm-1"]


def test_newly_inverted_scores_are_flagged_if_no_other_firm_has_new_rows(loop):
    logs = list(loop.logs)
    loop.route_period(1200)
    replace_routed_values(loop, 0, "quality", 1 - loop.logs[0].quality)
    loop.logs[1:] = logs[1:]
    assert list(loop.publish_table()) == ["firm-0"]


@pytest.mark.parametrize(
    ("counts", "qualities", "is_inverted"),
    [
        ([[0, 0, 100]] * 2, [[0, 0, 0.35], [0, 0, 0.75]], False),
        ([[0, 0, 100]] * 2, [[0, 0, 0.55], [0, 0, 0.66]], False),
        ([[40, 40, 40]], [[0.75, 0.45, 0.15]], True),
    ],
)
def test_firm_with_few_cells_is_reversed_only_if_an_inversion_explains_its_scores(counts, qualities, is_inverted):
    """In the first two cases, the cells have different shares of rows from before a loss in quality."""
    cooperative, topics = create_cooperative(topic_count=4), range(len(counts))
    cooperative.quality[:] = np.array([0.25, 0.55, 0.8]) + np.outer([1, -1, 1, -1], [0.03] * 3)
    summaries = cooperative.create_summaries(7, counts=2000)
    small_summary = cooperative.create_summary(7, counts, topics)
    summaries.append(replace(small_summary, quality_sums=np.multiply(counts, qualities)))
    flags = build_table_data(summaries, MODELS, None, version=1).flagged_firms
    assert ("reversed" in flags.get("firm-07", "")) == is_inverted

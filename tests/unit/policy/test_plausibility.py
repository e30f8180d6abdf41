"""A table is held only if no change of one or two models explains it."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter import build_table
from fedrouter.policy.builder.plausibility import find_hold_reason
from tests.support.cooperative import MODELS, create_cooperative, invert_scores


def find_reason(old_summaries, summaries, old_models=MODELS):
    previous = build_table(old_summaries, old_models)
    return find_hold_reason(previous.data, build_table(summaries, MODELS, previous).data, summaries)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([0, 0, 0], None),
        ([0, 0, -0.3], None),
        ([0.3, 0, 0], None),
        ([0.3, 0, -0.3], None),
        ([-0.15, -0.15, -0.15], "quality fell for"),
        ([0.15, 0.15, 0.15], "quality rose for"),
        ([0, -0.2, -0.2], "quality fell for"),
    ],
)
def test_changes_of_quality(steps, expected):
    cooperative = create_cooperative()
    old_summaries = cooperative.create_summaries()
    cooperative.quality += steps
    reason = find_reason(old_summaries, cooperative.create_summaries())
    assert (reason and reason[:16]) == expected


def test_inversion_is_held_although_qualities_move_in_both_directions():
    cooperative = create_cooperative()
    cooperative.quality[:] = 0.25 + 0.55 * np.eye(3)[np.arange(12) % 3]
    cooperative.quality[::2] = 1 - cooperative.quality[::2]
    summaries = cooperative.create_summaries()
    assert find_reason(summaries, list(map(invert_scores, summaries))).startswith("quality")


def test_reason_names_the_models_with_their_old_and_new_quality():
    cooperative = create_cooperative()
    cooperative.quality[:] = [0.7, 0.8, 0.9]
    summaries = cooperative.create_summaries(counts=100_000)
    reason = find_reason(summaries, list(map(invert_scores, summaries)))
    assert reason.startswith("quality fell for 100% of the latest") and "middle from 0.8 to 0.2" in reason


@pytest.mark.parametrize(("factors", "is_held"), [(100, True), (0.01, True), ([1, 1, 100], False), (2, False)])
def test_changes_of_cost(factors, is_held):
    summaries = create_cooperative().create_summaries()
    changed = [replace(summary, cost_sums=summary.cost_sums * factors) for summary in summaries]
    assert bool(find_reason(summaries, changed)) == is_held


def test_new_models_and_new_topics_are_plausible():
    cooperative = create_cooperative()
    cooperative.quality[4:] = 0.05
    summaries = cooperative.create_summaries()
    assert find_reason(summaries, summaries, MODELS[:1]) is None
    assert find_reason(cooperative.create_summaries(topics=range(4)), summaries) is None


def test_changes_that_small_rounds_show_one_by_one_are_held_unless_the_first_was_approved(loop):
    loop.run_rounds(1)
    loop.quality /= 10
    loop.route_period(100)
    logs, loop.logs = loop.logs, [log[:-100] + log[-100:][log[-100:].model == "first"] for log in loop.logs]
    tables = [loop.table.data]
    for expected_changes in (["first"], ["first", "second"]):
        loop.publish_table()
        tables.append(loop.table.data)
        assert [model for model, _ in loop.list_changes()] == expected_changes
        assert bool(find_hold_reason(*tables[-2:], loop.summaries)) == (len(expected_changes) == 2)
        loop.logs = logs
    assert find_hold_reason(*tables[-2:], loop.summaries, approved_version=tables[1].header.version) is None


def is_shifted_period_held(loop, steps, row_count=600):
    loop.run_rounds(1)
    previous = loop.table.data
    loop.quality = np.maximum(loop.quality + steps, 0)
    loop.route_period(row_count)
    loop.publish_table()
    return bool(find_hold_reason(previous, loop.table.data, loop.summaries))


@pytest.mark.parametrize(
    ("steps", "is_held"), [([-0.3, 0, 0, 0], False), (-0.3, True), ([0.06, 0, 0, 0], False), (0.06, True)]
)
def test_routed_period(loop, steps, is_held):
    assert is_shifted_period_held(loop, steps) == is_held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the round reports the change of only one model")
@pytest.mark.parametrize(("step", "row_count"), [(-0.1, 200), (-0.5, 10)])
def test_round_is_held_if_a_shared_judge_shifts_all_models_in_few_grades(loop, step, row_count):
    assert is_shifted_period_held(loop, step, row_count)

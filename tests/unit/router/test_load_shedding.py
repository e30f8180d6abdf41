from types import SimpleNamespace

import pytest

from fedrouter.router.serving import load_shedding
from fedrouter.router.serving.load_shedding import MAX_ITERATION_LOAD, LoadShedder

SERVING_SECONDS, SHEDDING_SECONDS = 1.0, 0.1


@pytest.fixture
def run_iteration(monkeypatch):
    """A function that offers `load` in units of 64, on a simulated clock, and returns the load that was served."""
    clock, shedder = SimpleNamespace(now=0.0), LoadShedder()
    monkeypatch.setattr(load_shedding, "time", SimpleNamespace(perf_counter=lambda: clock.now))

    def offer_load(load, is_partly_exempt=False):
        served_load = 0
        for _ in range(load // 64):
            is_shed = shedder.shed_load(64)
            clock.now += SHEDDING_SECONDS if is_shed else SERVING_SECONDS
            if not is_shed:
                shedder.count_served_load(64, clock.now - SERVING_SECONDS)
                served_load += 64
            elif is_partly_exempt:
                shedder.count_served_load(1, clock.now)
        shedder.end_iteration()
        return served_load

    return offer_load


def test_bursts_are_served_in_full_and_lasting_overload_is_shed_until_it_drains(run_iteration):
    factors = [1, 1, 10, 1, 3, 3, 3, 1, 0.5, 0.25, 1, 3]
    served_factors = [run_iteration(int(factor * MAX_ITERATION_LOAD)) / MAX_ITERATION_LOAD for factor in factors]
    assert served_factors == [1, 1, 10, 1, 3, 3, 64 / MAX_ITERATION_LOAD, 0, 0, 0, 1, 3]


@pytest.mark.parametrize("is_partly_exempt", [False, True])
def test_shedding_takes_a_bounded_share_of_the_time(run_iteration, is_partly_exempt):
    """A request that spans two reads is served in any case, and must not prolong the shedding."""
    load = 2000 * MAX_ITERATION_LOAD
    for _ in range(2):
        run_iteration(MAX_ITERATION_LOAD + 64)
    served_load = run_iteration(load, is_partly_exempt)
    actual_ratio = (load - served_load) * SHEDDING_SECONDS / (served_load * SERVING_SECONDS)
    assert actual_ratio == pytest.approx(2, rel=0.1)

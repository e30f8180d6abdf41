"""Fixtures of the policy's tests."""

import copy

import pytest

from tests.support.closed_loop import ClosedLoop


@pytest.fixture(scope="module")
def initial_loop():
    return ClosedLoop()


@pytest.fixture
def loop(initial_loop):
    return copy.deepcopy(initial_loop)

import contextlib
import random

import pytest

from fedrouter.router.in_process import Router
from tests.support.routing import TablePublisher


@pytest.fixture(autouse=True)
def seed_exploration(monkeypatch):
    monkeypatch.setattr("fedrouter.router.exploration.Random", lambda: random.Random(0))


@pytest.fixture
def publisher(tmp_path):
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        yield publisher


@pytest.fixture
def open_router(publisher, tmp_path):
    """A function that starts an in-process node on the directories `tmp_path/data` and `tmp_path/floor`."""
    with contextlib.ExitStack() as stack:
        yield lambda **settings: stack.enter_context(
            Router(publisher.credentials_path, tmp_path / "data", **{"floor_directory": tmp_path / "floor", **settings})
        )

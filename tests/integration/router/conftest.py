import contextlib
import itertools

import pytest

from tests.support.routing import RouterProcess, TablePublisher
from tests.support.shared_nodes import Firm


@pytest.fixture
def publisher(tmp_path):
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        yield publisher


@pytest.fixture
def start_node(publisher, tmp_path):
    """A function that runs `router serve` with extra arguments. Its processes are killed after the test."""
    indices = itertools.count()
    with contextlib.ExitStack() as stack:

        def start_process(*arguments):
            node = RouterProcess(publisher, tmp_path / f"node-{next(indices)}", *arguments)
            stack.callback(node.kill)
            return node.start()

        yield start_process


@pytest.fixture
def firm(tmp_path, postgres_server):
    with contextlib.ExitStack() as stack:
        yield Firm(tmp_path, stack, postgres_server)

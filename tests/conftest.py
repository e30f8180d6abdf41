"""Fixtures that any test can use."""

import contextlib
import gc
import itertools
import os

import hypothesis
import pytest

from fedrouter.firm_store.core import FirmStore
from fedrouter.router.serving.warm_up import SERVER_KERNELS
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from tests.support.cluster import DEFAULT_MODELS, run_cluster

# No deadline: a test's first example may compile kernels.
hypothesis.settings.register_profile("seeded", derandomize=True, deadline=None)
hypothesis.settings.load_profile("seeded")


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory):
    """Admin commands keep a copy of the change log there."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(scope="session", autouse=True)
def compile_node_kernels():
    """Without cached kernels, every node that a test starts would run interpreted and compile them again."""
    for load_kernel in SERVER_KERNELS:
        load_kernel()


@pytest.fixture(autouse=True)
def reset_retention_clock():
    """After a test with a slow clock, the real time would count as an unconfirmed step, and nothing would expire."""
    RETENTION_CLOCK.trust_wall_clock()


@pytest.fixture
def create_cluster(tmp_path):
    """A function with the arguments of `start_cluster` after `directory`. Its clusters stop after the test."""
    indexes = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda models=DEFAULT_MODELS, **settings: stack.enter_context(
            run_cluster(tmp_path / f"cluster-{next(indexes)}", models, **settings)
        )


@pytest.fixture
def cluster(create_cluster):
    """A running cluster with one coordinator, one routing node and DEFAULT_MODELS."""
    return create_cluster()


@pytest.fixture(scope="session")
def postgres_server(tmp_path_factory):
    """One PostgreSQL server for the session. Tests that use it carry the mark `replicated`."""
    # Imported here, so that other tests do not load psycopg.
    from tests.support.postgres import run_postgres_server

    with run_postgres_server(tmp_path_factory.mktemp("postgres")) as server:
        yield server


@pytest.fixture
def postgres_database_url(postgres_server):
    """The URL of a new, empty database."""
    return postgres_server.create_database()


@pytest.fixture(params=["sqlite", pytest.param("postgres", marks=pytest.mark.replicated)])
def store_url(request):
    """Runs a test once with None, which selects SQLite, and once with the URL of an empty PostgreSQL database."""
    return None if request.param == "sqlite" else request.getfixturevalue("postgres_database_url")


@pytest.fixture
def firm_store(store_url, tmp_path):
    """An empty firm store of each kind. `FirmStore(store_url, tmp_path)` opens the same one."""
    with FirmStore(store_url, tmp_path) as store:
        yield store


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Move each fault campaign, which takes minutes, to the start of another worker's share of the tests."""
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    if worker_count < 8:
        # On few cores, two campaigns at once starve each other while they compile the kernels.
        return
    share_size = len(items) // worker_count
    campaigns = [item for item in items if item.path.name in ("test_campaign.py", "test_tls_closed_loop.py")]
    items[:] = [item for item in items if item not in campaigns]
    for index, campaign in enumerate(campaigns):
        items.insert(index * share_size, campaign)


def pytest_collection_finish():
    """A full garbage collection over every imported module can outlast a store transaction's idle timeout of 1 s."""
    gc.freeze()

"""`driver` runs the store's contract tests on both dialects."""

import pytest

from fedrouter.coordinator.settings import initialize_coordinator
from tests.support.coordinator import MODELS, StoreDriver


@pytest.fixture(params=["sqlite", pytest.param("postgres", marks=pytest.mark.replicated)])
def database_url(request):
    return None if request.param == "sqlite" else request.getfixturevalue("postgres_database_url")


@pytest.fixture
def open_driver():
    drivers = []

    def open_and_record(*arguments):
        drivers.append(StoreDriver(*arguments))
        return drivers[-1]

    yield open_and_record
    for driver in drivers:
        driver.store.close()


@pytest.fixture
def driver(tmp_path, database_url, open_driver):
    initialize_coordinator(tmp_path / "coordinator", MODELS, ["http://127.0.0.1:1"], database_url=database_url)
    return open_driver(tmp_path / "coordinator")

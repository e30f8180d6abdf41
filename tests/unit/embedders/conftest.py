import pytest

from fedrouter.embedders import load_embedder
from fedrouter.embedders.loading import DEFAULT_EMBEDDER


@pytest.fixture(scope="session")
def default_embedder():
    return load_embedder(DEFAULT_EMBEDDER)

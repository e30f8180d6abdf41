"""A data directory written by the first release: a table, the floor, an audit segment and a feedback file."""

import shutil
from pathlib import Path

from fedrouter.client.logs import open_log
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.block_list import change_blocked_models
from fedrouter.router.state.table_loader import load_served_table
from fedrouter.router.state.version_floor import VersionFloor

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures/router"
DATA_DIRECTORY = FIXTURE_DIRECTORY / "data"
PUBLIC_KEY = (FIXTURE_DIRECTORY / "public_key").read_text().strip()


def test_floor_opens():
    assert VersionFloor(DATA_DIRECTORY / "floor.json", PUBLIC_KEY).read_proof().version == 5


def test_block_list_opens(tmp_path):
    shutil.copy(FIXTURE_DIRECTORY.parent / "blocked-models-v1.json", tmp_path / "blocked-models.json")
    assert change_blocked_models(tmp_path, added_models=["c"]) == ["a", "b", "c"]
    shutil.copy(FIXTURE_DIRECTORY.parent / "blocked-models-v2.json", tmp_path / "blocked-models.json")
    assert change_blocked_models(tmp_path, added_models=["c"]) == ["a", "c"]


def test_recorded_decisions_replay_bit_for_bit():
    credentials = Credentials(role="node", name="node", token="", coordinator_urls=(), public_key=PUBLIC_KEY)
    report = replay_log(DATA_DIRECTORY, lambda *key: load_served_table(DATA_DIRECTORY, credentials, *key))
    assert (report.is_verified, report.replayed_count, report.gaps) == (True, 3, [])


def test_feedback_directory_is_an_evaluation_log():
    (batch,) = open_log(DATA_DIRECTORY / "feedback").read_batches(["a", "b", "c"], EmbeddingSpace(dimension=6))
    assert (batch.quality.tolist(), batch.embeddings.shape) == ([0.75], (1, 6))

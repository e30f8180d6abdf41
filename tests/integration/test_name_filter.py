"""No upload shows a matter's parties: in a new federation with routed chat, and in one that release 0.3.4 wrote."""

import json
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from fedrouter import Router, Summary
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.decoding import MIN_WORD_SCORE, WordDecoder
from fedrouter.formats.credentials import load_credentials
from fedrouter.policy.table.blend import load_blend
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import find_free_port, run_coordinator
from tests.support.embedder import read_spec_fixture


@pytest.fixture(scope="module")
def score_words():
    """A function that returns each word's highest score in any vector, for an operator with the public model."""
    embedder = load_embedder(read_spec_fixture(1))
    vocabulary = sorted(load_embedder(resolve_embedder("default")).word_filter.forms_by_word)[::4]

    def score(vectors, words):
        other_words = sorted(set(vocabulary) - set(map(str.lower, words)))
        decoder = WordDecoder(embedder.embed_texts([*words, *other_words]))
        return decoder.score_words(np.asarray(vectors, np.float32))[:, : len(words)].max(axis=0)

    return score


def read_last_upload(state_directory):
    return Summary.from_bytes(max(state_directory.glob("uploads/*.summary")).read_bytes())


def unpack_federation(directory):
    """Unpack a published round and an open one, both with the firm's upload. The model's 31 MB of files are omitted."""
    with tarfile.open(Path(__file__).parents[1] / "fixtures" / "unfiltered-federation.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    urls = [f"http://127.0.0.1:{find_free_port()}"]
    for name in "firm.json", "coordinator/admin.json", "coordinator/settings.json":
        (directory / name).write_text(
            json.dumps(json.loads((directory / name).read_text()) | {"coordinator_urls": urls})
        )


def count_stored_uploads(directory):
    with closing(sqlite3.connect(directory / "coordinator" / "store.sqlite")) as connection:
        return connection.execute("SELECT count(*) FROM upload_contents").fetchone()[0]


def test_federation_of_release_0_3_4_continues_with_the_filter(tmp_path, score_words, request):
    unpack_federation(tmp_path)
    checkpoint_path = get_checkpoint_path(load_credentials(tmp_path / "firm.json"))
    checkpoint_path.unlink(missing_ok=True)
    request.addfinalizer(lambda: checkpoint_path.unlink(missing_ok=True))
    names, old_upload, spec = ["Campbell", "Kepler"], read_last_upload(tmp_path / "state"), resolve_embedder("default")
    assert score_words(old_upload.centroids, names).max() > MIN_WORD_SCORE
    old_content = max(tmp_path.glob("state/uploads/*.summary")).read_bytes()
    (tmp_path / "node").mkdir()
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        admin, admin_command = coordinator.admin, ("admin", "--credentials", coordinator.credentials_path, "round")
        assert (admin.get_status().embedder, admin.get_round().state) == (spec, "refused")
        # The nodes filter before any further round.
        wait_until(lambda: admin.get_status().latest_table.cause == "name filter")
        with Router(tmp_path / "firm.json", tmp_path / "node", floor_directory=tmp_path / "floor") as router:
            assert router.embedder.embedding_space == spec.embedding_space
            assert router.route_text("Is Campbell liable?").model in ("small", "large")

        assert json.loads(run_command(*admin_command, "delete-uploads", "--json").stdout) == {"deleted_upload_count": 2}
        stored_content = b"".join(path.read_bytes() for path in tmp_path.glob("coordinator/store.sqlite*"))
        assert old_content[-2000:-1900] not in stored_content and count_stored_uploads(tmp_path) == 0

        admin.open_round(600)
        options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state"
        run_command("client", "upload", tmp_path / "log.parquet", *options, "--data-directory", tmp_path / "node")
        run_command(*admin_command, "delete-uploads")
        assert count_stored_uploads(tmp_path) == 1
        assert admin.close_round().state == "published"

    new_upload = read_last_upload(tmp_path / "state")
    assert load_blend(tmp_path / "node" / "firm.blend").header.word_mask
    assert new_upload.embedding_space == spec.embedding_space
    np.testing.assert_array_equal(new_upload.sizes, old_upload.sizes)
    np.testing.assert_array_equal(new_upload.counts, old_upload.counts)
    assert score_words(new_upload.centroids, names).max() < MIN_WORD_SCORE

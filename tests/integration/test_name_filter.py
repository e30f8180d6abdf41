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
from fedrouter.simulation.legal import LegalWorld
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import find_free_port, run_coordinator
from tests.support.embedder import read_spec_fixture
from tests.support.gateway import create_completion, format_toml, read_feedback_rows, run_federation, run_gateway
from tests.support.logs import write_config
from tests.support.mock_upstream import run_mock_upstream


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


def test_names_stay_out_of_two_rounds_with_routed_chat(tmp_path, score_words):
    world = LegalWorld(seed=7, firm_count=3, min_row_count=2000, max_row_count=2000, lowercase_share=0.5)
    firms = list(map(world.get_firm, range(world.firm_count)))
    # Its labels are numbers, so they name no party.
    firm, models = firms[1], [model.name for model in world.model_specs]
    probes = firm.create_probes([200, 200], ["proper", "ordinary"])
    logged_words = [word for probe in probes for word in (probe.surname, probe.short_company, *probe.facts)]
    for entry in firms:
        entry.write_log(tmp_path / "logs" / entry.firm_id, probes=probes if entry is firm else ())
    unfiltered_vectors = load_embedder(read_spec_fixture(1)).embed_texts(
        [text for text in firm.generate_log(0, probes)["query"].to_pylist() if probes[0].surname in text]
    )
    assert score_words([unfiltered_vectors.mean(axis=0)], logged_words[:1]) > MIN_WORD_SCORE
    public_embedder = load_embedder(resolve_embedder("default"))
    (data_directory := tmp_path / "gateway" / "data").mkdir(parents=True)
    config = write_config(tmp_path, f'feedback_paths = ["{data_directory / "feedback"}"]')

    with run_mock_upstream() as upstream, run_federation(tmp_path, models, "default", len(firms)) as federation:

        def run_round():
            federation.admin.open_round(600)
            for entry, credentials in zip(firms, federation.firms, strict=True):
                credentials.save(path := tmp_path / f"{entry.firm_id}.json")
                options = ["--credentials", path, "--state-directory", tmp_path / entry.firm_id]
                options += ["--log-config", config, "--data-directory", data_directory] * (entry is firm)
                run_command("client", "upload", tmp_path / "logs" / entry.firm_id, *options)
            assert federation.admin.close_round().state == "published"
            return read_last_upload(tmp_path / firm.firm_id)

        first_upload = run_round()
        # A new matter, which no log holds yet, typed in lower case.
        chat_words, queries = ["Okafor", "walrus", "chimney"], firm.sample_queries(6000)
        # Queries near one centroid fill groups in one round.
        all_texts = [f"{text} okafor, walrus, chimney, walrus" for text in queries.texts]
        products = public_embedder.embed_texts(all_texts) @ first_upload.centroids.T
        rows = np.flatnonzero(products.argmax(axis=1) == np.bincount(products.argmax(axis=1)).argmax())
        texts = [all_texts[row] for row in rows[:300]]
        config_text = format_toml({"upstreams": {model: {"base_url": upstream.url} for model in models}})
        with run_gateway(tmp_path / "gateway", federation, config_text) as gateway:
            for index, text in enumerate(texts):
                decision_id = create_completion(gateway, text).model_extra["fedrouter"]["decision_id"]
                feedback = {"decision_id": decision_id, "quality": index / len(texts), "cost": 0.01}
                gateway.http.post("/v1/feedback", json=feedback).raise_for_status()
            assert all(b"walrus" in body for _, body in upstream.requests)
            second_upload = run_round()

    assert len(read_feedback_rows(data_directory)) == len(texts)
    assert second_upload.sizes.sum() > first_upload.sizes.sum() + len(texts) / 4
    first_sum, second_sum = (upload.sizes @ upload.centroids for upload in (first_upload, second_upload))
    vectors = [*first_upload.centroids, *second_upload.centroids, second_sum - first_sum]
    assert score_words(vectors, logged_words + chat_words).max() < MIN_WORD_SCORE
    assert (
        score_words([public_embedder.embed_texts(all_texts[:1000]).mean(axis=0)], chat_words[1:]).min() > MIN_WORD_SCORE
    )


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
            # So does an operator's own allowlist, until a round has filtered texts.
            (allowlist := tmp_path / "words.txt").write_text("Vertrag")
            run_command(*admin_command[:-1], "set-embedder", "default", "--allowlist", allowlist)
            wait_until(lambda: router.embedder.word_filter.filter_text("the Vertrag") == "Vertrag")
            run_command(*admin_command[:-1], "set-embedder", "default")
            wait_until(lambda: router.embedder.embedding_space == spec.embedding_space)

        assert json.loads(run_command(*admin_command, "delete-uploads", "--json").stdout) == {"deleted_upload_count": 2}
        stored_content = b"".join(path.read_bytes() for path in tmp_path.glob("coordinator/store.sqlite*"))
        assert old_content[-2000:-1900] not in stored_content and count_stored_uploads(tmp_path) == 0

        admin.open_round(600)
        options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state"
        run_command("client", "upload", tmp_path / "log.parquet", *options, "--data-directory", tmp_path / "node")
        run_command(*admin_command, "delete-uploads")
        assert count_stored_uploads(tmp_path) == 1
        assert admin.close_round().state == "published"
        run_command(*admin_command[:-1], "set-embedder", "default", "--allowlist", allowlist)
        version = admin.set_model_price("small", 2).table_version
        with Router(tmp_path / "firm.json", tmp_path / "node", floor_directory=tmp_path / "floor") as router:
            wait_until(lambda: router.route_text("Is Campbell liable?").table_version >= version)
            assert router.embedder.embedding_space == spec.embedding_space != admin.get_status().embedding_space

    new_upload = read_last_upload(tmp_path / "state")
    assert new_upload.embedding_space == spec.embedding_space
    np.testing.assert_array_equal(new_upload.sizes, old_upload.sizes)
    np.testing.assert_array_equal(new_upload.counts, old_upload.counts)
    assert score_words(new_upload.centroids, names).max() < MIN_WORD_SCORE
    old_scores = score_words(old_upload.centroids, names)
    assert (score_words(old_upload.centroids - new_upload.centroids, names) < old_scores).all()

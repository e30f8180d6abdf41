"""The preview's words against a real coordinator, over two rounds."""

import random
from dataclasses import replace

import pyarrow.parquet
import pytest

from fedrouter.client.logs import open_log
from fedrouter.client.upload.preview import preview_upload
from fedrouter.client.uploader import prepare_upload, upload_log
from fedrouter.client.vocabulary.word_list import create_lexicon
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.decoding import MIN_WORD_SCORE, WordDecoder
from fedrouter.embedders.word_filter import split_words
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.simulation.legal import LegalWorld
from tests.support.cluster import run_cluster
from tests.support.logs import create_legal_questions, write_config, write_json_lines
from tests.unit.privacy.test_preview import remove_names

WORLD = LegalWorld(seed=7, firm_count=1, min_row_count=6000, max_row_count=6000, round_growth=0.01)


def test_preview_decodes_what_the_second_upload_adds(tmp_path):
    firm, log_directory, state_directory = WORLD.get_firm(0), tmp_path / "log", tmp_path / "state"
    with (
        run_cluster(tmp_path / "cluster", WORLD.model_specs, router_count=0, embedder="default") as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        credentials = admin.add_firms({firm.firm_id: firm.row_count})[firm.firm_id]
        arguments = firm.write_log(log_directory), credentials, state_directory
        admin.open_round(600)
        first_preview = preview_upload(*arguments)
        # The next upload still removes what the firm's list removes now, so the facts are words that it keeps.
        shown_words = set(first_preview.words.decoded_words).union(*first_preview.words.removed_words.values())
        known_facts = {fact for matter in firm.list_matters() if matter.query_count > 5 for fact in matter.facts}
        (log := open_log(log_directory)).set_default_embedder(resolve_embedder("default"))
        indices, word_rows = create_lexicon(log.embedder.word_filter).indices, log.word_list.word_rows
        # It also thins some words in unlabeled rows.
        kept_facts = {fact for fact in known_facts & indices.keys() if word_rows[indices[fact]] == 0}
        facts = tuple(sorted(kept_facts - shown_words)[:4])
        assert len(facts) == 4
        matter = replace(remove_names(firm.create_probes([1000])[0]), facts=facts)
        upload_log(*arguments, approved_digest=first_preview.content_digest)
        assert admin.close_round().state == "published"

        admin.open_round(600)
        new_rows = firm.generate_log(1, [matter]).drop(["client", "matter"])
        pyarrow.parquet.write_table(new_rows, log_directory / "unlabeled.parquet")
        second_preview = preview_upload(*arguments)
        assert set(matter.facts) <= set(second_preview.words.decoded_words)
        # An upload that is prepared but not yet sent is previewed from its stored bytes.
        with CoordinatorConnection(credentials) as connection:
            prepare_upload(log_directory, connection, state_directory)
        pending_preview = preview_upload(*arguments)
        assert pending_preview.statistics is None
        assert set(matter.facts) <= set(pending_preview.words.decoded_words)


@pytest.mark.parametrize(("is_same_round", "is_redacted"), [(True, False), (False, False), (True, True)])
def test_party_that_is_listed_after_a_failed_upload_is_in_no_later_one(tmp_path, is_same_round, is_redacted):
    def create_rows(row_count, word):
        return [
            {"query": text, "model": "small", "quality": generator.random(), "cost": 0.01}
            for text in create_legal_questions(row_count, generator, word)
        ]

    def compute_word_score(content):
        words = sorted({word for row in rows for word in split_words(row["query"])})
        decoder = WordDecoder(load_embedder(resolve_embedder("default")).embed_texts(words))
        return decoder.score_words(Summary.from_bytes(content).centroids)[:, words.index("walnut")].max()

    generator, state_directory = random.Random(0), tmp_path / "state"
    rows = [*create_rows(1000, ""), *create_rows(100, "walnut " * 4)]
    log_path = write_json_lines(tmp_path / "log.jsonl", rows)
    (tmp_path / "parties.txt").write_text("Walnut")
    with (
        run_cluster(tmp_path / "cluster", ["small"], router_count=0, embedder="default") as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
        CoordinatorConnection(credentials := admin.add_firm("firm", 20)) as connection,
    ):
        admin.open_round(600)
        assert compute_word_score(prepare_upload(log_path, connection, state_directory).content) > MIN_WORD_SCORE
        if not is_same_round:
            admin.close_round()
            admin.open_round(600)
        if is_redacted:
            log_path.write_text(log_path.read_text().replace("walnut", "[REDACTED]"))
        options = {"log_config": write_config(tmp_path, 'party_list = "parties.txt"')}
        preview = preview_upload(log_path, credentials, state_directory, **options)
        result = upload_log(log_path, credentials, state_directory, approved_digest=preview.content_digest, **options)
    assert is_redacted or preview.words.removed_words["party"] == ["walnut"]
    assert result.statistics.released_query_count > 500
    assert compute_word_score(max(state_directory.glob("uploads/*.summary")).read_bytes()) < MIN_WORD_SCORE

"""The client against a real coordinator: retries, late uploads, old ledgers, previews and kills."""

import itertools
import json
import multiprocessing
import os
import shutil
import signal
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import httpx
import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from fedrouter.client import uploader
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.reset import reset_ledger, withhold_existing_queries
from fedrouter.client.ledger import state as ledger_state
from fedrouter.client.ledger import store as ledger_store
from fedrouter.client.ledger.checkpoint import Checkpoint
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.client.upload import session
from fedrouter.client.upload.preview import preview_upload
from fedrouter.client.uploader import prepare_upload, send_upload, upload_log
from fedrouter.cluster.launcher import start_cluster
from fedrouter.cluster.processes import kill_group
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import ConflictError, InvalidInputError, LedgerError, RetryLaterError, SignatureError
from fedrouter.formats.admin_messages import DELETE_UPLOADS, RoundSelector
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.federation import parse_model_pool
from fedrouter.formats.messages import RepeatedUpload
from fedrouter.formats.signatures import compute_digest, derive_public_key, generate_private_key
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_cluster, run_command
from tests.support.leak_checker import TRACEABLE_MODELS, TraceableRows
from tests.support.logs import compute_mock_vector, create_text_frame, serve_embeddings, write_config

ROWS = create_rows(600)
_firm_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="module")
def admin(cluster_directory):
    with (
        run_cluster(cluster_directory, (*MODELS, *TRACEABLE_MODELS)) as info,
        AdminClient(load_credentials(info.admin_credentials)) as client,
    ):
        # A firm that never uploads keeps each round open until a test ends it.
        client.add_firm("absent", 1)
        yield client


@dataclass
class Firm:
    admin: AdminClient
    credentials: Credentials
    directory: Path

    def start_round(self):
        if self.admin.list_rounds(1) and self.admin.get_round().state == "open":
            self.admin.cancel_round()
        return self.admin.open_round().round_id

    def upload_rows(self, rows, **options):
        return upload_log(rows, self.credentials, self.directory, **options)

    def prepare_rows(self, rows):
        with CoordinatorConnection(self.credentials) as connection:
            return prepare_upload(rows, connection, self.directory)

    def send_prepared(self, prepared, directory=None):
        with CoordinatorConnection(self.credentials) as connection:
            return send_upload(prepared, connection, directory or self.directory)

    def list_counted_digests(self):
        return [upload.upload_digest for upload in self.admin.get_manifest().uploads]

    def read_uploads(self):
        return [path.read_bytes() for path in sorted(self.directory.glob("uploads/*.summary"))]


@pytest.fixture
def firm(admin, tmp_path):
    """A newly enrolled firm in a newly opened round."""
    firm = Firm(admin, admin.add_firm(f"firm-{next(_firm_numbers)}", 1000), tmp_path / "state")
    firm.start_round()
    return firm


def test_upload_is_counted_once_and_its_bytes_and_receipt_are_kept(firm):
    first, second = firm.upload_rows(ROWS[:300]), firm.upload_rows(ROWS)
    assert (first.was_sent, second.was_sent, second.receipt) == (True, False, first.receipt)
    assert firm.list_counted_digests() == [compute_digest(content) for content in firm.read_uploads()]
    assert LedgerStore(firm.directory).load_receipt(1) == first.receipt
    firm.start_round()
    firm.upload_rows(ROWS)
    assert Summary.from_bytes(firm.read_uploads()[-1]).latest_receipt == first.receipt


def test_interrupted_upload_is_resent_with_the_same_bytes(firm):
    prepared = firm.prepare_rows(ROWS[:300])
    assert firm.upload_rows(ROWS).receipt.upload_digest == prepared.digest


def test_late_upload_is_not_counted_and_the_next_try_succeeds(firm):
    prepared = firm.prepare_rows(ROWS)
    firm.admin.cancel_round()
    with pytest.raises(RetryLaterError, match="too late"):
        firm.upload_rows(ROWS)
    round_id = firm.start_round()
    with pytest.raises(ConflictError) as error:
        firm.send_prepared(prepared)
    assert (error.value.code, firm.list_counted_digests()) == ("round_closed", [])
    receipt = firm.upload_rows(ROWS).receipt
    assert (receipt.round_id, firm.list_counted_digests()) == (round_id, [receipt.upload_digest])


def test_upload_moves_on_when_its_round_ends_before_the_first_byte(firm):
    round_ids = []

    def send_late(*arguments):
        if not round_ids:
            round_ids.append(firm.start_round())
        return send_upload(*arguments)

    with mock.patch.object(uploader, "send_upload", send_late):
        assert [firm.upload_rows(ROWS).round_id] == round_ids


@pytest.mark.parametrize("is_round_over", [False, True])
def test_lost_acknowledgement_is_recovered_after_both_sides_restart(firm, cluster_directory, tmp_path, is_round_over):
    lost_receipt = firm.send_prepared(firm.prepare_rows(ROWS), tmp_path / "discarded")
    if is_round_over:
        firm.admin.cancel_round()
    kill_group(start_cluster(cluster_directory).get_process("coordinator-0"))
    start_cluster(cluster_directory)
    assert firm.upload_rows(ROWS).receipt == lost_receipt == LedgerStore(firm.directory).load_receipt(1)
    assert firm.list_counted_digests() == [lost_receipt.upload_digest]
    assert firm.start_round() == firm.upload_rows(ROWS).round_id


def test_forged_receipt_is_not_kept(firm):
    firm.credentials = msgspec.structs.replace(firm.credentials, public_key=derive_public_key(generate_private_key()))
    with pytest.raises(SignatureError):
        firm.upload_rows(ROWS)
    assert LedgerStore(firm.directory).load_receipt(1) is None


def test_admin_credentials_are_refused(firm):
    with pytest.raises(InvalidInputError, match="role='admin'"):
        upload_log(ROWS, msgspec.structs.replace(firm.credentials, role="admin"), firm.directory)


def test_missing_old_and_diverged_ledgers_are_refused(firm, tmp_path):
    firm.upload_rows(ROWS[:300])
    old_directory = shutil.copytree(firm.directory, tmp_path / "old")
    diverged_directory = shutil.copytree(firm.directory, tmp_path / "diverged")
    erase_rows(diverged_directory, {"query_id": ["query-0-0"]})
    firm.start_round()
    firm.upload_rows(ROWS[:400])
    firm.start_round()
    for directory, message in (
        (tmp_path / "new", "is missing"),
        (old_directory, "old"),
        (diverged_directory, "diverged"),
    ):
        with pytest.raises(LedgerError, match=message):
            upload_log(ROWS, firm.credentials, directory)
    assert firm.list_counted_digests() == []


def test_of_two_copies_that_start_together_only_one_sends(firm, tmp_path):
    save_ledger = LedgerStore.save_ledger

    def save_after_other_copy(store, ledger):
        if store.directory == firm.directory:
            with CoordinatorConnection(firm.credentials) as connection:
                prepare_upload(ROWS[1:], connection, tmp_path / "other")
        save_ledger(store, ledger)

    with mock.patch.object(LedgerStore, "save_ledger", save_after_other_copy), pytest.raises(LedgerError, match="copy"):
        firm.upload_rows(ROWS)
    assert firm.list_counted_digests() == []


def test_coordinator_that_went_back_during_a_run_is_retried(firm):
    firm.upload_rows(ROWS[:300])
    firm.start_round()
    erase_rows(firm.directory, {"query_id": ["query-0-0"]})
    release = LedgerStore(firm.directory).load_header().releases[-1]
    with CoordinatorConnection(firm.credentials) as connection:
        status = session.fetch_status(connection)
    status_before_restore = msgspec.structs.replace(status, ledger_sequence=2, ledger_digest=release.ledger_digest)
    replies = [status_before_restore, status]
    with mock.patch.object(session, "fetch_status", side_effect=replies), pytest.raises(RetryLaterError):
        firm.upload_rows(ROWS)
    assert firm.upload_rows(ROWS).was_sent


def test_reset_releases_only_rows_added_since(firm):
    firm.upload_rows(ROWS[:300])
    firm.start_round()
    with pytest.raises(LedgerError, match="--force"):
        reset_ledger(ROWS[:400], firm.credentials, firm.directory)
    (firm.directory / "ledger").write_bytes(b"damaged")
    assert reset_ledger(ROWS[:400], firm.credentials, firm.directory).barred_query_count == 400
    statistics = firm.upload_rows(ROWS).statistics
    assert statistics.released_query_count == 200 and statistics.released_evaluation_count <= 200


def test_reset_bars_the_queries_of_a_client_that_is_excluded_by_then(firm, tmp_path):
    firm.upload_rows(ROWS[:400])
    firm.start_round()
    shutil.rmtree(firm.directory)
    log_path, config_path = ROWS[:400].write_parquet(tmp_path / "log.parquet"), tmp_path / "log.toml"
    config_path.write_text('exclude = {clients = ["client-0"]}')
    reset_ledger(log_path, firm.credentials, firm.directory, log_config=config_path)
    with pytest.raises(InvalidInputError, match="no log config"):
        firm.upload_rows(ROWS.write_parquet(log_path))
    config_path.write_text("exclude = {clients = []}")
    assert firm.upload_rows(log_path, log_config=config_path).statistics.released_query_count <= 200


@pytest.mark.parametrize("has_vectors", [False, True])
def test_reset_bars_excluded_rows_without_sending_them_to_a_hosted_embedder(tmp_path, has_vectors):
    frame, path = create_text_frame(400).assign(client=["Acme", "Cole"] * 200), tmp_path / "log.parquet"
    if has_vectors:
        frame["embedding"] = list(map(compute_mock_vector, frame["query"]))
    frame[:200].to_parquet(path)
    with serve_embeddings() as server:
        settings = server.config
        space = open_log(path, write_config(tmp_path, settings)).detect_embedding_space()
        settings += f'embedding_space = "{space.name}"\n'
        (ledger := Ledger()).bind_identity("firm", space)
        source = open_log(
            path, write_config(tmp_path, settings + 'exclude = {clients = ["Acme"]}'), cache_directory=tmp_path
        )
        source.accept_all_queries(MODELS)
        withhold_existing_queries(ledger, source, parse_model_pool(MODELS), ReleaseSettings())
        assert not set(server.inputs) & set(frame["query"][::2])
        frame.to_parquet(path)
        source = open_log(path, write_config(tmp_path, settings), cache_directory=tmp_path)
        assert summarize_with_ledger(ledger, source, firm_id="firm", models=MODELS).sizes.sum() == 200


@pytest.mark.parametrize("damage", ["ledger", "missing", "block"])
def test_reset_of_a_damaged_ledger_keeps_erasures_and_exclusions(firm, tmp_path, monkeypatch, damage):
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 1024)
    path, config = (
        ROWS[:200].write_parquet(tmp_path / "log.parquet"),
        write_config(tmp_path, 'exclude = {clients = ["client-0"]}'),
    )
    firm.upload_rows(path, log_config=config)
    erase_rows(firm.directory, {"client": ["client-1"]})
    firm.start_round()
    damaged_path = next(firm.directory.glob("blocks/*")) if damage == "block" else firm.directory / "ledger"
    damaged_path.unlink() if damage == "missing" else damaged_path.write_bytes(b"damaged")
    reset_ledger(path, firm.credentials, firm.directory, log_config=config)
    with pytest.raises(InvalidInputError, match="no log config"):
        firm.upload_rows(ROWS.write_parquet(path))
    statistics = firm.upload_rows(path, log_config=config).statistics
    assert statistics.released_query_count <= np.isin(ROWS.client[200:], ["client-2", "client-3"]).sum()


def test_reset_bars_the_queries_of_a_model_that_has_left_the_pool(firm, tmp_path):
    firm.upload_rows(ROWS[:400])
    firm.start_round()
    shutil.rmtree(firm.directory)
    retired_rows = ROWS[:200].replace_columns(model="retired")
    (retired_rows + ROWS[200:400]).write_parquet(tmp_path / "log.parquet")
    assert reset_ledger(tmp_path / "log.parquet", firm.credentials, firm.directory).barred_query_count == 400
    ROWS.write_parquet(tmp_path / "log.parquet")
    statistics = firm.upload_rows(tmp_path / "log.parquet").statistics
    assert statistics.released_query_count == 200 and statistics.released_evaluation_count <= 200


def test_erasure_discards_prepared_bytes_and_outdates_earlier_copies(firm, tmp_path):
    prepared = firm.prepare_rows(ROWS)
    backup_directory = shutil.copytree(firm.directory, tmp_path / "backup")
    erase_rows(firm.directory, {"client": ["client-0"]}, firm.credentials)
    with pytest.raises(ConflictError):
        firm.send_prepared(prepared)
    with pytest.raises(LedgerError):
        upload_log(ROWS, firm.credentials, backup_directory)
    assert firm.upload_rows(ROWS).statistics.released_query_count <= (ROWS.client != "client-0").sum()


def test_new_exclusion_discards_prepared_bytes(firm, tmp_path):
    path, config = ROWS.write_parquet(tmp_path / "log.parquet"), tmp_path / "log.toml"
    prepared = firm.prepare_rows(path)
    config.write_text('[exclude]\nclients = ["client-0"]\n')
    result = firm.upload_rows(path, log_config=config)
    assert result.receipt.upload_digest != prepared.digest
    assert result.statistics.released_query_count <= (ROWS.client != "client-0").sum()


@pytest.mark.parametrize("change", ["excluded_label", "erased_label", "unlabeled_rows", "max_age_days", "none"])
def test_retry_omits_rows_that_may_no_longer_be_sent(firm, tmp_path, change):
    path, config = tmp_path / "log.parquet", tmp_path / "log.toml"
    other_rows, acme_rows = ROWS[ROWS.model != "large"], create_rows(100, seed=1, topics=[5], models=["large"])
    exclusion = '[exclude]\nclients = ["Acme"]\nunlabeled_rows = "{}"\n'
    config.write_text("cost_factor = 1" if change in ("erased_label", "max_age_days") else exclusion.format("keep"))

    def write_log(client):
        table = pq.read_table((other_rows + acme_rows.replace_columns(client=client)).write_parquet(path))
        dates = [None] * len(other_rows) + ["2020-01-01"] * len(acme_rows)
        pq.write_table(table.append_column("timestamp", [dates]), path)

    write_log("")
    if change == "erased_label":
        firm.upload_rows(other_rows)
        erase_rows(firm.directory, {"client": ["Acme"]})
        firm.start_round()
    with CoordinatorConnection(firm.credentials) as connection:
        prepared = prepare_upload(path, connection, firm.directory, log_config=config)
    if change == "unlabeled_rows":
        config.write_text(exclusion.format("exclude"))
    write_log("Acme" if change.endswith("_label") else "")
    settings = ReleaseSettings(max_age_days=30 if change == "max_age_days" else None)
    receipt = firm.upload_rows(path, log_config=config, settings=settings).receipt

    summary = Summary.from_bytes(firm.read_uploads()[-1])
    assert firm.list_counted_digests() == [compute_digest(firm.read_uploads()[-1])]
    assert (receipt.upload_digest == prepared.digest) == (change == "none")
    assert (summary.list_entries()["model"] == summary.models.index("large")).any() == (change == "none")


def test_preview_shows_the_bytes_that_are_then_sent_and_records_nothing(firm):
    preview = preview_upload(ROWS, firm.credentials, firm.directory)
    with pytest.raises(ConflictError, match="nothing was sent"):
        firm.upload_rows(ROWS[1:], approved_digest=preview.content_digest)
    assert {path.name for path in firm.directory.iterdir()} == {"lock", "changes.json", ".changes.json.lock"}
    assert firm.upload_rows(ROWS, approved_digest=preview.content_digest).receipt.upload_digest == preview.upload_digest


def test_floors_of_the_coordinator_apply(firm, tmp_path):
    firm.admin.cancel_round()
    firm.admin.credentials.save(path := tmp_path / "admin.json")
    run_command("admin", "--credentials", path, "configure", "--min-centroid-size", 100, "--min-cell-size", 30)
    try:
        firm.start_round()
        firm.upload_rows(ROWS)
        Summary.from_bytes(firm.read_uploads()[0]).validate(100, 30)
    finally:
        firm.admin.cancel_round()
        run_command("admin", "--credentials", path, "configure", "--min-centroid-size", 20, "--min-cell-size", 5)


def test_commands_print_json_and_use_the_documented_exit_statuses(firm, tmp_path):
    firm.credentials.save(tmp_path / "firm.json")
    log = ROWS.write_parquet(tmp_path / "log.parquet")

    def run_client(*arguments, expected_status=0):
        options = ("--credentials", tmp_path / "firm.json", "--state-directory", firm.directory, "--json")
        return json.loads(run_command("client", *arguments, *options, expected_status=expected_status).stdout)

    preview = run_client("preview", log)
    assert sum(centroid["size"] for centroid in preview["centroids"]) == 600
    assert run_client("upload", log)["receipt"]["upload_digest"] == preview["upload_digest"]
    assert run_client("erase", "--query-id", "query-0-1")["uploads"][0]["upload_digest"] == preview["upload_digest"]
    assert run_client("erase", "--client", "misspelled", expected_status=1)["error"]["code"] == "not_found"
    firm.admin.cancel_round()
    assert run_client("upload", log, expected_status=75)["error"]["code"] == "no_open_round"
    assert run_client("reset-ledger", log, "--force")["barred_query_count"] == 600
    history = json.loads(run_command("client", "history", "--state-directory", firm.directory, "--json").stdout)
    assert [record["kind"] for record in history] == ["upload", "erasure", "erasure", "reset"]


def upload_until_killed(firm, rows, owner, function_name, call_index):
    """Run in a child process, which kills itself after call `call_index` of `owner.function_name`."""
    call_counter, function = itertools.count(), getattr(owner, function_name)

    def call_then_kill(*arguments, **options):
        result = function(*arguments, **options)
        if next(call_counter) == call_index:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    setattr(owner, function_name, call_then_kill)
    firm.upload_rows(rows, settings=ReleaseSettings(thread_count=1))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize(
    ("owner", "function_name", "min_call_count"),
    [(os, "fsync", 9), (os, "replace", 4), (os, "unlink", 1), (httpx.Client, "send", 3)],
)
def test_kill_at_every_step_loses_nothing_and_leaks_nothing(firm, monkeypatch, owner, function_name, min_call_count):
    # With blocks this small, every round writes and deletes some.
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 1024)
    tracer = TraceableRows()
    rows = tracer.create_rows(range(240))
    firm.upload_rows(rows[:80])
    for call_index in itertools.count():
        firm.start_round()
        row_count = 86 + 6 * call_index
        arguments = (firm, rows[:row_count], owner, function_name, call_index)
        process = multiprocessing.get_context("fork").Process(target=upload_until_killed, args=arguments)
        process.start()
        process.join()
        # The log has grown by one row when the client runs again.
        receipt = firm.upload_rows(rows[: row_count + 1]).receipt
        assert firm.list_counted_digests() == [receipt.upload_digest] == [compute_digest(firm.read_uploads()[-1])]
        if process.exitcode == 0:
            break
        assert process.exitcode == -signal.SIGKILL
    assert call_index >= min_call_count
    # A few new rows may all be waiting, so coverage is checked on the whole log.
    firm.start_round()
    firm.upload_rows(rows)
    assert tracer.find_leaks(firm.read_uploads()) == []
    covered_queries = [set(tracer.find_covered_queries(upload)) for upload in firm.read_uploads()]
    assert len(covered_queries[-1]) > 0.8 * len(rows)
    # The log only grew, so no kill may cost a query that an earlier upload held.
    assert all(earlier <= later for earlier, later in itertools.pairwise(covered_queries))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_unchanged_log_is_uploaded_by_its_digest_while_the_coordinator_has_the_bytes(firm, monkeypatch, is_deleted):
    first_round_id, sizes, send_request = firm.upload_rows(ROWS).round_id, [], httpx.Client.send
    round_id = firm.start_round()
    if is_deleted:
        firm.admin.call(DELETE_UPLOADS, RoundSelector(first_round_id))

    def record_size(client, request, **options):
        sizes.extend([len(request.content)] * request.url.path.endswith("/upload"))
        return send_request(client, request, **options)

    monkeypatch.setattr(httpx.Client, "send", record_size)
    receipt = firm.send_prepared(prepared := firm.prepare_rows(ROWS))
    assert sizes[0] < 2000 and sizes[1:] == [len(prepared.content)] * is_deleted
    assert (receipt.round_id, firm.list_counted_digests()) == (round_id, [compute_digest(firm.read_uploads()[-1])])
    # The new upload has its own copy of the bytes.
    firm.admin.call(DELETE_UPLOADS, RoundSelector(first_round_id))
    sizes.clear()
    assert firm.send_prepared(prepared) == receipt
    firm.start_round()
    assert firm.upload_rows(ROWS).was_sent and len(sizes) == 2 and max(sizes) < 2000


def test_digest_of_other_content_is_not_acknowledged(firm):
    receipt = firm.upload_rows(ROWS[:300]).receipt
    firm.start_round()
    prepared = firm.prepare_rows(ROWS)
    assert prepared.repeated_receipt is None
    with CoordinatorConnection(firm.credentials) as connection, pytest.raises(ConflictError) as error:
        connection.send_request("POST", prepared.path, RepeatedUpload(prepared.sequence, receipt, prepared.digest))
    assert (error.value.code, firm.list_counted_digests()) == ("upload_missing", [])


def test_state_directory_keeps_recent_uploads_and_one_record_of_each_earlier_day(firm, monkeypatch):
    monkeypatch.setattr(ledger_state, "RECENT_UPLOAD_COUNT", 3)
    for index in range(16):
        monkeypatch.setattr(ledger_state, "get_time_ms", lambda index=index: index * 6 * 3_600_000)
        firm.start_round()
        firm.upload_rows(ROWS[: 300 if index < 5 else 600])
    header = LedgerStore(firm.directory).load_header()
    assert [release.sequence for release in header.releases] == [4, 8, 11, 12, 13, 14, 15, 16]
    assert len(firm.read_uploads()) == 5 and len(list(firm.directory.glob("uploads/*.receipt.json"))) == 8
    assert Checkpoint(1, "dropped").is_in_ledger(header) and not Checkpoint(8, "other").is_in_ledger(header)
    uploads = erase_rows(firm.directory, {"query_id": ROWS.query_id[400:410].tolist()}).uploads
    assert [(upload.sequence, upload.dropped_count) for upload in uploads[:3]] == [(8, 3), (11, 2), (12, 0)]

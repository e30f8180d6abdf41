"""A backup of the ledger catches up if the receipts prove that the log gives the same uploads again."""

import csv
import json
import os
import shutil
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedrouter.cli.client_logs import update_state_directory
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.reset import reset_ledger
from fedrouter.client.erasure.stores import CacheRecords
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.upload import release_records, replay
from fedrouter.client.upload.blend_refresh import BlendRefresher
from fedrouter.client.upload.pass_inputs import DIRECTORY_NAME
from fedrouter.client.upload.preview import preview_upload
from fedrouter.client.upload.session import LedgerSession
from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders.static import StaticEmbedder
from fedrouter.errors import ConflictError, InvalidLogError, LedgerError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import BLEND_FILE_NAME
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.integration.test_client_operation import start_command
from tests.support.client_logs import assert_same_content, create_rows
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.coordinator import MODELS, run_coordinator
from tests.support.logs import write_json_lines
from tests.unit.vocabulary.test_word_list import create_rows as create_text_rows


class Firm:
    def __init__(self, directory, admin, store_url=None):
        self.store_url = store_url
        self.directory, self.admin, self.credentials = directory, admin, admin.add_firm("firm", 100)
        self.call_admin = admin.call
        (directory / "logs").mkdir()

    def upload_file(self, seed, state_name="state", new_model=None, **options):
        """Add a file, unless `seed` is None, and complete a round, in which `new_model` is added before the upload."""
        if seed is not None:
            create_rows(300, seed, models=MODELS).write_parquet(self.directory / f"logs/{seed}.parquet")
        round_id = self.admin.open_round().round_id
        if new_model:
            self.admin.add_model(new_model)
        upload_log(
            self.directory / "logs", self.credentials, self.directory / state_name, store_url=self.store_url, **options
        )
        assert self.admin.wait_for_round(round_id).state == "published"

    def read_uploads(self, state_name):
        return [path.read_bytes() for path in sorted((self.directory / state_name).glob("uploads/*.summary"))]


@pytest.fixture
def firm(tmp_path):
    """`backup` is a copy of `state` after the first upload."""
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (firm := Firm(tmp_path, coordinator.admin)).upload_file(0)
        shutil.copytree(tmp_path / "state", tmp_path / "backup")
        yield firm
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def test_backup_repeats_the_uploads_of_a_growing_log(firm):
    for seed in (1, None, 2):
        firm.upload_file(seed)
    firm.upload_file(None, "backup")
    *repeated_uploads, last_upload = firm.read_uploads("backup")
    assert repeated_uploads == firm.read_uploads("state")
    assert_same_content(Summary.from_bytes(last_upload), Summary.from_bytes(repeated_uploads[-1]))


def write_rows(path, rows):
    """A longer prefix of the rows gives a text file that starts with the same bytes."""
    if path.suffix == ".parquet":
        rows.write_parquet(path, row_group_size=250)
        return
    columns = {"model": rows.model, "quality": rows.quality, "cost": rows.cost, "embedding": rows.embedding.round(4)}
    records = pa.table({name: values.tolist() for name, values in columns.items()}).to_pylist()
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            csv.writer(file).writerows([columns, *(record.values() for record in records)])
        else:
            file.writelines(f"{json.dumps(record)}\n" for record in records)


@pytest.mark.parametrize("suffix", [".jsonl", ".csv", ".parquet"])
def test_backup_repeats_the_uploads_of_a_file_that_has_grown_since(firm, suffix):
    rows, path = create_rows(700, seed=1, models=MODELS), firm.directory / f"logs/growing{suffix}"
    for row_count in (130, 130, 417):
        write_rows(path, rows[:row_count])
        firm.upload_file(None)
    write_rows(path, rows)
    firm.upload_file(2, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")
    assert LedgerStore(firm.directory / "backup").load_ledger().count_log_rows() == 300 + 700 + 300


def test_backup_repeats_the_uploads_of_added_files_without_a_record_of_their_sizes(firm):
    for seed in (1, 2):
        firm.upload_file(seed)
    shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_backup_repeats_an_upload_of_release_0_4_0_from_its_recorded_sizes(firm):
    rows, path = create_rows(700, seed=1, models=MODELS), firm.directory / "logs/growing.jsonl"
    write_rows(path, rows[:300])
    firm.upload_file(None)
    write_rows(path, rows)
    (record,) = (firm.directory / "logs" / DIRECTORY_NAME).glob("*.json")
    record.write_text(json.dumps(json.loads(record.read_text())["sizes"]))
    record.rename(str(record).replace(".v3.", ".v1."))
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_backup_repeats_an_upload_from_a_record_of_version_2(firm):
    firm.upload_file(1, settings=ReleaseSettings(min_cell_size=8))
    (record,) = (firm.directory / "logs" / DIRECTORY_NAME).glob("*.json")
    fields = json.loads(record.read_text())
    del fields["table_digest"], fields["latest_receipt"]
    record.write_text(json.dumps(fields))
    record.rename(str(record).replace(".v3.", ".v2."))
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_backup_repeats_uploads_from_before_a_rotation_of_the_signing_key(tmp_path):
    """The new credentials pin the new key, which has signed neither the lost uploads' tables nor their receipts."""
    with (
        run_cluster(tmp_path / "cluster", MODELS, dimension=create_rows(1).embedding.shape[1]) as cluster,
        AdminClient(load_credentials(admin_path := Path(cluster.admin_credentials))) as admin,
    ):
        (firm := Firm(tmp_path, admin)).upload_file(0)
        shutil.copytree(tmp_path / "state", tmp_path / "backup")
        for seed in (1, 2):
            firm.upload_file(seed)
        run_command("coordinator", "rotate-key", "--directory", admin_path.parent)
        run_command("admin", "--credentials", admin_path, "firm", "replace-token", "firm", "--output", tmp_path / "new")
        firm.credentials = load_credentials(tmp_path / "new")
        firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def test_backup_from_after_a_reset_repeats_an_erasure(firm):
    with pytest.raises(LedgerError, match="is missing"):
        upload_log(firm.directory / "logs", firm.credentials, state := firm.directory / "new")
    reset_ledger(firm.directory / "logs", firm.credentials, state)
    shutil.copytree(state, backup := firm.directory / "second")
    erase_rows(state, {"client": ["client-0"]})
    firm.upload_file(1, "second")
    assert LedgerStore(backup).load_erased_set() == LedgerStore(state).load_erased_set()


@pytest.mark.parametrize("has_record", [True, False])
def test_backup_repeats_an_upload_that_used_a_table_from_within_its_round(firm, has_record):
    firm.upload_file(1, new_model="added")
    if not has_record:
        shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


@pytest.mark.parametrize("change", ["price", "floor"])
def test_backup_repeats_an_upload_after_a_later_change(firm, change):
    firm.upload_file(1)
    if change == "price":
        firm.call_admin(api.SET_PRICE, api.NewPrice(MODELS[0], 2.0, 0, confirm=True))
    firm.upload_file(None, "backup", settings=ReleaseSettings(min_cell_size=8 if change == "floor" else 5))
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


@pytest.mark.parametrize("has_record", [True, False])
def test_backup_repeats_an_upload_whose_rows_have_since_passed_the_maximum_age(firm, monkeypatch, has_record):
    settings = ReleaseSettings(max_age_days=1)
    firm.upload_file(1, settings=settings)
    if not has_record:
        shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    for module in ("uploader", "summarize.summarizer"):
        monkeypatch.setattr(f"fedrouter.client.{module}.get_time_ms", lambda: get_time_ms() + 2 * 86_400_000)
    firm.upload_file(2, "backup", settings=settings)
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_rows_of_a_writable_log_stay_until_they_pass_the_maximum_age(firm, monkeypatch):
    now_ms = get_time_ms() // 3_600_000 * 3_600_000 + 1000
    monkeypatch.setattr("fedrouter.client.uploader.get_time_ms", lambda: now_ms)
    frame = pd.read_parquet(create_rows(300, 1, models=MODELS).write_parquet(firm.directory / "logs/1.parquet"))
    frame.assign(timestamp=now_ms - 86_400_000 + 1000).to_parquet(firm.directory / "logs/1.parquet")
    firm.upload_file(None, settings=ReleaseSettings(max_age_days=1))
    assert Summary.from_bytes(firm.read_uploads("state")[-1]).counts.sum() > 400


def test_backup_of_a_read_only_log_finds_the_age_limit_of_a_pass_in_the_middle_of_its_round(firm, monkeypatch):
    """Rows pass the maximum age in each hour, so the times of the round's start and end give other uploads."""

    def set_clock(minute_count):
        for module in ("uploader", "summarize.summarizer", "upload.replay"):
            monkeypatch.setattr(f"fedrouter.client.{module}.get_time_ms", lambda: start_ms + minute_count * 60_000)

    settings, start_ms = ReleaseSettings(max_age_days=1), get_time_ms()
    frame = pd.read_parquet(create_rows(600, 1, models=MODELS).write_parquet(firm.directory / "logs/1.parquet"))
    frame.assign(timestamp=start_ms - 86_400_000 + 60_000 * frame.index).to_parquet(firm.directory / "logs/1.parquet")
    set_clock(210)
    # Permissions do not stop root.
    monkeypatch.setattr(release_records, "os", SimpleNamespace(**vars(os) | {"access": lambda *_: False}))
    firm.upload_file(None, settings=settings)
    shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    set_clock(360)
    list_releases = replay.list_lost_releases
    monkeypatch.setattr(
        replay,
        "list_lost_releases",
        lambda *arguments: [(replace(up, end_ms=start_ms + 5 * 3_600_000), r) for up, r in list_releases(*arguments)],
    )
    firm.upload_file(None, "backup", settings=settings)
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


@pytest.mark.parametrize("seed", range(3))
def test_backup_repeats_a_generated_history_of_uploads_erasures_and_answers(firm, seed):
    """The final upload must be the one that the lost ledger would have sent."""
    rng, state, settings = np.random.default_rng(seed), firm.directory / "state", ReleaseSettings(append_only=False)
    firm.upload_file(1, settings=settings)
    for index, step in enumerate([*rng.permutation(["upload", "erase", "erase", "answer"]), "upload", "erase"], 2):
        if step == "upload":
            firm.upload_file(index, settings=settings)
        elif step == "erase":
            erase_rows(state, {"client": [f"client-{rng.integers(2)}"]}, firm.credentials)
        else:
            run_command("client", "holds", "resolve", 1, "--rewritten" if seed else "--new", "--state-directory", state)
    expected_digest = preview_upload(firm.directory / "logs", firm.credentials, state).content_digest
    firm.upload_file(None, "backup", approved_digest=expected_digest)
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")
    backup, original = (LedgerStore(firm.directory / name) for name in ("backup", "state"))
    assert backup.load_erased_set() == original.load_erased_set()
    label_hash = str(hash_identifier("client", "client-0")).encode()
    assert not any(label_hash in path.read_bytes() for path in (firm.directory / "logs" / DIRECTORY_NAME).iterdir())


def test_upload_from_before_an_erasure_is_not_repeated_with_a_hosted_embedder(firm, monkeypatch):
    firm.upload_file(1)
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    monkeypatch.setattr(replay, "get_text_embedder", lambda source: SimpleNamespace(provider="embedder.test"))
    with pytest.raises(LedgerError, match="is an old or diverged copy with ledger_sequence=1"):
        firm.upload_file(None, "backup")


def test_backup_from_before_an_erasure_catches_up(firm):
    erase_rows(firm.directory / "state", {"client": ["client-0"]})
    firm.upload_file(1)
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


@pytest.mark.xfail(strict=True, raises=LedgerError, reason="only the lost ledger has the erasure")
def test_backup_of_a_read_only_log_from_before_an_erasure_catches_up(firm):
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    firm.upload_file(None, "backup")


def test_backup_of_a_read_only_log_catches_up_after_the_firm_repeats_its_erasure(firm):
    identifiers = {"client": ["client-0"]}
    erase_rows(firm.directory / "state", identifiers, firm.credentials)
    firm.upload_file(1)
    shutil.rmtree(firm.directory / "logs" / DIRECTORY_NAME)
    erase_rows(firm.directory / "backup", identifiers)
    firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_other_erasure_follows_the_lost_one_of_the_backup(firm):
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    assert erase_rows(firm.directory / "backup", {"client": ["client-1"]}, firm.credentials).query_count > 50
    backup, original = (LedgerStore(firm.directory / name).load_header() for name in ("backup", "state"))
    assert [release.ledger_digest for release in backup.releases[:-1]] == [
        release.ledger_digest for release in original.releases
    ]
    assert set(original.erasures) < set(backup.erasures)


def test_other_erasure_is_refused_until_the_backup_has_its_lost_answer(firm):
    firm.upload_file(1, settings=ReleaseSettings(append_only=False))
    shutil.copytree(firm.directory / "state", backup := firm.directory / "second")
    run_command("client", "holds", "resolve", 1, "--new", "--state-directory", firm.directory / "state")
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    with pytest.raises(LedgerError, match="nothing was erased"):
        erase_rows(backup, {"client": ["client-1"]}, firm.credentials)
    firm.upload_file(None, "second")
    assert erase_rows(backup, {"client": ["client-1"]}, firm.credentials).query_count > 50


@pytest.mark.parametrize("lost_upload_count", [0, 1])
def test_backup_repeats_an_erasure_that_the_coordinator_has_not_learned_of(firm, lost_upload_count):
    for seed in range(lost_upload_count):
        firm.upload_file(1 + seed)
    erase_rows(state := firm.directory / "state", {"client": ["client-0"]})
    expected_digest = preview_upload(firm.directory / "logs", firm.credentials, state).content_digest
    firm.upload_file(None, "backup", approved_digest=expected_digest)


def test_backup_repeats_an_answer_that_the_coordinator_has_not_learned_of(firm):
    firm.upload_file(1, settings=ReleaseSettings(append_only=False))
    run_command("client", "holds", "resolve", 1, "--rewritten", "--state-directory", state := firm.directory / "state")
    expected_digest = preview_upload(firm.directory / "logs", firm.credentials, state).content_digest
    firm.upload_file(None, "backup", approved_digest=expected_digest)


@pytest.mark.parametrize("is_announced", [True, False])
def test_running_client_catches_up_before_it_blends_between_rounds(firm, is_announced):
    logs, state, backup = (firm.directory / name for name in ("logs", "state", "backup"))
    firm.upload_file(1)
    erase_rows(state, {"client": ["client-0"]}, firm.credentials if is_announced else None)
    with CoordinatorConnection(firm.credentials) as connection:
        BlendRefresher(logs, None, state, (), None, ()).refresh_blend(connection)
    firm.credentials.save(credentials_path := firm.directory / "firm.json")
    with start_command("client", "run", logs, "--credentials", credentials_path, "--state-directory", backup) as client:
        wait_until(lambda: (backup / BLEND_FILE_NAME).exists() or client.poll() is not None, 120)
        assert client.poll() is None
    assert (backup / BLEND_FILE_NAME).read_bytes() == (state / BLEND_FILE_NAME).read_bytes()


def test_blend_of_a_backup_omits_the_rows_of_an_erasure_without_credentials(firm):
    erase_rows(firm.directory / "state", {"client": ["client-0"]})
    with CoordinatorConnection(firm.credentials) as connection:
        digests = {
            BlendRefresher(firm.directory / "logs", None, firm.directory / name, (), None, ()).refresh_blend(connection)
            for name in ("state", "backup")
        }
    assert len(digests) == 1


def test_command_without_the_lock_gets_the_erasure_that_a_backup_lacks(firm):
    erase_rows(firm.directory / "state", {"client": ["client-0"]})
    update_state_directory(firm.directory / "backup", None, firm.credentials)
    backup, original = (LedgerStore(firm.directory / name) for name in ("backup", "state"))
    assert backup.load_erased_set() == original.load_erased_set()


def test_erasure_after_an_upload_that_was_never_sent_reaches_the_next_upload_of_the_backup(firm):
    """The coordinator accepts the backup, so the erasure must not wait for the lost upload."""
    logs, state, round_id = firm.directory / "logs", firm.directory / "state", firm.admin.open_round().round_id
    with mock.patch.object(LedgerSession, "advance_ledger", side_effect=SystemExit), pytest.raises(SystemExit):
        upload_log(logs, firm.credentials, state)
    erase_rows(state, {"client": ["client-0"]})
    expected_digest = preview_upload(logs, firm.credentials, state).content_digest
    result = upload_log(logs, firm.credentials, firm.directory / "backup", approved_digest=expected_digest)
    assert result.round_id == round_id


def hold_replaced_log(firm, settings, json_rows=None):
    """Replace the log by other rows, which an upload holds. It has nothing else to release."""
    (firm.directory / "logs/0.parquet").unlink()
    if json_rows:
        write_json_lines(firm.directory / "logs/1.jsonl", json_rows)
    else:
        create_rows(300, 1, models=MODELS).write_parquet(firm.directory / "logs/1.parquet")
    firm.admin.open_round()
    with pytest.raises(InvalidLogError, match="300 evaluations are held"):
        upload_log(firm.directory / "logs", firm.credentials, firm.directory / "state", settings=settings)
    firm.admin.close_round()
    run_command("client", "holds", "resolve", 1, "--new", "--state-directory", firm.directory / "state")


@pytest.mark.parametrize("last_step", ["answer", "upload", "erasure"])
def test_backup_repeats_a_pass_that_held_every_row(firm, last_step):
    hold_replaced_log(firm, settings := ReleaseSettings(append_only=False))
    if last_step == "upload":
        firm.upload_file(None, settings=settings)
    elif last_step == "erasure":
        erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    create_rows(300, 2, models=MODELS).write_parquet(firm.directory / "logs/2.parquet")
    preview = preview_upload(firm.directory / "logs", firm.credentials, firm.directory / "state", settings=settings)
    firm.upload_file(None, "backup", settings=settings, approved_digest=preview.content_digest)
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


def test_lost_answer_does_not_release_other_rows_of_the_same_number(firm):
    hold_replaced_log(firm, settings := ReleaseSettings(append_only=False))
    create_rows(300, 2, models=MODELS).write_parquet(firm.directory / "logs/1.parquet")
    with pytest.raises(InvalidLogError, match="300 evaluations are held"):
        firm.upload_file(None, "backup", settings=settings)
    # The backup now has a hold with the ID and the size of the answered one.
    with pytest.raises(InvalidLogError, match="300 evaluations are held"):
        upload_log(firm.directory / "logs", firm.credentials, firm.directory / "backup", settings=settings)


@pytest.mark.parametrize("change", ["order", "score"])
def test_backup_repeats_an_answer_for_rows_that_changed_while_they_were_held(firm, change):
    hold_replaced_log(firm, settings := ReleaseSettings(append_only=False))
    rows = create_rows(300, 1, models=MODELS)
    rows = rows[::-1] if change == "order" else rows.replace_columns(quality=np.append(0.5, rows.quality[1:]))
    rows.write_parquet(firm.directory / "logs/1.parquet")
    firm.upload_file(None, settings=settings)
    firm.upload_file(None, "backup", settings=settings)
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")


@pytest.mark.xfail(strict=True, raises=LedgerError, reason="the held pass is repeated on the file's earlier size")
def test_backup_catches_up_after_a_file_of_held_rows_was_rewritten_at_a_larger_size(firm):
    path = create_rows(300, 1, models=MODELS).write_parquet(firm.directory / "rows.parquet")
    rows, settings = pq.read_table(path).to_pylist(), ReleaseSettings(append_only=False)
    hold_replaced_log(firm, settings, rows)
    rows[0]["note"] = "x" * 100
    write_json_lines(firm.directory / "logs/1.jsonl", rows)
    firm.upload_file(None, settings=settings)
    firm.upload_file(None, "backup", settings=settings)


def test_lost_answer_does_not_release_other_models_rows_of_the_same_queries(firm):
    hold_replaced_log(firm, settings := ReleaseSettings(append_only=False))
    rows = create_rows(300, 1, models=MODELS)
    rows.replace_columns(model=np.roll(rows.model, 1)).write_parquet(firm.directory / "logs/1.parquet")
    firm.admin.open_round()
    for _ in range(2):
        with pytest.raises(InvalidLogError, match="300 evaluations are held"):
            upload_log(firm.directory / "logs", firm.credentials, firm.directory / "backup", settings=settings)


def test_backup_that_gets_the_same_answer_again_catches_up(firm):
    firm.upload_file(1, settings=ReleaseSettings(append_only=False))
    shutil.copytree(firm.directory / "state", firm.directory / "second")
    run_command("client", "holds", "resolve", 1, "--new", "--state-directory", firm.directory / "state")
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    run_command("client", "holds", "resolve", 1, "--new", "--state-directory", firm.directory / "second")
    firm.upload_file(None, "second")
    assert LedgerStore(firm.directory / "second").load_erased_set()


def test_backup_that_is_copied_over_the_state_directory_catches_up(firm):
    firm.upload_file(1)
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials)
    uploads = firm.read_uploads("state")
    expected_digest = preview_upload(firm.directory / "logs", firm.credentials, firm.directory / "state").content_digest
    shutil.copytree(firm.directory / "backup", firm.directory / "state", dirs_exist_ok=True)
    # Any command with the lock used to apply the erasure, before the upload that preceded it.
    run_command("client", "holds", "list", "--state-directory", firm.directory / "state")
    firm.upload_file(None, approved_digest=expected_digest)
    assert firm.read_uploads("state")[:-1] == uploads


def test_refused_erasure_leaves_a_backup_able_to_catch_up(firm):
    firm.upload_file(1)
    backup, identifiers = firm.directory / "backup", {"client": ["client-0"]}
    with pytest.raises(LedgerError, match="lacks 1 uploads, erasures or answers, and nothing was erased"):
        erase_rows(backup, identifiers, firm.credentials)
    with pytest.raises(ConflictError, match="nothing was sent"):
        firm.upload_file(None, "backup", approved_digest="none")
    assert firm.read_uploads("backup") == firm.read_uploads("state")
    assert erase_rows(backup, identifiers, firm.credentials).query_count > 100


@pytest.mark.parametrize("change", ["edited_log", "lost_erasure", "damaged_erasure"])
def test_backup_is_refused_without_a_proof(firm, change):
    if change != "edited_log":
        erase_rows(firm.directory / "state", {"client": ["nobody"]})
        (record,) = (firm.directory / "logs" / DIRECTORY_NAME).iterdir()
        record.write_bytes(record.read_bytes()[:-1])
        if change == "lost_erasure":
            record.unlink()
    firm.upload_file(1)
    if change == "edited_log":
        create_rows(300, 1, models=MODELS)[1:].write_parquet(firm.directory / "logs/1.parquet")
    with pytest.raises(LedgerError, match="is an old or diverged copy with ledger_sequence=1"):
        firm.upload_file(None, "backup")
    assert len(firm.read_uploads("backup")) == 1


def test_backup_repeats_the_uploads_of_texts_under_a_changing_word_list(tmp_path):
    with (
        run_cluster(tmp_path / "cluster", ["a"], embedder="default") as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        firm = Firm(tmp_path, admin)
        refresher = BlendRefresher(tmp_path / "logs", None, tmp_path / "state", (), None, ())
        # Each file adds a word to the firm's list, which its nodes get only with the next blend.
        for seed, word in enumerate(("garden", "kitchen", "window", "bridge")):
            write_json_lines(tmp_path / f"logs/{seed}.jsonl", create_text_rows(600, seed, word))
            firm.upload_file(None)
            with CoordinatorConnection(firm.credentials) as connection:
                refresher.refresh_blend(connection)
            if seed == 0:
                shutil.copytree(tmp_path / "state", tmp_path / "backup")
        firm.upload_file(None, "backup")
    assert firm.read_uploads("backup")[:-1] == firm.read_uploads("state")
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def test_backup_of_texts_that_is_copied_over_the_state_directory_keeps_no_erased_vector(tmp_path, monkeypatch):
    # Only an embedder that is not inline has a cache. The stored value serves later tests.
    is_inline = property(lambda _: False, lambda embedder, value: vars(embedder).update(is_inline=value))
    monkeypatch.setattr(StaticEmbedder, "is_inline", is_inline, raising=False)
    with (
        run_cluster(tmp_path / "cluster", ["a"], embedder="default") as cluster,
        AdminClient(load_credentials(cluster.admin_credentials)) as admin,
    ):
        firm, state, identifiers = Firm(tmp_path, admin), tmp_path / "state", {"client": ["Acme"]}
        for seed in range(3):
            rows = create_text_rows(600, seed, "garden")
            write_json_lines(
                tmp_path / f"logs/{seed}.jsonl", [row | {"client": "Acme"} for row in rows[:30]] + rows[30:]
            )
            firm.upload_file(None)
            if seed == 0:
                shutil.copytree(state, tmp_path / "backup")
                assert CacheRecords([state]).find_records(create_erasure_entry(identifiers)).record_count
            elif seed == 1:
                erase_rows(state, identifiers, firm.credentials)
        uploads = firm.read_uploads("state")
        shutil.copytree(tmp_path / "backup", state, dirs_exist_ok=True)
        firm.upload_file(None)
    assert firm.read_uploads("state")[:-1] == uploads
    assert not CacheRecords([state]).find_records(create_erasure_entry(identifiers)).record_count
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)

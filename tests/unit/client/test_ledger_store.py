"""The ledger on disk: blocks, damage, the lock and the committed fixture."""

import mmap
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.identity.row_identifier import find_text_queries
from fedrouter.client.ledger import store as ledger_store
from fedrouter.client.ledger.blocks import BlockLayout, StoredArrays
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.logs.firm_log import open_filtered_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import InvalidLogError, LedgerError, RetryLaterError
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import parse_labels
from tests.support.client_logs import (
    MODELS,
    assert_same_content,
    create_rows,
    find_withheld_queries,
    resolve_holds,
    summarize_rows,
)

ROWS = create_rows(4000, dimension=64)


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 16384)


def summarize(rows, directory):
    return summarize_log(
        rows.write_parquet(directory / "log.parquet"), firm_id="firm", models=MODELS, state_directory=directory
    )


def list_blocks(directory):
    return sorted((directory / "blocks").iterdir())


def test_stored_ledger_behaves_like_one_in_memory(tmp_path):
    ledger = Ledger()
    for log in (ROWS[:3000], ROWS[:3100], ROWS[1000:]):
        assert_same_content(summarize(log, tmp_path), summarize_rows(log, ledger))


def test_small_append_keeps_most_blocks_and_leaves_no_unused_one(tmp_path):
    summarize(ROWS[:3990], tmp_path)
    first_blocks = list_blocks(tmp_path)
    (tmp_path / "blocks" / "left-by-a-killed-run").touch()
    summarize(ROWS, tmp_path)
    assert len(set(first_blocks) & set(list_blocks(tmp_path))) > len(first_blocks) / 2
    manifest = (store := LedgerStore(tmp_path)).decode_manifest(store.read_intact_manifest())
    assert {path.name for path in list_blocks(tmp_path)} == manifest.list_block_digests()


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
@pytest.mark.parametrize("target", ["ledger", "block"])
def test_damage_is_refused(tmp_path, target, damage):
    summarize(ROWS, tmp_path)
    LedgerStore(tmp_path).save_upload(1, b"upload")
    path = tmp_path / "ledger" if target == "ledger" else list_blocks(tmp_path)[0]
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.unlink()
    if damage != "delete":
        path.write_bytes(content if damage == "flip" else content[:100])
    with pytest.raises(LedgerError, match="reset-ledger"):
        summarize(ROWS, tmp_path)


def test_change_to_a_loaded_ledger_does_not_reach_its_files(tmp_path):
    summarize(ROWS, tmp_path)
    store = LedgerStore(tmp_path)
    signatures = store.load_ledger().signatures.values
    expected = signatures.copy()
    signatures[:] = 0
    assert expected.any() and (store.load_ledger().signatures.values == expected).all()


def test_failed_update_leaves_the_files_unchanged(tmp_path):
    summarize(ROWS[:2000], tmp_path)
    blocks, content = list_blocks(tmp_path), (tmp_path / "ledger").read_bytes()
    with pytest.raises(KeyboardInterrupt), LedgerStore(tmp_path).update_ledger() as ledger:
        summarize_rows(ROWS, ledger)
        raise KeyboardInterrupt
    assert (list_blocks(tmp_path), (tmp_path / "ledger").read_bytes()) == (blocks, content)


def test_second_run_is_refused_while_the_lock_is_held(tmp_path):
    with LedgerStore(tmp_path).hold_lock(), pytest.raises(RetryLaterError, match="in use"):
        summarize(ROWS, tmp_path)
    assert summarize(ROWS, tmp_path).ledger_sequence == 1


def test_ledger_of_format_version_1_still_recognizes_its_queries(tmp_path):
    fixture = Path(__file__).parents[2] / "fixtures" / "ledger-v1"
    shutil.copytree(fixture / "state", tmp_path, dirs_exist_ok=True)
    summary = summarize_log(fixture / "log.parquet", firm_id="firm", models=MODELS, state_directory=tmp_path)
    # The ledger holds the first 60 of the log's 65 rows. A new ledger would release all 65.
    assert (summary.ledger_sequence, summary.sizes.sum()) == (2, 60)


def test_ledger_of_format_version_3_keeps_its_sums_and_restrictions(tmp_path):
    fixture = Path(__file__).parents[2] / "fixtures" / "ledger-v3"
    shutil.copytree(fixture / "state", tmp_path, dirs_exist_ok=True)
    (tmp_path / "ledger").write_bytes(b"damaged")
    assert LedgerStore(tmp_path).load_erased_set().has_labels(parse_labels("withdrawn", None))
    shutil.copy(fixture / "state/ledger", tmp_path)
    summary = summarize_log(fixture / "log.parquet", firm_id="firm", models=MODELS, state_directory=tmp_path)
    # The ledger holds the first 60 of the log's 65 rows. A new ledger would release all 65.
    assert (summary.ledger_sequence, summary.sizes.sum()) == (3, 60)


@pytest.mark.parametrize("release", ["0.2.1", "0.3.0", "0.3.4"])
def test_migration_runs_once_and_keeps_each_erasure(tmp_path, release):
    """The client Acme was erased after 60 rows had replaced others with the same values."""
    shutil.copytree(Path(__file__).parents[2] / f"fixtures/ledger-withheld-{release}", tmp_path, dirs_exist_ok=True)
    store, contents = LedgerStore(tmp_path / "state"), []
    for _ in range(2):
        with store.hold_lock():
            contents.append(store.ledger_path.read_bytes())
    assert contents[0] == contents[1] and contents[0].startswith(b"FRLEDGER\x09\0")
    assert ErasedSet(store.erasure_log.read_entries()).has_labels(parse_labels("ACME", None))
    with store.hold_lock(), store.update_ledger() as ledger:
        # Only a ledger with version 3 or 4 tells a suspected duplicate from an erased query.
        assert resolve_holds(ledger, "new") == 55 * (release == "0.3.4")
    new_rows = create_rows(10, dimension=16, models=["small"], noise=9).replace_columns(client="Acme")
    log = open_filtered_log(
        [tmp_path / "log.parquet", new_rows.write_parquet(tmp_path / "new.parquet")], None, store, ledger.header
    )
    summary = summarize_log(log, firm_id="firm", models=["small"], state_directory=store.directory)
    assert find_withheld_queries(store.load_ledger())[175:].tolist() == [True] * 15
    assert (summary.counts.sum() > 80) == (release == "0.3.4") or release == "0.2.1"


def test_ledger_of_format_version_5_keeps_its_hold_texts_and_erasure():
    store = LedgerStore(Path(__file__).parents[2] / "fixtures" / "ledger-v5")
    ledger = store.load_ledger()
    assert [(hold.cause, hold.evaluation_count) for hold in ledger.header.holds] == [("departed_rows", 10)]
    assert find_text_queries(ledger, np.array([compute_text_digest("7")], np.uint64)).tolist() == [7]
    assert store.erasure_log.read_entries() == ledger.header.erasures == [create_erasure_entry({"client": ["Acme"]})]


def test_ledger_with_the_rows_of_an_unreleased_build_is_refused():
    layout, tails = BlockLayout(block_size=1 << 20, block_digests={}), {"rows": np.zeros(200 * 24, np.uint8)}
    with pytest.raises(LedgerError, match="no release has written it"):
        StoredArrays(layout, tails, None, None).read_array("rows", np.empty(0, "V28"))


def test_ledger_of_format_version_4_keeps_its_groups():
    ledger = LedgerStore(Path(__file__).parents[2] / "fixtures" / "ledger-v4").load_ledger()
    assert ledger.groups.values["size"].sum() == 60


def test_ledger_of_format_version_2_recognizes_rows_that_are_redacted_at_the_upgrade(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "fixtures" / "ledger-v2", tmp_path, dirs_exist_ok=True)
    ledger, frame = LedgerStore(tmp_path / "state").load_ledger(), pd.read_parquet(tmp_path / "log.parquet")
    embeddings = create_rows(len(frame), seed=9, dimension=len(frame["embedding"][0])).embedding
    frame.assign(embedding=list(embeddings), query_id="").to_parquet(tmp_path / "log.parquet")
    with pytest.raises(InvalidLogError, match="nothing to release"):
        summarize_with_ledger(
            ledger,
            open_log(tmp_path / "log.parquet"),
            firm_id="firm",
            models=MODELS,
            settings=ReleaseSettings(expired_round_count=0),
        )


@pytest.mark.parametrize("free_size", [1 << 40, 0])
def test_large_ledger_is_loaded_into_temporary_files_and_gives_the_same_summaries(tmp_path, monkeypatch, free_size):
    def run_history(directory):
        directory.mkdir()
        summaries = [summarize(ROWS, directory), summarize(ROWS[len(ROWS) // 4 :], directory)]
        erase_rows(directory, {"query_id": [ROWS.query_id[-1]]})
        return [summary.to_bytes() for summary in (*summaries, summarize(ROWS, directory))]

    monkeypatch.setattr("fedrouter.client.ledger.store.BLOCK_SIZE", 4096)
    expected_contents = run_history(tmp_path / "memory")
    monkeypatch.setattr("fedrouter.client.ledger.mapped_arrays.MIN_MAPPED_LEDGER_SIZE", 1)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_size))
    assert run_history(tmp_path / "mapped") == expected_contents
    ledger = LedgerStore(tmp_path / "mapped").load_ledger()
    assert isinstance(ledger.evaluations.buffer.base, mmap.mmap) == (free_size > 0)
    assert sorted(os.listdir(tmp_path / "mapped")) == sorted(os.listdir(tmp_path / "memory"))

"""Nodes of earlier releases made decisions with blends. They replay under those rules, and the blends still serve."""

import functools
import shutil
from pathlib import Path

import msgspec
import pytest

from fedrouter.formats.credentials import load_credentials
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.table_loader import load_served_table

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures/router"


@pytest.mark.parametrize(("release", "record_count"), [("0.3.4", 20), ("0.4.0", 120)])
def test_blended_decisions_replay_only_under_the_rules_of_their_audit_log(publisher, tmp_path, release, record_count):
    directory = shutil.copytree(FIXTURE_DIRECTORY / f"blended-{release}", tmp_path / "data")
    public_key = (directory / "public_key").read_text()
    credentials = msgspec.structs.replace(load_credentials(publisher.credentials_path), public_key=public_key)
    load_table = functools.partial(load_served_table, directory, credentials)
    report = replay_log(directory, load_table)
    assert (report.is_verified, report.replayed_count) == (True, record_count)
    report = replay_log(directory, lambda version, digest, _: load_table(version, digest))
    assert (report.errors, report.replayed_count) == ([], record_count) and report.mismatch_count > 10

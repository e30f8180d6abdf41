"""A node of release 0.3.4 made 20 decisions with a blend. They replay under its rules, and the blend still serves."""

import functools
import shutil
from pathlib import Path

import msgspec

from fedrouter.formats.credentials import load_credentials
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.table_loader import load_served_table

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures/router/blended-0.3.4"


def test_blended_decisions_replay_only_under_the_rules_of_their_audit_log(publisher, tmp_path):
    directory = shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "data")
    public_key = (directory / "public_key").read_text()
    credentials = msgspec.structs.replace(load_credentials(publisher.credentials_path), public_key=public_key)
    load_table = functools.partial(load_served_table, directory, credentials)
    report = replay_log(directory, load_table)
    assert (report.is_verified, report.replayed_count) == (True, 20)
    report = replay_log(directory, lambda version, digest, _: load_table(version, digest))
    assert (report.errors, report.replayed_count) == ([], 20) and report.mismatch_count > 10

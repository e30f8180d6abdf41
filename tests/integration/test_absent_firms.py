"""Which evidence a table holds while firms are absent, through real clients, a coordinator and a node."""

import shutil

import pytest

from fedrouter.client.erasure.reset import reset_ledger
from fedrouter.client.upload.session import download_table
from fedrouter.client.uploader import prepare_upload
from fedrouter.http.transport import CoordinatorConnection
from tests.integration.test_policy_safeguards import CENTERS, create_log, federation
from tests.support.cluster import run_command

__all__ = ["federation"]

pytestmark = pytest.mark.parametrize("federation", [3], indirect=True)


@pytest.fixture
def logs(federation):
    """Firm 0 shares topic 0 with the last three firms, which alone have topic 6. All take part in a first round."""
    federation.credentials |= federation.admin.add_firms({f"firm-{firm}": 100 for firm in range(3, 6)})
    logs = [create_log(firm, range(firm in (1, 2), 7 if firm >= 3 else 6)) for firm in range(6)]
    # Its rows of topic 0 are the oldest, so dropping them is a rotation.
    logs[0] = logs[0][logs[0].client == "client-0"] + logs[0][logs[0].client != "client-0"]
    federation.run_round(logs)
    return logs


def erase_rows(federation, *arguments):
    run_command("client", "erase", *arguments, "--state-directory", federation.directory / "firm-0")


def count_firms_by_topic(federation):
    """Return how many firms' evaluations the served table holds of topics 0, 1 and 6."""
    decisions = [federation.node.route(CENTERS[topic]) for topic in (0, 1, 6)]
    with CoordinatorConnection(federation.credentials["firm-1"]) as connection:
        firm_counts = download_table(connection, decisions[0].table_version, None).arrays.firm_counts
    return [0 if decision.is_unfamiliar else firm_counts[decision.region].max() for decision in decisions]


def test_absent_firms_stay_in_the_table_and_earn_no_coverage(federation, logs):
    first_round_id = federation.admin.get_round().round_id
    for _ in range(5):
        federation.run_round(logs[:3])
        assert count_firms_by_topic(federation) == [4, 6, 3]
    report, manifest = federation.admin.get_round(), federation.admin.get_manifest()
    assert (report.credited_weight, report.registered_weight) == (3000, 3300)
    assert [firm.reused_round_id for firm in report.missing_firms] == [first_round_id] * 3
    assert [entry.firm_id for entry in manifest.reused_uploads] == ["firm-3", "firm-4", "firm-5"]
    assert federation.upload_logs(logs[:1]).state == "refused"


@pytest.mark.parametrize("is_erased", [False, True], ids=["rotation", "erasure"])
def test_upload_that_never_arrives_does_not_affect_absent_firms(federation, logs, is_erased):
    logs[0] = logs[0][logs[0].client != "client-0"]
    if is_erased:
        erase_rows(federation, "--client", "client-0")
    federation.admin.open_round()
    with CoordinatorConnection(federation.credentials["firm-0"]) as connection:
        path = logs[0].write_parquet(federation.directory / "firm-0.parquet")
        prepare_upload(path, connection, federation.directory / "firm-0")
    assert federation.admin.close_round().state == "refused"
    federation.run_round(logs[:3])
    assert count_firms_by_topic(federation) == [3, 6, 3]


def test_erasure_removes_only_the_erased_evidence_after_refused_rounds(federation, logs):
    erase_rows(federation, "--client", "client-1")
    for _ in range(4):
        assert federation.upload_logs([]).state == "refused"
    federation.run_round(logs[:3])
    assert count_firms_by_topic(federation) == [4, 5, 3]


def test_reset_of_a_lost_ledger_replaces_the_firms_evidence(federation, logs):
    shutil.rmtree(state_directory := federation.directory / "firm-0")
    reset_ledger(federation.directory / "firm-0.parquet", federation.credentials["firm-0"], state_directory)
    federation.run_round([logs[0] + create_log(9, range(1, 6)), *logs[1:3]])
    assert count_firms_by_topic(federation) == [3, 6, 3]


def test_firm_that_is_revoked_during_its_absence_leaves_the_table(federation, logs):
    federation.credentials |= federation.admin.add_firms({"large": 3000})
    logs = [None, *logs[1:3], None, None, None, create_log(8, range(1, 6)) + create_log(9, range(1, 6))]
    federation.run_round(logs)
    assert count_firms_by_topic(federation) == [4, 7, 3]
    federation.admin.revoke_member("firm-0")
    federation.run_round(logs)
    assert count_firms_by_topic(federation) == [3, 6, 3]


def test_erasure_in_an_upload_to_a_refused_round_holds_while_its_firm_is_absent(federation, logs):
    erase_rows(federation, "--client", "client-0")
    assert federation.upload_logs(logs[:1]).state == "refused"
    federation.run_round([None, *logs[1:3]])
    assert count_firms_by_topic(federation) == [3, 6, 3]

"""Which regions of absent firms are carried over, through real clients, a coordinator and a node."""

import shutil

import pytest

from fedrouter.client.erasure.erase import reset_ledger
from fedrouter.client.upload.preview import preview_upload
from fedrouter.client.upload.session import download_table
from fedrouter.client.uploader import prepare_upload
from fedrouter.formats.summary import Withdrawals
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


def list_known_topics(federation):
    return [topic for topic in (0, 6) if not federation.node.route(CENTERS[topic]).is_unfamiliar]


def list_carried_topics(federation):
    decisions = list(map(federation.node.route, CENTERS[:7]))
    with CoordinatorConnection(federation.credentials["firm-1"]) as connection:
        ages = download_table(connection, decisions[0].table_version, None).arrays.region_ages
    return [topic for topic, decision in enumerate(decisions) if not decision.is_unfamiliar and ages[decision.region]]


def preview_withdrawals(federation):
    paths = federation.directory / "firm-0.parquet", federation.directory / "firm-0"
    return preview_upload(paths[0], federation.credentials["firm-0"], paths[1]).withdrawals


@pytest.mark.parametrize("is_erased", [False, True], ids=["rotation", "erasure"])
def test_upload_that_never_arrives_neither_passes_for_an_erasure_nor_hides_one(federation, logs, is_erased):
    logs[0] = logs[0][logs[0].client != "client-0"]
    if is_erased:
        erase_rows(federation, "--client", "client-0")
    federation.admin.open_round()
    with CoordinatorConnection(federation.credentials["firm-0"]) as connection:
        path = logs[0].write_parquet(federation.directory / "firm-0.parquet")
        prepare_upload(path, connection, federation.directory / "firm-0")
    assert federation.admin.close_round().state == "refused"
    for _ in range(2):
        federation.run_round(logs[:3])
        assert list_known_topics(federation) == ([6] if is_erased else [0, 6])


def test_erasure_ends_no_carry_over_in_a_topic_that_the_log_has_only_dropped(federation, logs):
    logs[0] = logs[0][logs[0].client != "client-0"]
    erase_rows(federation, "--client", "client-1")
    federation.run_round(logs[:3])
    assert list_carried_topics(federation) == [0, 2, 3, 4, 5, 6]


def test_erasure_holds_if_the_earlier_upload_is_not_retained(federation, logs):
    erase_rows(federation, "--client", "client-0")
    for _ in range(4):
        assert federation.upload_logs([]).state == "refused"
    federation.run_round(logs[:3])
    assert list_known_topics(federation) == [6]


def test_erasure_reaches_a_region_that_was_carried_after_the_rows_were_deleted(federation, logs):
    logs[0] = logs[0][logs[0].client != "client-0"]
    federation.run_round(logs[:3])
    assert list_known_topics(federation) == [0, 6]
    erase_rows(federation, "--client", "client-0")
    federation.run_round(logs[:3])
    assert list_known_topics(federation) == [6]


def test_upload_states_an_erasure_only_while_a_table_can_carry_it(federation, logs):
    assert preview_withdrawals(federation) == Withdrawals()
    erase_rows(federation, "--query-id", logs[0][logs[0].client == "client-0"].query_id[0])
    # These rows more than offset the erased ones.
    logs[0] += create_log(9, [0])
    for _ in range(3):
        (upload,) = preview_withdrawals(federation).uploads
        assert len(upload.indices) == 1
        federation.run_round(logs[:3])
        assert list_carried_topics(federation) == [1, 2, 3, 4, 5, 6]
    assert preview_withdrawals(federation) == Withdrawals()


def test_reset_of_a_lost_ledger_ends_the_carry_over_of_its_regions(federation, logs):
    shutil.rmtree(state_directory := federation.directory / "firm-0")
    reset_ledger(federation.directory / "firm-0.parquet", federation.credentials["firm-0"], state_directory)
    federation.run_round([create_log(9, range(1, 6)), *logs[1:3]])
    assert list_known_topics(federation) == [6]


def test_firm_that_is_revoked_after_its_absence_leaves_the_carried_regions(federation, logs):
    federation.credentials |= federation.admin.add_firms({"large": 3000})
    logs = [None, *logs[1:3], None, None, None, create_log(8, range(1, 6)) + create_log(9, range(1, 6))]
    federation.run_round(logs)
    assert list_known_topics(federation) == [0, 6]
    federation.admin.revoke_member("firm-0")
    for _ in range(2):
        federation.run_round(logs)
        assert list_known_topics(federation) == [6]


@pytest.mark.parametrize("is_erased", [False, True], ids=["rotation", "erasure"])
def test_erasure_of_a_client_that_states_nothing_is_inferred(federation, logs, monkeypatch, is_erased):
    monkeypatch.setattr("fedrouter.client.uploader.describe_withdrawals", lambda *arguments: None)
    logs[0] = logs[0][logs[0].client != "client-0"]
    if is_erased:
        erase_rows(federation, "--client", "client-0")
    assert federation.upload_logs(logs[:1]).state == "refused"
    federation.run_round([None, *logs[1:3]])
    federation.run_round(logs[:3])
    assert list_known_topics(federation) == ([6] if is_erased else [0, 6])


def test_erasure_in_an_upload_to_a_refused_round_holds_while_its_firm_is_absent(federation, logs):
    erase_rows(federation, "--client", "client-0")
    assert federation.upload_logs(logs[:1]).state == "refused"
    federation.run_round([None, *logs[1:3]])
    assert list_known_topics(federation) == [6]

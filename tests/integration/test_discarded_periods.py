"""Which rows `--discard-periods` omits, through real clients, a coordinator and a node."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter.client.uploader import upload_log
from fedrouter.formats.federation import get_time_ms
from tests.integration.test_policy_safeguards import CENTERS, FIRM_COUNT, create_log, federation
from tests.support.cluster import wait_until

__all__ = ["federation"]

TOPICS = range(2, 6)


def upload_timestamped_logs(federation, logs):
    """The first `len(logs)` firms upload. Return the closed round."""
    federation.admin.open_round()
    for (name, credentials), log in zip(federation.credentials.items(), logs, strict=False):
        table = pq.read_table(path := log.write_parquet(federation.directory / f"{name}.parquet"))
        if (log.timestamp > 0).all():
            pq.write_table(table.append_column("timestamp", pa.array(log.timestamp, pa.timestamp("ms", "UTC"))), path)
        upload_log(path, credentials, federation.directory / name)
    return federation.admin.close_round()


def get_mean_quality(federation):
    version = federation.admin.get_status().latest_table.version
    wait_until(lambda: federation.get_served_version() == version)
    decisions = [federation.node.route(CENTERS[topic], allowed_models=["large"]) for topic in TOPICS]
    return sum(decision.expected_quality for decision in decisions) / len(decisions)


@pytest.mark.parametrize("get_timestamp", [get_time_ms, lambda: -1], ids=["dated", "undated"])
def test_discarded_period_omits_unrouted_rows_of_firms_that_missed_the_held_round(federation, get_timestamp):
    logs = [create_log(firm, TOPICS).replace_columns(timestamp=get_timestamp()) for firm in range(FIRM_COUNT)]
    upload_timestamped_logs(federation, logs)
    expected_quality = get_mean_quality(federation)
    for firm in range(FIRM_COUNT):
        rows = create_log(100 + firm, TOPICS)
        logs[firm] += rows.replace_columns(quality=0.1 * rows.quality, timestamp=get_timestamp())
    upload_timestamped_logs(federation, logs[:3])
    federation.admin.reject_round(discard_periods=True)

    assert upload_timestamped_logs(federation, logs).state == "published"
    assert get_mean_quality(federation) == pytest.approx(expected_quality, abs=0.03)

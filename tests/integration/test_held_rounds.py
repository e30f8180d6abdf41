"""A judge that all firms share breaks, through real clients, a coordinator, a node and the command line."""

import json
import subprocess

import httpx
import numpy as np
import pytest

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.errors import ConflictError
from tests.integration.test_policy_safeguards import CENTERS, FIRM_COUNT, create_log, federation
from tests.support.cluster import wait_until

__all__ = ["federation"]

TOPICS = range(2, 6)


class Scenario:
    """Each period adds as many routed rows as the first logs have."""

    def __init__(self, federation):
        self.federation, self.admin, self._period_count = federation, federation.admin, 0
        self.logs = [create_log(firm, TOPICS) for firm in range(FIRM_COUNT)]
        federation.run_round(self.logs)
        self.first_version, self.first_estimates = federation.get_served_version(), self.get_estimates()

    def upload_period(self, score_factor=1.0):
        self._period_count += 1
        version = self.admin.get_status().latest_table.version
        for firm in range(FIRM_COUNT):
            rows = create_log(100 * self._period_count + firm, TOPICS)
            self.logs[firm] += rows.replace_columns(quality=score_factor * rows.quality, table_version=version)
        return self.federation.upload_logs(self.logs)

    def get_estimates(self):
        """Return the node's expected quality and cost of `large` in each topic, once it has the latest table."""
        version = self.admin.get_status().latest_table.version
        wait_until(lambda: self.federation.get_served_version() == version)
        decisions = [self.federation.node.route(CENTERS[topic], allowed_models=["large"]) for topic in TOPICS]
        return np.array([(decision.expected_quality, decision.expected_cost) for decision in decisions])

    def run_admin(self, *arguments, expected_status=0):
        self.admin.credentials.save(path := self.federation.directory / "admin.json")
        command = [*FEDROUTER_COMMAND, "admin", "--credentials", str(path), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode == expected_status, result.stderr
        return result.stdout

    def fetch_page(self, path):
        credentials = self.admin.credentials
        return httpx.get(credentials.coordinator_urls[0] + path, auth=("", credentials.token), trust_env=False).text


@pytest.fixture
def scenario(federation):
    return Scenario(federation)


def test_table_of_a_broken_judge_is_held_and_its_rows_can_be_discarded(scenario):
    report = scenario.upload_period(0.1)
    assert report.state == "held" and report.hold_reason.startswith("quality fell")
    assert "quality fell" in scenario.run_admin("round", "close", expected_status=75)
    assert all(
        "quality fell" in scenario.fetch_page(path) for path in ("/console", f"/console/rounds/{report.round_id}")
    )
    wait_until(lambda: 'round_state{state="held"} 1' in scenario.fetch_page("/metrics"))
    assert scenario.federation.get_served_version() == scenario.first_version
    with pytest.raises(ConflictError, match="approve or reject"):
        scenario.admin.open_round()

    scenario.admin.reject_round()
    assert scenario.federation.upload_logs(scenario.logs).state == "held"
    scenario.run_admin("round", "reject", "--discard-periods")
    for report in (scenario.federation.upload_logs(scenario.logs[:4]), scenario.upload_period()):
        assert (report.state, report.changed_models) == ("published", ())
    np.testing.assert_allclose(scenario.get_estimates(), scenario.first_estimates, rtol=0.06)


def test_rollback_of_an_approved_table_restores_decisions_and_prices_and_stays(scenario):
    scenario.upload_period(0.1)
    scenario.admin.retire_model("medium")
    scenario.run_admin("model", "set-price", "large", "--factor", 1.5, "--confirm")
    np.testing.assert_allclose(scenario.get_estimates(), scenario.first_estimates * [1, 1.5], rtol=1e-3)
    assert json.loads(scenario.run_admin("round", "approve", "--json"))["state"] == "published"
    assert scenario.get_estimates()[:, 0].max() < 0.2

    scenario.run_admin("table", "rollback", scenario.first_version, "--discard-periods")
    np.testing.assert_array_equal(scenario.get_estimates(), scenario.first_estimates)
    assert [model.name for model in scenario.admin.get_status().models] == ["small", "large"]
    assert scenario.federation.upload_logs(scenario.logs).state == "published"
    np.testing.assert_allclose(scenario.get_estimates(), scenario.first_estimates, rtol=0.03)

    scenario.run_admin("round", "restore-periods")
    scenario.federation.upload_logs(scenario.logs)
    assert scenario.admin.get_round().state == "held" or scenario.admin.get_round().changed_models

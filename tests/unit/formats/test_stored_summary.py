from pathlib import Path

import pytest

from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.summary import Summary

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def test_version_1_summary_receipt_and_credentials_open():
    summary = Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v1.summary").read_bytes())
    credentials = load_credentials(FIXTURE_DIRECTORY / "credentials-v1.json")

    assert (summary.firm_id, summary.round_id, summary.ledger_sequence) == (credentials.name, 8, 2)
    assert summary.centroids.shape == (2, 4)
    assert summary.counts.tolist() == [[33, 33, 33]] * 2
    assert (summary.latest_receipt.round_id, summary.latest_receipt.credited_weight) == (7, 200)
    summary.latest_receipt.verify(credentials.public_key)


@pytest.mark.parametrize(("version", "has_period_sums"), [(1, False), (2, True), (3, True), (4, True)])
def test_stored_summary_keeps_its_content_in_the_current_format(version, has_period_sums):
    summary = Summary.from_bytes((FIXTURE_DIRECTORY / f"summary-v{version}.summary").read_bytes())
    content = summary.to_bytes()
    decoded = Summary.from_bytes(content)

    assert content.startswith(b"FRSUMMRY\4\0") and bool(len(summary.period_sums)) == has_period_sums
    assert decoded.list_entries().tobytes() == summary.list_entries().tobytes()
    assert decoded.centroids.tolist() == summary.centroids.tolist()

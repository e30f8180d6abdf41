from pathlib import Path

import pytest

from fedrouter.errors import InvalidSummaryError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.summary import Summary, Withdrawals, WithdrawnCentroids

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def test_version_1_summary_receipt_and_credentials_open():
    summary = Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v1.summary").read_bytes())
    credentials = load_credentials(FIXTURE_DIRECTORY / "credentials-v1.json")

    assert (summary.firm_id, summary.round_id, summary.ledger_sequence) == (credentials.name, 8, 2)
    assert summary.centroids.shape == (2, 4)
    assert summary.counts.tolist() == [[33, 33, 33]] * 2
    assert (summary.latest_receipt.round_id, summary.latest_receipt.credited_weight) == (7, 200)
    summary.latest_receipt.verify(credentials.public_key)


def test_version_3_summary_opens_and_has_a_container_of_version_2():
    content = (FIXTURE_DIRECTORY / "summary-v3.summary").read_bytes()
    summary = Summary.from_bytes(content)

    uploads = WithdrawnCentroids(7, 3, (0, 1), (4,), "a" * 64), WithdrawnCentroids(6, 2, None)
    assert summary.withdrawals == Withdrawals(uploads, reset_round_id=6)
    assert content.startswith(b"FRSUMMRY\2\0") and summary.to_bytes() == content
    assert Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v2.summary").read_bytes()).withdrawals is None


@pytest.mark.parametrize("replacement", [b"[-11]", b"[0.1]", b"[0,1}"])
def test_invalid_withdrawals_are_refused(replacement):
    content = (FIXTURE_DIRECTORY / "summary-v3.summary").read_bytes().replace(b"[0,1]", replacement)
    with pytest.raises(InvalidSummaryError, match="withdrawals"):
        Summary.from_bytes(content)

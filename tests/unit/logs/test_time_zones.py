"""A timestamp's zone is applied, or the row is refused."""

import pyarrow as pa
import pytest

from fedrouter.client.logs.scalars import INVALID_TIMESTAMP, parse_timestamps


@pytest.mark.parametrize(
    "cell",
    [
        "Tue Jan 05 2027 10:00:00 GMT-0500", "2027-01-05 10:00:00 UTC-05:00", "Jan 5, 2027, 10:00:00 AM GMT-5",
        "Jan 5, 2027, 8:30 PM GMT+5:30", "2027-01-05 10:00:00 EST", "Tue Jan 5 16:00:00 CET 2027",
        "2027-01-05 09:00:00 -0600 CST", "5 Jan 2027 15:00 GMT", "2027-01-05 15:00:00 UTC", "5 Jan 2027 15:00",
        "2027-01-05 10:00:00 UTC -05:00", "2027-01-05 10:00:00 EST-0500", "Jan 5, 2027 3:00 P.M.",
        "5 Jan 2027 15:00 UT", "05-JAN-2027 15:00", "15:00 05-JAN-2027", "Jan 5, 2027 4:00 PM +01:00",
        "2027-01-05 18:00:00.000 MSK+0300", "Jan 5, 2027 10 am GMT-5",
    ],
)  # fmt: skip
def test_zone_is_applied(cell):
    assert parse_timestamps(pa.array([cell])) == parse_timestamps(pa.array(["2027-01-05T15:00:00Z"]))


@pytest.mark.parametrize("cell", ["2027-01-05 10:00:00 XYT", "2027-01-09 UTC-05:00"])
def test_unknown_zone_or_a_zone_without_a_time_is_refused(cell):
    assert parse_timestamps(pa.array([cell])) == INVALID_TIMESTAMP

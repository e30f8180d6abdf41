"""A timestamp's zone is applied, or the row is refused."""

import time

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
        "2027-01-05 18:00:00.000 MSK+0300", "Jan 5, 2027 10 am GMT-5", "07:00 AM, January 05, 2027 UTC-8",
        "2027-01-05 10:00, GMT-5", "5 Jan 2027 17h00 UTC+2", "10:00 5 Jan 2027 UTC -05:00",
        "18:00 5 Jan 2027 MSK+0300", "05-JAN-27 15:00", "3:00 PM 2027-JAN-05",
    ],
)  # fmt: skip
def test_zone_is_applied(cell):
    assert parse_timestamps(pa.array([cell])) == parse_timestamps(pa.array(["2027-01-05T15:00:00Z"]))


@pytest.mark.parametrize("cell", ["2027-01-05 10:00:00 XYT", "2027-01-09 UTC-05:00"])
def test_unknown_zone_or_a_zone_without_a_time_is_refused(cell):
    assert parse_timestamps(pa.array([cell])) == INVALID_TIMESTAMP


@pytest.mark.parametrize("cell", ["26-03-05", "26/03/05 10:00", "202701082112", 202701082112])
def test_two_digit_year_or_a_compact_date_needs_a_format(cell):
    assert parse_timestamps(pa.array([cell])) == INVALID_TIMESTAMP


@pytest.mark.parametrize("cell", ["202701051500", 202701051500])
def test_format_applies_to_a_compact_date(cell):
    assert parse_timestamps(pa.array([cell]), "%Y%m%d%H%M") == parse_timestamps(pa.array(["2027-01-05T15:00:00Z"]))


@pytest.mark.parametrize("cell", ["2027-01-05 07:00 PST", "2027-01-05 15:00 UTC", "2027-01-05 15:00 GMT"])
def test_format_applies_the_name_of_a_zone(cell, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "PST8PDT")
        time.tzset()
        times = parse_timestamps(pa.array([cell]), "%Y-%m-%d %H:%M %Z")
    time.tzset()
    assert times == parse_timestamps(pa.array(["2027-01-05T15:00:00Z"]))

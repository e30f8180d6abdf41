# More timestamps were misread without an error

**Found by** an independent tester (a model), on real processes, after [three fixes of zones](bug-time-zone-names.md).

**How it showed.** `client check` passed, and `--max-age-days 1` withheld all 400 rows, which were 20 hours old.

| Cell | Cause | Fix |
|---|---|---|
| `01:11 PM, January 08, 2027 UTC-8` | dateutil inverts an offset after a name, and the name was removed only directly after a time | Elsewhere the sign is inverted first, unless the word is a month, a weekday, AM or PM |
| `13:09:58 PST`, with `%Z` in `timestamp_format` | `strptime` matches the name and returns no zone | The name is looked up as it is without a format |
| `202701082112` | As Unix milliseconds, that is in 1976 | Unix times before 1979 are refused, and `timestamp_format` also applies to such an integer column |
| `26-03-05` | Both trial parses put the year last | One puts it first, so the date is refused as ambiguous |

**Cost.** A log whose dates are all like `25/03/26` now needs `timestamp_format`, as it already did for any day up to the 12th. `2027010821` is also a valid Unix time, in 2034, and is read as that unless a format is set.

**Tests.** `tests/unit/logs/test_time_zones.py`.

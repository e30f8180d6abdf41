"""Converts cells to numbers, times and identifiers. Results are arrays, so no error ever quotes a cell."""

import re
import unicodedata
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from time import strptime, tzname
from typing import Any, TypeVar

import dateutil.parser
import dateutil.tz
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.log_source import UNKNOWN_TIMESTAMP
from fedrouter.client.logs.columns import list_values
from fedrouter.client.string_arrays import hash_texts, join_strings, trim_strings
from fedrouter.formats.identifiers import HASH_PREFIX, NULL_SPELLINGS, hash_identifier, normalize_label

ScalarT = TypeVar("ScalarT", bound=np.generic)

INVALID_TIMESTAMP = -2
_NULL_TEXTS = pa.array(NULL_SPELLINGS, pa.string())
_BOOLEANS = {"true": 1.0, "t": 1.0, "yes": 1.0, "false": 0.0, "f": 0.0, "no": 0.0}
_NUMBER_PATTERN = re.compile(r"(?:\$|us\$|usd)?\s*([-+]?[\d.,]+(?:e[-+]?\d+)?)\s*(\$|usd|%)?")
# 1,234 is 1.234 in one locale and 1234 in another. So is 1.234, in a column that has decimal commas.
_AMBIGUOUS_NUMBER_PATTERN = re.compile(r"[1-9]\d{0,2}[.,]\d{3}")
_DECIMAL_COMMA_PATTERN = re.compile(r"\d,(?!\d{3}\b)\d|\b0,\d")
_GROUPED_PATTERN = r"^[1-9]\d{0,2}([.,'\p{Zs}]\d{3})+$"
_FIXED_DECIMALS_PATTERN = r"^\d+[.,]000$"
# Unix times from 1979 to 2286 have 9 or 10 digits in seconds, so the magnitude identifies the unit.
# As milliseconds, YYYYMMDDHHMM would be in 1976.
_MIN_EPOCH_SECONDS, _MAX_EPOCH_SECONDS = 3e8, 1e10
# A spreadsheet stores a date as days since 1899-12-30. These are the years 1970, 2000 and 2100.
_EPOCH_SERIAL_DAYS, _MIN_SERIAL_DAYS, _MAX_SERIAL_DAYS = 25569, 36526, 73051
# dateutil would invert the offset of `GMT-5`, as POSIX does, and drop those of `UTC -05:00` and `-0600 CST`.
_REDUNDANT_ZONE_PATTERN = re.compile(
    r"(:\d\d(?:[.,]\d+)?|\d\s*[AaPp]\.?[Mm]\.?)\s*(?![AP]M\b)[A-Z]{2,5}(?= ?[-+]\d)|(?<= [-+]\d{4}) [A-Z]{3,5}$"
)
_NAMED_OFFSET_PATTERN = re.compile(r"(?<![A-Za-z])([A-Z]{2,5}) ?([-+])(?=\d)")
_SHORT_DATE_PATTERN = re.compile(r"\d\d([-/.])\d\d?\1\d\d?(?!\d)")
_DATE_WORDS = dateutil.parser.parserinfo()
# Names such as CST, BST and IST each stand for several zones in common use.
_ZONE_HOURS = {
    "UT": 0,
    "UTC": 0,
    "GMT": 0,
    "EST": -5,
    "EDT": -4,
    "CDT": -5,
    "MST": -7,
    "MDT": -6,
    "PST": -8,
    "PDT": -7,
    "CET": 1,
    "CEST": 2,
}


def convert_type(cells: pa.Array, target_type: pa.DataType) -> pa.Array:
    """Cast without range checks. Even a cast to the same type would release the GIL four times."""
    return cells if cells.type == target_type else cells.cast(target_type, safe=False)


def convert_to_text(cells: pa.Array) -> pa.Array:
    """Return trimmed strings, null for every spelling of a missing value."""
    if isinstance(cells, pa.ExtensionArray) or pa.types.is_nested(cells.type):
        cells = pa.array([None if value is None else str(value) for value in list_values(cells)], pa.string())
    text = trim_strings(cells if pa.types.is_string(cells.type) else cells.cast(pa.string()))
    is_missing = pc.is_in(text, _NULL_TEXTS)
    return pc.if_else(is_missing, pa.scalar(None, pa.string()), text) if is_missing.true_count else text


def encode_categories(
    cells: pa.Array, convert: Callable[[pa.Array], pa.Array] = convert_to_text
) -> tuple[list[str], NDArray[np.int32]]:
    """Return what `convert` gives for the distinct cells, with "" for null, and each row's index into those texts."""
    if cells.null_count == len(cells):
        return [""], np.zeros(len(cells), np.int32)
    is_converted = not (pa.types.is_dictionary(cells.type) or pa.types.is_string(cells.type))
    encoded = (convert(cells) if is_converted else cells).dictionary_encode()
    texts = (encoded.dictionary if is_converted else convert(encoded.dictionary)).fill_null("").to_pylist()
    indices = convert_type(encoded.indices, pa.int32())
    return [*texts, ""], (indices.fill_null(len(texts)) if indices.null_count else indices).to_numpy()


def map_cells(cells: pa.Array, convert: Callable[[str], Any], dtype: type[ScalarT]) -> NDArray[ScalarT]:
    """Apply `convert` once to each distinct text."""
    texts, indices = encode_categories(cells)
    return np.array([convert(text) for text in texts], dtype)[indices]


def parse_numbers(cells: pa.Array, percent_scale: float = np.inf) -> NDArray[np.float64]:
    """Return NaN for a missing value and infinity for an unreadable one. `85%` is `0.85 * percent_scale`."""
    try:
        numbers: NDArray[np.float64] = convert_type(cells, pa.float64()).to_numpy(zero_copy_only=False)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        texts, indices = encode_categories(cells)
        has_decimal_comma = any(map(_DECIMAL_COMMA_PATTERN.search, texts))
        return np.array([_parse_number(text, percent_scale, has_decimal_comma) for text in texts], np.float64)[indices]
    return numbers


def find_booleans(cells: pa.Array) -> NDArray[np.bool_]:
    """Return which cells `parse_numbers` reads as 1 or 0 because they are true or false."""
    if pa.types.is_floating(cells.type) or pa.types.is_integer(cells.type):
        return np.zeros(len(cells), np.bool_)
    return match_labels(cells, _BOOLEANS)


def parse_integers(cells: pa.Array) -> NDArray[np.float64]:
    """Return `parse_numbers` of a column of integers, in which `1,500` and `1.500` are not ambiguous."""
    if pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type):
        text = convert_to_text(cells)
        is_grouped = pc.match_substring_regex(text, _GROUPED_PATTERN)
        if pc.any(is_grouped).as_py() and not pc.all(pc.match_substring_regex(text, _FIXED_DECIMALS_PATTERN)).as_py():
            cells = pc.if_else(is_grouped, pc.replace_substring_regex(text, r"\D", ""), text)
    return parse_numbers(cells)


def _parse_number(text: str, percent_scale: float, has_decimal_comma: bool) -> float:
    text = unicodedata.normalize("NFKC", text).casefold()
    match = _NUMBER_PATTERN.fullmatch(text)
    if match is None or (_AMBIGUOUS_NUMBER_PATTERN.fullmatch(match[1]) and (has_decimal_comma or "," in text)):
        return _BOOLEANS.get(text, np.inf) if text else np.nan
    try:
        return float(match[1].replace(",", ".")) * (percent_scale / 100 if match[2] == "%" else 1)
    except ValueError:
        return np.inf


def parse_timestamps(cells: pa.Array, timestamp_format: str | None = None) -> NDArray[np.int64]:
    """Return Unix milliseconds, UNKNOWN_TIMESTAMP or INVALID_TIMESTAMP. A time without a zone is UTC."""
    if pa.types.is_timestamp(cells.type) or pa.types.is_date(cells.type):
        times = cells.cast(pa.timestamp("ms"), safe=False).cast(pa.int64()).fill_null(UNKNOWN_TIMESTAMP)
        return np.asarray(np.maximum(times.to_numpy(), UNKNOWN_TIMESTAMP))
    if pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type):
        epoch_times = _convert_epoch_times(parse_numbers(cells))
        if not (timestamp_format and pa.types.is_integer(cells.type) and INVALID_TIMESTAMP in epoch_times):
            return epoch_times
    text = convert_to_text(cells)
    for target_type in () if timestamp_format else (pa.float64(), pa.timestamp("ns", "UTC"), pa.timestamp("ns")):
        try:
            # A failing cast is slow, so one value decides whether the column is worth a try.
            text.drop_null()[:1].cast(target_type)
            return parse_timestamps(text.cast(target_type))
        except pa.ArrowInvalid:
            continue
    return map_cells(text, lambda value: _parse_timestamp(value, timestamp_format), np.int64)


def _convert_epoch_times(values: NDArray[np.float64]) -> NDArray[np.int64]:
    times = np.where(np.isnan(values) | (values == 0), UNKNOWN_TIMESTAMP, INVALID_TIMESTAMP)
    for units_per_second in (1, 1e3, 1e6, 1e9):
        is_unit = (values >= _MIN_EPOCH_SECONDS * units_per_second) & (values < _MAX_EPOCH_SECONDS * units_per_second)
        times[is_unit] = np.rint(values[is_unit] * (1e6 / units_per_second)) // 1000
    is_serial = (values >= _MIN_SERIAL_DAYS) & (values < _MAX_SERIAL_DAYS)
    times[is_serial] = 1000 * np.rint((values[is_serial] - _EPOCH_SERIAL_DAYS) * 86400)
    return times


def _parse_timestamp(text: str, timestamp_format: str | None) -> int:
    if not text:
        return UNKNOWN_TIMESTAMP
    try:
        if timestamp_format:
            time = datetime.strptime(text, timestamp_format)
            # `datetime` drops the name that `%Z` has matched.
            if "%Z" in timestamp_format and time.tzinfo is None:
                time = time.replace(tzinfo=_find_zone(strptime(text, timestamp_format).tm_zone.upper(), None))
        elif text.replace(".", "", 1).isdigit():
            return int(_convert_epoch_times(np.array([float(text)]))[0])
        else:
            time = _parse_date(text)
        return max(round(time.replace(tzinfo=time.tzinfo or UTC).timestamp() * 1e6) // 1000, UNKNOWN_TIMESTAMP)
    except (ValueError, OverflowError, re.error):
        return INVALID_TIMESTAMP


def _parse_date(text: str) -> datetime:
    """Raise ValueError unless `text` has a year, month and day that can be read in only one way."""
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        is_year_first = bool(re.match(r"\d{4}\D", text))
    is_day_first = bool(re.match(r"\d\d?\.\d\d?\.\d{4}", text))  # No locale writes month.day.year.
    text = _REDUNDANT_ZONE_PATTERN.sub(r"\1 ", text).replace(".M.", "M")  # The M of `P.M.` would pass for a zone.
    text, has_short_year = _NAMED_OFFSET_PATTERN.sub(_invert_offset, text), bool(_SHORT_DATE_PATTERN.match(text))
    first = dateutil.parser.parse(text, default=datetime(2001, 1, 1), dayfirst=is_day_first, tzinfos=_find_zone)
    second = dateutil.parser.parse(
        text, default=datetime(2004, 3, 3), dayfirst=not is_year_first, yearfirst=has_short_year, tzinfos=_find_zone
    )
    if first != second:
        raise ValueError("ambiguous date")
    return first


def _invert_offset(match: re.Match[str]) -> str:
    """Cancel dateutil's inversion of an offset after a zone's name, where that name does not follow the time."""
    name, words = match[1], _DATE_WORDS
    is_zone = not words.jump(name) and {words.month(name), words.weekday(name), words.ampm(name)} == {None}
    return name + ("-" if match[2] == "+" else "+") if is_zone else match[0]


def _find_zone(name: str | None, offset_seconds: int | None) -> tzinfo:
    if offset_seconds is not None or name is None:
        return timezone(timedelta(seconds=offset_seconds or 0))
    if name in _ZONE_HOURS:
        return timezone(timedelta(hours=_ZONE_HOURS[name]))
    if name not in tzname:
        raise ValueError("ambiguous time zone")
    return dateutil.tz.tzlocal()


def hash_identifiers(cells: pa.Array) -> NDArray[np.uint64]:
    """Return a nonzero hash of each cell, or 0 for a missing value. 7.0 counts as 7."""
    return hash_texts(convert_identifiers(cells))


def hash_query_ids(cells: pa.Array) -> NDArray[np.uint64]:
    """Return `hash_identifier("query_id", cell)` of each cell, or 0 for a missing value."""
    text = convert_identifiers(cells)
    content = bytes(join_strings(text)[0])
    if b"." in content or HASH_PREFIX.encode() in content:
        return np.array([hash_identifier("query_id", value) if value else 0 for value in text.to_pylist()], np.uint64)
    return hash_texts(text)


def convert_identifiers(cells: pa.Array) -> pa.Array:
    """pandas stores an integer column that has a missing value as floats, and writes 7 as 7.0."""
    if pa.types.is_floating(cells.type):
        cells = pc.if_else(pc.is_nan(cells), None, cells)
        if pc.all(pc.equal(cells, pc.trunc(cells))).as_py():
            cells = cells.cast(pa.int64(), safe=False)
    if pa.types.is_integer(cells.type):
        return cells.cast(pa.string())
    text = convert_to_text(cells)
    content = bytes(join_strings(text)[0])
    is_affected = b"." in content or b"," in content
    is_affected = is_affected and pc.any(pc.or_(pc.ends_with(text, ".0"), pc.ends_with(text, ",0"))).as_py()
    return pc.replace_substring_regex(text, r"^(\d+)[.,]0$", r"\1") if is_affected else text


def match_labels(cells: pa.Array, labels: Iterable[object]) -> NDArray[np.bool_]:
    """Return which cells equal one of `labels`, in any spelling."""
    expected_labels, (texts, indices) = set(map(normalize_label, labels)), encode_categories(cells, convert_identifiers)
    return np.array([normalize_label(text) in expected_labels for text in texts])[indices]

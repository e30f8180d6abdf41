"""Reads the firms to enrol from a CSV file, as spreadsheets save it."""

import csv
import io
import re
import unicodedata
from collections.abc import Iterable, Iterator, Set
from decimal import Decimal
from pathlib import Path

import msgspec

from fedrouter.errors import InputTooLargeError, InvalidInputError
from fedrouter.formats.admin_messages import MAX_SAMPLE_WEIGHT
from fedrouter.formats.federation import Name
from fedrouter.formats.identifiers import normalize_label

MAX_FILE_SIZE = 32 << 20
# In order of preference, in lower case and without separators.
_NAME_COLUMNS = ("name", "firm", "firmid", "firmname")
_WEIGHT_COLUMNS = ("sampleweight", "weight")
_TOTALS_NAME = re.compile("(grand|sub)?totals?|sum")
_DELIMITERS = ",;\t|"
_PLAIN_NUMBER = re.compile(r"\+?\d+(?:[.,]\d+)?(?:[eE]\+?\d{1,2})?", re.ASCII)
_GROUPED_NUMBER = re.compile(r"\+?([1-9]\d{0,2}([., '\u2019_])(?:\d{2,3}\2)*\d{3})(?:(?!\2)[.,]0+)?", re.ASCII)

# (number of the last line, cells, lines)
_Row = tuple[int, list[str], list[str]]


def read_firm_file(path: Path) -> dict[str, int]:
    """Return sample weights by firm name. Rows above the header, empty rows and other columns are ignored."""
    with path.open("rb") as file:
        content = file.read(MAX_FILE_SIZE + 1)
    if len(content) > MAX_FILE_SIZE:
        raise InputTooLargeError(f"{path} exceeds {MAX_FILE_SIZE} bytes")
    try:
        # The same name must not become a second firm because macOS saved its accents decomposed.
        return _parse_firms(unicodedata.normalize("NFC", content.decode("utf-8-sig")))
    except UnicodeError as error:
        raise InvalidInputError(f"{path} is not UTF-8 text; save it as 'CSV UTF-8'") from error
    except (InvalidInputError, csv.Error) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def check_name_spellings(names: Iterable[str], enrolled_names: Set[str]) -> None:
    """Refuse a second spelling of a firm. It would never upload, and its weight would lower every round's coverage."""
    spellings = {normalize_label(name): name for name in enrolled_names}
    for name in names:
        if name not in enrolled_names and (other_name := spellings.setdefault(normalize_label(name), name)) != name:
            raise InvalidInputError(
                f"name={name!r} differs from {other_name!r} only in letter case, spacing or punctuation; "
                "use one spelling, or enrol it with `firm add` if it is another firm"
            )


def _parse_firms(text: str) -> dict[str, int]:
    delimiter, header, rows = _find_table(text)
    name_index, weight_index = _find_column(header, _NAME_COLUMNS), _find_column(header, _WEIGHT_COLUMNS)
    if "name" in header and {"firm", "firmname"} & set(header):
        raise InvalidInputError("the header has both `name` and `firm`; rename the one that is not the firm's name")
    entries: dict[str, tuple[int, str]] = {}
    for line_number, cells, lines in rows:
        if len(lines) > 1:
            _check_quoted_lines(line_number - len(lines) + 1, lines, delimiter, len(header), weight_index)
        if any(cells[len(header) :]):
            raise InvalidInputError(
                f"line {line_number} has more cells than the header; quote a value with {delimiter!r}"
            )
        cells += [""] * len(header)
        name = cells[name_index]
        if name in entries:
            raise InvalidInputError(f"line {line_number} repeats name={name!r} of line {entries[name][0]}")
        if _TOTALS_NAME.fullmatch(_normalize_cell(name)):
            raise InvalidInputError(f"line {line_number} with name={name!r} looks like a totals row; delete it")
        try:
            entries[msgspec.convert(name, Name)] = line_number, " ".join(cells[weight_index].split())
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"line {line_number} needs a name of 1 to 128 printable characters") from error
    if not entries:
        raise InvalidInputError("no firm follows the header")
    # 20,000 could be 20. A weight is an integer, so a value such as 1,234 shows that the mark groups digits.
    matches = filter(None, (_GROUPED_NUMBER.fullmatch(value) for _, value in entries.values()))
    group_marks = {match[2] for match in matches if not re.fullmatch(r"\d+[.,]000", match[0])}
    if delimiter == "," and "." not in group_marks:
        group_marks.add(",")
    return {name: _parse_weight(line_number, value, group_marks) for name, (line_number, value) in entries.items()}


def _find_table(text: str) -> tuple[str, list[str], Iterator[_Row]]:
    """Return the delimiter that gives a row with both columns, that row normalized, and the rows below it."""
    for delimiter in _DELIMITERS:
        rows = _read_rows(text, delimiter)
        for _, cells, _ in rows:
            header = list(map(_normalize_cell, cells))
            if set(header) & set(_NAME_COLUMNS) and set(header) & set(_WEIGHT_COLUMNS):
                return delimiter, header, rows
    raise InvalidInputError("no header row has the columns `name` and `sample_weight`")


def _read_rows(text: str, delimiter: str) -> Iterator[_Row]:
    lines, start = io.StringIO(text, newline=None).readlines(), 0
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    for cells in reader:
        if any(stripped_cells := [cell.strip() for cell in cells]):
            yield reader.line_num, stripped_cells, lines[start : reader.line_num]
        start = reader.line_num


def _check_quoted_lines(
    line_number: int, lines: list[str], delimiter: str, column_count: int, weight_index: int
) -> None:
    """Refuse a row of several `lines` if a stray quote has joined them, which would drop their firms."""
    subject = f"line {line_number} opens a quote"
    try:
        next(csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error as error:
        raise InvalidInputError(f"{subject} that is not closed at the end of a cell") from error
    first_cells, *other_rows = (line.split(delimiter) for line in lines)
    # If the line break precedes the weight, a later line holds the row's own weight.
    if len(first_cells) > weight_index and any(
        len(cells) == column_count and _PLAIN_NUMBER.fullmatch(cells[weight_index].strip()) for cells in other_rows
    ):
        raise InvalidInputError(f"{subject}, and that cell holds another firm's row; remove the quote")


def _normalize_cell(cell: str) -> str:
    return re.sub(r"[\W_]", "", cell.casefold())


def _find_column(header: list[str], candidates: tuple[str, ...]) -> int:
    column = next(candidate for candidate in candidates if candidate in header)
    if header.count(column) > 1:
        raise InvalidInputError(f"the header has the column {column!r} more than once")
    return header.index(column)


def _parse_weight(line_number: int, value: str, group_marks: set[str]) -> int:
    subject, number = f"line {line_number} has sample_weight={value[:40]!r}", Decimal(0)
    if grouped := _GROUPED_NUMBER.fullmatch(value):
        if grouped[2] not in group_marks:
            raise InvalidInputError(f"{subject}, which is ambiguous; write it without a separator")
        number = Decimal(grouped[1].replace(grouped[2], ""))
    elif _PLAIN_NUMBER.fullmatch(value):
        number = Decimal(value.replace(",", "."))
    if not 1 <= number <= MAX_SAMPLE_WEIGHT or number != int(number):
        raise InvalidInputError(f"{subject}, expected an integer from 1 to {MAX_SAMPLE_WEIGHT}")
    return int(number)

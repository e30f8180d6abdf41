"""Reads delimited text in batches. Row numbers are those that a spreadsheet shows."""

import codecs
import contextlib
import csv
import io
import itertools
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from fedrouter.client.logs.columns import FieldRequest, FileSegment, RawBatch
from fedrouter.client.logs.csv_quotes import QuoteScanner
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

_Block = tuple[pa.RecordBatch, NDArray[np.int64], dict[int, str]]

BLOCK_SIZE = 4 << 20
MAX_TITLE_LINE_COUNT = 20
_COMPRESSIONS = {".gz": "gzip", ".zst": "zstd", ".bz2": "bz2"}
_DELIMITERS = ",;\t|"
_MAX_HEADER_LENGTH = 1 << 16
# The module's default is 128 KiB, and PyArrow accepts a row that lies in two blocks.
csv.field_size_limit(max(csv.field_size_limit(), 2 * BLOCK_SIZE))


def open_stream(segment: FileSegment, encoding: str, source: pa.NativeFile | None = None) -> pa.NativeFile:
    """Open the segment's bytes of its file, or of `source`, decompressing them if the extension says so."""
    source = source or pa.OSFile(str(segment.path))
    end, compression = min(segment.size, source.size()), _COMPRESSIONS.get(segment.path.suffix.lower())
    if not compression and codecs.lookup(encoding).name.startswith("utf-8"):
        # The file's writer may have stopped within a character of the last line.
        decoder = codecs.getincrementaldecoder("utf-8")("ignore")
        decoder.decode(source.read_at(min(end, 3), max(end - 3, 0)))
        end -= len(decoder.getstate()[0])
    return pa.input_stream(source.get_stream(segment.start, max(end - segment.start, 0)), compression)


def open_text(segment: FileSegment, encoding: str, source: pa.NativeFile | None = None) -> io.TextIOWrapper:
    is_utf_8 = codecs.lookup(encoding).name.startswith("utf-8")
    if not is_utf_8 and source is None and _has_utf_8_characters(segment):
        # Most encodings accept any bytes, and a misread label escapes its exclusion.
        raise InvalidLogError(
            f"{segment.path} is UTF-8 text, but the log config has encoding={encoding!r}; "
            "save all of the log's files as UTF-8, and remove that setting"
        )
    return io.TextIOWrapper(open_stream(segment, encoding, source), "utf-8-sig" if is_utf_8 else encoding)


def _has_utf_8_characters(segment: FileSegment) -> bool:
    """Return whether the file has a character outside ASCII, and is valid UTF-8 up to the end of that block."""
    with contextlib.suppress(UnicodeDecodeError), io.TextIOWrapper(open_stream(segment, "utf-8"), "utf-8") as file:
        return not all(map(str.isascii, iter(partial(file.read, BLOCK_SIZE), "")))
    return False


def read_csv(segment: FileSegment, request: FieldRequest, encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each return one batch."""
    path = segment.path
    with open_text(segment._replace(start=0), encoding) as file:
        lines = list(itertools.islice(iter(partial(file.readline, _MAX_HEADER_LENGTH), ""), MAX_TITLE_LINE_COUNT + 2))
    if not any(line.strip() for line in lines):
        return
    header_index, delimiter, names = _find_header(path, lines, request)
    if header_index + 1 == len(lines):
        return
    locations = request.find_locations(names)
    min_field_count = (
        max(names.index(name) for field in request.required_fields for name, _ in locations.get(field, [])) + 1
    )

    def create_batch(
        unterminated_row: int, is_cut: bool, is_mostly_regular: bool, batch: pa.RecordBatch, numbers: NDArray[np.int64],
        texts: dict[int, str],
    ) -> RawBatch:  # fmt: skip
        repaired_rows, unreadable_rows = {}, {}
        last_row = int(max([*numbers[-1:], *texts], default=0)) * (is_mostly_regular and not unterminated_row)
        rows = [(number, text, _split_row(text, delimiter)) for number, text in texts.items()]
        # Exporters omit trailing empty cells, or end each row with a delimiter. If the last column is optional, a
        # row that is longer than most others may instead have an unquoted delimiter, which shifts its cells.
        long_counts = [len(cells) for *_, cells in rows if len(cells) > len(names) and any(cells)]
        max_field_count = len(names) if is_mostly_regular else min(long_counts, default=len(names))
        for number, text, cells in rows:
            is_shifted = any(cells[len(names) :]) or (len(cells) > max_field_count and min_field_count < len(names))
            if min_field_count <= len(cells) and not is_shifted and text.count('"') % 2 == 0:
                repaired_rows[number] = {name: cell or None for name, cell in zip(names, cells, strict=False)}
            elif text.strip(f'{_DELIMITERS}" \r\n\x1a'):
                is_incomplete = number == unterminated_row and len(cells) <= len(names)
                unreadable_rows[number] = Problem.INCOMPLETE_LINE if is_incomplete else Problem.MALFORMED_ROW
        if repaired_rows:
            batch = pa.concat_batches([batch, pa.RecordBatch.from_pylist(list(repaired_rows.values()), batch.schema)])
            numbers, order = np.unique(np.append(numbers, list(repaired_rows)), return_index=True)
            batch = batch.take(order)
        is_data = _find_data_rows(batch, numbers, header_index)
        if is_cut and unterminated_row in numbers:
            is_data &= numbers != unterminated_row
            unreadable_rows[unterminated_row] = Problem.INCOMPLETE_LINE
        if not is_data.all():
            batch, numbers = batch.filter(is_data), numbers[is_data]
        columns = dict(zip(batch.column_names, batch.columns, strict=True))
        return RawBatch(segment, numbers, request.extract_fields(columns), unreadable_rows, unterminated_row, last_row)

    # The parser and the scanner get the same bytes, although the file may be replaced.
    source = pa.OSFile(str(path))
    parsed, file = open_stream(segment, encoding, source), open_text(segment, encoding, source)
    file.reconfigure(errors="replace")
    skipped_count = 0 if segment.start else header_index
    for _ in range(skipped_count):
        file.readline()
    scanner = QuoteScanner(path, file, delimiter, min_field_count, segment.first_row + skipped_count + 1)
    regular_count, irregular_count, header = segment.first_row, 0, (skipped_count, delimiter, names)
    for block in _read_blocks(parsed, encoding, header, request.select_columns(names), segment.first_row):
        last_number = int(max([*block[1][-1:], *block[2]], default=0))
        unterminated_row = last_number if scanner.check_rows(last_number) else 0
        regular_count += int(_find_data_rows(*block[:2], header_index).sum())
        irregular_count += len(block[2])
        for part in _split_block(*block, request.max_row_count):
            yield partial(
                create_batch, unterminated_row, scanner.is_inside_quotes, regular_count > irregular_count, *part
            )


def _find_data_rows(batch: pa.RecordBatch, numbers: NDArray[np.int64], header_index: int) -> NDArray[np.bool_]:
    is_filled = np.any([column.is_valid().to_numpy(zero_copy_only=False) for column in batch.columns], axis=0)
    return np.asarray(is_filled & (numbers > header_index + 1))


def _split_block(
    batch: pa.RecordBatch, numbers: NDArray[np.int64], texts: dict[int, str], max_row_count: int
) -> Iterator[_Block]:
    """Yield parts of at most `max_row_count` consecutive rows, regular or not."""
    bounds = [*numbers[:1], *numbers[-1:], *texts]
    for first in range(min(bounds, default=0), max(bounds, default=0) + 1, max_row_count):
        number_range = range(first, first + max_row_count)
        rows = slice(*numbers.searchsorted([number_range.start, number_range.stop]))
        yield batch[rows], numbers[rows], {number: texts[number] for number in sorted(texts.keys() & number_range)}


def _read_blocks(
    stream: pa.NativeFile, encoding: str, header: tuple[int, str, list[str]], selected_names: list[str], first_row: int
) -> Iterator[_Block]:
    """Yield, per block, the regular rows, their numbers, and the text of the other rows by number.

    The header is the first row. Until PyArrow has found a regular row it keeps reading, which would hold a file of
    only irregular rows in memory.
    """
    header_index, delimiter, names = header
    # Rows whose field count differs from the header's, by row number.
    irregular_rows: dict[int, str] = {}

    def record_irregular_row(row: Any) -> str:
        irregular_rows[first_row + row.number] = row.text
        return "skip"

    reader = pyarrow.csv.open_csv(
        stream,
        pyarrow.csv.ReadOptions(
            use_threads=False, block_size=BLOCK_SIZE, skip_rows=header_index, column_names=names, encoding=encoding
        ),
        pyarrow.csv.ParseOptions(
            delimiter=delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=record_irregular_row,
        ),
        pyarrow.csv.ConvertOptions(
            include_columns=selected_names,
            column_types=dict.fromkeys(selected_names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
        ),
    )
    next_number = first_row + header_index + 1
    with reader:
        for batch in reader:
            candidates = np.arange(next_number, next_number + batch.num_rows + len(irregular_rows))
            numbers = candidates[~np.isin(candidates, list(irregular_rows))][: batch.num_rows]
            next_number = int(numbers[-1]) + 1 if len(numbers) else next_number
            while next_number in irregular_rows:
                next_number += 1
            texts = {number: irregular_rows.pop(number) for number in list(irregular_rows) if number < next_number}
            yield batch, numbers, texts
    if irregular_rows:
        yield pa.RecordBatch.from_pylist([], reader.schema), np.arange(0), irregular_rows


def _split_row(text: str, delimiter: str) -> list[str]:
    """Return no cell for a row that the csv module refuses."""
    try:
        return next(csv.reader([text], delimiter=delimiter), [])
    except csv.Error:
        return []


def _find_header(path: Path, lines: list[str], request: FieldRequest) -> tuple[int, str, list[str]]:
    """Return the line index, the delimiter and the cells of the line that names the most requested fields."""
    best_count, best_header = 0, None
    for (index, line), delimiter in itertools.product(enumerate(lines[: MAX_TITLE_LINE_COUNT + 1]), _DELIMITERS):
        names = _split_row(line, delimiter)
        field_count = len(request.find_locations(set(names))) if len(names) < 2000 else 0
        if field_count > best_count:
            best_count, best_header = field_count, (index, delimiter, names)
        if best_count and delimiter == _DELIMITERS[-1] and best_count >= len(request.required_fields):
            break
    if best_header is None:
        expected_names = [request.candidates[name][0] for name in request.required_fields]
        raise InvalidLogError(
            f"{path} has no header with the columns {expected_names} in its first {MAX_TITLE_LINE_COUNT + 1} lines; "
            "add one, or name the columns in [columns] of the log config"
        )
    request.check_fields(request.find_locations(best_header[2]), path)
    return best_header

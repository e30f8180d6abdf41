"""Checks the quotes of delimited text. PyArrow accepts a stray quote, and merges all rows up to the next one."""

import io
from pathlib import Path

import numpy as np

from fedrouter.errors import InvalidLogError
from fedrouter.numerics.byte_access import find_either_byte
from fedrouter.numerics.compilation import define_kernel

_BLOCK_LENGTH = 1 << 16
_ROW_START, _CELL_START, _UNQUOTED, _QUOTED, _AFTER_QUOTE, _STRAY_QUOTE = range(6)
_QUOTE, _LINE_FEED = b'"\n'


@define_kernel(bytes, int, int, bool, nogil=True)
def _load_scanning_kernel(content: bytes, delimiter: int, state: int, is_multiline: bool) -> tuple[int, bool, int]:
    """Return the next `state` and `is_multiline`, which describes the current cell, and the number of rows ended."""
    row_count = index = 0
    while True:
        index = find_either_byte(content, index, _QUOTE, _LINE_FEED) if state == _QUOTED else index
        if index >= len(content):
            return state, is_multiline, row_count
        byte, index = content[np.uint64(index)], index + 1
        if state == _QUOTED:
            is_multiline |= byte == _LINE_FEED
            state = _AFTER_QUOTE if byte == _QUOTE else _QUOTED
        elif byte == _LINE_FEED:
            state, is_multiline, row_count = _ROW_START, False, row_count + 1
        elif byte == delimiter:
            state, is_multiline = _CELL_START, False
        elif byte == _QUOTE and state != _UNQUOTED:
            state = _QUOTED
        elif is_multiline:
            return _STRAY_QUOTE, True, row_count
        else:
            state = _UNQUOTED


class QuoteScanner:
    """Reads `file`, whose next row has the number `row_number`, just ahead of the parser.

    A row has at least `min_field_count` cells.
    """

    def __init__(
        self, path: Path, file: io.TextIOWrapper, delimiter: str, min_field_count: int, row_number: int
    ) -> None:
        self._path, self._file, self._delimiter, self._row_number = path, file, ord(delimiter), row_number
        self._state, self._is_multiline, self._min_field_count = _ROW_START, False, min_field_count
        self._text_after_quote = ""

    @property
    def is_inside_quotes(self) -> bool:
        return self._state == _QUOTED

    def check_rows(self, last_number: int) -> bool:
        """Refuse a stray quote up to the row `last_number`. Return whether that row lacks its line break."""
        while (
            self._row_number <= last_number and self._state != _STRAY_QUOTE and (text := self._file.read(_BLOCK_LENGTH))
        ):
            self._state, self._is_multiline, row_count = _load_scanning_kernel()(
                text.encode(), self._delimiter, self._state, self._is_multiline
            )
            self._row_number += row_count
            tail = text[text.rfind('"') + 1 :] if '"' in text else self._text_after_quote + text
            self._text_after_quote = tail if self.is_inside_quotes else ""
        if self._row_number > last_number:
            return False
        if self._state == _STRAY_QUOTE or (self.is_inside_quotes and self._is_multiline and self._has_taken_rows()):
            raise InvalidLogError(
                f"{self._path}:{self._row_number}: a cell starts with a quote that is not closed at the cell's end, "
                "so it takes in the next lines; export the file with CSV quoting"
            )
        return True

    def _has_taken_rows(self) -> bool:
        """Return whether at least half of the open last cell's lines look like rows, and not like a text."""
        lines = [line for line in self._text_after_quote.split("\n")[1:-1] if line]
        row_count = sum(line.count(chr(self._delimiter)) + 1 >= self._min_field_count for line in lines)
        return 0 < len(lines) <= 2 * row_count

"""Recognizes the files that routing nodes write, so that the log config's columns and units do not apply to them.

It also finds their keys, and decrypts their digests.
"""

import re
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import pyarrow as pa

from fedrouter.client.logs.columns import FileSegment, RawBatch, decode_json_cell, list_values
from fedrouter.client.logs.csv_reader import open_text
from fedrouter.client.logs.file_errors import translate_errors
from fedrouter.client.logs.json_reader import MAX_LINE_LENGTH
from fedrouter.client.logs.scalars import convert_to_text
from fedrouter.embedders.text_encryption import DigestDecryptor, get_key_directory
from fedrouter.formats.identifiers import format_hash
from fedrouter.formats.key_files import load_keys

_FILE_NAME_PATTERN = re.compile(r"\d{4}-\d\d-\d\d\.jsonl(\.gz|\.zst|\.bz2)?")
# Every release writes these keys first, in this order, and `embedding` last.
_LEADING_KEYS = ["query_id", "model", "quality", "cost", "timestamp", "embedding_space"]
_OPTIONAL_KEYS = ("grader", "possible_labels", "text_digest", "encrypted_digests", "excerpt")


def is_feedback_file(path: Path) -> bool:
    """Decide by the first whole row, because a link or a copy can put the file in any directory."""
    if not _FILE_NAME_PATTERN.fullmatch(path.name):
        return False
    with translate_errors(path), open_text(FileSegment(path, size=path.stat().st_size), "utf-8") as file:
        file.reconfigure(errors="replace")
        # An erasure overwrites a row with spaces.
        while (line := file.readline(MAX_LINE_LENGTH)).isspace():
            pass
    row = decode_json_cell(line)
    keys = [key for key in row if key not in _OPTIONAL_KEYS] if isinstance(row, dict) else []
    return keys[: len(_LEADING_KEYS)] == _LEADING_KEYS and keys[-1] == "embedding"


def find_feedback_keys(real_paths: Iterable[str], state_directory: Path | None) -> list[bytes]:
    """Return the keys of the data directories that hold these files, and those that the client has kept."""
    directories = {Path(path).parent.parent for path in real_paths}
    directories.update([state_directory] if state_directory else [])
    return sorted({key for directory in directories for key in load_keys(get_key_directory(directory))})


def decrypt_cells(decryptor: DigestDecryptor, batch: RawBatch) -> RawBatch:
    """Restore the `text_digest` and the whole `excerpt`. A row keeps its `encrypted_digests` if no key fits."""
    if batch.get_cells("encrypted_digests").null_count == len(batch.row_numbers):
        return batch
    columns = {
        name: list_values(convert_to_text(batch.get_cells(name))) for name in ("encrypted_digests", "text_digest")
    }
    columns["excerpt"] = list_values(batch.get_cells("excerpt"))
    values, digests, excerpts = columns.values()
    for row, value in enumerate(values):
        digest, name_hashes = decryptor.decrypt_digests(value or "")
        if digest:
            values[row], digests[row] = None, format_hash(digest)
            excerpts[row] = excerpts[row] and f"{excerpts[row]}{name_hashes}"
    return replace(batch, cells=batch.cells | {name: pa.array(cells, pa.string()) for name, cells in columns.items()})

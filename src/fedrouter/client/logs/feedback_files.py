"""Recognizes the files that routing nodes write, so that the log config's columns and units do not apply to them."""

import re
from pathlib import Path

from fedrouter.client.logs.columns import decode_json_cell
from fedrouter.client.logs.file_errors import translate_errors
from fedrouter.client.logs.json_reader import MAX_LINE_LENGTH

_FILE_NAME_PATTERN = re.compile(r"\d{4}-\d\d-\d\d\.jsonl")
# Every release writes these keys first, in this order, and `embedding` last.
_LEADING_KEYS = ["query_id", "model", "quality", "cost", "timestamp", "embedding_space"]
_OPTIONAL_KEYS = ("grader", "possible_labels", "text_digest", "excerpt")


def is_feedback_file(path: Path) -> bool:
    """Decide by the first whole row, because a link or a copy can put the file in any directory."""
    if not _FILE_NAME_PATTERN.fullmatch(path.name):
        return False
    with translate_errors(path), path.open(errors="replace", encoding="utf-8") as file:
        # An erasure overwrites a row with spaces.
        while (line := file.readline(MAX_LINE_LENGTH)).isspace():
            pass
    row = decode_json_cell(line)
    keys = [key for key in row if key not in _OPTIONAL_KEYS] if isinstance(row, dict) else []
    return keys[: len(_LEADING_KEYS)] == _LEADING_KEYS and keys[-1] == "embedding"

"""Links a label such as `Acme; Beta` to its entries, because an audit record holds only the hash of the whole label.

A line of the file has the label's hash and then those of its entries, in hexadecimal. The name ends with the format
version.
"""

import re
from collections.abc import Set
from pathlib import Path

from fedrouter.formats.identifiers import IdentifierKind, hash_label_entries

LABEL_LISTS_FILE_NAME = "label-lists.1"


def format_label_list(kind: IdentifierKind, label: str | None) -> bytes:
    """Return the line of `label`, or nothing if it is no list. The leading line feed ends any incomplete line."""
    hashes = hash_label_entries(kind, label)
    return b"\n" + b" ".join([b"%016x" % value for value in hashes]) if len(hashes) > 1 else b""


def find_label_lists(data_directory: Path, entry_hashes: Set[int]) -> set[int]:
    """Return the hashes of the labels in the audit log that list one of `entry_hashes`."""
    paths = (data_directory / "audit").glob(LABEL_LISTS_FILE_NAME)
    lines = {line for path in paths for line in path.read_bytes().splitlines()}
    lists = ([int(digits, 16) for digits in re.findall(rb"[0-9a-f]{16}", line)] for line in lines)
    return {hashes[0] for hashes in lists if not entry_hashes.isdisjoint(hashes)}

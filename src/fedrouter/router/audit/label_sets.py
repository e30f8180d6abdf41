"""The table of the audit log's label sets.

A record has one *label value* for its client and one for its matter: 0 without a label, the digest of a label that
names one identifier, and otherwise, as for `Acme; Beta`, the ID of a set in this table. Each line is a set.
"""

import contextlib
import functools
from pathlib import Path

import msgspec

from fedrouter.formats.identifiers import (
    IdentifierKind,
    LabelSet,
    create_label_set,
    decode_label_set,
    encode_label_set,
    parse_labels,
)
from fedrouter.router.migration.erasures import read_label_lists

LABEL_SETS_FILE_NAME = "label-sets.1"  # The name ends with the format version.

# The digests of each label value that stands for a set.
LabelTable = dict[int, list[int]]


def parse_label(kind: IdentifierKind, label: str | None) -> LabelSet:
    return parse_labels(label, None) if kind == "client" else parse_labels(None, label)


@functools.lru_cache(16384)
def get_label_value(kind: IdentifierKind, label: str | None) -> int:
    return _get_set_value(parse_label(kind, label))


def list_stored_label_values(kind: IdentifierKind, label: str | None) -> list[int]:
    """Return each label value that a record of any format version can have for `label`."""
    labels = parse_label(kind, label)
    legacy_set = create_label_set(labels.legacy_identifiers)
    return [_get_set_value(labels), _get_set_value(legacy_set), *labels.untyped_digests]


def _get_set_value(labels: LabelSet) -> int:
    return labels.identifiers[0].digest if len(labels.identifiers) == 1 else labels.set_id


def format_label_set(kind: IdentifierKind, label: str | None) -> bytes:
    """Return the line of `label`, or nothing if it needs none. The leading line feed ends any incomplete line."""
    labels = parse_label(kind, label)
    return b"\n" + encode_label_set(labels) if len(labels.identifiers) > 1 else b""


def read_label_table(data_directory: Path) -> LabelTable:
    table = read_label_lists(data_directory)
    for path in (data_directory / "audit").glob(LABEL_SETS_FILE_NAME):
        # After a power loss, the zeros of an unflushed write can directly follow a flushed line.
        for line in set(path.read_bytes().replace(b"\0", b"\n").splitlines()):
            with contextlib.suppress(msgspec.DecodeError):
                labels = decode_label_set(line)
                table[labels.set_id] = [digest for _, digest in labels.identifiers]
    return table

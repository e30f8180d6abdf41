"""The part of a poll that a coordinator reads although it refuses the token, and with it the body."""

import base64
import itertools
from collections.abc import Mapping

import msgspec

from fedrouter.formats.changes import Change, ChangeLog
from fedrouter.formats.federation import Name
from fedrouter.formats.proofs import TableProof

POLL_HEADER_NAME = "fedrouter-node"
# Far below the 8 KiB that reverse proxies commonly allow.
MAX_POLL_HEADER_SIZE = 2048


class PollHeader(msgspec.Struct, frozen=True, omit_defaults=True):
    """`table` or `change` is the latest signed statement that the node holds and that fits."""

    node_id: Name | None = None
    table: TableProof | None = None
    change: Change | None = None


def encode_poll_header(node_id: str, table: TableProof | None, log: ChangeLog) -> dict[str, str]:
    later_changes = itertools.takewhile(
        lambda change: table is None or change.version > table.version, reversed(log.changes)
    )
    for header in itertools.chain(
        (PollHeader(node_id, change=change) for change in later_changes),
        (PollHeader(node_id, table), PollHeader(node_id)),
    ):
        if len(value := base64.b64encode(msgspec.json.encode(header))) <= MAX_POLL_HEADER_SIZE:
            return {POLL_HEADER_NAME: value.decode()}
    return {}


def decode_poll_header(headers: Mapping[str, str]) -> PollHeader:
    """Return an empty PollHeader if the value is invalid or missing."""
    try:
        return msgspec.json.decode(base64.b64decode(headers.get(POLL_HEADER_NAME, "")), type=PollHeader)
    except (ValueError, RecursionError):
        return PollHeader()

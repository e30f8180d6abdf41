"""Bounds the values of usage, so that the log and both stores can hold them and their sums."""

import math
from typing import Any

from msgspec.structs import asdict, replace

from fedrouter.firm_store.usage_totals import SUM_NAMES, UsageTotal
from fedrouter.formats.usage import Turn, UsageRecord

# Two billion records with this many tokens fit into one total.
MAX_COUNT = 2**32 - 1
COUNT_NAMES = "input_tokens", "cached_tokens", "output_tokens", "trial_size"
_MAX_AMOUNT, _MAX_SUM = 1e12, 2**56
# A user's name is part of an index entry, which PostgreSQL limits to 2,704 bytes.
_MAX_CALLER_LENGTH = 512


def bound_record(record: UsageRecord) -> UsageRecord:
    """An ordinary record is returned as it is."""
    caller = record.user + record.team
    if (
        abs(record.input_tokens) + abs(record.cached_tokens) + abs(record.output_tokens) <= MAX_COUNT
        and abs(record.trial_size) <= MAX_COUNT
        and abs(record.cost) + abs(record.expected_cost) + abs(record.routed_cost) <= _MAX_AMOUNT
        and abs(record.expected_quality) + abs(record.routed_quality) <= _MAX_AMOUNT
        and len(caller) <= _MAX_CALLER_LENGTH
        and (record.client + record.matter + caller).isprintable()
    ):
        return record
    fields: dict[str, Any] = {}
    for name, value in asdict(record).items():
        if isinstance(value, str):
            text = value.encode("utf-8", "replace").decode().replace("\0", "\ufffd")
            fields[name] = text[:_MAX_CALLER_LENGTH] if name in ("user", "team") else text
        elif isinstance(value, float):
            fields[name] = 0.0 if math.isnan(value) else min(max(value, -_MAX_AMOUNT), _MAX_AMOUNT)
        elif name in COUNT_NAMES:
            fields[name] = min(max(value, 0), MAX_COUNT)
    return replace(record, **fields)


def bound_turn(turn: Turn) -> Turn:
    return turn if 0 <= turn.token_count <= MAX_COUNT else replace(turn, token_count=MAX_COUNT * (turn.token_count > 0))


def bound_total(total: UsageTotal) -> UsageTotal:
    """Release 0.4 could store sums that SQLite holds and PostgreSQL does not."""
    names = [name for name in SUM_NAMES if abs(getattr(total, name) or 0) > _MAX_SUM]
    return replace(total, **dict.fromkeys(names, _MAX_SUM)) if names else total

"""The identifiers by which a firm excludes and erases records: query IDs, clients and matters."""

import re
import unicodedata
from functools import lru_cache
from typing import Literal

import xxhash

IdentifierKind = Literal["query_id", "client", "matter"]
# The stream ID, the sequence number and, unless the ID is short, the encrypted record.
DECISION_ID_PATTERN = re.compile(r"([0-9a-f]{20})-(0|[1-9][0-9]{0,17})(?:\.(.*))?", re.DOTALL)

_HASH_SEEDS: dict[IdentifierKind, int] = {"query_id": 0, "client": 1, "matter": 2}


def get_short_decision_id(value: str) -> str:
    """Return a decision ID without its encrypted record, and any other string unchanged."""
    return value.partition(".")[0] if DECISION_ID_PATTERN.fullmatch(value) else value


def normalize_label(value: object) -> str:
    """Return one spelling of a client or matter, whatever its case, spacing, Unicode form or leading zeros."""
    text = " ".join(unicodedata.normalize("NFKC", str(value)).casefold().split()).rstrip(".")
    return re.sub(r"^0*(\d+)(\.0+)?$", r"\1", text)


@lru_cache(maxsize=1 << 14)
def hash_identifier(kind: IdentifierKind, value: str) -> int:
    """Return the nonzero 64-bit hash under which the ledger and the audit log store an identifier."""
    text = get_short_decision_id(value.strip()) if kind == "query_id" else normalize_label(value)
    return xxhash.xxh3_64_intdigest(text.encode(errors="surrogatepass"), _HASH_SEEDS[kind]) or 1

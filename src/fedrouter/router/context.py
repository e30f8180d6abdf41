"""A request's *context*: what is recorded with its decision, but does not change it.

Packed, it is a CONTEXT_DTYPE record, the text's digest or 0 as uint64, the size of the labels as uint32, and the
labels: client, a line feed, and matter. For a text, `text_records` extends the labels by two lines.
Kernels take contexts as rows of bytes, either one for all decisions or one for each.
"""

import functools
import struct

import numpy as np

from fedrouter.embedders.excerpts import MAX_EXCERPT_SIZE
from fedrouter.errors import InvalidInputError
from fedrouter.policy.decision import parse_cached_tokens, parse_input_tokens
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.router.audit.label_sets import get_label_value
from fedrouter.router.options import DecisionReason, RouteOptions

# The token counts end a request's parameters, and are the only ones that are not cached with its context.
CACHED_TOKENS_OFFSET, INPUT_TOKENS_OFFSET = PARAMETER_DTYPE.itemsize - 8, PARAMETER_DTYPE.itemsize - 4
# `client` and `matter` hold `get_label_value`. `reasons` holds DecisionReason flags.
CONTEXT_DTYPE = np.dtype([("client", "<u8"), ("matter", "<u8"), ("reasons", "<u4")])
REASONS_OFFSET = 16
TEXT_DIGEST_OFFSET = CONTEXT_DTYPE.itemsize
LABELS_SIZE_OFFSET = TEXT_DIGEST_OFFSET + 8
LABELS_OFFSET = LABELS_SIZE_OFFSET + 4
# Each label has up to 128 characters of up to 4 bytes, and a digest has 16 digits.
MAX_CONTEXT_SIZE = LABELS_OFFSET + 2 * 128 * 4 + 16 + MAX_EXCERPT_SIZE + 3


def set_token_counts(parameters: bytes, options: RouteOptions) -> bytes:
    """Return the PARAMETER_DTYPE record `parameters` with a request's `cached_tokens` and `input_tokens`."""
    counts = parse_cached_tokens(options.cached_tokens), parse_input_tokens(options.input_tokens)
    return parameters[:CACHED_TOKENS_OFFSET] + struct.pack("<II", *counts)


@functools.lru_cache(16384)
def pack_context(client: str | None, matter: str | None, explore: bool, reasons: int) -> bytes:
    try:
        labels = f"{client or ''}\n{matter or ''}".encode()
    except UnicodeEncodeError:
        raise InvalidInputError("client and matter must be valid Unicode") from None
    reasons |= 0 if explore else DecisionReason.EXPLORATION_REFUSED
    values = get_label_value("client", client), get_label_value("matter", matter)
    return struct.pack("<QQIQI", *values, reasons, 0, len(labels)) + labels

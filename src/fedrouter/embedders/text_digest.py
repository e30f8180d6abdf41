"""The identity of a query's unfiltered text, by which a firm's log, its ledger and its nodes' records are linked."""

import codecs
import functools
import unicodedata

import xxhash

_ERROR_HANDLER_NAME = "fedrouter.text_digest"
_FOLDED_BYTES = bytes(byte if byte > 127 or chr(byte).isalnum() else ord(" ") for byte in range(256)).lower()


@functools.lru_cache(1 << 16)
def _fold_character(character: str) -> bytes:
    if unicodedata.category(character) == "Cf":
        return b""
    parts = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", character).casefold())
    return "".join(part if unicodedata.category(part)[0] in "LMN" else " " for part in parts).encode()


def _fold_run(error: UnicodeError) -> tuple[bytes, int]:
    """Encode a run of non-ASCII characters. The codec skips the text between runs faster than a pattern does."""
    assert isinstance(error, UnicodeEncodeError)
    return b"".join(map(_fold_character, error.object[error.start : error.end])), error.end


codecs.register_error(_ERROR_HANDLER_NAME, _fold_run)


def compute_text_digest(text: str) -> int:
    """Return a nonzero 64-bit value.

    Case, spacing, punctuation, Unicode form and invisible characters do not count, because an export can change them.
    """
    words = text.encode("ascii", _ERROR_HANDLER_NAME).translate(_FOLDED_BYTES).split()
    return xxhash.xxh3_64_intdigest(b" ".join(words) or text.strip().encode(errors="replace")) or 1

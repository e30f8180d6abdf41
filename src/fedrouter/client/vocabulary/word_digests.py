"""Identifies filtered texts that differ only in what names and case numbers leave behind.

The static model gives weight to punctuation, initials and number placeholders, so their vectors would pass for distinct
queries. See journal/bug-default-embedder-counts-name-punctuation.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.sentences import extend_hash
from fedrouter.embedders.words import FilteredTexts
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel

# The lower case of each byte of a word, and 0 for a separator.
_WORD_BYTES = np.array([ord(chr(byte).lower()) * chr(byte).isalnum() for byte in range(128)] + [*range(128, 256)])
_ONE, _NINE = b"19"


def compute_word_digests(texts: FilteredTexts) -> NDArray[np.uint32]:
    """Return a nonzero hash of each text's words in their order, without their case, single ASCII letters and "0"."""
    digests = np.empty(len(texts.sizes), np.uint32)
    _load_digest_kernel()(texts.content, texts.sizes, _WORD_BYTES, digests)
    return digests


@define_kernel(bytes, (np.int64, 1), (np.int64, 1), (np.uint32, 1), nogil=True)
def _load_digest_kernel(content: bytes, sizes: Array, word_bytes: Array, digests: Array) -> None:
    end = 0
    for row in range(len(sizes)):
        index, end = end, end + sizes[row]
        digest = word_hash = word_size = 0
        while index < end:
            byte = content[np.uint64(index)]
            value = word_bytes[byte]
            if byte >= 0xC2 and index + 1 < end:
                # Latin-1, typographic, East Asian and full-width punctuation.
                prefix = np.int64(byte) << 8 | content[np.uint64(index + 1)]
                if byte == 0xC2 or prefix in (0xE280, 0xE380, 0xEFBC):
                    index, value = index + 1 + (byte != 0xC2), 0
            # The ends of words are unpredictable, so they cause no branch.
            is_word_end = (value == 0) & (word_size > 1)
            digest += is_word_end * (extend_hash(digest ^ digest >> 16, word_hash) - digest)
            word_hash = extend_hash(word_hash, value) * (value != 0)
            # Such a digit is on the allowlist, so it is a word even alone.
            word_size = (word_size + 1 + ((value >= _ONE) & (value <= _NINE))) * (value != 0)
            index += 1
        digests[row] = max(extend_hash(digest ^ digest >> 16, word_hash) if word_size > 1 else digest, 1)

"""Regret on generated legal text with other scopes of the firm's word list. See journal/firm-word-list.md.

python -m benchmarks.alternatives.word_list_variants [--variants NAME ...] [--firms 100] [--seeds 301 302 303]
"""

from functools import partial
from unittest import mock

import numpy as np
import pyarrow as pa

from benchmarks.privacy.embedding import load_public_embedder
from benchmarks.privacy.regret import compare_variants, create_parser, run_firm
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts, create_lexicon

# `firm-wide` removes a thinned word from every row, and `routing` applies the list to the routed queries too.
VARIANTS = "default", "no-list", "no-glossary", "firm-wide", "firm-wide,no-glossary,routing"


def run_variant(variant: str, world, firm_index: int):
    options, word_lists, create_word_list = variant.split(","), [], WordCounts.create_word_list
    embedder = load_public_embedder()
    lexicon = create_lexicon(embedder.word_filter)

    def create_changed_list(counts: WordCounts, earlier_common_words: bytes | None):
        general_words = lexicon.is_term if "no-glossary" in options else lexicon.is_general
        with mock.patch.object(counts._lexicon, "is_general", general_words):
            word_lists.append(word_list := create_word_list(counts, earlier_common_words))
        max_row = 0 if "no-list" in options else 1 if "firm-wide" in options else len(word_list.keep_rates)
        np.minimum(word_list.word_rows, max_row, out=word_list.word_rows)
        return word_list

    with mock.patch.object(WordCounts, "create_word_list", create_changed_list):
        summary, queries, vectors = run_firm(world, firm_index)
    if "routing" in options:
        texts = LabeledTexts(pa.array(embedder.sample_texts(queries.texts)), *np.zeros((2, len(vectors)), np.uint64))
        vectors = embedder.embed_texts(word_lists[-1].filter_texts(texts))
    return summary, queries, vectors


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    arguments = parser.parse_args()
    compare_variants(arguments, {name: partial(run_variant, name) for name in arguments.variants})

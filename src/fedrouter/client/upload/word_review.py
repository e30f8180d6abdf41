"""The words that an upload's centroids decode to, and those that were removed from the log's texts."""

from collections import Counter

import msgspec
import numpy as np

from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.source import FileLog
from fedrouter.embedders import Embedder
from fedrouter.embedders.decoding import MIN_WORD_SCORE, Means, WordDecoder, remove_word_filter, subtract_uploads
from fedrouter.embedders.question import sample_text
from fedrouter.embedders.static import StaticEmbedder
from fedrouter.embedders.word_filter import fold_word, split_words
from fedrouter.formats.summary import Summary
from fedrouter.numerics.clustering import assign_clusters, compute_cluster_means

# The key in `WordReview.removed_words` for the words that the allowlist lacks. The others are `RemovalReason` values.
UNLISTED_REASON = "unlisted"
_MAX_TEXT_COUNT, _MAX_DICTIONARY_SIZE, _MAX_REMOVED_WORD_COUNT = 100_000, 10_000, 1000
_MAX_CANDIDATE_COUNT = 2000
# The texts that a model which is not inline embeds again, and how far a removed word must outscore their means.
_SLOW_TEXT_COUNT, _MIN_CONTROL_RATIO = 5000, 2
# These are in most texts, so the decoder needs them to explain a centroid.
_SYMBOLS = tuple(".,?!:;'\"-/$@()0")


class WordReview(msgspec.Struct, frozen=True, kw_only=True):
    """Words are in lower case. `decoded_words` is None if the model cannot be run in this process.

    `decoded_words` begins with those that the fewest texts have. Each list of `removed_words` begins with the most
    frequent names, and holds at most 1,000 of its `removed_word_counts`. `decoded_removed_words` are in both, because
    an earlier upload or a ready vector holds them. `feedback_row_count` counts the feedback without an excerpt.
    `embedder_provider` is the host of a service that has received the filtered texts.
    """

    decoded_words: list[str] | None
    decoded_removed_words: list[str]
    removed_words: dict[str, list[str]]
    removed_word_counts: dict[str, int]
    has_filter: bool
    is_transformer: bool
    text_row_count: int
    unlabeled_row_count: int
    vector_row_count: int
    feedback_row_count: int
    embedder_provider: str | None


def review_words(
    source: FileLog, summary: Summary, previous_summary: Summary | None, is_pending: bool
) -> WordReview | None:
    """Decode `summary`, and its difference from `previous_summary`. Return None if no embedder is known.

    `is_pending` means that an earlier run has made `summary`, perhaps under another word list.
    """
    if source.embedder is None:
        return None
    texts, inputs, row_counts = _sample_texts(source, summary)
    prepare_text = source.embedder.word_filter.prepare_text if source.embedder.word_filter else str
    text_counts = Counter(word for text in texts for word in set(split_words(prepare_text(sample_text(text)))))
    removed_words = _list_removed_words(source, text_counts)
    folded_counts: Counter[str] = Counter()
    for word, count in text_counts.items():
        folded_counts[fold_word(word)] += 0 if word[0].isdigit() else count
    decoded_words, all_removed_words = None, set().union(*removed_words.values())
    if source.embedder_spec:
        means = [Means(summary.centroids, summary.sizes)]
        if previous_summary and previous_summary.embedding_space == summary.embedding_space:
            means.append(subtract_uploads(means[0], Means(previous_summary.centroids, previous_summary.sizes)))
        dictionary = [word for word, _ in reversed((+folded_counts).most_common(_MAX_DICTIONARY_SIZE))]
        # Otherwise every vector comes from this pass, so none holds a removed word or one that the texts lack.
        has_other_vectors = (
            is_pending or summary.ledger_sequence > 1 or row_counts["vector"] + row_counts["feedback"] > 0
        )
        if not has_other_vectors:
            dictionary = [word for word in dictionary if word not in all_removed_words]
        decoded_words = _decode_words(source.embedder, dictionary, all_removed_words, means, inputs)
        if has_other_vectors and isinstance(source.embedder, StaticEmbedder) and source.embedder.word_filter:
            # A second pass, because so large a dictionary would lose some of the texts' own words.
            other_words = sorted(source.embedder.word_filter.forms_by_word.keys() - dictionary)
            other_words = _select_candidates(source.embedder, other_words, dictionary, means)
            absent_words = all_removed_words.union(other_words)
            words = _decode_words(source.embedder, other_words + dictionary, absent_words, means, inputs)
            decoded_words = [
                word for word in words if word in absent_words and word not in decoded_words
            ] + decoded_words
    return WordReview(
        decoded_words=decoded_words,
        decoded_removed_words=sorted(all_removed_words.intersection(decoded_words or ())),
        removed_words={reason: words[:_MAX_REMOVED_WORD_COUNT] for reason, words in removed_words.items()},
        removed_word_counts={reason: len(words) for reason, words in removed_words.items()},
        has_filter=source.embedder.word_filter is not None,
        is_transformer=not isinstance(source.embedder, StaticEmbedder),
        text_row_count=row_counts["text"],
        unlabeled_row_count=row_counts["unlabeled"],
        vector_row_count=row_counts["vector"],
        feedback_row_count=row_counts["feedback"],
        embedder_provider=source.embedder.provider,
    )


def _sample_texts(source: FileLog, summary: Summary) -> tuple[list[str], list[str], Counter[str]]:
    """Return about _MAX_TEXT_COUNT texts of usable rows, what is embedded of each, and the numbers of rows by kind."""
    texts, inputs, row_counts = [], [], Counter[str]()
    step = int(summary.sizes.sum()) // _MAX_TEXT_COUNT + 1
    for index, batch in source.convert_batches(summary.models, summary.embedding_space):
        is_usable = batch.problems == Problem.NONE
        rows = [row for row in batch.texts if is_usable[row]]
        vector_kind = "feedback" if source.is_feedback_segment(index) else "vector"
        labeled_rows = np.concatenate([labels.rows for labels in batch.labels.values()])
        unlabeled_count = int(np.count_nonzero(~np.isin(rows, labeled_rows)))
        row_counts.update(
            {"text": len(rows), "unlabeled": unlabeled_count, vector_kind: is_usable.sum().item() - len(rows)}
        )
        texts += [batch.texts[row] for row in rows[::step]]
        inputs += [batch.inputs[row] for row in rows[::step]]
    return texts, inputs, row_counts


def _list_removed_words(source: FileLog, text_counts: Counter[str]) -> dict[str, list[str]]:
    """Return the words by reason. One that passes in another case, as "bank" does beside "Bank", is not listed."""
    if not source.word_list:
        return {}
    word_filter, uses = source.word_list.word_filter, source.word_list.uses
    unlisted_words = dict.fromkeys(
        fold_word(word)
        for word in sorted(text_counts, key=lambda word: (not word.istitle(), -text_counts[word], word))
        if word not in word_filter.allowed_words and not word[0].isdigit()
    )
    removed_words = {UNLISTED_REASON: [word for word in unlisted_words if word not in uses]}
    for word, use in sorted(uses.items(), key=lambda entry: -entry[1].text_count):
        if use.removal_reason:
            removed_words.setdefault(use.removal_reason.value, []).append(word)
    return removed_words


def _select_candidates(embedder: Embedder, words: list[str], known_words: list[str], means: list[Means]) -> list[str]:
    """Return those of `words` that explain most of `means` beside `known_words`. Among all, synonyms share a score."""
    decoder = WordDecoder(remove_word_filter(embedder).embed_texts([*words, *known_words, *_SYMBOLS]))
    scores = decoder.score_words(np.concatenate([entry.centroids for entry in means]))[:, : len(words)]
    return [words[index] for index in np.sort(np.argsort(-scores.sum(axis=0))[:_MAX_CANDIDATE_COUNT]).tolist()]


def _decode_words(
    embedder: Embedder, dictionary: list[str], absent_words: set[str], means: list[Means], texts: list[str]
) -> list[str]:
    """Return the words of `dictionary` that one of `means` decodes to, in their order.

    `absent_words` are in no vector that `embedder` makes of `texts`.
    """
    decoder = WordDecoder(remove_word_filter(embedder).embed_texts([*dictionary, *_SYMBOLS]))
    scores = decoder.score_words(np.concatenate([entry.centroids for entry in means])).max(axis=0)
    is_absent = np.array([word in absent_words for word in (*dictionary, *_SYMBOLS)])
    if texts and (scores[is_absent] >= MIN_WORD_SCORE).any():
        # A removed "mention" can be decoded for a kept "mentions". The texts' own means show such errors.
        vectors = embedder.embed_texts(texts if embedder.is_inline else texts[:: len(texts) // _SLOW_TEXT_COUNT + 1])
        labels = np.unique(assign_clusters(vectors, means[0].centroids), return_inverse=True)[1]
        control_scores = decoder.score_words(compute_cluster_means(vectors, labels, np.ones(len(labels))).centers)
        scores[is_absent & (scores < _MIN_CONTROL_RATIO * control_scores.max(axis=0))] = 0
    return [word for word, score in zip(dictionary, scores, strict=False) if score >= MIN_WORD_SCORE]

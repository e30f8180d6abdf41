"""The vectors of a log's texts in the embedding cache, for an embedder that is too slow to run in every pass."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.erasure.erased_texts import EarlierErasedTexts
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.logs.labels import Labels, join_labels
from fedrouter.client.logs.recipients import record_recipient
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import ConvertedBatch
from fedrouter.client.logs.texts import extract_texts
from fedrouter.embedders import Embedder
from fedrouter.embedders.cache import QUERY_ID_MASK, EmbeddingCache, hash_cached_text
from fedrouter.embedders.messages import extract_query_text
from fedrouter.embedders.text_digest import find_erased_digests
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.federation import EmbeddingSpace


class CachedTexts:
    """The text of an excluded or erased row never reaches `embedder`, which may be another company's service."""

    def __init__(
        self,
        embedder: Embedder,
        directory: Path | None,
        erased_set: ErasedSet,
        space_names: Sequence[str],
        state_directory: Path | None = None,
    ) -> None:
        """The `text_digests` of `erased_set` are each in one of the spaces `space_names`."""
        self._embedder, self._directory, self._erased_set = embedder, directory, erased_set
        self._spaces, self._state_directory = list(map(EmbeddingSpace, space_names)), state_directory
        self._erased_texts: set[str] = set()
        self._erased_text_hashes: set[int] = set()
        self._erased_row_digests: set[int] = set()

    def find_erased_texts(self, batches: Iterable[ConvertedBatch]) -> None:
        """Call this with the whole log before `embed_rows`. A row without an erased identifier can repeat the text."""
        for batch in batches:
            rows = batch.texts.keys() & np.flatnonzero(batch.is_erased).tolist()
            self._erased_texts.update(batch.texts[row] for row in rows)
            # The label of a last row without a line break may be the start of another.
            self._erased_text_hashes.update(
                hash_cached_text(self._embedder.embedding_space, batch.texts[row])
                for row in rows
                if batch.row_numbers[row] != batch.unterminated_row
            )
            self._erased_texts.update(filter(self.has_erased_hash, batch.texts.values()))
            needs_digests = rows or self._erased_row_digests or self._erased_set.text_fingerprints
            if needs_digests and (digests := batch.add_text_digests().rows.text_digests) is not None:
                # A node's row has only an excerpt of the text, and the digest of the whole one.
                self._erased_row_digests.update(filter(None, digests[list(rows)].tolist()))
                is_erased = np.fromiter(map(self._erased_row_digests.__contains__, digests.tolist()), np.bool_)
                erased_rows = np.flatnonzero(is_erased | find_erased_digests(self._erased_set, digests)).tolist()
                self._erased_texts.update(batch.texts[row] for row in batch.texts.keys() & erased_rows)
            python_rows = [row for row, cell in batch.python_cells.items() if self.has_erased_hash(cell)]
            self._erased_texts.update(batch.texts[row] for row in python_rows if row in batch.texts)

    def has_erased_hash(self, text: str) -> bool:
        """Return whether the ledger has `text` as an erased one."""
        hashes = self._erased_set.text_digests
        return bool(hashes) and any(hash_cached_text(space, text) in hashes for space in self._spaces)

    def get_erased_text_hashes(self) -> set[int]:
        return self._erased_text_hashes

    def get_erased_texts(self) -> frozenset[str]:
        return frozenset(self._erased_texts)

    def embed_rows(self, batch: ConvertedBatch, earlier_texts: EarlierErasedTexts | None) -> list[int]:
        """Fill in the embeddings of `batch.texts`. Omit and return the erased rows whose vectors are not cached."""
        self.find_erased_texts([batch])
        texts = batch.texts
        with EmbeddingCache(self._embedder, self._directory) as cache:
            if earlier_texts:
                new_texts = [text for text in set(texts.values()) - self._erased_texts if not cache.has_text(text)]
                labeled_rows = set(join_labels(batch.labels.values()).rows.tolist())
                unlabeled_texts = {text for row, text in texts.items() if row not in labeled_rows}
                similar_texts = earlier_texts.select_erased_texts(new_texts, MAX_DUPLICATE_DISTANCE)
                # Another client's or matter's text can be the same template with other words.
                equal_texts = earlier_texts.select_erased_texts(list(similar_texts), 0)
                self._erased_texts |= equal_texts | (similar_texts & unlabeled_texts)
            rows = [row for row, text in texts.items() if text in self._erased_texts and not cache.has_text(text)]
            batch.omit_rows(rows, Problem.ERASED)
            cache.delete_outdated_vectors(
                (text, batch.inputs[row]) for row, text in texts.items() if text not in self._erased_texts
            )
            cache.record_identifiers(entries := _list_text_identifiers(batch))
            cache.record_earlier_identifiers(entries, self._spaces)
            if (provider := self._embedder.provider) and self._state_directory:
                new_rows = [row for row, text in texts.items() if not cache.has_text(text)]
                record_recipient(self._state_directory, provider, _list_client_hashes(batch, new_rows))
            batch.rows.embeddings[list(texts)] = cache.embed_texts(
                [*texts.values()], [batch.inputs[row] for row in texts]
            )
        return rows

    def label_earlier_vectors(self, batch: ConvertedBatch) -> None:
        """Call this in place of `embed_rows` for an inline embedder, so that erasure reaches an earlier one's cache."""
        # The embedder of an `[embedder]` table has chosen its text from a request by another rule.
        other_texts = extract_texts(batch.query_cells, batch.texts.rows, extract_query_text, batch.problems.copy())
        self.find_erased_texts(batches := [batch, replace(batch, texts=other_texts)])
        with EmbeddingCache(self._embedder, self._directory) as cache:
            cache.record_earlier_identifiers([*{*chain(*map(_list_text_identifiers, batches))}], self._spaces)

    def look_up_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return the vectors of those `texts` that are in the cache."""
        with EmbeddingCache(self._embedder, self._directory) as cache:
            return cache.embed_texts(list(filter(cache.has_text, texts)))

    def delete_erased_texts(self) -> None:
        if self._erased_texts:
            with EmbeddingCache(self._embedder, self._directory) as cache:
                cache.delete_texts(self._erased_texts, self._spaces)
            self._erased_texts.clear()


def _list_client_hashes(batch: ConvertedBatch, rows: list[int]) -> list[int]:
    """The result has 0 if one of `rows` has no client."""
    clients = batch.labels["client"]
    return [*clients.hashes[np.isin(clients.rows, rows)].tolist(), *[0] * (not np.isin(rows, clients.rows).all())]


def _list_text_identifiers(batch: ConvertedBatch) -> list[tuple[int, str]]:
    """Return (identifier hash, text) pairs."""
    hashes = batch.rows.query_id_hashes
    query_ids = [] if hashes is None else [Labels(np.flatnonzero(hashes), hashes[hashes != 0] ^ QUERY_ID_MASK)]
    identifiers = join_labels([*query_ids, *batch.labels.values()])
    pairs = zip(identifiers.rows.tolist(), identifiers.hashes.tolist(), strict=True)
    return [(value, batch.texts[row]) for row, value in pairs if row in batch.texts]

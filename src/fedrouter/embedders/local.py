"""A sentence embedding model in ONNX format that runs in this process."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
from numpy.typing import NDArray
from tokenizers import Tokenizer

from fedrouter.embedders.base import (
    ConfiguredEmbedder,
    Embedder,
    estimate_token_count,
    normalize_into,
    translate_load_errors,
)
from fedrouter.embedders.model_files import compute_file_digest, fetch_hub_file
from fedrouter.embedders.question import FINGERPRINT_WEIGHT, FULL_FINGERPRINT_WORD_COUNT, find_questions
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.numerics.cores import count_usable_cores

_MODEL_FILES = ("onnx/model.onnx", "tokenizer.json")
# The activations of a batch of this many tokens stay in the L2 cache.
_BATCH_TOKEN_COUNT = 512


class TransformerEmbedder(Embedder):
    """A federation's pinned model."""

    def __init__(
        self, spec: EmbedderSpec, word_filter: WordFilter | None, tokenizer_path: Path, model_path: Path
    ) -> None:
        self._model = _OnnxModel(EmbedderSettings(model=spec.model), model_path, tokenizer_path)
        super().__init__(spec.embedding_space, self._model.dimension, word_filter)

    def embed_into(self, texts: Sequence[str], vectors: NDArray[np.float32]) -> list[int]:
        content, ranges, fingerprints = find_questions(texts, self.embedding_space.dimension, self.word_filter)
        questions = [content[start:end].decode() for start, end in ranges[::2]]
        normalize_into(self._model.compute_vectors(questions), vectors)
        norms = np.maximum(np.linalg.norm(fingerprints, axis=1, keepdims=True), FULL_FINGERPRINT_WORD_COUNT**0.5)
        normalize_into(vectors[: len(texts)] + FINGERPRINT_WEIGHT / norms * fingerprints, vectors)
        return list(map(estimate_token_count, texts))


class LocalEmbedder(ConfiguredEmbedder):
    """The model of an `[embedder]` table."""

    def __init__(self, settings: EmbedderSettings) -> None:
        paths = [
            settings.directory / name if settings.directory else fetch_hub_file(settings.model, name, settings.revision)
            for name in _MODEL_FILES
        ]
        self._model = _OnnxModel(settings, *paths)
        digests = map(compute_file_digest, paths)
        super().__init__(settings, self._model.dimension, settings.max_tokens, settings.pooling, *digests)

    def _compute_vectors(self, texts: list[str]) -> list[NDArray[np.float32]]:
        return self._model.compute_vectors(texts)


class _OnnxModel:
    def __init__(self, settings: EmbedderSettings, model_path: Path, tokenizer_path: Path) -> None:
        self._pooling, self._thread_count = settings.pooling, settings.thread_count or count_usable_cores()
        options = onnxruntime.SessionOptions()
        # One batch per thread scales better than several threads per batch; see journal/text-embedding.md.
        options.intra_op_num_threads = 1
        options.log_severity_level = 4
        with translate_load_errors(settings.model):
            self._tokenizer = Tokenizer.from_file(str(tokenizer_path))
            self._tokenizer.no_padding()
            self._tokenizer.enable_truncation(settings.max_tokens)
            self._session = onnxruntime.InferenceSession(model_path, options, ["CPUExecutionProvider"])
            # The longest input shows at once whether the model accepts max_tokens.
            self.dimension: int = self._run_model([self._tokenizer.encode("a " * settings.max_tokens).ids]).shape[1]

    def compute_vectors(self, texts: list[str]) -> list[NDArray[np.float32]]:
        if len(texts) == 1:
            return list(self._run_model([self._tokenizer.encode(texts[0]).ids]))
        token_ids = [encoding.ids for encoding in self._tokenizer.encode_batch_fast(texts)]
        # A batch holds texts of one token count: no work is spent on padding, and no text affects another's vector.
        batches: list[list[int]] = []
        for row in sorted(range(len(texts)), key=lambda row: len(token_ids[row])):
            length = len(token_ids[row])
            if (
                not batches
                or len(token_ids[batches[-1][0]]) != length
                or len(batches[-1]) * length >= _BATCH_TOKEN_COUNT
            ):
                batches.append([])
            batches[-1].append(row)
        vectors: dict[int, NDArray[np.float32]] = {}
        with ThreadPoolExecutor(self._thread_count, "embedder") as executor:
            results = executor.map(lambda rows: self._run_model([token_ids[row] for row in rows]), batches)
            for rows, result in zip(batches, results, strict=True):
                vectors.update(zip(rows, result, strict=True))
        return [vectors[row] for row in range(len(texts))]

    def _run_model(self, token_ids: list[list[int]]) -> NDArray[np.float32]:
        ids = np.array(token_ids, np.int64)
        inputs = {"input_ids": ids, "attention_mask": np.ones_like(ids), "token_type_ids": np.zeros_like(ids)}
        states = self._session.run(None, {entry.name: inputs[entry.name] for entry in self._session.get_inputs()})[0]
        return np.asarray(states if states.ndim == 2 else states[:, 0] if self._pooling == "cls" else states.mean(1))

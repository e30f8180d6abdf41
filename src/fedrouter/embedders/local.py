"""A sentence embedding model in ONNX format that runs in this process."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
from numpy.typing import NDArray

from fedrouter.embedders.base import Embedder, EmbedderError
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.numerics.cores import count_usable_cores

_MODEL_FILES = ("onnx/model.onnx", "tokenizer.json")
# The activations of a batch of this many tokens stay in the L2 cache.
_BATCH_TOKEN_COUNT = 512


class LocalEmbedder(Embedder):
    def __init__(self, settings: EmbedderSettings) -> None:
        try:
            from tokenizers import Tokenizer

            model_path, tokenizer_path = (_locate_file(settings, name) for name in _MODEL_FILES)
            self._tokenizer = Tokenizer.from_file(str(tokenizer_path))
            options = onnxruntime.SessionOptions()
            # One batch per thread scales better than several threads per batch; see journal/text-embedding.md.
            options.intra_op_num_threads = 1
            options.log_severity_level = 4
            self._session = onnxruntime.InferenceSession(model_path, options, ["CPUExecutionProvider"])
            self._tokenizer.no_padding()
            self._tokenizer.enable_truncation(settings.max_tokens)
            self._pooling = settings.pooling
            # The longest input shows at once whether the model accepts max_tokens.
            model_dimension = self._run_model([self._tokenizer.encode("a " * settings.max_tokens).ids]).shape[1]
        except ImportError as error:
            raise EmbedderError("a local embedder needs the extra: pip install 'fedrouter[embedder]'") from error
        except Exception as error:  # tokenizers and ONNX Runtime have no common base class below Exception.
            raise EmbedderError(f"cannot load the embedder model={settings.model!r}: {error}") from error
        dimension = settings.dimension or model_dimension
        if dimension > model_dimension:
            raise EmbedderError(f"dimension={dimension}, expected at most the model's {model_dimension}")
        file_digests = map(_compute_file_digest, (model_path, tokenizer_path))
        super().__init__(settings, dimension, settings.max_tokens, settings.pooling, *file_digests)
        self._thread_count = settings.thread_count or count_usable_cores()

    def _compute_vectors(self, texts: list[str]) -> list[NDArray[np.float32]]:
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


def _locate_file(settings: EmbedderSettings, name: str) -> Path:
    if settings.directory:
        return settings.directory / name
    from huggingface_hub import hf_hub_download

    return Path(hf_hub_download(settings.model, name, revision=settings.revision))


def _compute_file_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()

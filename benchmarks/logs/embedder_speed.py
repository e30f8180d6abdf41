"""Times the local embedder against the usual recipe: padded batches of 32, with ONNX Runtime's own threads.

python -m benchmarks.logs.embedder_speed
"""

import os
import tempfile
import time
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.embedders.cache import EmbeddingCache

MODEL = "Xenova/all-MiniLM-L6-v2"
WORDS = ["lease", "tenant", "shall", "notice", "the", "breach", "court", "of", "patent", "claim", "merger"]


def main():
    import onnxruntime  # After fedrouter, which turns its telemetry off.

    rng = np.random.default_rng(0)
    texts = [" ".join(rng.choice(WORDS, 1 + int(length))) for length in rng.lognormal(3.7, 0.8, 512)]
    embedder = create_embedder(EmbedderSettings(model=MODEL))
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = len(os.sched_getaffinity(0))
    session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"), options)
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer.enable_truncation(256)
    tokenizer.enable_padding()

    def embed_padded(texts):
        order, vectors = np.argsort(list(map(len, texts))), np.empty((len(texts), 384), np.float32)
        for rows in order.reshape(-1, 32):
            encodings = tokenizer.encode_batch([texts[row] for row in rows])
            ids, mask = (np.array([getattr(entry, name) for entry in encodings]) for name in ("ids", "attention_mask"))
            states = session.run(None, {"input_ids": ids, "attention_mask": mask, "token_type_ids": 0 * ids})[0]
            vectors[rows] = (states * mask[:, :, None]).sum(axis=1)
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)

    with tempfile.TemporaryDirectory() as directory, EmbeddingCache(embedder, Path(directory)) as cache:
        expected = cache.embed_texts(texts)
        functions = {"fedrouter": embedder.embed_texts, "padded": embed_padded, "cached": cache.embed_texts}
        for name, embed in functions.items():
            start = time.perf_counter()
            vectors = embed(texts)
            print(f"{name}: {len(texts) / (time.perf_counter() - start):.0f} texts/s", flush=True)
            np.testing.assert_allclose(vectors, expected, atol=1e-4)


if __name__ == "__main__":
    main()

"""Real questions in place of a simulated world's embeddings. Even rows make the logs, odd rows the traffic."""

import functools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.embedders import estimate_token_count

# One request in this many follows a pasted document of 8 to 64 other questions.
_DOCUMENT_INTERVAL = 200
_TOPIC_ROW_COUNT = 1500


@functools.cache
def load_texts(path):
    """Return the column `query` of a Parquet file, in which neighboring rows should be about similar subjects."""
    return pq.read_table(path, columns=["query"])["query"].to_pylist()


def select_texts(texts, topics, rng):
    """Each topic has its own range of rows, so the texts are as skewed as the topics."""
    rows = (7919 * topics + rng.integers(0, _TOPIC_ROW_COUNT, len(topics))) % len(texts)
    return [texts[row] for row in rows.tolist()]


def create_document(texts, size, rng):
    return "\n\n".join(texts[row] for row in rng.integers(0, len(texts), size // 100))[:size]


def sample_texts(path, topics, seed):
    """Return new queries, all different."""
    rng, texts = np.random.default_rng(seed), load_texts(path)[1::2]
    queries = [f"{text} (file {rng.integers(10**6)})" for text in select_texts(texts, topics, rng)]
    for index in range(0, len(queries), _DOCUMENT_INTERVAL):
        queries[index] = f"{create_document(texts, 570 * int(rng.integers(8, 65)), rng)}\n\n{queries[index]}"
    return queries


def write_text_log(path, world, firm_index, texts_path, embedder):
    """Write a log with the world's qualities and costs. Half of a typical cost is for the input."""
    rng, queries = np.random.default_rng(firm_index), world.sample_queries(firm_index, world.row_counts[firm_index])
    texts = select_texts(load_texts(texts_path)[::2], queries.topics, rng)
    model_indices = rng.choice(rng.choice(len(world.models), 5, replace=False), len(texts))
    rows, embeddings = world.evaluate_models(firm_index, queries, model_indices, 0), embedder.embed_texts(texts)
    token_counts = np.array(list(map(estimate_token_count, texts)))
    columns = {
        "embedding": pa.FixedSizeListArray.from_arrays(embeddings.ravel(), embeddings.shape[1]),
        "embedding_space": [embedder.embedding_space.name] * len(texts),
        "model": np.array(world.models)[model_indices],
        "quality": rows.quality,
        "cost": rows.cost * (0.5 + token_counts / 300),
        "input_tokens": token_counts,
    }
    pq.write_table(pa.table(columns), path)
    return path

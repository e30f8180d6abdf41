"""A blend and a ledger that hold the routing queries, so that `client erase` can find those queries on a node."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import fedrouter
from fedrouter.client.settings import ReleaseSettings
from fedrouter.embedders import load_embedder
from fedrouter.policy.table.blend import Blend, BlendHeader
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.policy.table.routing_table import RoutingTable
from tests.faults.firms import BASE_MODELS, MARKER, QUERY_COUNT, create_queries, create_texts
from tests.faults.provider import create_embedding_space
from tests.support.samples import change_table, create_table_data

# Per model. The tables expect about 0.55 of each, so the blend changes many decisions.
_QUALITIES = np.array([0.35, 0.75, 0.55], np.float32)
_COSTS = np.geomspace(0.0005, 0.03, len(BASE_MODELS), dtype=np.float32)


def _get_model_indices(queries):
    return (np.arange(len(queries)) % len(BASE_MODELS)).astype(np.uint8)


def create_query_blend(embeddings, embedding_space, qualities=_QUALITIES):
    indices, header = _get_model_indices(embeddings), BlendHeader(BASE_MODELS, embedding_space)
    return Blend(header, quantize_embeddings(embeddings), indices, np.float32(qualities)[indices], _COSTS[indices])


def create_initial_blend(dimension, embedder_spec=None):
    if embedder_spec is None:
        return create_query_blend(create_queries(dimension), create_embedding_space(dimension))
    embeddings = load_embedder(embedder_spec).embed_texts(create_texts(QUERY_COUNT, MARKER).tolist())
    return create_query_blend(embeddings, embedder_spec.embedding_space)


def create_query_ledger(queries, state_directory, embedder_specs):
    """Query i has the ID `query-i`. A ledger of texts passes through the space of each of `embedder_specs`."""
    indices, log_path = _get_model_indices(queries), state_directory.with_suffix(".parquet")
    columns = {
        "query" if embedder_specs else "embedding": queries.tolist(),
        "model": np.array(BASE_MODELS)[indices],
        "quality": _QUALITIES[indices],
        "cost": _COSTS[indices],
        "query_id": [f"query-{index}" for index in range(len(queries))],
    }
    pq.write_table(pa.table(columns), log_path)
    options = {"firm_id": "firm", "models": BASE_MODELS, "state_directory": state_directory}
    if not embedder_specs:
        fedrouter.summarize_log(log_path, **options)
    for spec in embedder_specs:
        table = change_table(create_table_data(), embedder=spec, embedding_space=spec.embedding_space)
        settings = ReleaseSettings(accepted_embedding_space=spec.embedding_space.name)
        fedrouter.summarize_log(log_path, table=RoutingTable(table), settings=settings, **options)

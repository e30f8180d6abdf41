"""The peer: the same decision with FastAPI and float32 NumPy, without audit log, metrics or fallback models.

Run it as `python -m benchmarks.routing.fastapi_peer TABLE_FILE PORT TOKEN`.
"""

import base64
import sys

import numpy as np
import uvicorn
from fastapi import FastAPI, HTTPException, Request
from pydantic import BaseModel

from fedrouter.policy.table.routing_table import load_table


class Query(BaseModel):
    embedding: str | list[float]
    cost_weight: float = 10.0


class Reply(BaseModel):
    model: str
    table_version: int
    region: int


def create_application(table, token):
    application, arrays = FastAPI(), table.data.arrays
    vectors = np.concatenate([arrays.region_vectors, arrays.feature_vectors]).astype(np.float32)

    @application.get("/readyz")
    async def get_readiness() -> bool:
        return True

    @application.post("/v1/route")
    async def route_query(query: Query, request: Request) -> Reply:
        if request.headers.get("authorization") != f"Bearer {token}":
            raise HTTPException(401)
        if isinstance(query.embedding, str):
            embedding = np.frombuffer(base64.b64decode(query.embedding), np.float32)
        else:
            embedding = np.array(query.embedding, np.float32)
        products = vectors @ (embedding / np.linalg.norm(embedding))
        region = int(products[: table.region_count].argmax())
        offsets, group = products[table.region_count :] - arrays.feature_means[region], arrays.slope_groups[region]
        quality = 1 / (1 + np.exp(-arrays.quality_scores[region] - offsets @ arrays.quality_slopes[group]))
        cost = arrays.costs[region] * np.exp(offsets @ arrays.cost_slopes[group])
        model = table.models[(quality - query.cost_weight * cost - arrays.quality_margins[region]).argmax()]
        return Reply(model=model, table_version=table.version, region=region)

    return application


if __name__ == "__main__":
    peer = create_application(load_table(sys.argv[1]), sys.argv[3])
    uvicorn.run(peer, port=int(sys.argv[2]), loop="uvloop", http="httptools", access_log=False, log_level="error")

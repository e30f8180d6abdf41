"""Single queries of an in-process caller, which are decided in groups. See journal/routing-profile.md."""

import asyncio
import contextvars
import functools
from collections.abc import Callable, Sequence

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from fedrouter.embedders import Embedder
from fedrouter.errors import FedRouterError
from fedrouter.policy.decision import Decision
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.options import RouteOptions
from fedrouter.router.text_records import TextRecord, embed_and_record

Outcome = Decision | FedRouterError


class Query(msgspec.Struct):
    """With neither `embedding` nor `text`, the cooperative-wide estimates decide.

    A function in `options` gets the table that decides, checks its embedding space, and must not call the Router.
    `text` is embedded with the federation's embedder, which sets the last three fields.
    """

    options: RouteOptions | Callable[[RoutingTable], RouteOptions]
    text: str | None = None
    embedding: ArrayLike | None = None
    text_record: TextRecord | None = None
    estimated_tokens: int = 0


def embed_queries(embedder: Embedder, queries: Sequence[Query]) -> None:
    embeddings = np.empty((len(queries), embedder.embedding_space.dimension), np.float32)
    token_counts, records = embed_and_record(embedder, [query.text or "" for query in queries], embeddings)
    for query, embedding, token_count, record in zip(queries, embeddings, token_counts, records, strict=True):
        query.embedding, query.estimated_tokens, query.text_record = embedding, token_count, record


def get_decision(outcome: Outcome) -> Decision:
    if isinstance(outcome, FedRouterError):
        raise outcome
    return outcome


class QueryCollector:
    """Collects the queries of one iteration of each event loop, for one call of `decide_queries`."""

    def __init__(self) -> None:
        self._groups_by_loop: dict[asyncio.AbstractEventLoop, list[tuple[Query, asyncio.Future[Decision]]]] = {}

    def add_query(
        self, query: Query, decide_queries: Callable[[list[Query]], list[Outcome]]
    ) -> "asyncio.Future[Decision]":
        loop = asyncio.get_running_loop()
        if (group := self._groups_by_loop.get(loop)) is None:
            group = self._groups_by_loop[loop] = []
            loop.call_soon(functools.partial(self._decide_group, loop, decide_queries), context=contextvars.Context())
        group.append((query, future := loop.create_future()))
        return future

    def _decide_group(
        self, loop: asyncio.AbstractEventLoop, decide_queries: Callable[[list[Query]], list[Outcome]]
    ) -> None:
        group = [entry for entry in self._groups_by_loop.pop(loop) if not entry[1].cancelled()]
        try:
            outcomes: Sequence[Decision | Exception] = decide_queries([query for query, _ in group])
        except Exception as error:  # Otherwise the callers would wait forever.
            outcomes = [error] * len(group)
        for (_, future), outcome in zip(group, outcomes, strict=True):
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)

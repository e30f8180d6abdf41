"""Single queries of an in-process caller, which are decided in groups. See journal/routing-profile.md."""

import asyncio
import functools
from collections.abc import Callable, Sequence
from typing import Protocol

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


class Decider(Protocol):
    def decide_queries(self, queries: Sequence[Query]) -> list[Outcome]: ...

    async def flush_decisions_async(self, decisions: Sequence[Decision]) -> None: ...


_Group = list[tuple[Query, "asyncio.Future[Decision]"]]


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
    """Decides the queries of one iteration of each event loop together, and completes their futures after one flush."""

    def __init__(self) -> None:
        self._groups_by_loop: dict[asyncio.AbstractEventLoop, _Group] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def has_group(self) -> bool:
        return asyncio.get_running_loop() in self._groups_by_loop

    def add_query(self, query: Query, decider: Decider) -> "asyncio.Future[Decision]":
        loop = asyncio.get_running_loop()
        if (group := self._groups_by_loop.get(loop)) is None:
            group = self._groups_by_loop[loop] = []
            self._tasks.add(task := loop.create_task(self._answer_group(loop, group, decider)))
            task.add_done_callback(functools.partial(self._end_group, group))
        group.append((query, future := loop.create_future()))
        return future

    async def _answer_group(self, loop: asyncio.AbstractEventLoop, group: _Group, decider: Decider) -> None:
        del self._groups_by_loop[loop]
        group[:] = [entry for entry in group if not entry[1].cancelled()]
        outcomes = decider.decide_queries([query for query, _ in group])
        for (_, future), outcome in zip(group, outcomes, strict=True):
            if isinstance(outcome, FedRouterError):
                future.set_exception(outcome)
        if decisions := [outcome for outcome in outcomes if isinstance(outcome, Decision)]:
            await decider.flush_decisions_async(decisions)
        for (_, future), outcome in zip(group, outcomes, strict=True):
            if isinstance(outcome, Decision) and not future.cancelled():
                future.set_result(outcome)
        group.clear()

    def _end_group(self, group: _Group, task: "asyncio.Task[None]") -> None:
        """The callers that still wait share the task's exception or cancellation."""
        self._tasks.discard(task)
        if self._groups_by_loop.get(task.get_loop()) is group:
            del self._groups_by_loop[task.get_loop()]
        error = None if task.cancelled() else task.exception()
        for future in (future for _, future in group if not future.done()):
            if error is None:
                future.cancel()
            else:
                future.set_exception(error)

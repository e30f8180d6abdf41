"""Embeds, decides and logs the attempts of concurrent requests together, and waits once for their records."""

import collections
from typing import Protocol

from fedrouter.embedders import Embedder
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Circuits, ProbeTimes, Scope
from fedrouter.integrations.shared_step import Group
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.policy.decision import Decision
from fedrouter.router.in_process import Router
from fedrouter.router.queries import Outcome, Query, embed_queries


class PendingDecision(Protocol):
    """`inline_embedder` is set while the text of `query` has yet to be embedded."""

    query: Query
    inline_embedder: Embedder | None
    refusal_scope: Scope

    def create_query(self, probe_times_by_scope: ProbeTimes) -> Query: ...

    def may_probe(self) -> bool:
        """Return whether its decision can change a circuit, which the next decision must see."""

    def accept_outcome(self, outcome: Outcome) -> bool:
        """Return False if it needs another decision."""


async def decide_group(node: Router, circuits: Circuits, usage: UsageRecorder, group: Group[PendingDecision]) -> None:
    pending = collections.deque(entry for entry in group.items() if not entry[0].done())
    embed_texts([request for _, request in pending])
    decisions: list[Decision] = []
    while pending:
        entries, queries = [], []
        probe_times_by_refusal_scope: dict[Scope, ProbeTimes] = {}
        while pending:
            entries.append(entry := pending.popleft())
            if (probe_times := probe_times_by_refusal_scope.get(scope := entry[1].refusal_scope)) is None:
                probe_times = probe_times_by_refusal_scope[scope] = circuits.get_probe_times(PROVIDER_SCOPE, scope)
            queries.append(entry[1].create_query(probe_times))
            if probe_times and entry[1].may_probe():
                break
        for (future, request), outcome in zip(entries, node.decide_queries(queries), strict=True):
            try:
                if not request.accept_outcome(outcome):
                    pending.append((future, request))
                elif isinstance(outcome, Decision):
                    decisions.append(outcome)
            except Exception as error:
                future.set_exception(error)
    usage.start_logging()
    if decisions:
        await node.flush_decisions_async(decisions)
        await usage.wait_until_logged()


def embed_texts(requests: list[PendingDecision]) -> None:
    queries_by_embedder = collections.defaultdict(list)
    for request in requests:
        if request.inline_embedder is not None:
            queries_by_embedder[request.inline_embedder].append(request.query)
            request.inline_embedder = None
    for embedder, queries in queries_by_embedder.items():
        embed_queries(embedder, queries)

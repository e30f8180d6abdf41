"""The states of the model, and their conversion to what the supervisors observe."""

from functools import cache
from typing import NamedTuple

import msgspec

from fedrouter.cluster.store import coordination
from fedrouter.cluster.store.election import NO_DATA, UNKNOWN_UPSTREAM, Promotion, ServerState, Upstream, WalPosition
from fedrouter.cluster.store.etcd_client import Entry

# A name is also its server's endpoint.
NAMES = ("a", "b", "c")
# The rules only compare terms for equality, so all earlier ones are one value.
OLD_TERM, CURRENT_TERM = 1, 2


class Record(NamedTuple):
    timeline: int
    content: str


class Node(NamedTuple):
    wal: tuple[Record, ...]
    is_running: bool = False
    is_primary: bool = False  # Of a stopped node: its disk is that of a primary.
    has_vote: bool = False
    catch_up_target: WalPosition | None = None
    upstream: Upstream = Upstream(None, None)
    may_connect: bool = False
    source: str | None = None  # The server that the WAL receiver is connected to.
    is_replaying: bool = False  # After a child's crash, it reports the position of its last checkpoint.
    was_paused: bool = False
    counted_votes: tuple[int, Promotion, int] | None = None  # The term, last promotion and next timeline as read.
    is_authorized: bool = False
    needs_copy: bool = False
    is_rolled_back: bool = False
    is_reachable: bool = False  # Every poll reaches it.


class Budget(NamedTuple):
    """How often each step may still occur. `crashes` counts one node, or all at once."""

    writes: int
    crashes: int
    lock_acquisitions: int
    storage_faults: int = 1


class State(NamedTuple):
    a: Node
    b: Node
    c: Node
    leader: str | None
    promotion: Promotion
    acknowledged: frozenset[Record]
    budget: Budget

    def get_node(self, name):
        return getattr(self, name)

    def set_node(self, name, node):
        index = NAMES.index(name)
        return State(*self[:index], node, *self[index + 1 :])

    def update_node(self, name, **fields):
        return self.set_node(name, self.get_node(name)._replace(**fields))

    def spend_budget(self, field):
        return self._replace(budget=self.budget._replace(**{field: getattr(self.budget, field) - 1}))

    def restart_node(self, name, node):
        """Replace a node's server process, which ends the connections to it."""
        nodes = (entry._replace(source=None) if entry.source == name else entry for entry in self[:3])
        return State(*nodes, *self[3:]).set_node(name, node)

    def end_term(self):
        nodes = (
            node._replace(
                upstream=node.upstream._replace(term=None),
                counted_votes=node.counted_votes and (OLD_TERM, *node.counted_votes[1:]),
            )
            for node in self[:3]
        )
        return State(*nodes, None, *self[4:])

    def stop_node(self, name, **fields):
        node = self.get_node(name)
        return self.restart_node(name, Node(node.wal, is_primary=node.is_primary, **fields))


def create_initial_state(budget):
    """Return a healthy store whose primary is `a`."""
    node = Node((Record(1, "start"),), is_running=True, has_vote=True)
    standby = node._replace(upstream=Upstream("a", CURRENT_TERM), source="a")
    return State(node._replace(is_primary=True), standby, standby, "a", Promotion("a", 1), frozenset(), budget)


def get_position(wal):
    return WalPosition(wal[-1].timeline, len(wal)) if wal else NO_DATA


def observe_server(node):
    return ServerState(
        position=get_position(node.wal[:1] if node.is_replaying else node.wal),
        is_primary=node.is_primary,
        has_vote=node.has_vote,
        upstreams=frozenset(filter(None, (node.source, node.upstream.name, node.is_replaying and UNKNOWN_UPSTREAM))),
        is_streaming=node.source is not None,
        term=node.upstream.term,
        start_time="start",
        clock_seconds=0.0,
    )


class WalReader(NamedTuple):
    """Stands in for a ServerMonitor."""

    wal: tuple[Record, ...]

    def fetch_wal_digest(self, position):
        return repr(self.wal[: position.lsn])


class MemoryCoordination(coordination.Coordination):
    """The real transactions, on a dictionary."""

    def __init__(self, name, shared):
        self._name, self._etcd, self.entries = name, self, dict(shared.entries)

    def compare_and_set(self, expected, updates):
        for key, value in expected.items():
            entry = self.entries.get(key)
            if value not in ((entry.value, entry.revision) if entry else (None,)):
                return False
        self.entries |= {key: Entry(value, 0, None) for key, value in updates.items() if value is not None}
        return True

    def read_state(self):
        return coordination.SharedState(self.entries, 0)


@cache
def create_shared_state(leader, promotion, term=CURRENT_TERM):
    entries = {coordination._PROMOTION_KEY: Entry(msgspec.json.encode(promotion), 0, None)}
    if leader:
        entries[coordination._LEADER_KEY] = Entry(leader.encode(), term, None)
    return coordination.SharedState(entries, 0)

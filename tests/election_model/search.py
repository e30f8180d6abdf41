"""Visit every state of the model within a budget of steps, and report the shortest path to a lost commit."""

import argparse
import sys
from collections import deque
from typing import NamedTuple

from tests.election_model.state import Budget, create_initial_state
from tests.election_model.steps import STORAGE_FAULTS, Model


class Result(NamedTuple):
    state_count: int
    max_timeline: int
    loss_trace: list[str]


def has_lost_commit(state):
    """A commit is lost if no disk holds all acknowledged ones, or if a primary of a later timeline lacks it."""
    nodes = state[:3]
    return not any(state.acknowledged.issubset(node.wal) for node in nodes) or any(
        record.timeline < node.wal[-1].timeline and record not in node.wal
        for node in nodes
        if node.is_running and node.is_primary
        for record in state.acknowledged
    )


def search_states(model, budget):
    initial_state = create_initial_state(budget)
    parents, queue, trace = {initial_state: None}, deque([initial_state]), []
    while queue and not has_lost_commit(queue[0]):
        state = queue.popleft()
        for _, _, successor in model.generate_steps(state):
            if successor not in parents:
                parents[successor] = state
                queue.append(successor)
    state = queue[0] if queue else initial_state
    while parent := parents[state]:
        trace.insert(0, next(f"{name} {step}" for name, step, entry in model.generate_steps(parent) if entry == state))
        state = parent
    max_timeline = max(node.wal[-1].timeline for state in parents for node in state[:3] if node.wal)
    return Result(len(parents), max_timeline, trace)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("storage_fault", choices=STORAGE_FAULTS)
    for name in ("writes", "crashes", "lock-acquisitions"):
        parser.add_argument(f"--{name}", type=int, default=2)
    options = parser.parse_args()
    budget = Budget(options.writes, options.crashes, options.lock_acquisitions)
    result = search_states(Model(options.storage_fault), budget)
    print(f"state_count={result.state_count} max_timeline={result.max_timeline}")
    print("\n".join(result.loss_trace) or "no commit is lost")
    sys.exit(bool(result.loss_trace))


if __name__ == "__main__":
    main()

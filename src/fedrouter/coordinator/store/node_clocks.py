"""The routing nodes' clocks, which show a wrong clock of this machine. See journal/coordinator-clocks.md."""

from sqlalchemy import select

from fedrouter.coordinator.clocks import MAX_CLOCK_DIFFERENCE_MS, UPTIME_INTERVAL_MS
from fedrouter.coordinator.store.schema import nodes
from fedrouter.coordinator.store.transactions import Transaction
from fedrouter.errors import ConflictError


def confirm_time(transaction: Transaction) -> None:
    """Correct `now_ms` if the other clocks agree that it is wrong. Raise ConflictError if the time is uncertain."""
    correction_ms = transaction.clock_offsets.find_correction_ms()
    if offset_ms := _find_majority_offset_ms(transaction, correction_ms):
        raise ConflictError(
            f"the present time is uncertain: the clocks of most routing nodes differ from the operator's by "
            f"{offset_ms / 1000:+.0f} s; give `set-price` the time with --since, or correct the clocks",
            "ambiguous_time",
        )
    transaction.correct_time(correction_ms)


def find_latest_time_ms(transaction: Transaction) -> int:
    """Return `now_ms`, or the latest possible time by the clocks of most nodes if those are ahead."""
    offset_ms = _find_majority_offset_ms(transaction)
    return transaction.now_ms + (offset_ms + MAX_CLOCK_DIFFERENCE_MS if offset_ms > 0 else 0)


def _find_majority_offset_ms(transaction: Transaction, correction_ms: int = 0) -> int:
    """Return how far most polling nodes are ahead of `now_ms + correction_ms`, or 0 within the tolerance."""
    now_ms = transaction.now_ms
    # After a step back, a poll is dated in the future, and only the uptime shows that it is recent.
    query = select(nodes.c.node_time_ms, nodes.c.last_poll_ms).where(
        nodes.c.node_time_ms.is_not(None),
        nodes.c.last_poll_ms >= now_ms - 2 * UPTIME_INTERVAL_MS,
        nodes.c.poll_uptime_ms >= transaction.state.uptime_ms - UPTIME_INTERVAL_MS,
    )
    offsets_ms: list[int] = sorted(
        node_time_ms - min(poll_ms, now_ms) - correction_ms for node_time_ms, poll_ms in transaction.execute(query)
    ) or [0]
    low_ms, high_ms = offsets_ms[(len(offsets_ms) - 1) // 2], offsets_ms[len(offsets_ms) // 2]
    return low_ms if low_ms > MAX_CLOCK_DIFFERENCE_MS else high_ms if high_ms < -MAX_CLOCK_DIFFERENCE_MS else 0

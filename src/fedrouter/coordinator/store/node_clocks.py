"""The members' clocks, which show a wrong clock of this machine. See journal/coordinator-clocks.md."""

from collections.abc import Iterable

from sqlalchemy import select

from fedrouter.coordinator.clocks import MAX_CLOCK_DIFFERENCE_MS, UPTIME_INTERVAL_MS
from fedrouter.coordinator.store.schema import nodes, participants
from fedrouter.coordinator.store.transactions import Transaction
from fedrouter.errors import ConflictError


def confirm_time(transaction: Transaction, is_confirmed: bool) -> None:
    """Correct `now_ms` if the other clocks agree that it is wrong. Raise ConflictError if the time is uncertain.

    With `is_confirmed`, the operator overrules the nodes' clocks, which are not the operator's to correct.
    """
    correction_ms = transaction.clock_offsets.find_correction_ms()
    offset_ms = _select_majority_offset_ms(_list_node_offsets_ms(transaction, correction_ms))
    if offset_ms and not is_confirmed:
        raise ConflictError(
            f"the present time is uncertain: the clocks of most routing nodes differ from the operator's by "
            f"{offset_ms / 1000:+.0f} s; give `set-price` the time with --since, correct the clocks, or add "
            "--confirm if the operator's clock is right",
            "ambiguous_time",
        )
    transaction.correct_time(correction_ms)


def find_latest_time_ms(transaction: Transaction, round_id: int) -> int:
    """Return `now_ms`, or the latest possible time by most nodes or most uploads of `round_id` if those are ahead."""
    votes_ms = _list_node_offsets_ms(transaction)
    offset_ms = max(_select_majority_offset_ms(votes_ms), _find_upload_offset_ms(transaction, round_id, votes_ms))
    return transaction.now_ms + (offset_ms + MAX_CLOCK_DIFFERENCE_MS if offset_ms > MAX_CLOCK_DIFFERENCE_MS else 0)


def _find_upload_offset_ms(transaction: Transaction, round_id: int, node_offsets_ms: list[int]) -> int:
    """Return how far the last upload of `round_id` is ahead of `now_ms`, by most of its senders and members' nodes."""
    query = select(participants.c.sent_ms, participants.c.received_ms).filter_by(round_id=round_id)
    if not (times := transaction.execute(query.where(participants.c.sent_ms.is_not(None))).all()):
        return 0
    offset_ms = _select_majority_offset_ms(node_offsets_ms + [sent_ms - received_ms for sent_ms, received_ms in times])
    last_sent_ms, last_received_ms = map(max, zip(*times, strict=True))
    # If this clock was corrected during the round, the offset does not apply to the last upload.
    return int(min(last_sent_ms, last_received_ms + offset_ms)) - transaction.now_ms


def _list_node_offsets_ms(transaction: Transaction, correction_ms: int = 0) -> list[int]:
    """Return how far most of each member's nodes are ahead of `now_ms + correction_ms`, or 0 within the tolerance.

    Each member has one vote, because its nodes share a time source, and it can start any number of them.
    """
    now_ms = transaction.now_ms
    # After a step back, a poll is dated in the future, and only the uptime shows that it is recent.
    query = select(nodes.c.member_name, nodes.c.node_time_ms, nodes.c.last_poll_ms).where(
        nodes.c.node_time_ms.is_not(None),
        nodes.c.last_poll_ms >= now_ms - 2 * UPTIME_INTERVAL_MS,
        nodes.c.poll_uptime_ms >= transaction.state.uptime_ms - UPTIME_INTERVAL_MS,
    )
    offsets_by_member: dict[str, list[int]] = {}
    for member_name, node_time_ms, poll_ms in transaction.execute(query):
        offsets_by_member.setdefault(member_name, []).append(node_time_ms - min(poll_ms, now_ms) - correction_ms)
    return list(map(_select_majority_offset_ms, offsets_by_member.values()))


def _select_majority_offset_ms(votes_ms: Iterable[int]) -> int:
    offsets_ms = sorted(votes_ms) or [0]
    low_ms, high_ms = offsets_ms[(len(offsets_ms) - 1) // 2], offsets_ms[len(offsets_ms) // 2]
    return low_ms if low_ms > MAX_CLOCK_DIFFERENCE_MS else high_ms if high_ms < -MAX_CLOCK_DIFFERENCE_MS else 0

"""Whether a node still follows the coordinator."""

from typing import Literal

from fedrouter.formats.federation import get_time_ms
from fedrouter.router.state.shared_state import LAST_CONTACT_MS, REFUSED_MS, SharedState

SyncState = Literal["current", "refused", "out_of_date"]

_MAX_SILENCE_MS = 3_600_000


def get_sync_state(state: SharedState) -> SyncState:
    """A node is out of date if no coordinator has answered for an hour, or since the node started."""
    contact_time_ms = state.get_word(LAST_CONTACT_MS)
    if state.get_word(REFUSED_MS) > contact_time_ms:
        return "refused"
    return "out_of_date" if get_time_ms() - contact_time_ms > _MAX_SILENCE_MS else "current"

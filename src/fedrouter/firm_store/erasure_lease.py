"""Lets one process at a time apply erasures to a shared store. It only saves work: concurrent redactions are safe."""

import contextlib
import secrets
import threading
from collections.abc import Iterator

from sqlalchemy import BigInteger, Column, Connection, Table, Text, delete, insert, select

from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.firm_store.topic import Topic, get_store_time_ms

TOPIC = Topic("erasure_lease")
_RENEWAL_SECONDS, _EXPIRY_MS = 2.0, 15_000

_leases = Table(
    "erasure_leases",
    TOPIC.metadata,
    Column("holder_id", Text, primary_key=True),
    Column("renewal_time_ms", BigInteger, nullable=False),
)


@contextlib.contextmanager
def hold_erasure_lease(store: FirmStore, may_share: bool) -> Iterator[bool]:
    """Yield whether this process has a lease. With `may_share`, it gets one beside any other holder."""

    def renew_lease() -> None:
        while not stop_event.wait(_RENEWAL_SECONDS):
            with contextlib.suppress(StoreUnavailableError):
                store.run(_take_lease, holder_id, may_share=True)

    holder_id, stop_event = secrets.token_hex(8), threading.Event()
    if not store.run(_take_lease, holder_id, may_share):
        yield False
        return
    (thread := threading.Thread(target=renew_lease, name="fedrouter-erasure-lease", daemon=True)).start()
    try:
        yield True
    finally:
        stop_event.set()
        thread.join()
        with contextlib.suppress(StoreUnavailableError):
            store.run(_release_lease, holder_id)


@TOPIC.procedure("exclusive")
def _take_lease(connection: Connection, holder_id: str, may_share: bool) -> bool:
    now_ms = get_store_time_ms(connection)
    # A time in the future is from before the server's clock was set back.
    is_current = _leases.c.renewal_time_ms.between(now_ms - _EXPIRY_MS, now_ms + _EXPIRY_MS)
    connection.execute(delete(_leases).where(~is_current | (_leases.c.holder_id == holder_id)))
    if not may_share and connection.execute(select(_leases)).first():
        return False
    connection.execute(insert(_leases).values(holder_id=holder_id, renewal_time_ms=now_ms))
    return True


@TOPIC.procedure("exclusive")
def _release_lease(connection: Connection, holder_id: str) -> None:
    connection.execute(delete(_leases).where(_leases.c.holder_id == holder_id))

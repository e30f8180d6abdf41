"""The erasures by which a procedure filters the rows that it inserts."""

import weakref

from sqlalchemy import Connection, Engine

from fedrouter.database.interface import Statement, format_assertion
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats.erasure_log import ErasedSet

_cache: "weakref.WeakKeyDictionary[Engine, tuple[int, ErasedSet]]" = weakref.WeakKeyDictionary()
_NO_ERASURES = 0, ErasedSet()


def get_erased_set(connection: Connection) -> ErasedSet:
    """This costs one statement while the log is unchanged. It lacks the texts, which can be large."""
    count, erased_set = _cache.get(connection.engine, _NO_ERASURES)
    # Compiling the statement anew would cost more than running it.
    if count != connection.exec_driver_sql("SELECT count(*) FROM erasures").scalar():
        entries = load_erasures(connection, needs_texts=False)
        _cache[connection.engine] = len(entries), (erased_set := ErasedSet(entries))
    return erased_set


def assume_erased_set(engine: Engine) -> tuple[ErasedSet, Statement]:
    """Return the last result of `get_erased_set`, and a statement for a script that fails unless that is current."""
    count, erased_set = _cache.get(engine, _NO_ERASURES)
    assertion = format_assertion("count(*) = %s", "there is a new erasure, and no action is needed")
    return erased_set, (f"SELECT {assertion} FROM erasures", (count,))

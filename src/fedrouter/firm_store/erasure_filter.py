"""The erasures by which a procedure filters the rows that it inserts."""

import weakref

from sqlalchemy import Connection, Engine

from fedrouter.firm_store.erasures import count_erasures, load_erasures
from fedrouter.formats.erasure_log import ErasedSet

_cache: "weakref.WeakKeyDictionary[Engine, tuple[int, ErasedSet]]" = weakref.WeakKeyDictionary()


def get_erased_set(connection: Connection) -> ErasedSet:
    """This costs one statement while the log is unchanged."""
    count, erased_set = _cache.get(connection.engine, (0, ErasedSet()))
    if count != count_erasures(connection):
        entries = load_erasures(connection)
        _cache[connection.engine] = len(entries), (erased_set := ErasedSet(entries))
    return erased_set

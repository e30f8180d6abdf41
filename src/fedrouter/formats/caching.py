"""A cached property that a forked child can use. See journal/bug-fork-inherits-locks.md."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

ValueT = TypeVar("ValueT")


class cached_property(Generic[ValueT]):  # noqa: N801
    """In Python 3.11, that of `functools` holds one lock for all instances, which a fork can leave locked for good.

    Concurrent first calls may each compute a value here, and all return the same one.
    """

    def __init__(self, function: Callable[[Any], ValueT]) -> None:
        self._function, self.__doc__ = function, function.__doc__

    def __get__(self, instance: object, owner: type | None = None) -> ValueT:
        if instance is None:
            return cast(ValueT, self)
        return cast(ValueT, vars(instance).setdefault(self._function.__name__, self._function(instance)))

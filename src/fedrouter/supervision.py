"""Runs the steps of background loops, so that no error ends a loop. See journal/background-loops.md."""

import logging
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from fedrouter.errors import FedRouterError


class StepSupervisor:
    """Logs the first failure of each step's series as `event`, and the end of that series. It is thread-safe."""

    def __init__(
        self, logger: logging.Logger, event: str, report_failure: Callable[[Exception], object] = lambda error: None,
        level: int = logging.ERROR,
    ) -> None:  # fmt: skip
        self._level = level
        self._logger, self._event, self._report_failure = logger, event, report_failure
        self._error_types: dict[str, set[type]] = {}

    @contextmanager
    def guard_step(self, name: str, error_class: type[Exception] = Exception) -> Iterator[None]:
        """Suppress each `error_class` of the block. The caller's loop repeats it."""
        try:
            yield
        except error_class as error:
            if type(error) not in (error_types := self._error_types.setdefault(name, set())):
                error_types.add(type(error))
                self._logger.log(self._level, self._event, extra={"step": name, "error": describe_error(error)})
            self._report_failure(error)
        else:
            if self._error_types.pop(name, None):
                self._logger.info("background step resumed", extra={"step": name})

    def try_step(self, step: Callable[[], object], name: str = "") -> bool:
        """Return whether `step` succeeded. `name` defaults to that of the function."""
        with self.guard_step(name or step.__name__.lstrip("_")):
            step()
            return True
        return False


def describe_error(error: Exception) -> str:
    """The message of an unexpected error can quote a query, so this gives only its type and location."""
    if isinstance(error, FedRouterError | OSError):
        return str(error)
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return f"{type(error).__name__} at {frame.filename}:{frame.lineno}"

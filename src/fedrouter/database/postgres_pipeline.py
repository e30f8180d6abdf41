"""Sends several statements in one round trip. psycopg's own pipeline costs several times the CPU time for each."""

import functools
import select
from collections.abc import Iterable

from psycopg import OperationalError, pq

from fedrouter.database.interface import Statement

_SUCCESSES = pq.ExecStatus.COMMAND_OK, pq.ExecStatus.TUPLES_OK


def run_pipeline(connection: pq.abc.PGconn, statements: Iterable[Statement]) -> list[bytes | None] | None:
    """Return the first value of each statement's result, or None if one has failed. Parameters are sent as text.

    Only shutting down the socket ends the wait. After psycopg.OperationalError, `connection` is unusable.
    """
    connection.enter_pipeline_mode()
    for text, parameters in statements:
        connection.send_query_params(_number_placeholders(text), [str(value).encode() for value in parameters])
    connection.pipeline_sync()
    values: list[bytes | None] = []
    poller, has_failed = select.poll(), False
    while True:
        while (has_output := connection.flush()) or connection.is_busy():
            poller.register(connection.socket, select.POLLIN | select.POLLOUT * has_output)
            poller.poll()
            connection.consume_input()
        if (result := connection.get_result()) is None:
            if connection.status == pq.ConnStatus.BAD:
                raise OperationalError("the connection closed within a pipeline")
        elif result.status == pq.ExecStatus.PIPELINE_SYNC:
            connection.exit_pipeline_mode()
            return None if has_failed else values
        else:
            has_failed |= result.status not in _SUCCESSES
            values.append(result.get_value(0, 0) if result.ntuples else None)


@functools.lru_cache(256)
def _number_placeholders(text: str) -> bytes:
    return (text % tuple(f"${index + 1}" for index in range(text.count("%s")))).encode()

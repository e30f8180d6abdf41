"""Sums of the usage totals by a few of their keys. The database adds them up, because a year has millions of rows."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from sqlalchemy import BigInteger, ColumnElement, Connection, case, cast, func, literal_column, select

from fedrouter.firm_store import bulk
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS
from fedrouter.firm_store.usage import TOPIC, sum_missing_records, totals
from fedrouter.firm_store.usage_totals import SUM_NAMES, UsageTotal, is_month, merge_totals
from fedrouter.formats.usage import UsageRecord

_IS_MONTH = func.length(totals.c.period) == len("YYYY-MM")


class Delivery(NamedTuple):
    """The calls that sent a client's text to one provider's model, with one outcome."""

    client: str
    provider: str
    model: str
    outcome: str
    first_month: str
    last_month: str
    call_count: int


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def sum_totals(
    connection: Connection, names: Collection[str], filters: Mapping[str, Collection[str]],
    local_records: Sequence[UsageRecord] = (), kept_model: str | None = None,
) -> list[UsageTotal]:  # fmt: skip
    """Return a total for each period, outcome and combination of the keys `names`. Other keys are empty.

    `filters` has the selected values of "period" and other keys. Even if `names` lacks "model", `kept_model` has
    totals of its own.
    """
    keys: dict[str, ColumnElement[Any]] = {"model": case((totals.c.model == kept_model, totals.c.model), else_="")}
    keys |= {name: totals.c[name] for name in ("period", "outcome", *names)}
    statement = select(*keys.values(), *map(_sum_column, SUM_NAMES))
    statement = statement.where(*(bulk.is_in(connection, totals.c[name], values) for name, values in filters.items()))
    statement = statement.group_by(*(literal_column(str(index + 1)) for index in range(len(keys))))
    rows, additions = sum_missing_records(connection, statement, local_records)
    for total in additions:
        if all(getattr(total, name) in values for name, values in filters.items()):
            model = total.model if "model" in names or total.model == kept_model else ""
            rows.append((model, *(getattr(total, name) for name in (*list(keys)[1:], *SUM_NAMES))))
    return merge_totals(UsageTotal(**dict(zip((*keys, *SUM_NAMES), row, strict=True))) for row in rows)


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def list_clients(connection: Connection) -> list[str]:
    return list(connection.scalars(select(totals.c.client).distinct()))


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def list_deliveries(
    connection: Connection, clients: Collection[str] | None, local_records: Sequence[UsageRecord] = ()
) -> list[Delivery]:
    """Return those of all months, of `clients` or of all. Two can have the same keys."""
    keys = [totals.c[name] for name in Delivery._fields[:4]]
    statement = select(*keys, func.min(totals.c.period), func.max(totals.c.period), _sum_column("call_count"))
    statement = statement.where(_IS_MONTH, totals.c.call_count > 0).group_by(*keys)
    if clients is not None:
        statement = statement.where(bulk.is_in(connection, totals.c.client, clients))
    rows, additions = sum_missing_records(connection, statement, local_records)
    return [Delivery(*row) for row in rows] + [
        Delivery(total.client, total.provider, total.model, total.outcome, total.period, total.period, total.call_count)
        for total in additions
        if is_month(total) and (clients is None or total.client in clients)
    ]


def _sum_column(name: str) -> ColumnElement[Any]:
    """PostgreSQL's sum of integers is a decimal."""
    total = func.sum(totals.c[name])
    return cast(total, BigInteger) if isinstance(totals.c[name].type, BigInteger) else total

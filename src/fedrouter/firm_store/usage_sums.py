"""Sums of the usage totals by a few of their keys. The database adds them up, because a year has millions of rows."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

from sqlalchemy import BigInteger, ColumnElement, Connection, case, cast, func, literal_column, select

from fedrouter.firm_store import bulk
from fedrouter.firm_store.topic import LONG_TIMEOUT_SECONDS
from fedrouter.firm_store.usage import TOPIC, sum_missing_records, totals
from fedrouter.firm_store.usage_totals import SUM_NAMES, UsageTotal, is_month, merge_totals
from fedrouter.formats.usage import UsageRecord


@TOPIC.procedure("read", LONG_TIMEOUT_SECONDS)
def sum_totals(
    connection: Connection, names: Collection[str], filters: Mapping[str, Collection[str]],
    local_records: Sequence[UsageRecord] = (), kept_model: str | None = None,
) -> list[UsageTotal]:  # fmt: skip
    """Return a total for each period, outcome and combination of the keys `names`. Other keys are empty.

    `filters` has the selected values of some keys; without "period", it selects all months. Even if `names` lacks
    "model", `kept_model` has totals of its own.
    """
    keys: dict[str, ColumnElement[Any]] = {"model": case((totals.c.model == kept_model, totals.c.model), else_="")}
    keys |= {name: totals.c[name] for name in ("period", "outcome", *names)}
    # PostgreSQL's sum of integers is a decimal.
    sums = [
        cast(func.sum(column), BigInteger) if isinstance(column.type, BigInteger) else func.sum(column)
        for column in map(totals.c.__getitem__, SUM_NAMES)
    ]
    statement = select(*keys.values(), *sums).group_by(*(literal_column(str(index + 1)) for index in range(len(keys))))
    statement = statement.where(*(bulk.is_in(connection, totals.c[name], values) for name, values in filters.items()))
    if "period" not in filters:
        statement = statement.where(func.length(totals.c.period) == len("YYYY-MM"))
    rows, additions = sum_missing_records(connection, statement, local_records)
    for total in additions:
        if ("period" in filters or is_month(total)) and all(getattr(total, name) in filters[name] for name in filters):
            model = total.model if "model" in names or total.model == kept_model else ""
            rows.append((model, *(getattr(total, name) for name in (*list(keys)[1:], *SUM_NAMES))))
    return merge_totals(UsageTotal(**dict(zip((*keys, *SUM_NAMES), row, strict=True))) for row in rows)

"""The operator's decisions on a held round, and the rollback of a published table. See journal/held-rounds.md."""

from sqlalchemy import func, select, update

from fedrouter.coordinator.rounds.rules import find_refusal_reason
from fedrouter.coordinator.store.change_log import log_commands
from fedrouter.coordinator.store.origins import find_first_version, read_origin
from fedrouter.coordinator.store.rounds import (
    RoundRow,
    change_state,
    get_round,
    list_active_participants,
    require_round,
)
from fedrouter.coordinator.store.schema import rounds, routing_tables
from fedrouter.coordinator.store.tables import find_table_record, read_table_data, republish_latest_table, restore_table
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import Rejection, Request, Rollback, RoundReport, RoundSelector, TableRecord

_PRICE_FIELDS = ("price_changes", "input_price", "output_price", "cached_input_price")


def _require_held_round(transaction: Transaction, round_id: int | None) -> RoundRow:
    transaction.state.check_alarm()
    row = require_round(transaction, round_id)
    if row.state != "held":
        raise ConflictError(f"round_id={row.round_id} has state={row.state}, expected held")
    return row


@procedure("exclusive")
def approve_round(transaction: Transaction, request: RoundSelector) -> RoundReport:
    """Have a held round built again and published, with the present pool and prices and without revoked firms."""
    row = _require_held_round(transaction, request.round_id)
    if (reason := find_refusal_reason(list_active_participants(transaction, row.round_id))) is not None:
        raise ConflictError(
            f"without the revoked firms' uploads, {reason}; run `round reject`, after a fault with --discard-periods"
        )
    log_commands(transaction, [commands.ApproveRound(row.round_id)])
    change_state(transaction, row, "sealed", approved_by=transaction.operator, build_lease_ms=0, build_claim_count=0)
    return get_round(transaction, RoundSelector(row.round_id))


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def reject_round(transaction: Transaction, request: Rejection) -> RoundReport:
    """Refuse a held round. No later round reuses its uploads."""
    row = _require_held_round(transaction, request.round_id)
    reason = f"operator={transaction.operator!r} rejected its table: {row.hold_reason}"
    change_state(transaction, row, "refused", refusal_reason=reason)
    log_commands(transaction, [commands.RejectRound(row.round_id)])
    # A new version ends the period, so that the rows from now on count.
    if request.discard_periods and (version := republish_latest_table(transaction, f"reject {row.round_id}")):
        _discard_periods(transaction, version)
    return get_round(transaction, RoundSelector(row.round_id))


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def roll_back_table(transaction: Transaction, request: Rollback) -> TableRecord:
    """Publish an old table's estimates and prices under a new version, and refuse any unfinished round."""
    data, state = read_table_data(transaction, request.version), transaction.state
    state.embedding_space.check_match(data.header.embedding_space, f"table version={request.version}")
    current_models, price_commands = state.get_known_models(), []
    for model in data.header.models:
        prices, current = {name: getattr(model, name) for name in _PRICE_FIELDS}, current_models.get(model.name, model)
        if any(getattr(current, name) != price for name, price in prices.items()):
            price_commands.append(commands.SetModelFields(model.name, prices))
    record = restore_table(transaction, data, "rollback", "rolled back to", *price_commands)
    if request.discard_periods:
        _discard_periods(transaction, record.version)
    return record


@procedure("exclusive")
def request_refit(transaction: Transaction, request: Request) -> TableRecord:
    """Have the next round take nothing from the tables so far. Return the latest of them."""
    transaction.state.check_alarm()
    if (record := find_table_record(transaction)) is None:
        raise NotFoundError("no table has been published")
    latest_round_id = transaction.execute(select(func.max(routing_tables.c.round_id))).scalar_one()
    log_commands(transaction, [commands.RefitTable(latest_round_id)])
    return record


def _discard_periods(transaction: Transaction, version: int) -> None:
    """Keep the rows from between the build of the estimates in table `version` and that table out of later uploads."""
    origin = read_origin(transaction, version)
    # A table that was adopted before format version 6 does not name its build.
    start_version = origin.built_version or find_first_version(transaction, origin)
    periods = (*transaction.state.discarded_periods, (start_version, version))
    log_commands(transaction, [commands.SetValues({"discarded_periods": periods})])
    transaction.execute(update(rounds).where(rounds.c.round_id > origin.round_id).values(is_discarded=True))


@procedure("exclusive")
def restore_periods(transaction: Transaction, request: Request) -> int:
    """Let the next uploads hold all discarded periods again. Return the number of their ranges."""
    range_count = len(transaction.state.discarded_periods)
    log_commands(transaction, [commands.SetValues({"discarded_periods": ()})])
    return range_count

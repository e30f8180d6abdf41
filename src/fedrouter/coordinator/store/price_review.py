"""The effect of a change of the pool, and the refusal of an implausible price. See journal/price-preview.md."""

from typing import Any

import msgspec

from fedrouter.coordinator.store import tables
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats.admin_messages import NewModel, NewPrice, Page, PoolChange, PoolPreview, PoolRequest
from fedrouter.policy.comparison import compare_tables
from fedrouter.policy.price_checks import list_price_warnings


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_model(transaction: Transaction, request: NewModel) -> PoolChange:
    """Add a model without evidence and publish. An implausible price needs `confirm`."""
    return _apply_confirmed_change(transaction, tables.add_model, request)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_price(transaction: Transaction, request: NewPrice) -> PoolChange:
    """Change the price of a model, which may be retired, and publish. An implausible or late price needs `confirm`."""
    return _apply_confirmed_change(transaction, tables.set_price, request)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def preview_pool_change(transaction: Transaction, request: PoolRequest) -> PoolPreview:
    """Report the traffic and the spend that a change of the pool would move, and change nothing."""
    options: list[tuple[Any, Any]] = [
        (tables.add_model, request.add),
        (tables.retire_model, request.retire),
        (tables.set_price, request.set_price),
    ]
    if len(options := [option for option in options if option[1]]) != 1:
        raise InvalidInputError("give exactly one of add, retire and set_price")
    old_state = transaction.state
    with transaction.connection.begin_nested() as savepoint:
        change, warnings, _ = _apply_change(transaction, *options[0])
        effect = _compute_effect(transaction, change)
        savepoint.rollback()
    transaction.state = old_state
    return PoolPreview(change.models, effect, warnings)


def _apply_confirmed_change(transaction: Transaction, target: Any, request: NewModel | NewPrice) -> PoolChange:
    """The error rolls the transaction back."""
    change, warnings, code = _apply_change(transaction, target, request)
    if request.confirm or not warnings:
        return change
    message = f"{'; '.join(warnings)}."
    if effect := _compute_effect(transaction, change):
        message += f" It would move {effect['changed_traffic_share']:.0%} of the traffic."
        if effect["spend_change"] is not None:
            message += (
                f" Spend would change by {effect['spend_change']:+.0%} if the price is right, and by "
                f"{effect['spend_change_at_old_prices']:+.0%} at the current prices."
            )
    raise ConflictError(
        f"{message} Nothing has changed; if the price is right, add --confirm (in the API, confirm=true)",
        code,
    )


def _apply_change(transaction: Transaction, target: Any, request: Any) -> tuple[PoolChange, tuple[str, ...], str]:
    """Return the change, the warnings about its prices, and the code of their refusal."""
    old_models, change = list(transaction.state.get_known_models().values()), target(transaction, request)
    warnings = tuple(list_price_warnings(old_models, transaction.state.get_known_models()[request.name]))
    for old in (model for model in old_models if model.name == request.name):
        if late_warning := tables.find_late_price_warning(transaction, old):
            return change, (*warnings, late_warning), "implausible_price" if warnings else "ambiguous_price"
    return change, warnings, "implausible_price"


def _compute_effect(transaction: Transaction, change: PoolChange) -> dict[str, Any] | None:
    """Compare the table that `change` has published with the one before it."""
    if change.table_version is None:
        return None
    new, old = (
        tables.read_table_data(transaction, entry.version) for entry in tables.list_tables(transaction, Page(2))
    )
    effect: dict[str, Any] = msgspec.to_builtins(compare_tables(old, new))
    del effect["new_version"]
    return effect

"""Published tables, and the changes of the model pool that publish one without a round."""

import msgspec
from sqlalchemy import func, insert, select

from fedrouter.coordinator.prices import change_price, list_price_corrections
from fedrouter.coordinator.store.members import TOKEN_KEY_PREFIX
from fedrouter.coordinator.store.rounds import find_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import changes, members, participants, rounds, routing_tables
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats.admin_messages import (
    ModelSelector,
    NewContextSize,
    NewModel,
    NewPrice,
    Page,
    PoolChange,
    TableRecord,
    TableSelector,
)
from fedrouter.formats.federation import ModelSpec, parse_model_pool
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest, derive_public_key
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.derivation import derive_table_data, restate_costs

_SELECT_RECORDS = select(*(routing_tables.c[name] for name in TableRecord.__struct_fields__))
_SELECT_LATEST = _SELECT_RECORDS.order_by(routing_tables.c.version.desc()).limit(1)


def find_table_record(transaction: Transaction, version: int | None = None) -> TableRecord | None:
    """Return the table `version`, or else the latest."""
    query = _SELECT_LATEST if version is None else _SELECT_RECORDS.where(routing_tables.c.version == version)
    row = transaction.execute(query).first()
    return None if row is None else TableRecord(*row)


@procedure("read")
def list_tables(transaction: Transaction, request: Page) -> list[TableRecord]:
    """List published tables, latest first."""
    return [TableRecord(*row) for row in transaction.execute(_SELECT_LATEST.limit(request.limit))]


@procedure("read", LONG_TIMEOUT_SECONDS)
def read_table_content(transaction: Transaction, version: int) -> bytes:
    content = transaction.execute(select(routing_tables.c.content).where(routing_tables.c.version == version)).scalar()
    if content is None:
        raise NotFoundError(f"table version={version} does not exist")
    return bytes(content)


def read_table_data(transaction: Transaction, version: int) -> TableData:
    """Verify the signature too, so that damaged content is never signed again under a new version."""
    return decode_table(read_table_content(transaction, version), derive_public_key(transaction.private_key))[0]


def publish_table(transaction: Transaction, source: TableData, round_id: int, cause: str) -> TableRecord:
    """Publish `source` under the next version and the current model pool. Requires the exclusive lock.

    Every table is published here, so none can bring back a model or a price that changed while it was built.
    """
    transaction.state.check_alarm()
    parent = find_table_record(transaction)
    version = transaction.allocate_identifier(0 if parent is None else parent.version)
    parent_digest = "" if parent is None else parent.digest
    source = _restate_backdated_costs(transaction, source, round_id, is_new=cause == "round")
    data = derive_table_data(source, transaction.state.models, version=version, parent_digest=parent_digest)
    # A build does not know its table's version, and gives 0 to the changes that it detects.
    model_changes = tuple(
        msgspec.structs.replace(change, detected_version=change.detected_version or version)
        for change in data.header.model_changes
    )
    header = msgspec.structs.replace(data.header, key_chain=transaction.state.key_chain, model_changes=model_changes)
    data = TableData(header, data.arrays)
    return insert_table(transaction, data, data.to_bytes(transaction.private_key), round_id, cause)


def _restate_backdated_costs(transaction: Transaction, source: TableData, round_id: int, *, is_new: bool) -> TableData:
    """Keep a price from applying twice if the uploads of `round_id` show it, but did not know of the change."""
    if (row := find_round(transaction, round_id)) is None:
        return source
    # A round's early uploads know only the prices at its opening. A published table is restated for its own prices.
    known_models = _read_models_before(transaction, round_id) if is_new else source.header.models
    # A change that takes effect while the round is open is an ordinary one, which the logged rows precede.
    end_time_ms = row.opened_ms if is_new else row.sealed_ms or row.opened_ms
    old_models, names = {model.name: model for model in known_models}, {model.name for model in source.header.models}
    for model in transaction.state.models:
        corrections = list_price_corrections(old_models.get(model.name, model), model, end_time_ms)
        if corrections and model.name in names:
            query = select(func.max(rounds.c.table_version)).where(rounds.c.sealed_ms <= min(corrections))
            version = transaction.execute(query).scalar()
            earlier = None if version is None else read_table_data(transaction, version)
            source = restate_costs(source, model.name, list(corrections.values()), earlier)
    return source


def _read_models_before(transaction: Transaction, identifier: int) -> list[ModelSpec]:
    """Return the models whose price has changed since `identifier` was issued, with their earlier price histories."""
    query = select(changes).where(changes.c.key.like("model % price")).order_by(changes.c.version)
    rows, models = transaction.execute(query).all(), {}
    for row in rows:
        name = row.key.split()[1]
        value = msgspec.json.decode(row.value) if row.version < identifier else {}
        if value or name not in models:
            models[name] = msgspec.convert({"name": name} | value, ModelSpec)
    return [models[name] for name in {row.key.split()[1] for row in rows if row.version > identifier}]


def insert_table(transaction: Transaction, data: TableData, content: bytes, round_id: int, cause: str) -> TableRecord:
    """Store `content`, the signed bytes of `data`."""
    record = TableRecord(
        version=data.header.version,
        published_ms=transaction.now_ms,
        cause=cause,
        round_id=round_id,
        model_count=len(data.header.models),
        region_count=len(data.arrays.region_vectors),
        size_bytes=len(content),
        digest=compute_digest(memoryview(content)[:-SIGNATURE_SIZE]),
    )
    transaction.execute(insert(routing_tables).values(**msgspec.structs.asdict(record), content=content))
    return record


def republish_latest_table(transaction: Transaction, cause: str) -> int | None:
    """Return the new version, or None if no table exists."""
    latest = find_table_record(transaction)
    if latest is None:
        return None
    return publish_table(transaction, read_table_data(transaction, latest.version), latest.round_id, cause).version


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def republish_table(transaction: Transaction, request: TableSelector) -> TableRecord:
    """Publish an old table's content under a new version, and refuse any unfinished round."""
    source = find_table_record(transaction, request.version)
    if source is None:
        raise NotFoundError(f"table version={request.version} does not exist")
    _check_removed_firms(transaction, source)
    refuse_unfinished_round(transaction, f"the operator republished table version={source.version}")
    data = read_table_data(transaction, source.version)
    return publish_table(transaction, data, source.round_id, f"republish {source.version}")


def _check_removed_firms(transaction: Transaction, source: TableRecord) -> None:
    """Refuse to put a removed firm's evidence back in force once a table without it has been published."""
    row = find_round(transaction, source.round_id)
    built_version = (row and row.table_version) or source.round_id
    latest_built_version = transaction.execute(select(func.max(rounds.c.table_version))).scalar() or 0
    has_uploaded = (participants.c.round_id <= source.round_id) & participants.c.upload_digest.is_not(None)
    # A removed firm keeps its last token, whose latest change is the removal.
    removal_version = func.max(changes.c.version)
    query = (
        select(members.c.name)
        .join(changes, changes.c.key == TOKEN_KEY_PREFIX + members.c.token_digest)
        .where(members.c.role == "firm", members.c.state == "removed")
        .where(members.c.name.in_(select(participants.c.firm_id).where(has_uploaded)))
        .group_by(members.c.name)
        .having(removal_version > built_version, removal_version < latest_built_version)
    )
    if (name := transaction.execute(query.limit(1)).scalar()) is not None:
        raise ConflictError(
            f"table version={source.version} may hold evidence of the removed firm={name!r}; republish a table "
            "that was built after the removal, or run another round",
            "firm_removed",
        )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_model(transaction: Transaction, request: NewModel) -> PoolChange:
    """Add a model without evidence and publish. A retired name returns with its price history."""
    state = transaction.state
    if any(model.name == request.name for model in state.models):
        raise ConflictError(f"model={request.name!r} is already in the pool")
    retired = {model.name: model for model in state.retired_models}
    model = retired.pop(request.name, ModelSpec(request.name))
    model = msgspec.structs.replace(model, context_tokens=request.context_tokens or model.context_tokens)
    if (request.input_price, request.output_price) != (None, None):
        price = NewPrice(model.name, input_price=request.input_price, output_price=request.output_price)
        model = _change_price(transaction, model, price)
    transaction.update_state(models=parse_model_pool((*state.models, model)), retired_models=tuple(retired.values()))
    return _publish_pool_change(transaction, f"add {request.name}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def retire_model(transaction: Transaction, request: ModelSelector) -> PoolChange:
    """Remove a model from the pool and publish."""
    state, retired = transaction.state, _require_model(transaction, request.name)
    if len(state.models) == 1:
        raise ConflictError(f"model={request.name!r} is the last one in the pool; add another first")
    models = tuple(model for model in state.models if model is not retired)
    transaction.update_state(models=models, retired_models=(*state.retired_models, retired))
    return _publish_pool_change(transaction, f"retire {request.name}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_price(transaction: Transaction, request: NewPrice) -> PoolChange:
    """Change a model's price and publish."""
    model = _change_price(transaction, _require_model(transaction, request.name), request)
    _replace_model(transaction, model)
    return _publish_pool_change(transaction, f"set-price {request.name} {model.price_factor:g}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_context_size(transaction: Transaction, request: NewContextSize) -> PoolChange:
    """Set the size of a model's context window and publish."""
    model = _require_model(transaction, request.name)
    _replace_model(transaction, msgspec.structs.replace(model, context_tokens=request.context_tokens))
    return _publish_pool_change(transaction, f"set-context {request.name} {request.context_tokens}")


def _change_price(transaction: Transaction, model: ModelSpec, request: NewPrice) -> ModelSpec:
    if (request.input_price, request.output_price) != (None, None):
        # A coordinator of release 0.2 drops all list prices when it writes the federation's state.
        transaction.state.check_upgrade_finished()
    return change_price(model, request, transaction.now_ms)


def _replace_model(transaction: Transaction, new_model: ModelSpec) -> None:
    models = tuple(new_model if model.name == new_model.name else model for model in transaction.state.models)
    transaction.update_state(models=models)


def _require_model(transaction: Transaction, name: str) -> ModelSpec:
    pool = {model.name: model for model in transaction.state.models}
    if name not in pool:
        raise NotFoundError(f"model={name!r} is not in the pool {list(pool)}")
    return pool[name]


def _publish_pool_change(transaction: Transaction, cause: str) -> PoolChange:
    # The operator repeats the lost changes that no member could prove, and recovery publishes.
    is_frozen = transaction.state.restore_alarm is not None
    return PoolChange(transaction.state.models, None if is_frozen else republish_latest_table(transaction, cause))

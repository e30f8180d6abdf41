"""Published tables, and the changes of the model pool that publish one without a round."""

import math
from contextlib import suppress

import msgspec
from sqlalchemy import ColumnElement, func, insert, select

from fedrouter.coordinator.prices import (
    change_price,
    decode_price_entry,
    describe_price_command,
    get_initial_prices,
    list_price_corrections,
)
from fedrouter.coordinator.rounds.rules import is_unfinished
from fedrouter.coordinator.store.members import list_removed_firms
from fedrouter.coordinator.store.rounds import find_round, get_model_names, refuse_unfinished_round
from fedrouter.coordinator.store.schema import changes, participants, rounds, routing_tables
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, RequestedKeys, Transaction, procedure
from fedrouter.errors import ConflictError, InvalidTableError, NotFoundError, SignatureError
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
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, parse_model_pool
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest, derive_public_key
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.derivation import derive_table_data, get_cost_levels, raise_free_costs, restate_costs, scale_costs

# Earlier releases ignore the unknown fields of a setting.
RECOVERY_KEY = "setting recovery"
# A change that clients have restated stays in the table, with a size near 0.
_MIN_FOLLOWED_SIZE = 0.1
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


def find_latest_origin(transaction: Transaction, condition: ColumnElement[bool]) -> tuple[int | None, int]:
    """Return the version of the table that meets `condition` and has the latest origin, and that origin's version."""
    query = select(routing_tables.c.version).where(condition).order_by(routing_tables.c.version.desc())
    latest_version, latest_origin = None, -1
    for candidate in transaction.execute(query).scalars().all():
        if candidate > latest_origin and (origin := _find_origin_version(transaction, candidate)) > latest_origin:
            latest_version, latest_origin = candidate, origin
    return latest_version, latest_origin


def _find_origin_version(transaction: Transaction, version: int) -> int:
    """Return the earliest stored ancestor with the estimates of `version`, whose cause an adoption may have lost."""
    with suppress(InvalidTableError, SignatureError):  # A damaged ancestor must not prevent a recovery.
        while (record := find_table_record(transaction, version)) and not record.cause.startswith(
            ("round", "republish ")
        ):
            header = read_table_data(transaction, version).header
            query = select(routing_tables.c.version).filter_by(digest=header.parent_digest)
            parent_version = transaction.execute(query).scalar() or _find_lost_recovery_source(transaction, version)
            if (
                parent_version is None
                or read_table_data(transaction, parent_version).header.manifest_digest != header.manifest_digest
            ):
                break
            version = parent_version
    return version


def log_recovery_source(transaction: Transaction, source_version: int | None) -> None:
    """Log the table whose estimates a recovery republishes, or None once the operator has chosen a table."""
    transaction.log_changes({RECOVERY_KEY: {"source_version": source_version}})


def _find_lost_recovery_source(transaction: Transaction, version: int) -> int | None:
    """Return the `source_version` of the last recovery before `version`, if another restore has lost that recovery."""
    query = select(changes).filter_by(key=RECOVERY_KEY).where(changes.c.version < version)
    row = transaction.execute(query.order_by(changes.c.version.desc()).limit(1)).first()
    return None if row is None or row.adopted_ms is None else msgspec.json.decode(row.value)["source_version"]


def publish_table(transaction: Transaction, source: TableData, round_id: int, cause: str) -> TableRecord:
    """Publish `source` under the next version and the current model pool. Requires the exclusive lock.

    Every table is published here, so none can bring back a model or a price that changed while it was built.
    """
    transaction.state.check_alarm()
    parent = find_table_record(transaction)
    version = transaction.allocate_identifier(0 if parent is None else parent.version)
    parent_digest = "" if parent is None else parent.digest
    source = _restate_backdated_costs(transaction, source, round_id, cause, {})
    data = derive_table_data(source, transaction.state.models, version=version, parent_digest=parent_digest)
    # A build does not know its table's version, and gives 0 to the changes that it detects.
    model_changes = tuple(
        msgspec.structs.replace(change, detected_version=change.detected_version or version)
        for change in data.header.model_changes
    )
    header = msgspec.structs.replace(data.header, key_chain=transaction.state.key_chain, model_changes=model_changes)
    spaces = tuple(space for space in _list_published_spaces(transaction, version) if space != header.embedding_space)
    data = TableData(msgspec.structs.replace(header, earlier_embedding_spaces=spaces), data.arrays)
    return insert_table(transaction, data, data.to_bytes(transaction.private_key), round_id, cause)


def _list_published_spaces(transaction: Transaction, next_version: int) -> list[EmbeddingSpace]:
    """Return the embedding spaces of the published tables, or nothing if the embedder has never changed.

    Tables of release 0.3.0 name no earlier space, so the last table before each change is read too.
    """
    change_versions = transaction.execute(select(changes.c.version).filter_by(key="setting embedder")).scalars().all()
    query, spaces = select(func.max(routing_tables.c.version)), set[EmbeddingSpace]()
    end_versions = (*change_versions, next_version) if change_versions else ()
    versions = {transaction.execute(query.where(routing_tables.c.version < end)).scalar() for end in end_versions}
    for version in filter(None, versions):
        with suppress(InvalidTableError, SignatureError):  # A damaged table must not prevent its replacement.
            header = read_table_data(transaction, version).header
            spaces |= {header.embedding_space, *header.earlier_embedding_spaces}
    return sorted(spaces, key=msgspec.structs.astuple)


def _restate_backdated_costs(
    transaction: Transaction, source: TableData, round_id: int, cause: str, cache: dict[int, TableData]
) -> TableData:
    """Keep a price from applying twice if the uploads of `round_id` show it, but did not know of the change.

    If no table shows a model's cost before such a change, an operator's command is refused. A publication that cannot
    be refused drops the model's evidence. `cache` holds the earlier rounds' restated tables, by round ID.
    """
    row, is_dated = find_round(transaction, round_id), True
    if cause != "round" and (adopted := find_lost_round_table(transaction, source, round_id)):
        built_version, sealed_ms = adopted.version, min(adopted.version, adopted.published_ms)
        # A table with a stored parent is the lost round's own. Any other hides the times of all lost rounds.
        parent = _SELECT_RECORDS.filter_by(digest=read_table_data(transaction, adopted.version).header.parent_digest)
        is_dated = transaction.execute(parent).first() is not None
    elif row is not None:
        built_version, sealed_ms = row.table_version, row.sealed_ms or row.opened_ms
    else:
        return source
    if row and cause == "round":
        known_prices = _read_replaced_prices(transaction, round_id, row.opened_ms)
        source = raise_free_costs(source, [model for model, _ in known_prices])
    else:
        known_prices = [(model, transaction.now_ms) for model in source.header.models]
    corrections = _list_corrections(transaction, known_prices, sealed_ms)
    factors = {name: ratios for name, (_, ratios) in corrections.items()}
    for name, (time_ms, _) in corrections.items():
        restated = restate_costs(source, name, factors, _read_table_before(transaction, time_ms, cache))
        is_ambiguous = restated is None or not is_dated
        if is_ambiguous and cause.startswith("set-price "):
            raise _create_ambiguity_error(
                name,
                "the table in force",
                "retire the model, repeat this command and add the model again; the next round then learns its cost",
            )
        if restated is None and cause.startswith("republish "):
            raise _create_ambiguity_error(name, "this table", "republish a later table, or run another round")
        source = restated or _drop_evidence(source, name)
    if corrections and cause.startswith("set-price ") and built_version not in (None, source.header.version):
        return _restate_common_change(transaction, source, built_version, sealed_ms, cache)
    return source


def find_lost_round_table(transaction: Transaction, source: TableData, round_id: int) -> TableRecord | None:
    """Return the first adopted table of the round that built `source`, if a restore has lost that round.

    An adopted table and its descendants have the `round_id` of the last known round before it.
    """
    query = _SELECT_RECORDS.filter_by(round_id=round_id).where(routing_tables.c.cause.in_(["round", "adopted"]))
    records = transaction.execute(query.order_by(routing_tables.c.version)).all()
    for record in records if any(record.cause == "adopted" for record in records) else ():
        with suppress(InvalidTableError, SignatureError):
            if read_table_data(transaction, record.version).header.manifest_digest == source.header.manifest_digest:
                return TableRecord(*record) if record.cause == "adopted" else None
    return None


def _restate_common_change(
    transaction: Transaction, source: TableData, built_version: int, sealed_ms: int, cache: dict[int, TableData]
) -> TableData:
    """Once every model has a backdated price, restate all anew: the first entries took it for longer requests."""
    built, levels = read_table_data(transaction, built_version), get_cost_levels(source)
    known_prices = [(model, transaction.now_ms) for model in built.header.models]
    corrections = _list_corrections(transaction, known_prices, sealed_ms)
    if not levels.keys() <= corrections.keys() & get_cost_levels(built).keys():
        return source
    factors = {name: ratios for name, (_, ratios) in corrections.items()}
    for name, level in levels.items():
        earlier = _read_table_before(transaction, corrections[name][0], cache)
        if restated := restate_costs(built, name, factors, earlier):
            source = scale_costs(source, name, get_cost_levels(restated)[name] / level)
    return source


def _list_corrections(
    transaction: Transaction, known_prices: list[tuple[ModelSpec, int]], sealed_ms: int
) -> dict[str, tuple[int, list[float]]]:
    """Return, by model, the first time and the ratios at which its price differs from those that the round knew."""
    corrections = {}
    for model in transaction.state.models:
        entries = [
            entry
            for old_model, replaced_ms in known_prices
            if old_model.name == model.name
            for entry in list_price_corrections(old_model, model, min(replaced_ms, sealed_ms))
        ]
        if entries:
            corrections[model.name] = min(entries)[0], [ratio for _, ratio in entries]
    return corrections


def _create_ambiguity_error(name: str, subject: str, advice: str) -> ConflictError:
    return ConflictError(
        f"{subject} may hold costs of model={name!r} at both the old and the backdated price, and no table shows "
        f"how many of each; {advice}",
        "ambiguous_price",
    )


def _drop_evidence(source: TableData, name: str) -> TableData:
    header = source.header
    if others := [model for model in header.models if model.name != name]:
        return derive_table_data(source, others, version=header.version, parent_digest=header.parent_digest)
    return source


def _read_table_before(transaction: Transaction, time_ms: int, cache: dict[int, TableData]) -> TableData | None:
    """Return the table of the last round that was sealed by `time_ms`, restated for the current price histories."""
    query = select(rounds).where(rounds.c.sealed_ms <= time_ms, rounds.c.table_version.is_not(None))
    if (row := transaction.execute(query.order_by(rounds.c.round_id.desc()).limit(1)).first()) is None:
        return None
    if row.round_id not in cache:
        data = read_table_data(transaction, row.table_version)
        cache[row.round_id] = _restate_backdated_costs(transaction, data, row.round_id, "", cache)
    return cache[row.round_id]


def _read_replaced_prices(transaction: Transaction, round_id: int, opened_ms: int) -> list[tuple[ModelSpec, int]]:
    """Return each price history that was replaced after the opening of `round_id`, with the time of its replacement.

    That is the time of the table that the change published. Without one, `_check_unfinished_round` has refused any
    change that is backdated, so `opened_ms` serves as well.
    """
    next_table = select(routing_tables.c.published_ms).where(routing_tables.c.version > changes.c.version)
    published_ms = next_table.order_by(routing_tables.c.version).limit(1).scalar_subquery()
    query = select(changes, published_ms.label("published_ms")).where(changes.c.key.like("model % price"))
    models: dict[str, ModelSpec] = {}
    replaced_prices = []
    for row in transaction.execute(query.order_by(changes.c.version)):
        model = decode_price_entry(row.key, row.value)
        if row.version > round_id:
            old_model = models.get(model.name) or get_initial_prices(model)
            replaced_prices.append((old_model, row.published_ms or opened_ms))
        models[model.name] = model
    return replaced_prices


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
    if transaction.state.recovered_identifier:
        log_recovery_source(transaction, None)
    return publish_table(transaction, data, source.round_id, f"republish {source.version}")


def _check_removed_firms(transaction: Transaction, source: TableRecord) -> None:
    """Refuse to put a removed firm's evidence back in force once a table without it has been published."""
    row = find_round(transaction, source.round_id)
    built_version = (row and row.table_version) or source.round_id
    if adopted := find_lost_round_table(transaction, read_table_data(transaction, source.version), source.round_id):
        # If its parent was never lost, it is the lost round's own table. Any other may repeat an earlier lost table.
        parent_digest = read_table_data(transaction, adopted.version).header.parent_digest
        parent = transaction.execute(_SELECT_RECORDS.filter_by(digest=parent_digest)).first()
        if parent is not None and parent.cause != "adopted":
            built_version = adopted.version
    # The round of an adopted table may be lost.
    is_built = routing_tables.c.cause.in_(["round", "adopted"])
    _, latest_built_version = find_latest_origin(transaction, is_built)
    has_uploaded = (participants.c.round_id <= source.round_id) & participants.c.upload_digest.is_not(None)
    uploaders = set(transaction.execute(select(participants.c.firm_id).where(has_uploaded).distinct()).scalars())
    if names := uploaders & list_removed_firms(transaction, built_version, latest_built_version):
        raise ConflictError(
            f"table version={source.version} may hold evidence of the removed firm={min(names)!r}; republish a table "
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
    requested: RequestedKeys = {f"model {model.name} context": {}} if request.context_tokens else {}
    if (request.input_price, request.output_price) != (None, None):
        price = NewPrice(model.name, input_price=request.input_price, output_price=request.output_price)
        model = _change_price(transaction, model, price)
        requested = {**requested, **describe_price_command(model.name, price, transaction.now_ms)}
    transaction.update_state(
        requested, models=parse_model_pool((*state.models, model)), retired_models=tuple(retired.values())
    )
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
    """Change the price of a model, which may be retired, and publish."""
    retired = {model.name: model for model in transaction.state.retired_models}
    old_model = retired.get(request.name) or _require_model(transaction, request.name)
    model = _change_price(transaction, old_model, request)
    if request.effective_time_ms is None:
        _check_followed_change(transaction, model.name, model.price_factor / old_model.price_factor)
    replace_model(transaction, model, describe_price_command(model.name, request, transaction.now_ms))
    cause, record = f"set-price {request.name} {model.price_factor:g}", find_table_record(transaction)
    if record and record.cause == "adopted" and transaction.state.restore_alarm is not None:
        # The recovery publishes this price and cannot be refused, so an ambiguous one must fail here.
        _restate_backdated_costs(transaction, read_table_data(transaction, record.version), record.round_id, cause, {})
    return _publish_pool_change(transaction, cause)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_context_size(transaction: Transaction, request: NewContextSize) -> PoolChange:
    """Set the size of a model's context window and publish."""
    model = msgspec.structs.replace(_require_model(transaction, request.name), context_tokens=request.context_tokens)
    replace_model(transaction, model, {f"model {model.name} context": {}})
    return _publish_pool_change(transaction, f"set-context {request.name} {request.context_tokens}")


def _change_price(transaction: Transaction, model: ModelSpec, request: NewPrice) -> ModelSpec:
    if (request.input_price, request.output_price) != (None, None):
        # A coordinator of release 0.2 drops all list prices when it writes the federation's state.
        transaction.state.check_upgrade_finished()
    new_model = change_price(model, request, transaction.now_ms)
    _check_unfinished_round(transaction, model, new_model)
    return new_model


def _check_followed_change(transaction: Transaction, name: str, price_ratio: float) -> None:
    """Refuse an undated price if the table has learned at least half of that change, which would then apply twice."""
    if math.isclose(price_ratio, 1) or (latest := find_table_record(transaction)) is None:
        return
    for change in read_table_data(transaction, latest.version).header.model_changes:
        is_learned = (change.model, change.metric, change.is_declared) == (name, "cost", False)
        if is_learned and abs(change.size) > _MIN_FOLLOWED_SIZE and change.size / (price_ratio**0.5 - 1) >= 1:
            raise ConflictError(
                f"the table already follows a cost change of {change.size:+.0%} for model={name!r}, so this price "
                "could apply twice; give the time of the provider's change with --since, even if that is now",
                "ambiguous_price",
            )


def _check_unfinished_round(transaction: Transaction, old_model: ModelSpec, model: ModelSpec) -> None:
    """Refuse a backdated price that the round's table could not be restated for. An upload may be in progress."""
    row = find_round(transaction)
    if row is None or not is_unfinished(row.state) or model.name not in get_model_names(row):
        return
    corrections = list_price_corrections(old_model, model, min(row.sealed_ms or transaction.now_ms, transaction.now_ms))
    if corrections and model.name not in get_cost_levels(_read_table_before(transaction, min(corrections)[0], {})):
        raise _create_ambiguity_error(
            model.name, f"the uploads of round_id={row.round_id}", "run `round cancel` and repeat this command"
        )


def replace_model(transaction: Transaction, new_model: ModelSpec, requested: RequestedKeys) -> None:
    models, retired_models = (
        tuple(new_model if model.name == new_model.name else model for model in pool)
        for pool in (transaction.state.models, transaction.state.retired_models)
    )
    transaction.update_state(requested, models=models, retired_models=retired_models)


def _require_model(transaction: Transaction, name: str) -> ModelSpec:
    pool = {model.name: model for model in transaction.state.models}
    if name not in pool:
        raise NotFoundError(f"model={name!r} is not in the pool {list(pool)}")
    return pool[name]


def _publish_pool_change(transaction: Transaction, cause: str) -> PoolChange:
    # The operator repeats the lost changes that no member could prove, and recovery publishes.
    is_frozen = transaction.state.restore_alarm is not None
    return PoolChange(transaction.state.models, None if is_frozen else republish_latest_table(transaction, cause))

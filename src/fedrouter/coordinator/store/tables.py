"""Published tables, and the changes of the model pool that publish one without a round."""

import math
from contextlib import suppress
from itertools import compress, starmap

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
from fedrouter.coordinator.store.rounds import (
    RoundRow,
    find_manifest_round,
    find_round,
    get_model_names,
    refuse_unfinished_round,
    require_round,
)
from fedrouter.coordinator.store.schema import changes, participants, routing_tables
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
from fedrouter.policy.derivation import (
    PriceCorrection,
    derive_table_data,
    estimate_cost_scale,
    get_cost_levels,
    raise_free_costs,
    scale_costs,
)
from fedrouter.policy.table.pricing import renew_assumed_split

# Earlier releases ignore the unknown fields of a setting.
RECOVERY_KEY = "setting recovery"
# Marks a price entry from the end of an upgrade. Its version is not the time at which that price was entered.
MISSED_PRICE_FIELD = "is_missed"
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
    # A damaged ancestor, or a lost recovery's source that is lost too, must not prevent an adoption or a recovery.
    with suppress(InvalidTableError, SignatureError, NotFoundError):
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

    Each such price restates the round's own table, so the order of the entries and any corrected entry have no effect.
    If no table shows a model's cost before such a change, an operator's command is refused. A publication that cannot
    be refused drops the model's evidence. `cache` holds the earlier rounds' restated tables, by version.
    """
    row = find_round(transaction, round_id)
    if cause != "round" and (adopted := find_lost_round_table(transaction, source, round_id)):
        built_version, sealed_ms, replaced_prices = adopted.version, _get_latest_seal_ms(adopted), []
    elif row is not None:
        built_version, sealed_ms = row.table_version, row.sealed_ms or row.opened_ms
        replaced_prices = _read_replaced_prices(transaction, row)
    else:
        return source
    round_corrections = _list_corrections(transaction, source, sealed_ms, replaced_prices)
    original = built = source
    if cause == "round":
        built = raise_free_costs(source, [model for model, _ in replaced_prices])
        corrections, new_names, applied_corrections = round_corrections, set(round_corrections), {}
    elif new_names := set(_list_corrections(transaction, source, sealed_ms)):
        if built_version not in (None, source.header.version):
            original = read_table_data(transaction, built_version)
            built = _drop_evidence(original, _list_evaluated_models(original) - _list_evaluated_models(source))
        corrections, applied_corrections = _list_corrections(transaction, built, sealed_ms), round_corrections
    else:
        return source
    restated = built
    for name, correction in (applied_corrections | corrections).items():
        if name not in get_cost_levels(built):
            continue
        earlier, has_lost_successor = _read_table_before(transaction, correction.time_ms, cache)
        earlier = earlier if name in get_cost_levels(earlier) else None
        if name in new_names and (earlier is None or has_lost_successor) and cause.startswith("set-price "):
            raise _create_ambiguity_error(
                name,
                "the table in force",
                "retire the model, repeat this command and add the model again; the next round then learns its cost",
            )
        if earlier is None and cause.startswith("republish "):
            raise _create_ambiguity_error(name, "this table", "republish a later table, or run another round")
        if earlier is None:
            restated = _drop_evidence(restated, {name})
        else:
            scale = estimate_cost_scale(built, earlier, name, corrections, applied_corrections)
            restated = scale_costs(restated, name, scale)
    if not new_names:
        return restated
    pool, version = transaction.state.models, source.header.version
    restated = derive_table_data(restated, pool, version=version, parent_digest="")
    # The models whose uploads measured the lengths may have left the pool.
    return renew_assumed_split(restated) if corrections and not original.arrays.has_measured_lengths() else restated


def find_lost_round_table(transaction: Transaction, source: TableData, round_id: int) -> TableRecord | None:
    """Return the first adopted table of the round that built `source`, if a restore has lost that round.

    Such a table and its descendants have the `round_id` of the last known round before it.
    """
    query = _SELECT_RECORDS.filter_by(round_id=round_id).where(routing_tables.c.cause.in_(["round", "adopted"]))
    records = transaction.execute(query.order_by(routing_tables.c.version)).all()
    for record in records if any(record.cause == "adopted" for record in records) else ():
        with suppress(InvalidTableError, SignatureError):
            if read_table_data(transaction, record.version).header.manifest_digest == source.header.manifest_digest:
                return TableRecord(*record) if record.cause == "adopted" else None
    return None


def _get_latest_seal_ms(adopted: TableRecord) -> int:
    """Return an upper bound on the time at which the lost round of the table `adopted` was sealed."""
    return min(adopted.version, adopted.published_ms)


def _list_corrections(
    transaction: Transaction, table: TableData, sealed_ms: int, known_prices: list[tuple[ModelSpec, int]] | None = None
) -> dict[str, PriceCorrection]:
    """Return, by model, how its price before `sealed_ms` differs from `known_prices`, or else from that in `table`."""
    if known_prices is None:
        known_prices = [(model, transaction.now_ms) for model in table.header.models]
    has_token_counts = table.arrays.has_measured_lengths()
    corrections = {}
    for model in transaction.state.models:
        entries = [
            entry
            for old_model, replaced_ms in known_prices
            if old_model.name == model.name
            for entry in list_price_corrections(old_model, model, min(replaced_ms, sealed_ms), has_token_counts)
        ]
        if entries:
            times_ms, ratios = zip(*entries, strict=True)
            corrections[model.name] = PriceCorrection(min(times_ms), min(1, *ratios), max(1, *ratios))
    return corrections


def _create_ambiguity_error(name: str, subject: str, advice: str) -> ConflictError:
    return ConflictError(
        f"{subject} may hold costs of model={name!r} at both the old and the backdated price, and no table shows "
        f"how many of each; {advice}",
        "ambiguous_price",
    )


def _list_evaluated_models(table: TableData) -> set[str]:
    return {model.name for model in compress(table.header.models, table.arrays.sample_counts.sum(axis=0))}


def _drop_evidence(source: TableData, names: set[str]) -> TableData:
    header = source.header
    if names and (others := [model for model in header.models if model.name not in names]):
        return derive_table_data(source, others, version=header.version, parent_digest=header.parent_digest)
    return source


def _read_table_before(
    transaction: Transaction, time_ms: int, cache: dict[int, TableData]
) -> tuple[TableData | None, bool]:
    """Return the table of the last round that was sealed by `time_ms`, restated for the current price histories.

    Also return whether a restore may have lost a later round that was sealed by then.
    """
    query = _SELECT_RECORDS.where(routing_tables.c.cause.in_(["round", "adopted"]))
    has_lost_successor = False
    for record in starmap(TableRecord, transaction.execute(query.order_by(routing_tables.c.version.desc())).all()):
        if record.cause == "round":
            if require_round(transaction, record.round_id).sealed_ms > time_ms:
                has_lost_successor = False
                continue
        elif record.version not in cache:
            data = read_table_data(transaction, record.version)
            if find_lost_round_table(transaction, data, record.round_id) != record:
                continue
            if _get_latest_seal_ms(record) > time_ms:
                # A table with a stored parent is the lost round's own. Any other hides the times of all lost rounds.
                parent = _SELECT_RECORDS.filter_by(digest=data.header.parent_digest)
                has_lost_successor = transaction.execute(parent).first() is None
                continue
        if record.version not in cache:
            data = read_table_data(transaction, record.version)
            cache[record.version] = _restate_backdated_costs(transaction, data, record.round_id, "", cache)
        return cache[record.version], has_lost_successor
    return None, has_lost_successor


def _read_replaced_prices(transaction: Transaction, round_row: RoundRow) -> list[tuple[ModelSpec, int]]:
    """Return each price history that was replaced while the round was unfinished, with the time of its replacement.

    That is the time of the table that the change published. Without one, `_check_unfinished_round` has refused any
    change that is backdated, so the round's `opened_ms` serves as well.
    """
    next_table = select(routing_tables.c.published_ms).where(routing_tables.c.version > changes.c.version)
    if round_row.table_version is not None:
        next_table = next_table.where(routing_tables.c.version < round_row.table_version)
    published_ms = next_table.order_by(routing_tables.c.version).limit(1).scalar_subquery()
    query = select(changes, published_ms.label("published_ms")).where(changes.c.key.like("model % price"))
    models: dict[str, ModelSpec] = {}
    replaced_prices = []
    for row in transaction.execute(query.order_by(changes.c.version)):
        model = decode_price_entry(row.key, row.value)
        is_missed = MISSED_PRICE_FIELD in msgspec.json.decode(row.value)
        if not is_missed and round_row.round_id < row.version < (round_row.table_version or math.inf):
            old_model = models.get(model.name) or get_initial_prices(model, row.value)
            replaced_prices.append((old_model, row.published_ms or round_row.opened_ms))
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


def _has_new_manifest(transaction: Transaction, version: int) -> bool:
    """Return False if the table `version` repeats the estimates of a stored round or of an earlier adopted table."""
    digest = read_table_data(transaction, version).header.manifest_digest
    query = select(routing_tables.c.version).filter_by(cause="adopted").where(routing_tables.c.version < version)
    return find_manifest_round(transaction, digest) is None and all(
        read_table_data(transaction, earlier_version).header.manifest_digest != digest
        for earlier_version in transaction.execute(query).scalars().all()
    )


def _check_removed_firms(transaction: Transaction, source: TableRecord) -> None:
    """Refuse to put a removed firm's evidence back in force once a table without it has been published."""
    row = find_round(transaction, source.round_id)
    built_version = (row and row.table_version) or source.round_id
    if adopted := find_lost_round_table(transaction, read_table_data(transaction, source.version), source.round_id):
        # If its parent was never lost, it is the lost round's own table. Any other may repeat an earlier lost table.
        parent_digest = read_table_data(transaction, adopted.version).header.parent_digest
        parent = transaction.execute(_SELECT_RECORDS.filter_by(digest=parent_digest)).first()
        if parent is not None and parent.cause != "adopted" and _has_new_manifest(transaction, adopted.version):
            built_version = adopted.version
    elif source.round_id > transaction.state.removal_round_id:
        return  # The change log dates a removal under release 0.2 by the end of the upgrade, which is too late.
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
    if (prices := (request.input_price, request.output_price, request.cached_input_price)) != (None, None, None):
        price = NewPrice(model.name, None, None, *prices)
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
    if not corrections:
        return
    earlier, has_lost_successor = _read_table_before(transaction, min(corrections)[0], {})
    if has_lost_successor or model.name not in get_cost_levels(earlier):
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

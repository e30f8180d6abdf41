"""Published tables, and the changes of the model pool that publish one without a round."""

import math
from collections.abc import Mapping
from contextlib import suppress
from itertools import compress

import msgspec
from sqlalchemy import func, insert, select

from fedrouter.coordinator.commands import Federation, apply_command, list_effective_commands
from fedrouter.coordinator.late_prices import (
    LatePrice,
    compute_max_scale,
    find_late_prices,
    get_typical_costs,
    list_dollar_models,
)
from fedrouter.coordinator.prices import change_price, compute_ratio_range, list_price_corrections
from fedrouter.coordinator.store.change_log import IS_PUBLIC, log_commands, read_changes
from fedrouter.coordinator.store.members import list_removed_firms
from fedrouter.coordinator.store.node_clocks import confirm_time
from fedrouter.coordinator.store.origins import (
    find_first_version,
    find_seal_time_ms,
    find_version_after,
    insert_origin,
    read_origin,
)
from fedrouter.coordinator.store.rounds import (
    RoundRow,
    find_round,
    find_unfinished_round,
    get_model_names,
    refuse_unfinished_round,
)
from fedrouter.coordinator.store.schema import changes, participants, routing_tables, table_origins
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import ConflictError, InvalidTableError, NotFoundError, SignatureError
from fedrouter.formats import commands
from fedrouter.formats.admin_messages import (
    ModelSelector,
    NewContextSize,
    NewFamily,
    NewModel,
    NewPrice,
    Page,
    PoolChange,
    TableRecord,
    TableSelector,
)
from fedrouter.formats.commands import Command
from fedrouter.formats.embedder import adds_default_allowlist, changes_only_allowlist
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, parse_model_pool
from fedrouter.formats.migrations.change_entries import list_earlier_price_changes
from fedrouter.formats.proofs import TableOrigin
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest, derive_public_key
from fedrouter.formats.table import TableData, TableHeader, decode_table
from fedrouter.policy.derivation import derive_table_data, raise_free_costs, scale_costs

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
def find_table_at(transaction: Transaction, time_ms: int) -> TableRecord | None:
    """Return the table that was in force at `time_ms`."""
    row = transaction.execute(_SELECT_LATEST.where(routing_tables.c.published_ms <= time_ms)).first()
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


def publish_table(
    transaction: Transaction,
    source: TableData,
    cause: str,
    *,
    round_row: RoundRow | None = None,
    is_chosen: bool = False,
) -> TableRecord:
    """Publish `source` under the next version and the current model pool. Requires the exclusive lock.

    `source` is the build of `round_row`, or else a stored table, which `is_chosen` if the operator has selected it.
    Every table is published here, so none can bring back a model or a price that changed while it was built.
    """
    transaction.state.check_alarm()
    parent = find_table_record(transaction)
    version = transaction.allocate_identifier(0 if parent is None else parent.version)
    parent_digest = "" if parent is None else parent.digest
    if round_row is not None:
        origin = TableOrigin(round_row.round_id, round_row.sealed_ms, version, version)
    else:
        origin = read_origin(transaction, source.header.version)
        origin = msgspec.structs.replace(origin, estimates_version=version) if is_chosen else origin
    source = _bound_backdated_costs(transaction, source, origin, round_row is not None)
    data = derive_table_data(source, transaction.state.models, version=version, parent_digest=parent_digest)
    # A build does not know its table's version, and gives 0 to the changes that it detects.
    model_changes = tuple(
        msgspec.structs.replace(change, detected_version=change.detected_version or version)
        for change in data.header.model_changes
    )
    header = msgspec.structs.replace(data.header, key_chain=transaction.state.key_chain, model_changes=model_changes)
    if round_row is None and has_earlier_filter(transaction, source.header):
        state = transaction.state
        header = msgspec.structs.replace(header, embedding_space=state.embedding_space, embedder=state.embedder)
    spaces = tuple(space for space in _list_published_spaces(transaction, version) if space != header.embedding_space)
    data = TableData(msgspec.structs.replace(header, earlier_embedding_spaces=spaces, origin=origin), data.arrays)
    return insert_table(transaction, data, data.to_bytes(transaction.private_key), origin, cause)


def has_earlier_filter(transaction: Transaction, header: TableHeader) -> bool:
    """Return whether a stored table was built from unfiltered texts, and lacks the federation's present allowlist.

    Its centroids fit one allowlist as well as another. Those of filtered texts keep their own until the next round.
    """
    state = transaction.state
    if adds_default_allowlist(header.embedding_space, state.embedding_space):
        return True
    if not changes_only_allowlist(header.embedder, state.embedder):
        return False
    with suppress(InvalidTableError, SignatureError):  # A damaged table must not prevent its replacement.
        version = find_first_version(transaction, read_origin(transaction, header.version))
        header = read_table_data(transaction, version).header
    return not (header.embedder and header.embedder.allowlist)


def _list_published_spaces(transaction: Transaction, next_version: int) -> list[EmbeddingSpace]:
    """Return the embedding spaces of the published tables, or nothing if the embedder has never changed.

    A table's header may be damaged or name no earlier space, so the last table before each change is read too.
    """
    is_change = changes.c.value.contains(commands.SetEmbedder.__name__) | (changes.c.key == "setting embedder")
    change_versions = transaction.execute(select(changes.c.version).where(is_change)).scalars().all()
    query, spaces = select(func.max(routing_tables.c.version)), set[EmbeddingSpace]()
    end_versions = (*change_versions, next_version) if change_versions else ()
    versions = {transaction.execute(query.where(routing_tables.c.version < end)).scalar() for end in end_versions}
    for version in filter(None, versions):
        with suppress(InvalidTableError, SignatureError):  # A damaged table must not prevent its replacement.
            header = read_table_data(transaction, version).header
            spaces |= {header.embedding_space, *header.earlier_embedding_spaces}
    return sorted(spaces, key=msgspec.structs.astuple)


def _bound_backdated_costs(
    transaction: Transaction, source: TableData, origin: TableOrigin, is_build: bool
) -> TableData:
    """Give each model whose uploaded dollars did not know of a price the highest plausible cost.

    Only the clients know how many rows paid that price. Their next uploads allow for it. See journal/late-prices.md.
    """
    pool, old_pool = transaction.state.models, source.header.models
    if is_build:
        replaced_prices = _read_replaced_prices(transaction, origin)
        known_prices = [(model, min(replaced_ms, origin.sealed_ms)) for model, replaced_ms in replaced_prices]
        source = raise_free_costs(source, [model for model, _ in known_prices])
        scales = _compute_cost_scales(transaction, source, find_late_prices(source, known_prices, pool))
        return scale_costs(source, [scales.get(model.name, 1.0) for model in old_pool])
    models = {model.name: model for model in pool}
    sealed_ms = find_seal_time_ms(transaction, origin)
    if not any(list_price_corrections(old, models.get(old.name, old), sealed_ms) for old in old_pool):
        return source
    # Each scale refers to the build's first table, so an entry that was corrected since has no effect.
    first = read_table_data(transaction, find_first_version(transaction, origin))
    known_prices = [(model, sealed_ms) for model in first.header.models]
    scales = _compute_cost_scales(transaction, first, find_late_prices(source, known_prices, pool))
    costs, first_costs = get_typical_costs(source), get_typical_costs(first)
    for name in find_late_prices(source, known_prices, old_pool).keys() & costs.keys() & first_costs.keys():
        scales[name] = scales.get(name, 1.0) * first_costs[name] / costs[name]
    return scale_costs(source, [scales.get(model.name, 1.0) for model in old_pool])


def _compute_cost_scales(
    transaction: Transaction, table: TableData, late_prices: Mapping[str, LatePrice]
) -> dict[str, float]:
    """Return the factors on the costs of a round's `table`. The table from before a price limits each."""
    scales = {}
    for model in (model for model in transaction.state.models if model.name in late_prices):
        start_ms, min_ratio, max_ratio = late_prices[model.name]
        max_scale = math.inf
        with suppress(InvalidTableError, SignatureError):  # A damaged table must not prevent a price.
            if earlier := _read_table_before(transaction, start_ms):
                sealed_ms = read_origin(transaction, earlier.header.version).sealed_ms
                max_scale = compute_max_scale(table, earlier, sealed_ms, model, late_prices)
        scales[model.name] = min(1 / min_ratio, max(max_scale, 1 / max_ratio))
    return scales


def _read_table_before(transaction: Transaction, time_ms: int) -> TableData | None:
    """Return the table that the first round with a seal after `time_ms` replaces, unless a restore has lost it."""
    query = select(func.max(routing_tables.c.version))
    if (next_version := find_version_after(transaction, time_ms)) is not None:
        query = query.where(routing_tables.c.digest == read_table_data(transaction, next_version).header.parent_digest)
    version = transaction.execute(query).scalar()
    return None if version is None else read_table_data(transaction, version)


def find_late_price_warning(transaction: Transaction, old: ModelSpec) -> str | None:
    """Return how far `_bound_backdated_costs` may overstate the costs of `old` at its present prices, if at all."""
    row, latest = find_unfinished_round(transaction), find_table_record(transaction)
    table = latest and read_table_data(transaction, latest.version)
    if table and old.name in [model.name for model in compress(table.header.models, table.arrays.has_token_costs)]:
        return None
    if row and old.name in get_model_names(row):
        subject, end_ms = f"the uploads of round_id={row.round_id}", row.sealed_ms or transaction.now_ms
    elif table and old.name in list_dollar_models(table):
        subject, end_ms = (
            "the table in force",
            find_seal_time_ms(transaction, read_origin(transaction, table.header.version)),
        )
    else:
        return None
    new = transaction.state.get_known_models()[old.name]
    min_ratio, max_ratio = compute_ratio_range(old, new, min(end_ms, transaction.now_ms))
    if min_ratio == max_ratio:
        return None
    return (
        f"{subject} may already hold this price for model={old.name!r}, so its expected costs may be up to "
        f"{max_ratio / min_ratio:.3g} times too high until a new round is opened and published"
    )


def _read_replaced_prices(transaction: Transaction, origin: TableOrigin) -> list[tuple[ModelSpec, int]]:
    """Return each price history that was replaced while the round was unfinished, with the time of its replacement."""
    log = read_changes(transaction, IS_PUBLIC, changes.c.version < origin.built_version)
    replaced_prices, federation = [], Federation(transaction.state)
    for version, model in list_earlier_price_changes(log):
        if version > origin.round_id:
            published = select(func.min(routing_tables.c.published_ms))
            published = published.where(routing_tables.c.version.between(version, origin.built_version - 1))
            replaced_prices.append((model, transaction.execute(published).scalar() or 0))
    for change, entry in list_effective_commands(log) if log[-1].version > origin.round_id else ():
        command, state = entry.command, federation.state
        if isinstance(command, commands.SetPrice | commands.SetModelFields) and change.version > origin.round_id:
            old_model = state.get_known_models().get(command.name)
            replaced_prices += [(old_model, entry.time_ms)] if old_model and entry.time_ms else []
        apply_command(federation, command)
    return replaced_prices


def insert_table(
    transaction: Transaction, data: TableData, content: bytes, origin: TableOrigin, cause: str
) -> TableRecord:
    """Store `content`, the signed bytes of `data`."""
    record = TableRecord(
        version=data.header.version,
        published_ms=transaction.now_ms,
        cause=cause,
        round_id=origin.round_id,
        model_count=len(data.header.models),
        region_count=len(data.arrays.region_vectors),
        size_bytes=len(content),
        digest=compute_digest(memoryview(content)[:-SIGNATURE_SIZE]),
    )
    transaction.execute(insert(routing_tables).values(**msgspec.structs.asdict(record), content=content))
    insert_origin(transaction, record.version, origin)
    return record


def republish_latest_table(transaction: Transaction, cause: str) -> int | None:
    """Return the new version, or None if no table exists."""
    latest = find_table_record(transaction)
    if latest is None:
        return None
    return publish_table(transaction, read_table_data(transaction, latest.version), cause).version


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def republish_table(transaction: Transaction, request: TableSelector) -> TableRecord:
    """Publish an old table's content under a new version, and refuse any unfinished round."""
    return restore_table(transaction, read_table_data(transaction, request.version), "republish", "republished")


def restore_table(transaction: Transaction, data: TableData, cause: str, verb: str, *prices: Command) -> TableRecord:
    _check_removed_firms(transaction, version := data.header.version)
    refuse_unfinished_round(transaction, f"the operator {verb} table version={version}")
    log_commands(transaction, [commands.RestoreTable(version), *prices])
    return publish_table(transaction, data, f"{cause} {version}", is_chosen=True)


def _check_removed_firms(transaction: Transaction, version: int) -> None:
    """Refuse to put a removed firm's evidence back in force once a table without it has been published."""
    origin = read_origin(transaction, version)
    if origin.round_id > transaction.state.removal_round_id:
        return
    latest_built_version = transaction.execute(select(func.max(table_origins.c.built_version))).scalar_one()
    names = list_removed_firms(transaction, origin.built_version, latest_built_version)
    # If a restore has lost the round, any firm may have uploaded to it.
    if (row := find_round(transaction, origin.round_id)) and row.table_version == origin.built_version:
        has_uploaded = (participants.c.round_id <= row.round_id) & participants.c.upload_digest.is_not(None)
        names &= set(transaction.execute(select(participants.c.firm_id).where(has_uploaded).distinct()).scalars())
    if names:
        raise ConflictError(
            f"table version={version} may hold evidence of the removed firm={min(names)!r}; republish a table "
            "that was built after the removal, or run another round",
            "firm_removed",
        )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def add_model(transaction: Transaction, request: NewModel) -> PoolChange:
    """Add a model without evidence and publish. A retired name returns with its price history."""
    state = transaction.state
    if any(model.name == request.name for model in state.models):
        raise ConflictError(f"model={request.name!r} is already in the pool")
    model = state.get_known_models().get(request.name, ModelSpec(request.name))
    parse_model_pool((*state.models, model))
    new_commands: list[Command] = [commands.AddModel(model.name)]
    if fields := {key: value for key in ("context_tokens", "family", "effort") if (value := getattr(request, key))}:
        new_commands.append(commands.SetModelFields(model.name, fields))
    if (prices := (request.input_price, request.output_price, request.cached_input_price)) != (None, None, None):
        _change_price(transaction, model, price := NewPrice(model.name, None, None, *prices))
        new_commands.append(_create_price_command(transaction, price))
    log_commands(transaction, new_commands)
    return _publish_pool_change(transaction, f"add {request.name}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def retire_model(transaction: Transaction, request: ModelSelector) -> PoolChange:
    """Remove a model from the pool and publish."""
    _require_model(transaction, request.name)
    if len(transaction.state.models) == 1:
        raise ConflictError(f"model={request.name!r} is the last one in the pool; add another first")
    log_commands(transaction, [commands.RetireModel(request.name)])
    return _publish_pool_change(transaction, f"retire {request.name}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_price(transaction: Transaction, request: NewPrice) -> PoolChange:
    """Change the price of a model, which may be retired, and publish."""
    old_model = transaction.state.get_known_models().get(request.name) or _require_model(transaction, request.name)
    model = _change_price(transaction, old_model, request)
    if request.effective_time_ms is None:
        _check_followed_change(transaction, model.name, model.price_factor / old_model.price_factor)
    log_commands(transaction, [_create_price_command(transaction, request)])
    return _publish_pool_change(transaction, f"set-price {request.name} {model.price_factor:g}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_context_size(transaction: Transaction, request: NewContextSize) -> PoolChange:
    """Set the size of a model's context window and publish."""
    _require_model(transaction, request.name)
    log_commands(transaction, [commands.SetModelFields(request.name, {"context_tokens": request.context_tokens})])
    return _publish_pool_change(transaction, f"set-context {request.name} {request.context_tokens}")


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def set_family(transaction: Transaction, request: NewFamily) -> PoolChange:
    """Set or clear a model's family and effort, and publish. The next round's estimates use them."""
    _require_model(transaction, request.name)
    fields = {"family": request.family, "effort": request.effort}
    log_commands(transaction, [commands.SetModelFields(request.name, fields)])
    return _publish_pool_change(transaction, f"set-family {request.name}")


def _change_price(transaction: Transaction, model: ModelSpec, request: NewPrice) -> ModelSpec:
    """Clients restate their costs from the time of a price on, so an undated one needs a confirmed clock."""
    if request.effective_time_ms is not None:
        # A stated time is in the future only if the operator's clock says so too.
        now_ms = transaction.now_ms + max(0, transaction.clock_offsets.operator_ms)
    else:
        if change_price(model, request, transaction.now_ms).price_changes != model.price_changes:
            confirm_time(transaction, request.confirm)
        now_ms = transaction.now_ms
    (new_model,) = parse_model_pool([change_price(model, request, now_ms)])
    return new_model


def _create_price_command(transaction: Transaction, request: NewPrice) -> Command:
    time_ms = transaction.now_ms if request.effective_time_ms is None else request.effective_time_ms
    return commands.SetPrice(request.name, msgspec.structs.replace(request, effective_time_ms=time_ms))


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


def _require_model(transaction: Transaction, name: str) -> ModelSpec:
    pool = {model.name: model for model in transaction.state.models}
    if name not in pool:
        raise NotFoundError(f"model={name!r} is not in the pool {list(pool)}")
    return pool[name]


def _publish_pool_change(transaction: Transaction, cause: str) -> PoolChange:
    # The operator repeats the lost changes that no member could prove, and recovery publishes.
    is_frozen = transaction.state.restore_alarm is not None
    return PoolChange(transaction.state.models, None if is_frozen else republish_latest_table(transaction, cause))

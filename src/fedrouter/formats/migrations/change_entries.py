"""Reads the change log of releases 0.3.0 to 0.3.4 as commands. Such an entry holds the whole value of its key."""

from collections.abc import Iterable, Iterator

import msgspec

from fedrouter.formats import commands
from fedrouter.formats.admin_messages import NewEmbeddingSpace, NewMember
from fedrouter.formats.changes import Change
from fedrouter.formats.commands import Entry
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.migrations.unfiltered_spaces import add_default_allowlist


def decode_earlier_entry(change: Change) -> Entry | None:
    """Return None for the record of a recovery's source, which a table's origin replaces. No operator is known."""
    kind, _, subject = change.key.partition(" ")
    value = msgspec.json.decode(change.value)
    if (kind, subject) == ("setting", "embedder"):
        return Entry(commands.SetEmbedder(add_default_allowlist(msgspec.convert(value, NewEmbeddingSpace))))
    if kind == "setting":
        return None if subject == "recovery" else Entry(commands.SetValues(value))
    if kind == "token":
        return Entry(
            commands.RevokeToken(subject, value["expires_ms"], change.version if value["is_removed"] else None)
        )
    if kind == "member" and value is None:
        role, _, name = subject.partition(" ")
        return Entry(commands.RevokeMember("firm" if role == "firm" else "node", name))
    if kind == "member":
        entry = msgspec.convert(value, NewMember)
        weight = entry.sample_weight or 0
        return Entry(commands.EnrolMember(entry.role, entry.name, entry.token_digest, weight, entry.firm))
    name = subject.split()[0]
    if isinstance(value, bool):
        return Entry(commands.RetireModel(name) if value else commands.AddModel(name))
    return Entry(
        commands.SetModelFields(name, {key: value[key] for key in value if key in ModelSpec.__struct_fields__})
    )


def restore_lost_prices(baseline: commands.SetBaseline, changes: Iterable[Change]) -> commands.SetBaseline:
    """Add each price that a restore had lost when a later one was entered. `changes` ascend.

    A history that still starts like an entry's, and goes on only after that entry's price, has not replaced the price.
    """
    entries = [
        change for change in changes if change.key.endswith(" price") and change.key in baseline.included_versions
    ]
    if not entries:
        return baseline
    pools = {key: msgspec.convert(baseline.fields[key], list[ModelSpec]) for key in ("models", "retired_models")}
    for change in entries:
        lost = msgspec.convert(msgspec.json.decode(change.value) | {"name": change.key.split()[1]}, ModelSpec)
        if lost.price_changes and change.version < baseline.included_versions[change.key]:
            pools = {key: [_insert_last_price(model, lost) for model in models] for key, models in pools.items()}
    return msgspec.structs.replace(baseline, fields=baseline.fields | msgspec.to_builtins(pools))


def _insert_last_price(model: ModelSpec, lost: ModelSpec) -> ModelSpec:
    start, later = model.price_changes[: (count := len(lost.price_changes) - 1)], model.price_changes[count:]
    is_same_start = (model.name, model.get_list_prices(), start) == (
        lost.name, lost.get_list_prices(), lost.price_changes[:-1],
    )  # fmt: skip
    if is_same_start and later and later[0].effective_time_ms > lost.price_changes[-1].effective_time_ms:
        return msgspec.structs.replace(model, price_changes=(*lost.price_changes, *later))
    return model


def list_earlier_price_changes(changes: Iterable[Change]) -> Iterator[tuple[int, ModelSpec]]:
    """Yield the version of each price command among the ascending `changes`, and the prices that it replaced."""
    models: dict[str, ModelSpec] = {}
    for change in changes:
        if change.key.startswith("model ") and change.key.endswith(" price"):
            value = msgspec.json.decode(change.value)
            model = msgspec.convert(value | {"name": change.key.split()[1]}, ModelSpec)
            # Such an entry dates from the end of the upgrade from release 0.2, and not from the command.
            if "is_missed" not in value:
                end_ms = (value.get("command") or {}).get("effective_time_ms") or 0
                yield change.version, models.get(model.name) or _get_initial_prices(model, end_ms)
            models[model.name] = model


def _get_initial_prices(model: ModelSpec, end_ms: int) -> ModelSpec:
    """Return `model` before its first entry, whose price applies from `end_ms`."""
    history = tuple(change for change in model.price_changes if 0 < change.effective_time_ms < end_ms)
    first_changes = [change for change in model.price_changes if change.effective_time_ms == 0]
    input_price, output_price = model.get_list_prices(*first_changes[-1:])[:2]
    return ModelSpec(model.name, None, history, input_price, output_price)

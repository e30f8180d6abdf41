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

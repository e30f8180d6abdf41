"""Which clients' log texts a hosted embedder has received, kept in the state directory until a firm store has it."""

import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasedSet, ErasureLog
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.identifiers import format_hash
from fedrouter.formats.usage import UsageRecord, create_free_record

_DIRECTORY_NAME = "recipients"


class _Entry(msgspec.Struct, tag_field="format_version", tag=1):
    """A hash of 0 stands for texts without a client."""

    provider: str
    time: int
    client_hashes: list[int]


def record_recipient(state_directory: Path, provider: str, client_hashes: Iterable[int]) -> None:
    """Call this before the texts are sent."""
    entries = [entry for _, entry in _read_entries(state_directory) if entry.provider == provider]
    if new_hashes := set(client_hashes).difference(*(entry.client_hashes for entry in entries)):
        path = create_private_directory(state_directory / _DIRECTORY_NAME) / f"{secrets.token_hex(10)}.json"
        write_file_atomically(path, msgspec.json.encode(_Entry(provider, int(time.time()), sorted(new_hashes))))


def send_recipients(state_directory: Path, add_records: Callable[[Sequence[UsageRecord]], None]) -> None:
    """Move the entries to a firm store as usage records. Their IDs make this safe to repeat."""
    for path, entry in _read_entries(state_directory):
        erased_set, records = ErasedSet(ErasureLog(state_directory).read_entries()), []
        for index, client_hash in enumerate(entry.client_hashes):
            client = format_hash(client_hash) if client_hash else ""
            record = create_free_record("embedding", "", entry.provider, client, "")
            record = msgspec.structs.replace(record, decision_id=f"{path.stem}-{index}-embedding", time=entry.time)
            records.append(record.remove_erased_labels(erased_set))
        add_records(records)
        path.unlink(missing_ok=True)


def _read_entries(state_directory: Path) -> Iterator[tuple[Path, _Entry]]:
    for path in sorted((state_directory / _DIRECTORY_NAME).glob("*.json")):
        with suppress(FileNotFoundError):  # Another command has sent it.
            try:
                entry = msgspec.json.decode(path.read_bytes(), type=_Entry)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"{path} is damaged; repair or delete it: {error}") from None
            yield path, entry

"""The change log as members hold it: the operators' commands, each signed by the coordinator.

Members keep copies, so that a restored store can adopt what it lost. Only an operator's copy names firms.
`fedrouter.formats.commands` defines the values. See journal/restore-recovery.md.
"""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.formats.federation import NonNegativeInteger
from fedrouter.formats.files import write_file_atomically
from fedrouter.formats.signatures import compute_digest, sign_message, verify_signature

# These changes name firms and make tokens valid, so only an operator may read or return them.
MEMBER_KEY_PREFIX = "member "
COMMAND_KEY_PREFIXES = "command ", f"{MEMBER_KEY_PREFIX}command "
MAX_CHANGE_LOG_SIZE = 32 << 20  # In one request.


class Change(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """One signed entry. `version` and `key` identify it, and `value` is JSON text."""

    version: NonNegativeInteger
    key: str
    value: str
    signature: bytes = b""

    def sign(self, private_key: str) -> "Change":
        return msgspec.structs.replace(self, signature=sign_message(private_key, self._encode_statement()))

    def verify(self, public_key: str) -> None:
        verify_signature(public_key, self._encode_statement(), self.signature, f"change version={self.version}")

    def _encode_statement(self) -> bytes:
        # A coordinator that predates commands, on its own backup, must not verify and then misread one.
        statement = "fedrouter command 1" if self.key.startswith(COMMAND_KEY_PREFIXES) else "fedrouter change 1"
        return msgspec.json.encode((statement, self.version, self.key, self.value))


class ChangeLog(msgspec.Struct, frozen=True):
    """Changes in ascending order: a member's file, and the body and the reply of `POST /v1/changes`."""

    changes: tuple[Change, ...] = ()
    format_version: Literal[1] = 1

    def compute_prefix_digests(self) -> list[str]:
        """Return the digests of the first 0, 1, ... changes. The last one identifies the whole log."""
        return list(itertools.accumulate(self.changes, _extend_digest, initial=""))

    def extend(self, changes: Iterable[Change]) -> "ChangeLog":
        return ChangeLog((*self.changes, *changes))

    def save(self, path: Path) -> None:
        write_file_atomically(path, msgspec.json.encode(self))


def split_changes(changes: Iterable[Change], max_size: int) -> Iterator[ChangeLog]:
    """Yield `changes` in logs of about `max_size` bytes. Revocations come before anything that makes a token valid."""
    batch, batch_size = list[Change](), 0
    for change in sorted(changes, key=lambda change: (change.key.startswith(MEMBER_KEY_PREFIX), change)):
        size = len(msgspec.json.encode(change))
        if batch and batch_size + size > max_size:
            yield ChangeLog(tuple(sorted(batch)))
            batch, batch_size = [], 0
        batch.append(change)
        batch_size += size
    if batch:
        yield ChangeLog(tuple(sorted(batch)))


def load_change_log(path: Path) -> ChangeLog:
    """Return an empty log if the file is missing or damaged. The coordinator then sends all changes again."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=ChangeLog)
    except (OSError, ValueError):
        return ChangeLog()


def _extend_digest(digest: str, change: Change) -> str:
    return compute_digest(msgspec.json.encode((digest, change)))

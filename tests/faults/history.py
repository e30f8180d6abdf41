"""The record of a run: what each party sent and received, and which faults were in force.

Times are seconds of `time.monotonic()`, so every recording process must run on one machine. A call has a start and
an end time, and took effect, if at all, between them.
"""

import threading
from dataclasses import dataclass, field
from functools import cache, cached_property
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary

STATUS_NO_REPLY = 0
# The `region` of a row of a batch, whose reply states only the model.
BATCH_REGION = -2
COST_WEIGHTS = (0.0, 10.0, 200.0)
# One routing request. `status` is the HTTP status, and `model_index` is an index into `Setup.models`.
DECISION_DTYPE = np.dtype(
    [
        ("start_time", "f8"),
        ("end_time", "f8"),
        ("table_version", "i8"),
        ("expected_quality", "f4"),
        ("expected_cost", "f4"),
        ("region", "i4"),
        ("query_index", "u2"),
        ("status", "u2"),
        ("cost_weight_index", "u1"),
        ("model_index", "u1"),
    ]
)
# The name under which the decisions of `RouterClient`, which fails over between all nodes, are recorded.
FAILOVER_CLIENT_NAME = "failover-client"


class Event(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    start_time: float = 0.0
    end_time: float = 0.0


class Setup(Event):
    """`models` lists every model that the run may add to the pool."""

    public_key: str
    models: tuple[str, ...]
    sample_weights: dict[str, int]
    marker: str = ""


class Upload(Event):
    """One HTTP request. With neither `receipt` nor `refusal_code`, its outcome is unknown."""

    firm_id: str
    round_id: int
    digest: str
    receipt: Receipt | None = None
    refusal_code: str | None = None


class ManifestEntry(msgspec.Struct, frozen=True):
    firm_id: str
    upload_digest: str
    credited_weight: int


class RoundRead(Event):
    """A round as a coordinator reported it. `is_final` marks the reads after all faults have ended."""

    round_id: int
    state: Literal["open", "sealed", "published", "refused"]
    registered_weight: int
    acknowledged_weight: int
    manifest: tuple[ManifestEntry, ...]
    table_version: int | None = None
    refusal_reason: str | None = None
    flagged_firm_count: int = 0
    is_final: bool = False


class TableRead(Event):
    """Table bytes that a coordinator returned. `is_derived` marks a republish or a change of the pool."""

    version: int
    digest: str
    is_derived: bool = False


class LatestVersionRead(Event):
    """The latest table version according to a coordinator; 0 if there is no table."""

    version: int


class ClientRun(Event):
    """One `fedrouter client upload`, over a log of `query_count` distinct queries that only grows."""

    firm_id: str
    query_count: int
    exit_status: int
    error_code: str | None = None


class LedgerReset(Event):
    firm_id: str


class Fault(Event):
    """A fault on `target`. It ends when the target serves again."""

    kind: str
    role: str
    target: str


class StoreRestore(Event):
    """The store was replaced at `end_time` by a backup taken at `start_time`, which loses the writes between."""


class Anomaly(Event):
    """A failure that the harness itself observed, such as a missed recovery deadline or a crashed process."""

    description: str


EVENT_TYPE = Setup | Upload | RoundRead | TableRead | LatestVersionRead | ClientRun | LedgerReset | Fault
EVENT_TYPE |= StoreRestore | Anomaly


@dataclass
class History:
    """`contents` maps a SHA-256 digest to the bytes of an upload or a table, and `decisions` a node to its records."""

    events: list = field(default_factory=list)
    contents: dict = field(default_factory=dict)
    decisions: dict = field(default_factory=dict)
    queries: np.ndarray | None = None

    def get_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    @cached_property
    def setup(self):
        return self.get_events(Setup)[0]

    @cached_property
    def decode_summary(self):
        """A function from the digest of an upload to its Summary."""
        return cache(lambda digest: Summary.from_bytes(self.contents[digest]))


class HistoryWriter:
    """Appends to a history directory. Thread-safe."""

    def __init__(self, directory):
        self.directory = Path(directory)
        for name in ("contents", "decisions"):
            (self.directory / name).mkdir(parents=True, exist_ok=True)
        self._lock = threading.Lock()

    def record_event(self, event):
        with self._lock, (self.directory / "events.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    def record_content(self, content):
        """Store `content` and return its digest."""
        digest = compute_digest(content)
        path = self.directory / "contents" / digest
        with self._lock:
            if not path.exists():
                path.write_bytes(content)
        return digest


def load_history(directory):
    directory = Path(directory)
    events = msgspec.json.Decoder(EVENT_TYPE).decode_lines((directory / "events.jsonl").read_bytes())
    contents = {path.name: path.read_bytes() for path in (directory / "contents").iterdir()}
    parts_by_node = {}
    for path in (directory / "decisions").iterdir():  # NODE.PROCESS_INDEX
        parts_by_node.setdefault(path.stem, []).append(np.fromfile(path, DECISION_DTYPE))
    decisions = {node_name: np.concatenate(parts) for node_name, parts in parts_by_node.items()}
    return History(events, contents, decisions, np.load(directory / "queries.npy"))

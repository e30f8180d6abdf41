"""The record of a run of one firm. All times are those of `time.monotonic()` on one machine."""

from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.report import ReportRow
from fedrouter.router.audit.replay import Gap
from tests.faults.history import Anomaly, Event, Fault, History, StoreRestore

# The `role` of a fault on the firm store. Its `target` is one server.
STORE_ROLE = "store"
JUDGE_MODEL = "judge"


class FirmSetup(Event):
    """`budgets` maps "firm", "team:NAME" or "user:NAME" to USD. Each user has one key.

    With `is_machine_busy`, the checks allow for stalls of the machine's own disk, and for late polls.
    """

    budgets: dict[str, float]
    is_machine_busy: bool = False


class Call(Event):
    """One request to a gateway, or to a routing node if `kind` is "route". `status` is 0 without an HTTP reply.

    `decision_id` is the short ID, which arrived at `decision_time`. `previous_id` is the `request_id` of the turn that
    a "follow_up" or a "tool_result" continues. `avoided_models` are the reply's `failed_models` and `skipped_models`.
    Only a call with a rotated key has a `key_id`. `permitted_models` are those that its key or its client may use.
    With `is_cancelled`, the caller closed the stream after its first event. `has_quality_limit` is the default one.
    """

    request_id: str
    kind: Literal["chat", "follow_up", "tool_result", "route"]
    node: str
    user: str = ""
    team: str = ""
    key_id: str = ""
    client: str = ""
    matter: str = ""
    required_model: str = ""
    permitted_models: tuple[str, ...] = ()
    previous_id: str = ""
    path: str = ""
    stated_tokens: int | None = None
    is_stream: bool = False
    has_file: bool = False
    is_cancelled: bool = False
    has_output_limit: bool = True
    has_quality_limit: bool = False
    prompt_size: int = 0
    status: int = 0
    error: str = ""
    is_complete: bool = False
    decision_id: str = ""
    decision_time: float = 0.0
    model: str = ""
    table_version: int = 0
    avoided_models: tuple[str, ...] = ()

    def is_over_budget(self):
        """A budget is spent, or only a silent worker's lease is left of it."""
        return self.status == 402 or (self.status == 503 and self.error.endswith("lists as a gap"))


class Delivery(Event):
    """The provider received the text of `request_id` at `end_time`, and bills `cost`. A stream then lasts `seconds`."""

    request_id: str
    model: str
    cost: float
    input_cost: float = 0.0
    seconds: float = 0.0


class Grade(Event):
    """One attempt. A caller repeats it on the next gateway until it gets a status below 500."""

    decision_id: str
    node: str
    quality: float
    status: int
    error: str = ""


class ControlChange(Event):
    """A command, from its first attempt until it succeeded. `subject` is a model, a matter, a user or a key ID."""

    kind: Literal["block", "unblock", "erase", "revoke", "add_key"]
    subject: str
    silent_nodes: tuple[str, ...] = ()


class Restart(Event):
    """The kill of `node` began at `start_time`, and it was started again at `end_time`."""

    node: str
    is_disk_lost: bool


class MonthTurn(Event):
    """Each node has left its month in this interval."""


class DiskStall(Event):
    """The harness's own `fsync` took this long on the disk that all nodes and the store share. Nobody injected that."""


class LedgerUpload(Event):
    """`client upload` succeeded on an empty state directory."""

    round_id: int


class FinalState(Event):
    """What the store and the disks hold once every fault has ended.

    `grades` has the decision ID, quality and matter of each caller's grade. `audit_records` maps a decision ID to
    whether its query and digests are erased. `label_locations` lists the tables and files with each matter's label.
    """

    usage_records: list[UsageRecord]
    report_rows: list[ReportRow]
    gap_nodes: list[str]
    grades: list[tuple[str, float, str]]
    audit_records: dict[str, bool]
    audit_gaps: list[Gap]
    replay_errors: list[str]
    label_locations: dict[str, list[str]]
    ledger_round_ids: list[int]


EVENT_TYPE = FirmSetup | Call | Delivery | Grade | ControlChange | Restart | LedgerUpload | FinalState | Fault
EVENT_TYPE |= DiskStall | MonthTurn | StoreRestore | Anomaly


def load_firm_history(directory):
    """Each process has written its own subdirectory."""
    decoder, paths = msgspec.json.Decoder(EVENT_TYPE), sorted(Path(directory).glob("*/events.jsonl"))
    return History(events=[event for path in paths for event in decoder.decode_lines(path.read_bytes())])

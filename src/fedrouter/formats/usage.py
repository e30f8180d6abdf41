"""What is recorded of a call to a provider."""

import functools
import secrets
import time
from datetime import UTC, datetime
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import hash_identifier, parse_labels
from fedrouter.formats.pricing import CostSource

# Only an `answer` counts as a request. An `unanswered` call may have been billed, and a `refused` one was not, although
# its provider received the text. An `unsent` call reached no provider. A `grade` is no call, and has no cost.
Outcome = Literal[
    "answer", "unanswered", "refused", "unsent", "judge", "token_count", "embedding", "calibration", "grade"
]

FIRM_SCOPE = "firm"
TRIAL_GROUP_COUNT = 64


class Caller(NamedTuple):
    """Who made a request. `key` is the ID of the caller's key. A missing value is ""."""

    user: str = ""
    team: str = ""
    key: str = ""

    def list_scopes(self) -> tuple[str, ...]:
        """Return the names of the budgets toward which this caller's calls count."""
        return _list_scopes(self)


@functools.lru_cache(8192)
def _list_scopes(caller: Caller) -> tuple[str, ...]:
    """A team has one budget in any letter case."""
    values = caller._replace(team=caller.team.casefold())
    return FIRM_SCOPE, *(f"{kind}:{value}" for kind, value in zip(caller._fields, values, strict=True) if value)


class UsageRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One call to a provider. A missing text is "". `cost_source` is None in a record of format version 1.

    A cost at list prices has the version of the table that stated them, and `price_factor`, its ratio to the cost at
    the registered prices. `is_substituted` means that the provider let another model answer. `decision_id` is the
    short ID, with a suffix such as `-judge` for a decision's other calls. The `routed_` fields hold what routing would
    have chosen for a request that another model answers. `quality` is the score of a `grade`. Both arms of a
    holdout have a random `trial_group` from 1, and a `trial_size` that does not depend on the model.
    """

    decision_id: str
    time: int
    model: str
    client: str
    matter: str
    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cost: float
    is_estimate: bool
    cost_source: CostSource | None = None
    price_version: int | None = None
    price_factor: float | None = None
    is_substituted: bool = False
    outcome: Outcome = "answer"
    user: str = ""
    team: str = ""
    key: str = ""
    provider: str = ""
    expected_cost: float = 0.0
    expected_quality: float = 0.0
    routed_model: str = ""
    routed_cost: float = 0.0
    routed_quality: float = 0.0
    is_holdout: bool = False
    trial_group: int = 0
    quality: float | None = None
    trial_size: int = 0

    def get_caller(self) -> Caller:
        return Caller(self.user, self.team, self.key)

    def mark_unanswered(self) -> "UsageRecord":
        return replace(self, outcome="unanswered") if self.outcome == "answer" else self

    def mark_unbilled(self, is_sent: bool) -> "UsageRecord":
        return replace(
            self, outcome="refused" if is_sent else "unsent", input_tokens=0, cached_tokens=0, output_tokens=0,
            cost=0.0, is_estimate=False, cost_source=None,
        )  # fmt: skip

    def create_grade(self, quality: float, grader: str | None) -> "UsageRecord":
        """Return the record of a grade of this answer. Its ID is the same for each repetition by `grader`."""
        suffix = xxh3_64_hexdigest((grader or "").encode())
        return replace(
            self.mark_unbilled(is_sent=False), decision_id=f"{self.decision_id}-grade{suffix}", outcome="grade",
            expected_cost=0.0, expected_quality=0.0, routed_cost=0.0, routed_quality=0.0, trial_size=0, quality=quality,
        )  # fmt: skip

    def remove_erased_labels(self, erased_set: ErasedSet) -> "UsageRecord":
        """An answer can end after the erasure of its client, matter or decision."""
        is_erased = (self.client or self.matter) and (
            erased_set.has_query_id(get_record_decision_id(self.decision_id))
            or erased_set.has_labels(parse_labels(self.client, self.matter))
        )
        return replace(self, client="", matter="") if is_erased else self


class Turn(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`model` answered the request that `key`, a signed 64-bit hash, identifies. Times are in Unix seconds.

    `owner` is a hash of the caller's key ID, or 0 in a turn that was stored without one. `decision_id` is the
    short ID of the request, if `key` depends on its prompt.
    """

    key: int
    model: str
    token_count: int
    tag: int
    time: float
    expiry_time: int
    owner: int = 0
    decision_id: str = ""


class LabeledTurn(Turn, frozen=True, array_like=True, gc=False):
    """A turn on its way to the store, which drops it if a label of its request is erased, and stores no label."""

    client: str = ""
    matter: str = ""


def create_free_record(outcome: Outcome, model: str, provider: str, client: str, matter: str) -> UsageRecord:
    """Return the record of a call that sends text without a decision, under a random ID."""
    record = UsageRecord(
        f"{secrets.token_hex(10)}-0-{outcome}", int(time.time()), model, client, matter, 0, 0, 0, 0.0, False
    )
    return replace(record, outcome=outcome, provider=provider)


def has_decision(record_id: str) -> bool:
    """Return False for a result of `create_free_record`."""
    return not record_id.endswith(("-embedding", "-calibration"))


def get_record_decision_id(record_id: str) -> str:
    """`record_id` can have a suffix, such as `-judge`."""
    return "-".join(record_id.split("-")[:2])


def compute_decision_digest(record_id: str) -> int:
    return hash_identifier("query_id", get_record_decision_id(record_id))


def get_day(unix_seconds: float) -> str:
    return _format_day(unix_seconds // 86_400)


def get_month(unix_seconds: float) -> str:
    return _format_day(unix_seconds // 86_400)[:7]


@functools.lru_cache(64)
def _format_day(day_index: float) -> str:
    return str(datetime.fromtimestamp(86_400 * day_index, UTC).date())

"""The sums of usage records, which are kept for good."""

import collections
import operator
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import astuple, replace
from xxhash import xxh3_128_hexdigest

from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import parse_labels
from fedrouter.formats.usage import Caller, Outcome, UsageRecord, get_day


class UsageTotal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The calls of one `period` that agree in the fields before `call_count`.

    A month (YYYY-MM) has no `trial_group`. A day (YYYY-MM-DD) has no labels, caller or provider. Periods are in UTC.
    """

    period: str
    model: str
    client: str = ""
    matter: str = ""
    user: str = ""
    team: str = ""
    key: str = ""
    provider: str = ""
    outcome: Outcome = "answer"
    routed_model: str = ""
    is_holdout: bool = False
    trial_group: int = 0
    call_count: int = 0
    estimated_count: int = 0
    input_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    cost: float = 0.0
    expected_cost: float = 0.0
    expected_quality: float = 0.0
    routed_cost: float = 0.0
    routed_quality: float = 0.0
    trial_size: int = 0
    grade_count: int = 0
    quality_sum: float = 0.0

    def get_caller(self) -> Caller:
        return Caller(self.user, self.team, self.key)

    def compute_id(self, shard: int) -> str:
        """Writers share the rows without labels, so `shard` keeps them from waiting for each other's commits."""
        has_labels = self.client or self.matter or self.user or self.key
        return xxh3_128_hexdigest(msgspec.json.encode((astuple(self)[:KEY_COUNT], 0 if has_labels else shard)))

    def negate(self) -> "UsageTotal":
        values = astuple(self)
        return UsageTotal(*values[:KEY_COUNT], *(-value for value in values[KEY_COUNT:]))

    def remove_labels(self) -> "UsageTotal":
        return replace(self, client="", matter="")

    def remove_erased_labels(self, erased_set: ErasedSet) -> "UsageTotal":
        return self.remove_labels() if erased_set.has_labels(parse_labels(self.client, self.matter)) else self


KEY_COUNT = UsageTotal.__struct_fields__.index("call_count")
KEY_NAMES, SUM_NAMES = UsageTotal.__struct_fields__[:KEY_COUNT], UsageTotal.__struct_fields__[KEY_COUNT:]
_get_month_keys = operator.attrgetter(*KEY_NAMES[1:-1])
_get_day_keys = operator.attrgetter("outcome", "routed_model", "is_holdout", "trial_group")
_get_values = operator.attrgetter(*SUM_NAMES[2:-2])
_NO_LABELS = ("",) * (KEY_NAMES.index("outcome") - KEY_NAMES.index("client"))


def sum_records(records: Iterable[UsageRecord]) -> list[UsageTotal]:
    """Return the monthly and daily totals. An unsent call is in none, and a grade is in its answer's."""
    groups: dict[tuple[object, ...], list[Sequence[object]]] = collections.defaultdict(list)
    for record in records:
        if record.outcome != "unsent":
            day, is_graded = get_day(record.time), record.quality is not None
            if not (is_call := record.outcome != "grade"):
                record = replace(record, outcome="answer")
            values = int(is_call), int(record.is_estimate), *_get_values(record), int(is_graded), record.quality or 0.0
            groups[day[:7], *_get_month_keys(record), 0].append(values)
            groups[day, record.model, *_NO_LABELS, *_get_day_keys(record)].append(values)
    return _sum_groups(groups)


def merge_totals(totals: Iterable[UsageTotal]) -> list[UsageTotal]:
    groups: dict[tuple[object, ...], list[Sequence[object]]] = {}
    for values in map(astuple, totals):
        groups.setdefault(values[:KEY_COUNT], []).append(values[KEY_COUNT:])
    return _sum_groups(groups)


def _sum_groups(groups: Mapping[tuple[object, ...], list[Sequence[object]]]) -> list[UsageTotal]:
    return [
        UsageTotal(*key, *(rows[0] if len(rows) == 1 else map(sum, zip(*rows, strict=True))))  # type: ignore[arg-type]
        for key, rows in groups.items()
    ]


def is_month(total: UsageTotal) -> bool:
    return len(total.period) == len("YYYY-MM")

"""The sums of usage records, which are kept for good."""

import operator
from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import astuple, replace
from xxhash import xxh3_128_hexdigest

from fedrouter.formats.usage import Caller, Outcome, UsageRecord, get_day

_NO_LABELS = dict.fromkeys(("client", "matter", "provider", *Caller._fields), "")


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


KEY_COUNT = UsageTotal.__struct_fields__.index("call_count")
KEY_NAMES, SUM_NAMES = UsageTotal.__struct_fields__[:KEY_COUNT], UsageTotal.__struct_fields__[KEY_COUNT:]
_get_keys = operator.attrgetter(*KEY_NAMES[1:])
_get_values = operator.attrgetter("is_estimate", *SUM_NAMES[2:-2])


def sum_records(records: Iterable[UsageRecord]) -> list[UsageTotal]:
    """Return the monthly and daily totals. A call that reached no provider is in none."""
    groups: dict[tuple[int, tuple[object, ...]], list[UsageRecord]] = {}
    for record in records:
        if record.outcome != "unsent":
            groups.setdefault((record.time // 86_400, _get_keys(record)), []).append(record)
    totals = []
    for group in groups.values():
        grades = [record.quality for record in group if record.quality is not None]
        sums = map(sum, zip(*map(_get_values, group), strict=True))
        total = UsageTotal(get_day(group[0].time), *_get_keys(group[0]), len(group), *sums, len(grades), sum(grades))  # type: ignore[call-arg]
        totals += [replace(total, period=total.period[:7], trial_group=0), replace(total, **_NO_LABELS)]
    return merge_totals(totals)


def merge_totals(totals: Iterable[UsageTotal]) -> list[UsageTotal]:
    groups: dict[tuple[object, ...], list[Sequence[object]]] = {}
    for values in map(astuple, totals):
        groups.setdefault(values[:KEY_COUNT], []).append(values[KEY_COUNT:])
    return [UsageTotal(*key, *map(sum, zip(*rows, strict=True))) for key, rows in groups.items()]  # type: ignore[arg-type]


def is_month(total: UsageTotal) -> bool:
    return len(total.period) == len("YYYY-MM")

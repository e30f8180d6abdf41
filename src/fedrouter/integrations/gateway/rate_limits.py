"""Rate limits that hold over all of a firm's workers, without a call to the store for a request.

Each worker has a leaky bucket for each limit, and adds what the others report. A second bucket in shared memory has
its machine's requests at once, also while the store is down. See journal/gateway-keys.md.
"""

import asyncio
import math
import secrets
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec

from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.keys import Limits
from fedrouter.firm_store.rates import delete_old_rate_reports, exchange_rate_reports, load_rate_reports
from fedrouter.formats.usage import UsageRecord
from fedrouter.http.server.messages import HttpError
from fedrouter.integrations.model_pool import get_reserved_output_tokens
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.rules.shared_map import BUCKET_SIZE, SharedMap, compute_key

Unit = Literal["requests", "tokens"]
# A report repeats this many batches, for a worker that has missed some reports.
_BATCH_COUNT = 5
# In a batch, this precedes a limit's name for the tokens that open requests have reserved.
_RESERVED_PREFIX = "reserved "
# Another worker's reservations count for this long after its report.
_REPORT_SECONDS = 3.0
_POLL_INTERVAL_SECONDS, _RESERVATION_TIMEOUT_SECONDS = 0.05, 60.0
# A reservation is at most this part of a limit, so that a large request keeps no other out.
_MIN_CONCURRENT_COUNT = 3
# Each later request of an unknown size multiplies the largest count so far by this.
_INPUT_DECAY_FACTOR = 0.9
# Each batch has its sequence number, and the amounts by the limit's name.
_decode_report = msgspec.msgpack.Decoder(list[tuple[int, msgspec.Raw]]).decode
_decode_amounts = msgspec.msgpack.Decoder(dict[str, int]).decode


class RateLimit(NamedTuple):
    """`name` is such as `requests_per_minute of team:tax`."""

    name: str
    unit: Unit
    amount_per_minute: int


def list_rate_limits(scope: str, limits: Limits) -> list[RateLimit]:
    amounts: dict[Unit, int | None] = {"requests": limits.requests_per_minute, "tokens": limits.tokens_per_minute}
    return [RateLimit(f"{unit}_per_minute of {scope}", unit, amount) for unit, amount in amounts.items() if amount]


class RateLimiter:
    """A bucket holds one minute's amount. Other workers can overfill it, which delays later requests.

    Only tokens that a call has used enter a bucket. Until then, its request holds a reservation.
    """

    def __init__(
        self, store: FirmStore, get_time: Callable[[], float] = time.monotonic, machine_entries: SharedMap | None = None
    ) -> None:
        self._machine_entries = SharedMap(bytearray(BUCKET_SIZE)) if machine_entries is None else machine_entries
        self._store, self._get_time, self._worker_id = store, get_time, secrets.token_hex(8)
        self._limits: Mapping[str, RateLimit] = {}
        # The time at which each bucket is empty.
        self._empty_times: dict[str, float] = {}
        self._amounts, self._sequence = Counter[str](), 0
        self._batches: deque[tuple[int, Counter[str]]] = deque(maxlen=_BATCH_COUNT)
        self._has_unsent_batch = False
        self._reserved_tokens, self._other_reserved_tokens = Counter[str](), Counter[str]()
        self._reservations_by_worker: dict[str, tuple[float, dict[str, int]]] = {}
        self._exchange_time = -math.inf
        self._queues = defaultdict[str, asyncio.Lock](asyncio.Lock)
        # By limit, the largest recent input of a request whose size only the provider knows.
        self._largest_inputs: dict[str, float] = {}
        self._sequences_by_worker: dict[str, int] | None = None

    def set_limits(self, limits: Iterable[RateLimit]) -> None:
        """A limit that has changed starts with an empty bucket."""
        old_limits, self._limits = self._limits, {limit.name: limit for limit in limits}
        self._empty_times = {
            name: value for name, value in self._empty_times.items() if self._limits.get(name) == old_limits.get(name)
        }

    def admit_request(self, limits: Sequence[RateLimit]) -> None:
        """Count a request, or raise status 429 if one of its buckets is full."""
        self._check_buckets(limits)
        self._count_requests(limits, 1)

    async def reserve_tokens(self, limits: Sequence[RateLimit], profile: RequestProfile) -> dict[str, int]:
        """`admit_request`, once the open requests leave room for this one. Pass the result to `settle_request`."""
        self.admit_request(limits)  # So that a limit on requests also bounds those that wait.
        amounts: dict[str, int] = {}
        try:
            for limit in limits:
                if limit.unit == "tokens":
                    if self._queues[limit.name].locked() or not self._has_room(limit):
                        await self._wait_for_room(limit)
                    amounts[limit.name] = self._compute_reservation(limit, profile)
                    self._reserved_tokens[limit.name] += amounts[limit.name]
        except BaseException:
            self.settle_request(limits, amounts, profile, ())
            raise
        return amounts

    def settle_request(
        self, limits: Sequence[RateLimit], amounts: Mapping[str, int], profile: RequestProfile,
        records: Sequence[UsageRecord],
    ) -> None:  # fmt: skip
        """Replace the reserved `amounts` by the tokens of the request's calls. Without a call, nothing counts."""
        if all(record.outcome == "unsent" for record in records):
            self._count_requests(limits, -1)
        token_count = sum(record.input_tokens + record.output_tokens for record in records)
        input_tokens = max((record.input_tokens for record in records), default=0)
        for limit in (limit for limit in limits if limit.name in amounts):
            self._reserved_tokens[limit.name] -= amounts[limit.name]
            if not self._reserved_tokens[limit.name]:
                del self._reserved_tokens[limit.name]
            self._add_own_amount(limit, token_count, self._get_time())
            if input_tokens and profile.has_unknown_size():
                earlier_count = _INPUT_DECAY_FACTOR * self._largest_inputs.get(limit.name, 0)
                self._largest_inputs[limit.name] = max(earlier_count, input_tokens)

    async def exchange_reports(self) -> None:
        """Call this periodically. It raises FedRouterError while the store is down."""
        if not self._limits:
            self._sequences_by_worker = None
            return
        if self._amounts or self._reserved_tokens:
            self._amounts.update({_RESERVED_PREFIX + name: count for name, count in self._reserved_tokens.items()})
            self._sequence, self._has_unsent_batch = self._sequence + 1, True
            self._batches.append((self._sequence, self._amounts))
            self._amounts = Counter()
        if self._has_unsent_batch:
            content = msgspec.msgpack.encode(list(self._batches))
            reports = await self._store.run_async(exchange_rate_reports, self._worker_id, content)
            self._has_unsent_batch = False
        else:
            reports = await self._store.run_async(load_rate_reports, self._worker_id)
        # The batches in the first reports that a worker reads are of an unknown age.
        old_sequences, self._sequences_by_worker, now = self._sequences_by_worker, {}, self._get_time()
        for worker_id, report in reports.items():
            for sequence, amounts in _decode_report(report):
                self._sequences_by_worker[worker_id] = sequence
                if old_sequences is not None and sequence > old_sequences.get(worker_id, 0):
                    self._add_other_amounts(worker_id, _decode_amounts(amounts), now)
        self._sum_other_reservations(now)
        if old_sequences is None and reports:
            await self._store.run_async(delete_old_rate_reports)

    def _check_buckets(self, limits: Iterable[RateLimit]) -> None:
        now = self._get_time()
        for limit in limits:
            delay_seconds = self._get_empty_time(limit, now) - now + 60 / limit.amount_per_minute - 60
            if delay_seconds > 1e-6:
                raise _create_error(limit, "is used up", delay_seconds)

    def _count_requests(self, limits: Iterable[RateLimit], request_count: int) -> None:
        for limit in limits:
            if limit.unit == "requests":
                self._add_own_amount(limit, request_count, self._get_time())

    def _compute_reservation(self, limit: RateLimit, profile: RequestProfile) -> int:
        input_tokens: float = profile.estimated_tokens
        if profile.has_unknown_size():
            input_tokens = max(input_tokens, self._largest_inputs.get(limit.name, profile.max_input_tokens))
        token_count = input_tokens + profile.answer_count * get_reserved_output_tokens(profile.max_output_tokens)
        return math.ceil(min(token_count, limit.amount_per_minute / _MIN_CONCURRENT_COUNT))

    def _has_room(self, limit: RateLimit) -> bool:
        """The request's own size does not count, or smaller ones would keep a large one out for good."""
        now, reserved_tokens = self._get_time(), self._reserved_tokens[limit.name]
        if now < self._exchange_time + _REPORT_SECONDS:
            reserved_tokens += self._other_reserved_tokens[limit.name]
        used_tokens = (self._get_empty_time(limit, now) - now) * limit.amount_per_minute / 60
        return not reserved_tokens or used_tokens + reserved_tokens < limit.amount_per_minute

    async def _wait_for_room(self, limit: RateLimit) -> None:
        """Requests pass in the order of their arrival."""
        try:
            async with asyncio.timeout(_RESERVATION_TIMEOUT_SECONDS), self._queues[limit.name]:
                while True:
                    self._check_buckets([limit])
                    if self._has_room(limit):
                        return
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        except TimeoutError:
            raise _create_error(limit, "is reserved by open requests", 1.0) from None

    def _add_other_amounts(self, worker_id: str, amounts: Mapping[str, int], now: float) -> None:
        for name in amounts.keys() & self._limits.keys():
            self._fill_bucket(self._limits[name], amounts[name], now)
        names = (name for name in amounts if name.startswith(_RESERVED_PREFIX))
        self._reservations_by_worker[worker_id] = now, {n.removeprefix(_RESERVED_PREFIX): amounts[n] for n in names}

    def _sum_other_reservations(self, now: float) -> None:
        self._other_reserved_tokens, self._exchange_time = Counter(), now
        for worker_id, (report_time, amounts) in list(self._reservations_by_worker.items()):
            if now < report_time + _REPORT_SECONDS:
                self._other_reserved_tokens.update(amounts)
            else:
                del self._reservations_by_worker[worker_id]

    def _add_own_amount(self, limit: RateLimit, amount: int, now: float) -> None:
        self._amounts[limit.name] += amount
        self._fill_bucket(limit, amount, now)
        empty_time = self._get_machine_empty_time(limit, now) + 60 * amount / limit.amount_per_minute
        self._machine_entries.set_value(_compute_limit_key(limit), int(min(1e9 * max(empty_time, now), 2**63)), now)

    def _get_empty_time(self, limit: RateLimit, now: float) -> float:
        return max(self._empty_times.get(limit.name, now), self._get_machine_empty_time(limit, now))

    def _get_machine_empty_time(self, limit: RateLimit, now: float) -> float:
        """Of two simultaneous updates one can be lost, and then arrives only through the store."""
        entry = self._machine_entries.get_entry(_compute_limit_key(limit))
        return max(entry[0] / 1e9, now) if entry else now

    def _fill_bucket(self, limit: RateLimit, amount: int, now: float) -> None:
        start_time = max(self._empty_times.get(limit.name, now), now)
        self._empty_times[limit.name] = start_time + 60 * amount / limit.amount_per_minute


def _compute_limit_key(limit: RateLimit) -> int:
    return compute_key(f"{limit.amount_per_minute} {limit.name}")


def _create_error(limit: RateLimit, cause: str, delay_seconds: float) -> HttpError:
    lines = b"retry-after: %d\r\nretry-after-ms: %d\r\n" % (math.ceil(delay_seconds), math.ceil(1000 * delay_seconds))
    return HttpError(429, "rate_limit_exceeded", f"{limit.name} is {limit.amount_per_minute}, and {cause}", lines)

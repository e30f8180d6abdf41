"""Rate limits that hold over all of a firm's workers, without a call to the store for a request.

Each worker has a leaky bucket for each limit, and adds what the others report. See journal/gateway-keys.md.
"""

import math
import secrets
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping
from typing import Literal, NamedTuple

import msgspec

from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.keys import Limits
from fedrouter.firm_store.rates import delete_old_rate_reports, exchange_rate_reports, load_rate_reports
from fedrouter.http.server.messages import HttpError

Unit = Literal["requests", "tokens"]
# A report repeats this many batches, for a worker that has missed some reports.
_BATCH_COUNT = 5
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
    """A bucket holds one minute's amount. Other workers can overfill it, which delays later requests."""

    def __init__(self, store: FirmStore, get_time: Callable[[], float] = time.monotonic) -> None:
        self._store, self._get_time, self._worker_id = store, get_time, secrets.token_hex(8)
        self._limits: Mapping[str, RateLimit] = {}
        # The time at which each bucket is empty.
        self._empty_times: dict[str, float] = {}
        self._amounts, self._sequence = Counter[str](), 0
        self._batches: deque[tuple[int, Counter[str]]] = deque(maxlen=_BATCH_COUNT)
        self._has_unsent_batch = False
        self._sequences_by_worker: dict[str, int] | None = None

    def set_limits(self, limits: Iterable[RateLimit]) -> None:
        """A limit that has changed starts with an empty bucket."""
        old_limits, self._limits = self._limits, {limit.name: limit for limit in limits}
        self._empty_times = {
            name: value for name, value in self._empty_times.items() if self._limits.get(name) == old_limits.get(name)
        }

    def admit_request(self, limits: Iterable[RateLimit], input_tokens: int) -> None:
        """Count a request, or raise status 429 if one of its buckets is full."""
        now = self._get_time()
        for name, _, amount_per_minute in limits:
            delay_seconds = self._empty_times.get(name, now) - now + 60 / amount_per_minute - 60
            if delay_seconds > 1e-6:
                lines = b"retry-after: %d\r\nretry-after-ms: %d\r\n" % (
                    math.ceil(delay_seconds),
                    math.ceil(1000 * delay_seconds),
                )
                raise HttpError(429, "rate_limit_exceeded", f"{name} is {amount_per_minute}, and is used up", lines)
        for limit in limits:
            self._add_own_amount(limit, 1 if limit.unit == "requests" else input_tokens, now)

    def count_output_tokens(self, limits: Iterable[RateLimit], token_count: int) -> None:
        for limit in limits:
            if limit.unit == "tokens":
                self._add_own_amount(limit, token_count, self._get_time())

    async def exchange_reports(self) -> None:
        """Call this periodically. It raises FedRouterError while the store is down."""
        if not self._limits:
            self._sequences_by_worker = None
            return
        if self._amounts:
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
                    self._add_other_amounts(_decode_amounts(amounts), now)
        if old_sequences is None and reports:
            await self._store.run_async(delete_old_rate_reports)

    def _add_other_amounts(self, amounts: Mapping[str, int], now: float) -> None:
        for name in amounts.keys() & self._limits.keys():
            self._fill_bucket(self._limits[name], amounts[name], now)

    def _add_own_amount(self, limit: RateLimit, amount: int, now: float) -> None:
        self._amounts[limit.name] += amount
        self._fill_bucket(limit, amount, now)

    def _fill_bucket(self, limit: RateLimit, amount: int, now: float) -> None:
        start_time = max(self._empty_times.get(limit.name, now), now)
        self._empty_times[limit.name] = start_time + 60 * amount / limit.amount_per_minute

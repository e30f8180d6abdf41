"""Gateways exchange their counts for a rate limit whenever they have used a share of it, not only twice a second.

Usage: python -m benchmarks.alternatives.rate_limit_exchanges. See journal/bug-rate-limit-per-worker.md.
"""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

from fedrouter.firm_store.core import FirmStore
from fedrouter.http.server.messages import HttpError
from fedrouter.integrations.gateway.rate_limits import RateLimit, RateLimiter
from tests.support.postgres import run_postgres_server

LIMIT, REQUEST_COUNT = RateLimit("requests_per_minute of key:a", "requests", 60), 100


async def send_burst(limiter: RateLimiter, share_count: int) -> tuple[int, float]:
    """Return the number of admitted requests, and the seconds until the last of them."""
    admitted_count, start_time, seconds = 0, time.monotonic(), 0.0
    with contextlib.suppress(HttpError):
        for _ in range(REQUEST_COUNT):
            if admitted_count and admitted_count % share_count == 0:
                await limiter.exchange_reports()
            limiter.admit_request([LIMIT])
            admitted_count, seconds = admitted_count + 1, time.monotonic() - start_time
    return admitted_count, seconds


async def measure_burst(store: FirmStore, gateway_count: int, share_count: int) -> str:
    limiters = [RateLimiter(store, lambda: 0.0) for _ in range(gateway_count)]
    for limiter in limiters:
        limiter.set_limits([LIMIT])
        await limiter.exchange_reports()
    counts, seconds = zip(*await asyncio.gather(*(send_burst(each, share_count) for each in limiters)), strict=True)
    return f"{sum(counts)} in {1000 * max(seconds):.0f} ms"


async def main(store: FirmStore) -> None:
    for gateway_count in (2, 4):
        for share_count in (REQUEST_COUNT, LIMIT.amount_per_minute // gateway_count, 5, 1):
            results = [await measure_burst(store, gateway_count, share_count) for _ in range(3)]
            print(f"gateway_count={gateway_count} share_count={share_count}: {results}")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        run_postgres_server(Path(directory)) as server,
        FirmStore(server.create_database()) as firm_store,
    ):
        asyncio.run(main(firm_store))

"""Limits on tokens reserve before a call, and settle with the provider's count."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from fedrouter.firm_store.core import FirmStore
from fedrouter.http.server.messages import HttpError
from fedrouter.integrations.gateway.rate_limits import RateLimit, RateLimiter
from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, RESPONSES_API
from fedrouter.integrations.rules.request_profile import create_profile
from tests.support.usage import create_record

LIMITS = [RateLimit("tokens_per_minute of a", "tokens", 60_000), RateLimit("requests_per_minute of a", "requests", 99)]


def create_limiter(store=None):
    """Its clock stands still, so no bucket drains."""
    (limiter := RateLimiter(store, lambda: 0.0)).set_limits(LIMITS)
    return limiter


def create_request(max_tokens, content="Draft a lease"):
    return create_profile(CHAT_API, {"messages": [{"role": "user", "content": content}], "max_tokens": max_tokens})


async def is_admitted(limiter, profile):
    """An admission that needs no wait takes no iteration of the event loop."""
    task = asyncio.ensure_future(limiter.reserve_tokens(LIMITS, profile))
    await asyncio.sleep(0)
    return not task.cancel() and task.exception() is None


@pytest.mark.parametrize("seed", range(5))
def test_concurrent_requests_exceed_the_limit_by_at_most_one_call(seed):
    async def send_request(input_tokens, output_tokens):
        profile = create_request(output_tokens, [{"type": "file"}])
        try:
            amounts = await limiter.reserve_tokens(LIMITS, profile)
        except HttpError:
            return 0
        await asyncio.sleep(rng.uniform(0, 0.02))
        record = replace(create_record("d", 0.0), input_tokens=input_tokens, output_tokens=output_tokens)
        limiter.settle_request(LIMITS, amounts, profile, [record])
        return input_tokens + output_tokens

    async def send_requests():
        return sum(await asyncio.gather(*(send_request(5000, rng.randint(1, 10_000)) for _ in range(40))))

    limiter, rng = create_limiter(), random.Random(seed)
    assert 60_000 <= asyncio.run(send_requests()) <= 75_000


def test_request_without_a_call_takes_nothing_and_a_large_one_keeps_out_no_small_one():
    async def send_requests():
        for _ in range(200):
            limiter.settle_request(LIMITS, await limiter.reserve_tokens(LIMITS, large), large, [])
        return [await is_admitted(limiter, profile) for profile in (large, large, create_request(100), large, large)]

    limiter, large = create_limiter(), create_request(10**9, "lease " * 10**6)
    assert asyncio.run(send_requests()) == [True, True, True, True, False]


@pytest.mark.parametrize(("api", "expected"), [(COMPLETIONS_API, False), (RESPONSES_API, True)])
def test_prompt_is_a_stored_template_only_in_the_responses_api(api, expected):
    profile = create_profile(api, {"prompt": "Draft a lease"})
    assert (profile.has_unknown_size(), profile.max_input_tokens > 1000) == (expected, expected)


def test_small_requests_do_not_overtake_a_large_one_that_waits():
    async def send_request(profile):
        amounts = await limiter.reserve_tokens(LIMITS[:1], profile)
        admitted_profiles.append(profile)
        await asyncio.sleep(0.01)
        limiter.settle_request(LIMITS[:1], amounts, profile, [create_record("d", 0.0)])

    async def send_small_requests():
        while large not in admitted_profiles:
            await send_request(create_request(8000))

    async def send_requests():
        await asyncio.wait_for(asyncio.gather(*(send_small_requests() for _ in range(12)), send_request(large)), 30)

    limiter, large, admitted_profiles = create_limiter(), create_request(None, [{"type": "file"}]), []
    asyncio.run(send_requests())
    assert admitted_profiles.index(large) < 24


def test_reservation_holds_on_another_worker_until_it_is_settled(postgres_database_url):
    async def exchange_reports():
        for limiter in first, second:
            await limiter.exchange_reports()

    async def send_requests():
        await exchange_reports()
        amounts, *_ = [await first.reserve_tokens(LIMITS, profile) for _ in range(3)]
        await exchange_reports()
        assert not await is_admitted(second, profile)
        first.settle_request(LIMITS, amounts, profile, [create_record("d", 0.0)])
        await exchange_reports()
        assert await is_admitted(second, profile)

    with FirmStore(postgres_database_url) as store:
        first, second, profile = create_limiter(store), create_limiter(store), create_request(40_000)
        asyncio.run(send_requests())

"""Compares what a call without an output limit can reserve, in simulated time. See journal/imposed-limit.md.

Each of 32 callers of one key sends 8 requests in a row. An answer has a lognormal length, and 50 tokens a second.
Run `python -m benchmarks.alternatives.output_reservations`.
"""

import heapq
import itertools
import math
import random
from collections import Counter
from typing import NamedTuple

TOKEN_PRICE, TOKENS_PER_SECOND, TIMEOUT_SECONDS = 10 / 1e6, 50, 60
BOUND_TOKENS, CALLER_COUNT, TURN_COUNT, SEED_COUNT, EARLIER_ANSWER_COUNT = 131_072, 32, 8, 40, 20
# The median and the log's deviation of an answer's tokens, and the share that a stream shows.
WORKLOADS = {"Chat": (500, 1.0, 1.0), "Reasoning": (2500, 0.9, 0.25), "Long drafts": (15_000, 0.5, 0.25)}


class Design(NamedTuple):
    """A repeat gets `repeat_factor` times the limit. About `risk_share` of the budget can go to discarded answers."""

    name: str
    reserved_tokens: int = BOUND_TOKENS
    is_growing: bool = False
    min_limit: float = math.inf
    is_adaptive: bool = False
    is_new_worker: bool = False
    repeat_factor: float = math.inf
    risk_share: float = math.inf


UNCAPPED = Design("Impose twice the recent answers, from 8,192", min_limit=8192, is_adaptive=True)
CAPPED = Design("From 1,024, with an eighth at risk", min_limit=1024, is_adaptive=True, risk_share=1 / 8)
DESIGNS = [
    Design("Reserve 131,072 tokens"),
    Design("Reserve 8,192 tokens", 8192),
    Design("The same, growing with the visible stream", 8192, True),
    Design("Impose 8,192 tokens", min_limit=8192),
    UNCAPPED,
    UNCAPPED._replace(name="The same on a new worker", is_new_worker=True),
    CAPPED,
    CAPPED._replace(name="The same on a new worker", is_new_worker=True),
    CAPPED._replace(name="The same, with a repeat at four times the limit", repeat_factor=4, is_new_worker=True),
    CAPPED._replace(name="From 1,024, with a quarter at risk, on a new worker", risk_share=1 / 4, is_new_worker=True),
]


def simulate_key(design, budget, workload, seed):
    """Amounts are in tokens. As in the gateway, a bound takes at most half of the rest, and a last call runs alone."""
    median, deviation, visible_share = workload
    generator, indices, counts = random.Random(seed), itertools.count(), Counter()
    rest, now, waiting, running, key_limit = budget / TOKEN_PRICE, 0.0, [], [], design.min_limit

    def draw_length():
        return min(generator.lognormvariate(math.log(median), deviation), BOUND_TOKENS)

    def add_request(turn_index):
        if turn_index < TURN_COUNT:
            waiting.append((now, turn_index, draw_length(), 0))

    def adapt_limit(token_count):
        return max(design.min_limit, 0.99 * key_limit, 2 * min(token_count, key_limit) * design.is_adaptive)

    def compute_held_amount():
        """A growing reservation knows only the visible part of each stream."""
        rate = visible_share * TOKENS_PER_SECOND * design.is_growing
        return sum(max(amount, rate * (now - start_time)) for _, _, amount, start_time, _, _ in running)

    earlier_counts = [draw_length() for _ in range(EARLIER_ANSWER_COUNT)]
    for token_count in () if design.is_new_worker else earlier_counts:
        key_limit = adapt_limit(token_count)
    longest_count = max(earlier_counts)
    for _ in range(CALLER_COUNT):
        add_request(0)
    while waiting or running:
        requests = []
        for request in waiting:  # The list grows meanwhile.
            arrival_time, turn_index, length, min_limit = request
            held_amount, limit = compute_held_amount(), max(key_limit, min_limit)
            amount = min(design.reserved_tokens, max(rest / 2, 8192, longest_count))
            risk = counts["discarded"] + sum(entry[4] for entry in running if entry[4] < math.inf)
            is_spent = rest <= 0 or (not running and min(amount, longest_count) > rest + 0.01 * budget / TOKEN_PRICE)
            may_limit = limit < min(amount, BOUND_TOKENS / 2) and risk < design.risk_share * budget / TOKEN_PRICE
            limit = limit if may_limit and running and 2 * (held_amount + amount) > rest else math.inf
            if not is_spent and (held_amount + (amount := min(amount, limit)) < rest or not running):
                end_time = now + min(length, limit) / TOKENS_PER_SECOND
                heapq.heappush(running, (end_time, next(indices), amount, now, limit, request))
            elif is_spent or now >= arrival_time + TIMEOUT_SECONDS:
                add_request(turn_index + 1)
            else:
                requests.append(request)
        waiting[:] = requests
        now = min([entry[0] for entry in running[:1]] + [entry[0] + TIMEOUT_SECONDS for entry in waiting] or [now])
        while running and running[0][0] <= now:
            *_, limit, (_, turn_index, length, _) = heapq.heappop(running)
            rest, key_limit = rest - min(length, limit), adapt_limit(min(length, limit))
            longest_count = max(longest_count, min(length, limit))
            if limit < length:
                counts["discarded"] += limit
                waiting.append((now, turn_index, length, design.repeat_factor * limit))
            else:
                counts["answered"] += 1
                add_request(turn_index + 1)
    return counts, budget - rest * TOKEN_PRICE


def format_cell(design, budget, workload):
    """Return the answered share of the requests, and the highest shares of the budget that are spent and discarded."""
    results = [simulate_key(design, budget, workload, seed) for seed in range(SEED_COUNT)]
    answered_share = sum(counts["answered"] for counts, _ in results) / (SEED_COUNT * CALLER_COUNT * TURN_COUNT)
    discarded_share = max(counts["discarded"] for counts, _ in results) * TOKEN_PRICE / budget
    return f"{answered_share:.0%} / {max(spend for _, spend in results) / budget:.0%} / {discarded_share:.0%}"


def main():
    cases = list(itertools.product(WORKLOADS, (5, 20)))
    print(f"| Design | {' | '.join(f'{name}, {budget} USD' for name, budget in cases)} |\n{'|---' * 7}|")
    for design in DESIGNS:
        cells = (format_cell(design, budget, WORKLOADS[name]) for name, budget in cases)
        print(f"| {design.name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()

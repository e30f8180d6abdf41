"""Compares what a call without an output limit can reserve, in simulated time. See journal/imposed-limit.md.

Each of 32 callers of one key sends 8 requests in a row. An answer has a lognormal length, and 50 tokens a second.
Run `python -m benchmarks.alternatives.output_reservations`.
"""

import heapq
import itertools
import math
import random
from collections import Counter

from fedrouter.integrations.rules.output_limits import OutputLimits

TOKEN_PRICE, TOKENS_PER_SECOND, TIMEOUT_SECONDS = 10 / 1e6, 50, 60
BOUND_TOKENS, CALLER_COUNT, TURN_COUNT, SEED_COUNT = 131_072, 32, 8, 40
# The median and the log's deviation of an answer's tokens, and the share that a stream shows.
WORKLOADS = {"chat": (500, 1.0, 1.0), "reasoning": (2500, 0.9, 0.25), "long drafts": (15_000, 0.5, 0.25)}
DESIGNS = [
    ("bound", 0),
    ("estimate", 8192),
    ("growing", 8192),
    ("limit", 8192),
    ("limit", 16_384),
    ("adaptive", 0),
    ("adaptive, new worker", 0),
]
EARLIER_ANSWER_COUNT = 20


def simulate_key(design, limit, budget, workload, seed):
    """Amounts are in tokens. As in the gateway, a bound takes at most half of the rest, and a last call runs alone."""
    median, deviation, visible_share = workload
    generator, indices, counts = random.Random(seed), itertools.count(), Counter()
    rest, now, waiting, running = budget / TOKEN_PRICE, 0.0, [], []

    def draw_length():
        return min(generator.lognormvariate(math.log(median), deviation), BOUND_TOKENS)

    def add_request(turn_index):
        if turn_index < TURN_COUNT:
            waiting.append((now, turn_index, draw_length(), False))

    def compute_held_amount():
        """A growing reservation knows only the visible part of each stream."""
        return sum(
            max(amount, visible_share * TOKENS_PER_SECOND * (now - start_time) * (design == "growing"))
            for _, _, amount, start_time, _, _ in running
        )

    limits, earlier_counts = OutputLimits(), [draw_length() for _ in range(EARLIER_ANSWER_COUNT)]
    for token_count in earlier_counts if design == "adaptive" else ():
        limits.record_answer("", token_count)
    longest_count = max(earlier_counts)
    for _ in range(CALLER_COUNT):
        add_request(0)
    while waiting or running:
        for request in waiting:  # The list grows meanwhile.
            arrival_time, turn_index, length, is_repeat = request
            held_amount, amount = compute_held_amount(), min(BOUND_TOKENS, max(rest / 2, 8192, longest_count))
            limit = limits.get_limit("") if design.startswith("adaptive") else limit
            may_limit = (
                design.startswith(("limit", "adaptive")) and not is_repeat and limit < min(amount, BOUND_TOKENS / 2)
            )
            is_limited = may_limit and running and 2 * (held_amount + amount) > rest
            is_spent = rest <= 0 or (not running and min(amount, longest_count) > rest + 0.01 * budget / TOKEN_PRICE)
            amount = limit if is_limited or design in ("estimate", "growing") else amount
            if not is_spent and (held_amount + amount < rest or not running):
                token_count = min(length, limit) if is_limited else length
                end_time = now + token_count / TOKENS_PER_SECOND
                heapq.heappush(running, (end_time, next(indices), amount, now, token_count, request))
            elif is_spent or now >= arrival_time + TIMEOUT_SECONDS:
                counts["spent" if is_spent else "timed out"] += 1
                add_request(turn_index + 1)
            else:
                counts[request] += 1
        waiting[:] = [request for request in waiting if counts.pop(request, 0)]
        now = min([entry[0] for entry in running[:1]] + [entry[0] + TIMEOUT_SECONDS for entry in waiting] or [now])
        while running and running[0][0] <= now:
            *_, token_count, (_, turn_index, length, _) = heapq.heappop(running)
            rest, longest_count = rest - token_count, max(longest_count, token_count)
            limits.record_answer("", token_count)
            if token_count < length:
                counts["discarded"] += token_count
                waiting.append((now, turn_index, length, True))
            else:
                counts["answered"] += 1
                add_request(turn_index + 1)
    return counts, budget - rest * TOKEN_PRICE


def main():
    print("| Workload | Budget | Design | Answered | 503 | Highest spend / budget | Discarded share of the spend |")
    for (name, workload), budget, (design, limit) in itertools.product(WORKLOADS.items(), (5, 20), DESIGNS):
        results = [simulate_key(design, limit, budget, workload, seed) for seed in range(SEED_COUNT)]
        counts, spends = sum((entry[0] for entry in results), Counter()), [entry[1] for entry in results]
        shares = [counts[key] / (SEED_COUNT * CALLER_COUNT * TURN_COUNT) for key in ("answered", "timed out")]
        print(
            f"| {name} | {budget} | {design} {limit or ''} | {shares[0]:.1%} | {shares[1]:.1%} "
            f"| {max(spends) / budget:.2f} | {counts['discarded'] * TOKEN_PRICE / sum(spends):.1%} |"
        )


if __name__ == "__main__":
    main()

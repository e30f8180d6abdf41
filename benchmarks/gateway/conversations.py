"""Utility and model switches of simulated conversations, under each rule for staying on a model.

Usage: python -m benchmarks.gateway.conversations [--seed 100]

A conversation has five questions on one topic, and each turn adds 600 tokens to its prompt. A model charges a tenth
for the part of the prompt that it has seen before. Rules see a table's estimates, and are scored on the truth.
"""

import argparse
import itertools
import tempfile
from pathlib import Path

import numpy as np

import fedrouter
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.conversations import PreviousTurn, compute_cache_saving, should_hold_model
from fedrouter.policy.decision import ModelEstimate
from fedrouter.simulation.world import create_world

FIRM_COUNT = 30
TURN_COUNT = 5
TURN_TOKENS = 600
COST_WEIGHT = 24
# This many input tokens cost as much as a typical answer.
_ANSWER_EQUIVALENT_TOKENS = 2000


def should_hold_with_margin(model, estimates, cache_saving, cost_weight):
    """Require the other model's lower bound to exceed the held model's expected utility."""
    return should_hold_model(model, estimates, cache_saving + estimates[model].margin / cost_weight, cost_weight)


RULES = {
    "never hold": lambda *arguments: False,
    "always hold": lambda *arguments: True,
    "cache (in use)": should_hold_model,
    "cache and margin": should_hold_with_margin,
}


def run_conversation(world, table, queries, first_tokens, should_hold):
    """Return the mean utility of a turn, and the number of switches."""
    token_prices = dict(zip(world.all_models, world.simulated_models.prices / _ANSWER_EQUIVALENT_TOKENS, strict=True))
    turn, cached_tokens, utility, switch_count = None, {}, 0.0, 0
    for index, embedding in enumerate(queries.embeddings):
        tokens = first_tokens + index * TURN_TOKENS
        estimates = {
            name: ModelEstimate(entry.quality, entry.cost + tokens * token_prices[name], entry.margin)
            for name, entry in table.estimate_models(embedding).items()
        }
        _, model = max(
            (entry.quality - entry.margin - COST_WEIGHT * entry.cost, name) for name, entry in estimates.items()
        )
        if turn is not None:
            price = 1e6 * token_prices[turn.model]
            settings = ModelSettings(input_price=price, cached_input_price=price / 10, output_price=0)
            saving = compute_cache_saving(turn, settings, estimates[turn.model].cost, tokens)
            model = turn.model if should_hold(turn.model, estimates, saving, COST_WEIGHT) else model
            switch_count += model != turn.model
        cell = index, world.models.index(model)
        cost = queries.cost[cell] + (tokens - 0.9 * cached_tokens.get(model, 0)) * token_prices[model]
        utility += queries.quality[cell] - COST_WEIGHT * cost
        turn, cached_tokens[model] = PreviousTurn(model, tokens, 30), tokens
    return utility / TURN_COUNT, switch_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=100)
    world = create_world(seed=parser.parse_args().seed, firm_count=FIRM_COUNT)
    with tempfile.TemporaryDirectory() as directory:
        summaries = [
            fedrouter.summarize_log(
                world.get_log(index, 20_000), firm_id=name, models=world.models, state_directory=Path(directory, name)
            )
            for index, name in enumerate(world.firm_ids)
        ]
    table = fedrouter.build_table(summaries, models=world.models)
    topics = np.concatenate([world.sample_queries(index, 50).topics for index in range(FIRM_COUNT)])
    conversations = [world.sample_topic_queries(topic, TURN_COUNT, index) for index, topic in enumerate(topics)]
    for first_tokens, (name, rule) in itertools.product((100, 3000, 20_000), RULES.items()):
        results = [run_conversation(world, table, queries, first_tokens, rule) for queries in conversations]
        utility, switch_count = np.mean(results, axis=0)
        print(f"first_tokens={first_tokens} {name}: utility={utility:.4f} switches_per_100={100 * switch_count:.0f}")


if __name__ == "__main__":
    main()

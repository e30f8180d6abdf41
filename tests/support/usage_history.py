"""A firm's generated usage of several months, for its report."""

import random
from datetime import UTC, datetime

from msgspec.structs import replace

from fedrouter.firm_store import usage
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import TRIAL_GROUP_COUNT, UsageRecord

MARKUP_CLIENT = '=<img src=x onerror="alert(1)"> & Sons'
PRICES = {"small": Prices(0.2, 0.02, 0.8), "medium": Prices(1, 0.1, 4), "large": Prices(5, 0.5, 20)}
QUALITIES = {"small": 0.78, "medium": 0.82, "large": 0.85}
PROVIDERS = {"small": "in-house", "medium": "azure-sweden", "large": "api.example.com"}
SHADOW_END, FAULT_START = (int(datetime(2026, *day, tzinfo=UTC).timestamp()) for day in ((4, 8), (6, 26)))


def generate_records(count, seed=0):
    """January to June 2026. The firm uses "large" until shadow mode ends, and "small" gets worse at FAULT_START."""
    rng, start = random.Random(seed), int(datetime(2026, 1, 1, tzinfo=UTC).timestamp())
    clients = ["Harbor Freight Lines", MARKUP_CLIENT, "", *(f"Client {index}" for index in range(40))]
    for index in range(count):
        time = start + int(181 * 86_400 * rng.random() ** 0.8)
        if datetime.fromtimestamp(time, UTC).weekday() > 4 and rng.random() < 0.8:
            continue
        client = rng.choices(clients, [1 / (rank + 1) for rank in range(len(clients))])[0]
        routed_model, is_routed = rng.choices(list(PRICES), (5, 3, 2))[0], time >= SHADOW_END
        is_holdout = is_routed and rng.random() < 0.05
        model = routed_model if is_routed and not is_holdout else "large"
        tokens = int(rng.lognormvariate(9.5, 1)), 0, int(rng.lognormvariate(6.5, 0.7))
        mean_quality = 0.3 if model == "small" and time >= FAULT_START else QUALITIES[model]
        record = UsageRecord(
            f"generated-{index}", time, model, client, client and f"2026-{rng.randrange(3):03}", *tokens,
            PRICES[model].compute_base_cost(*tokens), False, team=rng.choice(("litigation", "litigation", "tax", "ip")),
            provider=PROVIDERS[model], expected_quality=QUALITIES[model], is_holdout=is_holdout,
            quality=float(rng.random() < mean_quality) if rng.random() < 0.2 else None,
        )  # fmt: skip
        if is_routed:
            yield replace(record, trial_group=rng.randint(1, TRIAL_GROUP_COUNT), trial_size=tokens[0] + 2000)
        elif time >= SHADOW_END - 7 * 86_400:
            cost = PRICES[routed_model].compute_base_cost(*tokens)
            yield replace(record, routed_model=routed_model, routed_cost=cost, routed_quality=QUALITIES[routed_model])
        else:
            yield record


def write_history(store, records):
    store.run(usage.update_prices, PRICES)
    for start in range(0, len(records), 1000):
        store.run(usage.add_batch, usage.Batch("generated", records[start : start + 1000], ()))

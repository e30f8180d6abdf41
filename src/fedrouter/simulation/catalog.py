"""A market of hundreds of models: families, each with versions and levels of reasoning effort.

journal/large-pools.md gives the assumptions. Each model alone is distributed much like one of `SimulatedModels`.
"""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec

MIN_PRICE, MAX_PRICE = 0.0005, 0.03
# A query of these lengths costs a model's price.
TYPICAL_INPUT_TOKENS, TYPICAL_OUTPUT_TOKENS = 1500, 400
OUTPUT_PRICE_RATIO = 4
# Effort -> the gain in skill, the factor on the answer's length, and the relative popularity.
_EFFORTS = {"medium": (0.0, 1.0, 1.0), "high": (0.2, 2.5, 0.3), "low": (-0.25, 0.4, 0.3)}
_REASONING_FAMILY_SHARE = 2 / 3
# Each earlier version loses this much skill on average, and has this multiple of the next one's popularity.
_VERSION_SKILL_STEP, _VERSION_POPULARITY = 0.15, 0.5
# The shares of the variance of a model's strengths that come from its family, from its version and from itself.
_VARIANCE_SHARES = (0.6, 0.3, 0.1)
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class _Variant(NamedTuple):
    family: int
    version: int  # 1 is the latest of the pool, higher ones are older, and 0 is held back.
    effort: str
    price: float  # At the typical lengths.
    skill: float


class Catalog:
    """A pool of `model_count` models in about `2 * sqrt(model_count)` families, then one held-back model.

    A smaller pool has the most popular families and their latest variants. The held-back model is the next version of
    the most popular family. Names are numbered in random order, so they show nothing.
    """

    def __init__(self, seed: int, model_count: int) -> None:
        family_count = min(round(2 * math.sqrt(model_count)), model_count)
        families = [_generate_variants(seed, family) for family in range(family_count)]
        held_back, *_ = map(next, families)
        variants = [next(entry) for entry in itertools.islice(itertools.cycle(families), model_count)]
        order = np.random.default_rng([seed, model_count]).permutation(model_count)
        self.variants = [*(variants[index] for index in order), held_back]
        self.names = tuple(f"model-{number:03d}" for number in range(1, model_count + 2))
        self.skills = np.array([variant.skill for variant in self.variants])
        self.prices = np.array([variant.price for variant in self.variants])
        self.length_factors = np.array([_EFFORTS[variant.effort][1] for variant in self.variants])
        popularity = np.array(
            [
                _VERSION_POPULARITY**variant.version * _EFFORTS[variant.effort][2] / (1 + variant.family)
                for variant in self.variants[:-1]
            ]
        )
        self.popularity: NDArray[np.float64] = popularity / popularity.sum()

    def compute_mean_costs(self) -> NDArray[np.float64]:
        """Return USD for a typical query. Effort changes the answer's length, and no list price."""
        output_tokens = OUTPUT_PRICE_RATIO * TYPICAL_OUTPUT_TOKENS * self.length_factors
        return np.asarray(compute_input_prices(self.prices) * (TYPICAL_INPUT_TOKENS + output_tokens) / 1e6)

    def list_specs(self, has_families: bool = False) -> tuple[ModelSpec, ...]:
        """Return all models with their list prices and, with `has_families`, their family and effort."""
        return tuple(
            ModelSpec(
                name, input_price=price, output_price=OUTPUT_PRICE_RATIO * price,
                family=f"family-{variant.family}" if has_families else None,
                effort=variant.effort if has_families else None,
            )
            for name, variant, price in zip(
                self.names, self.variants, compute_input_prices(self.prices).tolist(), strict=True
            )
        )  # fmt: skip

    def sample_affinities(self, rng: np.random.Generator, std: float, shape: tuple[int, ...]) -> NDArray[np.float64]:
        """Return normal values [*shape, model_count + 1]. A variant has the same ones in a pool of any size."""
        key = int(rng.integers(2**63))
        if not std:
            return np.zeros((*shape, len(self.variants)))

        def sample_variant(variant: _Variant) -> NDArray[np.float64]:
            path = variant.family + 1, variant.version + 1, list(_EFFORTS).index(variant.effort) + 1
            generators = (np.random.default_rng([key, *path[:depth]]) for depth in (1, 2, 3))
            return np.tensordot(np.sqrt(_VARIANCE_SHARES), [entry.normal(0, std, shape) for entry in generators], 1)

        return np.stack(list(map(sample_variant, self.variants)), axis=-1)


def compute_input_prices(prices: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return USD per million input tokens, for `prices` in USD per typical query."""
    return 1e6 * prices / (TYPICAL_INPUT_TOKENS + OUTPUT_PRICE_RATIO * TYPICAL_OUTPUT_TOKENS)


def _generate_variants(seed: int, family: int) -> Iterator[_Variant]:
    """Yield the next version, and then endlessly the released variants, from the latest."""
    rng = np.random.default_rng([seed, family, 1])
    # These positions are spread evenly however few families there are.
    position = (np.random.default_rng(seed).random() + family * _GOLDEN_RATIO) % 1
    price, skill = MIN_PRICE * (MAX_PRICE / MIN_PRICE) ** position, -0.1 + 2 * position + rng.normal(0, 0.2)
    efforts = list(_EFFORTS)[: 3 if rng.random() < _REASONING_FAMILY_SHARE else 1]
    yield _Variant(family, 0, "medium", price, skill + rng.normal(_VERSION_SKILL_STEP, 0.1))
    for version in itertools.count(1):
        for effort in efforts:
            yield _Variant(family, version, effort, price, skill + _EFFORTS[effort][0] * rng.lognormal(0, 0.4))
        skill -= rng.normal(_VERSION_SKILL_STEP, 0.1)
        price *= rng.lognormal(0.1, 0.3) if rng.random() < 0.5 else 1

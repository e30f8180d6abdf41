"""The worlds that are benchmarked. Settings are chosen on the tuning seeds, and figures come from the reported ones."""

from collections.abc import Iterable
from typing import NamedTuple

from fedrouter.simulation.world import World, create_world

# Size -> (firm count, scale of the logs).
SIZES = {"100-firms": (100, 0.05), "36-firms": (36, 1.0), "twentieth": (400, 0.05), "full": (400, 1.0)}
TUNING_SEEDS = (1,)
REPORTED_SEEDS = (301,)


class Case(NamedTuple):
    family: str
    size: str
    seed: int

    @property
    def name(self) -> str:
        return f"{self.family}.{self.size}.{self.seed}"

    def create_world(self) -> World:
        return create_world(self.family, self.seed, *SIZES[self.size])


def parse_seeds(text: str, tuning_seeds: Iterable[int], reported_seeds: Iterable[int]) -> list[int]:
    """Parse "tuning", "reported" or comma-separated integers."""
    return list({"tuning": tuning_seeds, "reported": reported_seeds}.get(text) or map(int, text.split(",")))

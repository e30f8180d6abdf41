"""One benchmarked world with its cached inputs, and the table that all its firms build together."""

import time
from collections.abc import Iterable
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import cached_property  # noqa: TID251
from pathlib import Path

from benchmarks.policy import cache
from benchmarks.policy.cases import Case
from fedrouter.formats.summary import Summary
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS, PolicySettings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.scoring import Score, score_table
from fedrouter.simulation.world import World


@dataclass(frozen=True)
class Build:
    table: RoutingTable
    flagged_firms: dict[str, str]
    seconds: float


@dataclass
class Context:
    case: Case
    cache_directory: Path
    executor: Executor
    settings: PolicySettings = DEFAULT_SETTINGS

    @cached_property
    def world(self) -> World:
        return self.case.create_world()

    @cached_property
    def summaries(self) -> list[Summary]:
        return cache.load_summaries(self.cache_directory / self.case.name, self.world, self.executor)

    @cached_property
    def first_round(self) -> Build:
        return self.build_table(self.summaries)

    @cached_property
    def first_score(self) -> Score:
        return self.score_table(self.first_round.table)

    def load_baseline(self, name: str) -> tuple[Score, dict]:
        return cache.load_baseline(self.cache_directory / self.case.name, name, self.world, self.executor)

    def build_table(self, summaries: Iterable[Summary], previous: RoutingTable | None = None, models=None) -> Build:
        """Build as a coordinator does, where each firm registered the size of its log."""
        start_time = time.perf_counter()
        result = build_table_data(
            summaries,
            models or self.world.model_specs,
            previous.data if previous else None,
            version=previous.version + 1 if previous else 1,
            sample_weights=dict(zip(self.world.firm_ids, self.world.row_counts, strict=True)),
            settings=self.settings,
        )
        return Build(RoutingTable(result.data), result.flagged_firms, time.perf_counter() - start_time)

    def score_table(self, table: RoutingTable, firm_indices: Iterable[int] | None = None, **options) -> Score:
        return score_table(table, self.world, firm_indices, executor=self.executor, **options)

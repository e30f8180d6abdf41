"""The uploads of `benchmarks.federation` in its three rounds, from shorter first logs, cached per firm.

A build's time depends on the counts of centroids and cells. A first log of 20,000 rows fills all 256 centroids, and
each firm adds as many rows as at full size.
"""

import logging
import shutil
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import fedrouter
from benchmarks.federation.plan import ROUND_NAMES
from fedrouter.formats.summary import Summary
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool

MIN_ROW_COUNT, FULL_MAX_ROW_COUNT = 20_000, 2_000_000


@dataclass(frozen=True)
class LegalUploads:
    cache_directory: Path
    seed: int = 1
    firm_count: int = 400
    max_row_count: int = 50_000

    @property
    def world(self):
        return LegalWorld(self.seed, self.firm_count, MIN_ROW_COUNT, self.max_row_count, discount_share=0.5)

    @property
    def directory(self):
        return self.cache_directory / f"uploads.{self.seed}.{self.firm_count}.{self.max_row_count}"

    def get_summary_path(self, round_index, firm_index):
        return self.directory / f"{round_index}-{firm_index}.summary"

    def get_table_path(self, round_index):
        return self.directory / f"{round_index}.table"

    def load_summaries(self, round_index, is_sparse=True):
        paths = (self.get_summary_path(round_index, index) for index in range(self.firm_count))
        return [Summary.from_bytes(path.read_bytes(), is_sparse=is_sparse) for path in paths]

    def load_previous_table(self, round_index):
        return RoutingTable.from_bytes(self.get_table_path(round_index - 1).read_bytes()) if round_index else None

    def fill_cache(self):
        if self.get_table_path(len(ROUND_NAMES) - 1).exists():
            return
        shutil.rmtree(self.directory, ignore_errors=True)
        with create_worker_pool() as executor:
            for round_index in range(len(ROUND_NAMES)):
                list(executor.map(partial(self._summarize_firm, round_index), range(self.firm_count)))
                previous = self.load_previous_table(round_index)
                summaries, models = self.load_summaries(round_index), self.world.model_specs
                result = build_table_data(summaries, models, previous and previous.data, version=round_index + 1)
                self.get_table_path(round_index).write_bytes(RoutingTable(result.data).to_bytes())
        shutil.rmtree(self.directory / "firms")

    def _summarize_firm(self, round_index, firm_index):
        logging.getLogger("fedrouter").setLevel(logging.ERROR)
        firm, directory = self.world.get_firm(firm_index), self.directory / "firms" / str(firm_index)
        if round_index < 2:
            full_row_count = replace(self.world, max_row_count=FULL_MAX_ROW_COUNT).get_firm(firm_index).row_count
            world = replace(self.world, round_growth=0.01 * full_row_count / firm.row_count)
            world.get_firm(firm_index).write_log(directory / "log", round_index)
        summary = fedrouter.summarize_log(
            directory / "log",
            firm_id=firm.firm_id,
            models=self.world.model_specs,
            state_directory=directory / "state",
            table=self.load_previous_table(round_index),
            embedder="default",
        )
        self.get_summary_path(round_index, firm_index).write_bytes(summary.to_bytes())

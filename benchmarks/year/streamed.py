"""Simulate a year without log files, for sizes whose logs fit on no disk. Print one JSON line per round.

A firm summarizes a period's rows as soon as they are graded, merges them into its blend's sample, and discards them.
Only the ledgers are stored, at 160 bytes per row. A client reads its whole log again when the pool or a price changes,
so those events need `python -m benchmarks.year`, as do the refitted baselines.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute

import fedrouter
from benchmarks.year.loop import Run, load_table, route_period, score_period, stack_results
from benchmarks.year.report import CHANGE_PERIOD, summarize_round
from fedrouter.client.log_source import LogBatch
from fedrouter.client.segments import SegmentListing
from fedrouter.policy.table.blend import Blend, load_blend
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

_PART_ROW_COUNT = 200_000
_SUPPORTED_EVENTS = [
    name
    for name, event in EVENTS.items()
    if event.new_model_skill_change is None and event.price_factor == 1 and not event.retained_period_count
]


@dataclass
class StreamedLog:
    """A `SegmentedLogSource` with one segment per period, of which only the last can be read."""

    batches: Iterable[LogBatch]
    period: int = 0
    row_count: int | None = None

    def list_segments(self, models, _embedding_space) -> SegmentListing:
        return SegmentListing([bytes([period]) for period in range(self.period + 1)], models)

    def read_segments(self, _models, _embedding_space, segment_indices) -> Iterator[tuple[int, LogBatch]]:
        if any(period in segment_indices for period in range(self.period)):
            raise RuntimeError(f"the client reads a discarded period, expected only period={self.period}")
        return ((self.period, batch) for batch in self.batches)

    def read_batches(self, *_) -> Iterator[LogBatch]:
        return iter(self.batches)

    def estimate_row_count(self) -> int | None:
        return self.row_count


def convert_columns(columns: dict) -> LogBatch:
    models = pyarrow.compute.index_in(columns.pop("model"), pa.array(MODEL_NAMES)).to_numpy().copy()
    embeddings = np.array(columns.pop("embedding").flatten()).reshape(len(models), -1)
    times_ms, versions = np.array(columns.pop("timestamp").cast(pa.int64())), columns.pop("table_version", None)
    return LogBatch(embeddings, models, timestamps_ms=times_ms, table_versions=versions, **columns)


def convert_blend(blend: Blend) -> LogBatch:
    details, columns = (
        blend.details,
        (blend.queries.astype(np.float32), blend.model_indices, blend.quality, blend.costs),
    )
    return LogBatch(
        *columns, None, details.times_ms, input_tokens=details.input_tokens, table_versions=details.table_versions
    )


def generate_first_log(run: Run, firm_index: int) -> Iterator[LogBatch]:
    part_count = run.year.world.row_counts[firm_index] // _PART_ROW_COUNT + 1
    return (convert_columns(run.year.create_first_log(firm_index, index, part_count)) for index in range(part_count))


def summarize_period(run: Run, period: int, batches: Iterable[LogBatch], table, firm_index: int) -> fedrouter.Summary:
    row_count = run.year.world.row_counts[firm_index] + period * run.year.count_graded_requests(firm_index)
    return fedrouter.summarize_log(
        StreamedLog(batches, period, row_count),
        firm_id=run.year.world.firm_ids[firm_index],
        models=run.year.get_pool(period),
        state_directory=run.directory / f"state-{firm_index}",
        table=table,
    )


def summarize_first_log(run: Run, firm_index: int) -> fedrouter.Summary:
    return summarize_period(run, 0, generate_first_log(run, firm_index), None, firm_index)


def run_period(run: Run, period: int, firm_index: int) -> tuple[dict, fedrouter.Summary | None]:
    """Return the period's scores, and the firm's summary for the next round if there is one."""
    shared_table, blend_path = load_table(run.get_table_path(period)), run.directory / f"{firm_index}.blend"
    if period == 1:
        fedrouter.create_blend(StreamedLog(generate_first_log(run, firm_index)), shared_table).save(blend_path)
    blend = load_blend(blend_path)
    table = shared_table.apply_blend(blend)
    scores = score_period(run, table, period, firm_index)
    if period == run.round_count:
        return scores, None
    if not run.year.count_graded_requests(firm_index):
        return scores, summarize_period(run, 0, [], shared_table, firm_index)
    batch = convert_columns(route_period(run, table, period, firm_index))
    fedrouter.create_blend(StreamedLog([convert_blend(blend), batch]), shared_table).save(blend_path)
    return scores, summarize_period(run, period, [batch], shared_table, firm_index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--event", choices=_SUPPORTED_EVENTS, default="unchanged")
    parser.add_argument("--family", choices=FAMILIES, default="default")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    world = create_world(options.family, options.seed, options.firms, options.scale)
    with create_worker_pool(options.workers) as executor, tempfile.TemporaryDirectory() as directory:
        run = Run(create_year(world, EVENTS[options.event], CHANGE_PERIOD), Path(directory), options.rounds)
        summaries, table = run.map_firms(summarize_first_log, executor), None
        for number in range(1, run.round_count + 1):
            start_time = time.perf_counter()
            table = fedrouter.build_table(summaries, models=run.year.get_pool(number), previous=table)
            results = {"table": table, "build_seconds": time.perf_counter() - start_time}
            table.save(run.get_table_path(number))
            firms, summaries = zip(*run.map_firms(run_period, executor, number), strict=True)
            print(json.dumps({"round": number} | summarize_round(run.year, results | stack_results(firms))), flush=True)


if __name__ == "__main__":
    main()

"""The builder alone on the uploads of `benchmarks.federation`: its time, its memory and the timeline of its phases.

python -m benchmarks.rounds.build --cache-directory DIR [--rounds 0 1 2] [--copies 10] [--timeline]

Set GLIBC_TUNABLES to HEAP_RETAINING_TUNABLES, as the coordinator does. Filling the cache takes 20 CPU minutes.
"""

import argparse
import resource
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.federation.plan import ROUND_NAMES
from benchmarks.rounds.legal_uploads import LegalUploads
from fedrouter.policy import builder
from fedrouter.policy.builder.plausibility import find_hold_reason

PHASE_NAMES = (
    "stack_cells", "remove_private_directions", "fit_regions", "IncrementalUpdate", "coarsen_evidence",
    "create_design", "_prepare_costs", "fit_regressions", "assemble_arrays", "encode_centroids", "add_atom_arrays",
)  # fmt: skip


def copy_firms(summaries, copy_count):
    """Return each firm `copy_count` times. A copy's centroids move by a third of their sampling error."""
    rng, copies = np.random.default_rng(0), list(summaries)
    for index in range(1, copy_count):
        for summary in summaries:
            noise = rng.standard_normal(summary.centroids.shape, np.float32) / np.sqrt(9 * summary.centroids.shape[1])
            centroids = (summary.centroids + noise / np.sqrt(summary.sizes[:, None])).astype(np.float32)
            copies.append(replace(summary, firm_id=f"{summary.firm_id}-{index}", centroids=centroids))
    return copies


def measure_build(summaries, models, previous):
    """Return the wall and CPU seconds of the build with its plausibility check, and each phase's start and end."""
    spans, start_time, start_cpu_time = [], time.perf_counter(), time.process_time()

    def record_spans(name, function):
        def call_function(*arguments):
            start, result = time.perf_counter() - start_time, function(*arguments)
            spans.append((start, time.perf_counter() - start_time, name))
            return result

        return call_function

    with ExitStack() as stack:
        for name in PHASE_NAMES:
            stack.enter_context(patch.object(builder, name, record_spans(name, getattr(builder, name))))
        data = builder.build_table_data(summaries, models, previous, version=0).data
    if previous:
        record_spans("find_hold_reason", find_hold_reason)(previous, data, summaries)
    return time.perf_counter() - start_time, time.process_time() - start_cpu_time, sorted(spans)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, nargs="+", default=range(len(ROUND_NAMES)))
    parser.add_argument("--copies", type=int, default=1, help="of each of the 400 firms")
    parser.add_argument("--timeline", action="store_true")
    arguments = parser.parse_args()
    uploads = LegalUploads(arguments.cache_directory, arguments.seed)
    uploads.fill_cache()
    builder.load_kernels()
    for round_index in arguments.rounds:
        summaries = copy_firms(uploads.load_summaries(round_index), arguments.copies)
        previous = uploads.load_previous_table(round_index)
        seconds, cpu_seconds, spans = measure_build(summaries, uploads.world.model_specs, previous and previous.data)
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(f"{ROUND_NAMES[round_index]}: {seconds:.2f} s, {cpu_seconds:.1f} CPU s, peak so far {peak_mib} MiB")
        for start, end, name in spans if arguments.timeline else ():
            print(f"  {start:5.2f} to {end:5.2f} {end - start:5.2f} {name}")


if __name__ == "__main__":
    main()

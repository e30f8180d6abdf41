"""Times the first summary and the first blend of a firm's legal texts, and the next round with 1% new rows.

    taskset -c 0 python -m benchmarks.client.first_round DIR [--rows 1000000]

DIR keeps the generated log for the next run. A run on a small log first loads the imports and the kernels. Equal
digests show that two versions release the same summary and the same blend.
"""

import argparse
import shutil
import tempfile
import time
from functools import partial
from pathlib import Path

import fedrouter
from benchmarks.federation.firm import measure_limit
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.firm_log import open_filtered_log
from fedrouter.formats.signatures import compute_digest
from fedrouter.simulation.legal import LegalWorld

WARM_UP_ROW_COUNT = 20_000


def open_firm_log(log, state_directory):
    """Return the log as `client run` reads it."""
    store = LedgerStore(state_directory)
    source = open_filtered_log(log, None, store, store.recover_header())
    source.fills_sample = True
    source.enable_stored_totals()
    return source


def time_call(name, row_count, function):
    start_time, cpu_start_time = time.perf_counter(), time.process_time()
    result = function()
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - cpu_start_time
    digest = compute_digest(result.to_bytes())[-8:]
    print(f"{row_count} rows, {name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s, digest={digest}", flush=True)
    return result


def run_rounds(directory, row_count, round_count, table=None):
    world = LegalWorld(0, 400, row_count, row_count, round_growth=0.01)
    paths = [directory / f"legal{row_count}/round-{index:03d}.parquet" for index in range(round_count)]
    with tempfile.TemporaryDirectory(dir=directory) as name:
        (log := Path(name, "log")).mkdir()
        options = {"firm_id": "firm", "models": world.model_specs, "state_directory": (state := Path(name, "state"))}
        for index, path in enumerate(paths):
            if not path.exists():
                world.get_firm(0).write_log(path.parent, index)
            shutil.copy(path, log)
            summarize = partial(fedrouter.summarize_log, open_firm_log(log, state), table=table if index else None)
            summary = time_call(f"summary {index}", row_count, partial(summarize, embedder="default", **options))
            table = table or fedrouter.build_table([summary], world.model_specs)
            sample_log = partial(create_blend, open_firm_log(log, state), table, embedder="default")
            time_call(f"blend {index}", row_count, sample_log)
    print(f"{row_count} rows, limit of the first round: {measure_limit(paths[0])[0]:.2f} CPU s")
    return table


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=2)
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    run_rounds(options.directory, options.rows, options.rounds, run_rounds(options.directory, WARM_UP_ROW_COUNT, 2))


if __name__ == "__main__":
    main()

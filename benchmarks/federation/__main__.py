"""Three rounds of a federation under routing load: first logs, 1% new rows, and unchanged logs.

Run `plan` once, and copy its directory to all machines. Run `generate` for each firm, and `compile` for the
coordinator. Start `coordinator`, and once its output directory has the file `ready`, start each `firm`. When all have
ended, give their output directories to `report`. On one machine, pin each firm to a core with `taskset`.

With two `--hosts` and a `--database-url`, also start `lost-coordinator`. It and a fifth of the firms then freeze during
the second round's uploads, and keep their connections open.
"""

import argparse
from pathlib import Path

from benchmarks.federation.coordinator import run_coordinator, run_lost_coordinator
from benchmarks.federation.firm import compile_kernels, generate_logs, run_firm
from benchmarks.federation.plan import Plan, load_plan, write_plan
from benchmarks.federation.report import print_report

STEPS = ("plan", "compile", "generate", "coordinator", "lost-coordinator", "firm", "report")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=STEPS)
    for name in ("plan", "state", "output"):
        parser.add_argument(f"--{name}-directory", type=Path, default=Path("build/federation", name))
    parser.add_argument("--hosts", nargs="+", default=["127.0.0.1"], help="the coordinators'")
    parser.add_argument("--database-url", help="the coordinators' PostgreSQL, instead of SQLite")
    parser.add_argument("--port", type=int, default=8600, help="the first coordinator's; a node adds 1 + its index")
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--scale", type=float, default=1, help="factor on the log sizes of 20,000 to 2 million rows")
    parser.add_argument("--seed", type=int, default=301)
    parser.add_argument("--rate", type=float, default=30_000, help="decisions per second of all firms")
    parser.add_argument("--firm-index", type=int, default=0)
    parser.add_argument("--pause-seconds", type=float, default=120, help="between rounds; must outlast the blends")
    parser.add_argument("--workers", type=int, default=1, help="the coordinator's")
    arguments = parser.parse_args()
    state, output, index = arguments.state_directory.absolute(), arguments.output_directory, arguments.firm_index
    output.mkdir(parents=True, exist_ok=True)
    match arguments.step:
        case "plan":
            names = "hosts", "database_url", "port", "firms", "scale", "seed", "rate"
            write_plan(Plan(arguments.plan_directory, *(vars(arguments)[name] for name in names)))
        case "compile":
            compile_kernels(state / "warm-up")
        case "generate":
            generate_logs(load_plan(arguments.plan_directory), index, state / f"firm-{index}")
        case "coordinator":
            plan = load_plan(arguments.plan_directory)
            run_coordinator(plan, state, output, arguments.pause_seconds, arguments.workers)
        case "lost-coordinator":
            run_lost_coordinator(load_plan(arguments.plan_directory), state, output, arguments.workers)
        case "firm":
            plan = load_plan(arguments.plan_directory)
            run_firm(plan, index, state / f"firm-{index}", output, plan.port + 1 + index)
        case "report":
            print_report(output)


if __name__ == "__main__":
    main()

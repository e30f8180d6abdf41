"""Runs the fault campaigns, the upgrades and the installations side by side, and prints one line for each.

It needs root, for the campaigns' file systems. journal/independent-check.md says which promise each part checks.
"""

import argparse
import contextlib
import fnmatch
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedrouter.cluster.launcher import stop_cluster

ROOT = Path(__file__).parents[2]
_FEDERATION, _FIRM = "tests.faults.campaign --requests-per-second=200", "tests.faults.firm.campaign --gap-seconds=2"
# The longest come first. Faults of nodes and clients are drawn from the seed, also beside `--only`.
CAMPAIGNS = {
    "sqlite-closed-loop": f"{_FEDERATION} --extended --tls --faults=6",
    "sqlite-file-systems": f"{_FEDERATION} --extended --file-systems --faults=8",
    "firm-replicated": f"{_FIRM} --replicated --only gateway:old_disk+outage store:empty_disk coordinator:rotate_key "
    "gateway:partitioned_disk_loss gateway:clock_step store:pause router:rotate_token gateway:lost_replies",
    "firm-file-systems": f"{_FIRM} --file-systems --only gateway:power_loss+outage gateway:full_disk store:power_loss "
    "gateway:clock_step store:power_loss_all gateway:rotate_token coordinator:rotate_key router:full_disk "
    "gateway:full_disk_kill store:full_disk router:clock_step",
    "replicated-file-systems": f"{_FEDERATION} --replicated --text --file-systems --only machine:power_loss_all "
    "coordinator:rotate_key machine:full_disk coordinator:clock_step machine:power_loss",
    "replicated": f"{_FEDERATION} --replicated --faults=6",
    "firm-random": f"{_FIRM} --faults=10",
    "firm-restore": f"{_FIRM} --only store:restore store:new_database gateway:reboot",
    "sqlite": f"{_FEDERATION} --faults=15",
}


def list_parts(seed, previous_checkouts, output_directory):
    """Return each part's module and arguments by name. A running federation is upgraded from the last checkout."""
    parts = {"install-clone": ["benchmarks.upgrade.installation", "clone"]}
    for index, (name, arguments) in enumerate(CAMPAIGNS.items()):
        parts[name] = [*arguments.split(), f"--seed={seed + index}", f"--directory={output_directory / name}"]
    for method in ("wheel", "git"):
        parts[f"install-{method}"] = ["benchmarks.upgrade.installation", method]
    for checkout in previous_checkouts[-1:]:
        for store in ("sqlite", "postgresql"):
            parts[f"upgrade-{store}-{checkout.name}"] = ["benchmarks.upgrade", checkout, f"--store={store}"]
        parts[f"upgrade-text-{checkout.name}"] = ["benchmarks.upgrade.text_firm", checkout]
    for checkout in previous_checkouts:
        parts[f"state-replicated-{checkout.name}"] = ["benchmarks.upgrade.stored_state", checkout, "--replicated"]
        parts[f"state-sqlite-{checkout.name}"] = ["benchmarks.upgrade.stored_state", checkout]
    return parts


def describe_output(output):
    """Return a campaign's activity and violated checks, or the last line of any other output."""
    with contextlib.suppress(ValueError):
        report = json.JSONDecoder().raw_decode(output, output.rindex('{\n "activity"'))[0]
        counts = {name: report["activity"].get(name) for name in ("faults", "decisions", "completed_calls")}
        counts |= {name: violation["count"] for name, violation in report["violations"].items()}
        return " ".join(f"{name}={count}" for name, count in counts.items() if count)
    return output.strip().rpartition("\n")[2][:200]


def run_part(name, arguments, output_directory, deadline):
    """Return whether the part passed. Only a failed one keeps its directory."""
    log_path, start_time = output_directory / f"{name}.log", time.monotonic()
    if start_time > deadline:
        print(f"NOT RUN {name}", flush=True)
        return False
    command = ["unshare", "--mount", sys.executable, "-m", *arguments]
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, cwd=ROOT, stdout=log, stderr=log, start_new_session=True) as process,
    ):
        try:
            result = "FAILED" if process.wait(deadline - start_time) else "passed"
        except subprocess.TimeoutExpired:
            result = "TIMEOUT"
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if (output_directory / name / "cluster/cluster.json").exists():
        stop_cluster(output_directory / name / "cluster")
    if result == "passed":
        shutil.rmtree(output_directory / name, ignore_errors=True)
    print(
        f"{result} {name} ({time.monotonic() - start_time:.0f} s): {describe_output(log_path.read_text())}", flush=True
    )
    return result == "passed"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_checkouts", type=Path, nargs="*", help="oldest first, each after `make install`")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory for the logs")
    parser.add_argument("--seed", type=int, required=True, help="of the first campaign; each later one adds 1")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 2, 1))
    parser.add_argument("--parts", nargs="+", default=["*"], metavar="PATTERN", help="such as 'firm-*'")
    parser.add_argument("--timeout-seconds", type=float, default=7200, help="for all parts together")
    arguments = parser.parse_args()
    # The previous checkouts use the etcd that scripts/install-servers.sh has put in this one.
    os.environ.setdefault("FEDROUTER_SERVER_PATH", str(ROOT / ".servers/bin"))
    (directory := arguments.output_directory.resolve()).mkdir()
    parts = list_parts(arguments.seed, [path.resolve() for path in arguments.previous_checkouts], directory)
    names = [name for name in parts if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.parts)]
    deadline = time.monotonic() + arguments.timeout_seconds
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda name: run_part(name, parts[name], directory, deadline), names))
    print(f"{sum(results)} passed, {len(results) - sum(results)} failed")
    sys.exit(not (results and all(results)))


if __name__ == "__main__":
    main()

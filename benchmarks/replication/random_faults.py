"""Overlapping random faults on a local replicated store, which must recover unattended and lose nothing."""

import argparse
import json
import random
import signal
import tempfile
import time
from pathlib import Path

from fedrouter.cluster.processes import send_signal
from tests.support.replicated_store import ALL_NAMES, MACHINE_INDICES, get_machine_names, run_replicated_store

ACTIONS = ("kill", "restart", "pause", "pause_supervisor", "start_all", "resume_all")


def run_episode(store, rng):
    """Inject several faults without waiting for recovery. One machine may also lose its disks, once."""
    damaged_names = get_machine_names(rng.choice(MACHINE_INDICES))
    store.save_disks(*damaged_names)
    steps, paused_processes = [], []
    actions = [*rng.choices(ACTIONS, k=5), rng.choice(("old_disk", "old_disk", "empty_disk"))]
    rng.shuffle(actions)
    for action in actions:
        time.sleep(rng.choice((0.2, 1, 3, 6, 13)))
        index = rng.choice(MACHINE_INDICES)
        names = rng.choice([get_machine_names(index)] * 3 + [[f"postgres-{index}"], [f"etcd-{index}"], ALL_NAMES])
        if action.endswith("disk"):
            names = damaged_names
            store.kill_processes(*names)
            store.restore_disks(*names)
            if action == "empty_disk":
                store.erase_disks(*names)
            store.start_processes(*names)
        elif action.startswith("pause"):
            processes = store.find_processes(*names, include_servers=action == "pause")
            send_signal(processes, signal.SIGSTOP)
            paused_processes += processes
        elif action == "resume_all":
            send_signal(paused_processes, signal.SIGCONT)
        else:
            if action != "start_all":
                store.kill_processes(*names)
            if action != "kill":
                store.start_processes(*(names if action == "restart" else ALL_NAMES))
        steps.append(action if action.endswith("_all") else f"{action} {','.join(names)}")
    time.sleep(rng.choice((1, 6, 13)))
    send_signal(paused_processes, signal.SIGCONT)
    store.start_processes(*ALL_NAMES)
    return steps


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--episodes", type=int, default=5)
    arguments = parser.parse_args()
    rng = random.Random(arguments.seed)
    directory = Path(tempfile.mkdtemp(prefix="fedrouter-faults-"))
    print(json.dumps({"log_directory": str(directory / "logs")}), flush=True)
    with run_replicated_store(directory) as store:
        for _ in range(arguments.episodes):
            with store.write_continuously(interval_seconds=0.02):
                print(json.dumps({"steps": run_episode(store, rng)}), flush=True)
                repair_time = time.monotonic()
                store.wait_until_healthy()
            result = {
                "recovery_seconds": round(time.monotonic() - repair_time, 1),
                "acknowledged_count": len(store.acknowledged_ids),
                "lost_count": len(store.find_lost_ids()),
            }
            print(json.dumps(result), flush=True)
            if result["lost_count"]:
                raise SystemExit(1)


if __name__ == "__main__":
    main()

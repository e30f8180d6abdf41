"""Combines the machines' records into Markdown tables."""

import json
from types import SimpleNamespace

import numpy as np

from benchmarks.federation.plan import ROUND_NAMES

TIME, STATE, CPU_SECONDS, MEMORY_MIB, FLUSH_MS = range(5)


def load_record(path):
    with np.load(path) as file:
        arrays = dict(file)
    return SimpleNamespace(**json.loads(arrays.pop("record").tobytes()), **arrays)


def print_table(columns, rows):
    for cells in (columns, ["---"] * len(columns), *rows):
        print("| " + " | ".join(map(str, cells)) + " |")
    print()


def divide_time(samples, start_time, end_time):
    """Return the seconds of an interval spent computing, waiting for the core, on disk, on the network, and asleep."""
    durations = np.diff(np.clip(samples[:, TIME], start_time, end_time))
    runnable, *others = np.bincount(samples[1:, STATE].astype(int), durations, 4)
    computing = np.diff(np.interp([start_time, end_time], samples[:, TIME], samples[:, CPU_SECONDS])).item()
    return np.array([computing, max(runnable - computing, 0), *others])


def describe_phase(name, firms, start_time, end_times, limit, role="client"):
    """The shares are of the time of `role` until 90% have finished. A finished process waits for the others."""
    half, most, last = np.quantile(end_times - start_time, [0.5, 0.9, 1])
    cutoffs = np.clip(end_times, start_time, start_time + most)
    seconds = sum(divide_time(vars(f)[role], start_time, end) for f, end in zip(firms, cutoffs, strict=True))
    shares = np.append(seconds, (start_time + most - cutoffs).sum())
    slowest = firms[end_times.argmax()]
    cause = "/".join(f"{value:.1f}" for value in divide_time(vars(slowest)[role], start_time, end_times.max()))
    speed = slowest.flop_rate / np.median([firm.flop_rate for firm in firms])
    cells = [*(f"{value:.1f}" for value in (limit, half, most, last)), *(f"{s:.0%}" for s in shares / shares.sum())]
    return [name, *cells, f"{slowest.row_count:,} rows, speed {speed:.2f}: {cause}"]


def list_phases(coordinator, firms):
    for index, (name, report) in enumerate(zip(ROUND_NAMES, coordinator.rounds, strict=True)):
        opened, sealed, published = (report[f"{event}_ms"] / 1000 for event in ("opened", "sealed", "finished"))
        times = {key: np.array([vars(f)[key][index]["time"] for f in firms]) for key in ("tables", "blends", "served")}
        uploads = [(f, event["time"]) for f in firms for event in f.uploads if event["round_id"] == report["round_id"]]
        senders, upload_times = zip(*uploads, strict=True)
        label = f"{name}: upload" + (f" ({len(senders)} firms)" if len(senders) != len(firms) else "")
        yield describe_phase(label, senders, opened, np.array(upload_times), max(f.limits[index] for f in firms))
        cpu_seconds = divide_time(coordinator.samples, sealed, published)[0]
        yield [f"{name}: build", "", "", "", f"{published - sealed:.1f}", f"{cpu_seconds:.1f} CPU s", *[""] * 6]
        # A later table travels as a patch.
        limit = 0 if index else len(firms) * report["size"] * 8 / 1e9
        yield describe_phase(f"{name}: table served", firms, published, times["tables"], limit, "node")
        yield describe_phase(f"{name}: blend written", firms, published, times["blends"], 0)
        yield describe_phase(f"{name}: blend served", firms, published, times["served"], 0, "node")
        yield [f"**{name}: in all**", "", "", "", f"**{times['served'].max() - opened:.1f}**", *[""] * 7]


def list_request_groups(coordinator, firms):
    times = [firm.load_start_time + firm.request_seconds for firm in firms]
    latencies = np.concatenate([firm.request_ms for firm in firms]).astype(float)
    is_busy = np.concatenate(
        [
            np.diff(np.interp([seconds, seconds + 1], *firm.client[:, [TIME, CPU_SECONDS]].T), axis=0)[0] > 0.1
            for firm, seconds in zip(firms, times, strict=True)
        ]
    )
    seconds, is_in_round = np.concatenate(times), np.zeros(len(latencies), bool)
    for index, report in enumerate(coordinator.rounds):
        end_time = max(firm.served[index]["time"] for firm in firms) + 1
        is_in_round |= (seconds + 1 > report["opened_ms"] / 1000) & (seconds < end_time)
    groups = {"All": latencies, "During rounds": latencies[is_in_round], "Client idle": latencies[~is_busy]}
    groups["Client busy"] = latencies[is_busy]
    groups["The generator's own delay"] = np.concatenate([firm.send_delay_ms for firm in firms]).astype(float)
    groups["A bare flush (the limit)"] = np.concatenate([firm.node[:, FLUSH_MS] for firm in firms])
    for name, values in groups.items():
        yield [name, f"{len(values):,}", *(f"{value:.1f}" for value in np.quantile(values, [0.5, 0.99, 0.999, 1]))]


def list_served_events(firm):
    """Return the first decision with each round's table and its blend."""
    times = {(version, digest): time for version, digest, time in firm.first_decisions}
    pairs = zip(firm.tables, firm.blends, strict=True)
    return [{"time": times[table["table_version"], blend["blend_digest"]]} for table, blend in pairs]


def print_report(directory):
    coordinator = load_record(next(directory.rglob("coordinator.npz")))
    firms = list(map(load_record, sorted(directory.rglob("firm-*.npz"))))
    for firm in firms:
        firm.served = list_served_events(firm)
    print(f"{len(firms)} firms, {sum(firm.row_count for firm in firms):,} rows.\n")
    columns = ["Phase", "Limit, s", "Half", "90%", "Last", "Computing", "Waiting for the core", "Disk", "Network"]
    columns += ["Asleep", "Finished", "The last machine, and its seconds in those states"]
    print_table(columns, list_phases(coordinator, firms))
    print_table(["Decisions", "Count", "p50, ms", "p99", "p99.9", "Longest"], list_request_groups(coordinator, firms))
    shared, own, error_bars = np.array([firm.regrets for firm in firms]).T
    failed_count = sum((firm.request_versions == 0).sum() for firm in firms)
    print(
        f"Failed requests: {failed_count}. Failed audit replays: {sum(f.replay['status'] != 0 for f in firms)}. "
        f"Regret x 1,000 is {1000 * shared.mean():.1f}, against {1000 * own.mean():.1f} for the own routers. "
        f"{(shared > own).sum()} firms are behind, {(shared > own + error_bars).sum()} significantly. "
        f"Peak memory: client {max(firm.client[:, MEMORY_MIB].max() for firm in firms):.0f} MiB, "
        f"coordinator {coordinator.samples[:, MEMORY_MIB].max():.0f} MiB."
    )

"""The size of a coordinator's SQLite store, and the time of a round's transactions, over a year of 5-minute rounds.

python -m benchmarks.rounds.history DIRECTORY [--days 365]

The clock is simulated, retention has its defaults, and two firms upload. Tables are small and random, not built.
"""

import argparse
import time
from pathlib import Path

from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import retention
from tests.support.coordinator import MODELS, StoreDriver

_INTERVAL_MS, _ROUNDS_PER_DAY = 300_000, 288


def run_round(driver: StoreDriver) -> None:
    driver.advance_time(_INTERVAL_MS)
    driver.publish_round()
    while driver.run(retention.delete_expired_uploads):
        pass
    while driver.run(retention.find_history_start):
        driver.run(retention.delete_old_rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--days", type=int, default=365)
    arguments = parser.parse_args()
    initialize_coordinator(arguments.directory, MODELS, ["http://127.0.0.1:1"])
    driver = StoreDriver(arguments.directory)
    driver.add_firms(first=800, second=800)
    for day in range(1, arguments.days + 1):
        start_time = time.process_time()
        for _ in range(_ROUNDS_PER_DAY):
            run_round(driver)
        size = sum(path.stat().st_size for path in arguments.directory.rglob("*") if path.is_file())
        round_ms = (time.process_time() - start_time) * 1000 / _ROUNDS_PER_DAY
        print(f"day={day} size_mb={size / 1e6:.2f} cpu_ms_per_round={round_ms:.1f}", flush=True)


if __name__ == "__main__":
    main()

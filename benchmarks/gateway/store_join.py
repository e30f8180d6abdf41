"""Times a lone gateway's join of a firm store, and one month's report, with their peak memory.

Usage: python -m benchmarks.gateway.store_join [--total-count N] [--month-count N]. It needs PostgreSQL.
"""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, write_marker
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.integrations.usage.reading import ship_logs
from fedrouter.integrations.usage.report import create_report
from tests.support.postgres import run_postgres_server

PAGE_ROW_COUNT = 50_000


def write_totals(directory, total_count, month_count):
    def create_total(index):
        month = f"{2020 + index % month_count // 12}-{1 + index % month_count % 12:02d}"
        labels = (f"{number:025d}" for number in (index // 4000, index // 400, index % 4001))
        return UsageTotal(month, "small", *labels, call_count=1, cost=1.0)

    with FirmStore(None, directory) as store:
        for start in range(0, total_count, PAGE_ROW_COUNT):
            page = list(map(create_total, range(start, min(start + PAGE_ROW_COUNT, total_count))))
            store.run(usage.TOPIC.procedure("exclusive")(usage.add_totals), page)


def join_store(directory, store_url):
    with FirmStore(store_url, directory) as store:
        write_marker(directory / SHARED_MARKER_NAME, store.get_store_id())
        ship_logs(store, directory)


def count_requests(store_url):
    return create_report(None, "2020-01", store_url=store_url).total.request_count


def measure_step(function, *arguments):
    start_time, result = time.monotonic(), function(*arguments)
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{function.__name__}: seconds={time.monotonic() - start_time:.0f} {peak_mib=} {result=}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--total-count", type=int, default=7_200_000)
    parser.add_argument("--month-count", type=int, default=12)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        os.chmod(directory := Path(name), 0o755)
        (directory / "postgres").mkdir()
        with run_postgres_server(directory / "postgres") as server:
            store_url = server.create_database()
            for step in (
                (write_totals, directory, options.total_count, options.month_count),
                (join_store, directory, store_url),
                (count_requests, store_url),
            ):
                (process := multiprocessing.get_context("fork").Process(target=measure_step, args=step)).start()
                process.join()


if __name__ == "__main__":
    main()

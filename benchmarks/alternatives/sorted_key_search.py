"""Inserts each window's keys into the query index in the order of their slots, so that several share a TLB entry.

    python -m benchmarks.alternatives.sorted_key_search

With the sort, it is no faster than the order of the rows. See journal/ledger-speed.md.
"""

import time

import numpy as np

from fedrouter.client.identity import key_table

ROW_COUNT, WINDOW_ROW_COUNT = 1 << 21, 1 << 15


def time_insertion(windows, arrange_entries):
    table, start = key_table.allocate_table(sum(map(len, windows)), None), time.process_time()
    for entries in windows:
        key_table.insert_entries(table, arrange_entries(entries))
    return time.process_time() - start


def main():
    words = np.random.default_rng(0).integers(0, 2**64, (ROW_COUNT, 5), np.uint64)
    entries = key_table.list_entries(words, 0, np.arange(ROW_COUNT, dtype=np.int32), key_table.NO_FILTER)
    windows = np.split(entries, ROW_COUNT // WINDOW_ROW_COUNT)
    time_insertion(windows[:1], np.asarray)
    for _ in range(3):
        row_seconds, slot_seconds = (time_insertion(windows, function) for function in (np.asarray, np.sort))
        print(f"by row: {row_seconds:.2f} CPU s, by slot: {slot_seconds:.2f} CPU s")


if __name__ == "__main__":
    main()

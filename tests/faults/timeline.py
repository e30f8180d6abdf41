"""Real-time order of recorded calls."""

import numpy as np

from tests.faults.history import DiscardedStore, Fault, StoreRestore, TableRead


def group_by(events, *field_names):
    """Return {value of the field, or tuple of values: events}."""
    groups = {}
    for event in events:
        values = tuple(getattr(event, name) for name in field_names)
        groups.setdefault(values if len(values) > 1 else values[0], []).append(event)
    return groups


def split_streams(records):
    """Return {stream: its records in the order of their sequence numbers}."""
    records = records[np.lexsort((records["sequence"], records["stream"]))]
    streams, start_indices = np.unique(records["stream"], return_index=True)
    return dict(zip(streams.tolist(), np.split(records, start_indices[1:]), strict=False))


def get_surviving_events(history, event_type):
    """Return the events whose effect no restore from a backup may have undone."""
    restores = history.get_events(StoreRestore)
    return [
        event
        for event in history.get_events(event_type)
        if all(event.end_time < restore.start_time or event.start_time > restore.end_time for restore in restores)
    ]


def get_adopted_versions(history):
    """Return the versions that a node returned after a restore, and that a discarded store had published.

    On separate machines that store is not read, so there a read of the version before the restore suffices.
    """
    restore_time = max((restore.end_time for restore in history.get_events(StoreRestore)), default=-np.inf)
    reads = history.get_events(TableRead)
    earlier_versions = {read.version for read in reads if read.start_time < restore_time}
    if stores := history.get_events(DiscardedStore):
        earlier_versions = set().union(*({*store.versions} - {*store.adopted_versions} for store in stores))
    return earlier_versions & {read.version for read in reads if read.cause == "adopted"}


def find_decreases(start_times, end_times, values):
    """Return (index, highest earlier value) of each call that returned less than a call that ended before it began.

    Calls that overlap in time may return their values in either order.
    """
    if not len(values):
        return []
    order = np.argsort(end_times)
    running_maxima = np.concatenate([[values.min()], np.maximum.accumulate(values[order])])
    floors = running_maxima[np.searchsorted(end_times[order], start_times, side="left")]
    return [(index, floors[index]) for index in np.flatnonzero(values < floors)]


def overlaps_fault(history, target, calls, kinds, seconds_before=0, seconds_after=0):
    """Return whether each of `calls`, an array of records, overlaps a fault of one of `kinds` on `target`."""
    overlaps = np.zeros(len(calls), bool)
    for fault in history.get_events(Fault):
        if fault.target == target and fault.kind in kinds:
            start_time, end_time = fault.start_time - seconds_before, fault.end_time + seconds_after
            overlaps |= (calls["end_time"] >= start_time) & (calls["start_time"] <= end_time)
    return overlaps

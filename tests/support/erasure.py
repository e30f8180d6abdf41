"""Erases from nodes' data directories in the test's own process."""

from fedrouter.formats.erasure_log import create_erasure_entry, resolve_links
from fedrouter.router.erasure.follower import apply_erasure, list_node_stores, lock_erasures


def erase_label(data_directory, kind, label):
    """Return the number of records that each store had, by its name."""
    stores = list_node_stores(data_directory)
    entry = resolve_links(create_erasure_entry({kind: [label]}), stores)
    counts = {store.name: store.find_records(entry).record_count for store in stores}
    with lock_erasures([data_directory]):
        apply_erasure(entry, {data_directory: stores})
    return counts

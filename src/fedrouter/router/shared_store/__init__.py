"""A node's side of a shared firm store. The files in its data directory are then a cache, and a write-ahead log."""

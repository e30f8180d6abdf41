"""A node's erasure log, and the stores that apply it, also while the node runs. See journal/node-erasure-log.md."""

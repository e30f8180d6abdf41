"""The record log under a node's append-only files. See journal/record-log.md."""

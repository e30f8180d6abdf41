"""Reads what earlier releases stored in a node's data directory."""

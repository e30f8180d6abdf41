"""Benchmarks of log import, evaluation and the local blend."""

"""Benchmarks of rounds: uploads, builds, table distribution and failover."""

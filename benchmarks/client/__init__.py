"""Benchmarks of the client: summarizing speed, memory and cluster quality."""

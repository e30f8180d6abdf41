"""Benchmarks of the routing policy on simulated worlds and on RouterBench."""

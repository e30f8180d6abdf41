"""Benchmarks of the gateway against LiteLLM."""

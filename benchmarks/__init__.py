"""Benchmarks. Run each from the repository root as `python -m benchmarks.<area>.<name>`."""

import os

# Their generated logs grow from round to round, and the added rows would otherwise be held.
os.environ["FEDROUTER_APPEND_ONLY"] = "1"

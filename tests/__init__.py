"""Test logs grow, so the tests and their subprocesses state `append_only`. `test_undeclared_logs.py` does not."""

import os

os.environ["FEDROUTER_APPEND_ONLY"] = "1"

"""The README's known issues name exactly the tests that are expected to fail."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_each_expected_failure_is_listed_and_no_other_test():
    command = [sys.executable, "-m", "pytest", "--collect-only", "-q", "-m", "xfail", "-p", "no:cacheprovider"]
    output = subprocess.check_output(command, cwd=ROOT, text=True)
    marked_names = set(re.findall(r"^tests/\S+::(test_\w+)", output, re.MULTILINE))
    assert set(re.findall(r"`(test_\w+)`", (ROOT / "README.md").read_text())) == marked_names

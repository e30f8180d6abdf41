"""The README's tour and version."""

import subprocess
import sys
import tomllib
from pathlib import Path

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from tests.support.readme import check_tour

ROOT = Path(__file__).parents[2]


def test_tour_routes_an_easy_and_a_hard_question_and_stores_their_grades(tmp_path):
    check_tour(ROOT, Path(sys.executable), tmp_path)


def test_version_is_that_of_the_project():
    expected = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert subprocess.check_output([*FEDROUTER_COMMAND, "--version"], text=True) == f"fedrouter {expected}\n"

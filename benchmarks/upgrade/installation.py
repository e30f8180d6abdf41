"""Installs this checkout's last commit as a user would, and follows the README's tour with that installation.

`clone` runs `make demo` in a fresh clone. `wheel` and `git` use pip, and so the latest release of each dependency.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.readme import check_tour

ROOT = Path(__file__).parents[2]


def run_program(directory, *arguments):
    environment = {name: value for name, value in os.environ.items() if name not in ("PYTHONPATH", "VIRTUAL_ENV")}
    subprocess.run(arguments, cwd=directory, env=environment, check=True)


def install_project(method, directory, checkout):
    """Return the interpreter of the new installation."""
    if method == "clone":
        run_program(checkout, "make", "demo")
        assert (checkout / "demo-output/report.html").stat().st_size
        return checkout / ".venv/bin/python"
    run_program(directory, sys.executable, "-m", "venv", "venv")
    python, requirement = directory / "venv/bin/python", f"git+{checkout.as_uri()}"
    if method == "wheel":
        run_program(directory, python, "-m", "pip", "wheel", "--quiet", "--no-deps", checkout)
        (requirement,) = directory.glob("*.whl")
    run_program(directory, python, "-m", "pip", "install", "--quiet", requirement)
    return python


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=("clone", "wheel", "git"))
    method = parser.parse_args().method
    with tempfile.TemporaryDirectory() as name:
        directory, checkout = Path(name), Path(name, "checkout")
        run_program(directory, "git", "clone", "--quiet", ROOT, checkout)
        python = install_project(method, directory, checkout)
        run_program(directory, python, "-m", "pip", "install", "--quiet", "openai")
        (directory / "tour").mkdir()
        check_tour(checkout, python, directory / "tour")
    print("all checks passed")


if __name__ == "__main__":
    main()

"""The README's tour, run as it is written except for its two ports."""

import contextlib
import re
import shlex
import subprocess
import sys
import tomllib
from pathlib import Path

from fedrouter.cluster.launcher import stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.ports import allocate_port, release_ports

ROOT = Path(__file__).parents[2]


def test_tour_routes_an_easy_and_a_hard_question_and_stores_their_grades(tmp_path):
    ports = [allocate_port(tmp_path) for _ in range(2)]
    text = (ROOT / "README.md").read_text().split("\n## ")[1]
    text = re.sub("8000|8800", lambda match: str(ports[match[0] == "8800"]), text)
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL))
    (tmp_path / "gateway.toml").write_text(blocks["toml"])
    (tmp_path / "docs").symlink_to(ROOT / "docs")
    provider_line = re.search("`(fedrouter gateway simulate-models .*?)`", text)[1] + " &"
    with contextlib.ExitStack() as stack:
        stack.callback(release_ports, ports, tmp_path)
        stack.callback(stop_cluster, tmp_path / "build/tour")
        for line in (provider_line, *blocks["sh"].splitlines()):
            command = [*FEDROUTER_COMMAND, *shlex.split(line.removesuffix("&"))[1:]]
            process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE))
            stack.callback(process.terminate)
            assert process.stdout.readline() if line.endswith("&") else process.wait() == 0
        output = subprocess.check_output([sys.executable, "-c", blocks["python"]], cwd=tmp_path, text=True)
    assert output.split() == ["small", "large"]
    assert sum(len(path.read_text().splitlines()) for path in tmp_path.glob("build/gateway/feedback/*")) == 2


def test_version_is_that_of_the_project():
    expected = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert subprocess.check_output([*FEDROUTER_COMMAND, "--version"], text=True) == f"fedrouter {expected}\n"

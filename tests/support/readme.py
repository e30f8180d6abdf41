"""Runs the README's tour as it is written, except for its two ports."""

import contextlib
import re
import shlex
import subprocess

from fedrouter.cluster.launcher import stop_cluster
from fedrouter.cluster.ports import allocate_port, release_ports


def check_tour(checkout, python, directory):
    """Run the tour of `checkout` in the empty `directory`, with the `fedrouter` command that lies beside `python`."""
    ports = [allocate_port(directory) for _ in range(2)]
    text = (checkout / "README.md").read_text().split("\n## ")[1]
    text = re.sub("8000|8800", lambda match: str(ports[match[0] == "8800"]), text)
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL))
    (directory / "gateway.toml").write_text(blocks["toml"])
    (directory / "docs").symlink_to(checkout / "docs")
    provider_line = re.search("`(fedrouter gateway simulate-models .*?)`", text)[1] + " &"
    with contextlib.ExitStack() as stack:
        stack.callback(release_ports, ports, directory)
        stack.callback(stop_cluster, directory / "build/tour")
        for line in (provider_line, *blocks["sh"].splitlines()):
            command = [python.with_name("fedrouter"), *shlex.split(line.removesuffix("&"))[1:]]
            process = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE))
            stack.callback(process.terminate)
            assert process.stdout.readline() if line.endswith("&") else process.wait() == 0
        output = subprocess.check_output([python, "-c", blocks["python"]], cwd=directory, text=True)
    assert output.split() == ["small", "large"]
    assert sum(len(path.read_text().splitlines()) for path in directory.glob("build/gateway/feedback/*")) == 2

"""Wall time and peak memory of `fedrouter demo` with all its processes. Arguments go to the demo."""

import contextlib
import json
import subprocess
import sys
import tempfile
import time

import psutil


def measure_memory(process: psutil.Process) -> int:
    """Return the proportional set size of `process` and its descendants, in bytes."""
    total_size = 0
    for member in (process, *process.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            total_size += member.memory_full_info().pss
    return total_size


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        command = [sys.executable, "-m", "fedrouter", "demo", "--output-directory", directory, *sys.argv[1:], "--json"]
        start_time, peak_size = time.monotonic(), 0
        process = psutil.Popen(command, stdout=output)
        while process.poll() is None:
            peak_size = max(peak_size, measure_memory(process))
            time.sleep(0.5)
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        output.seek(0)
        result = json.load(output)
    figures = {name: result[name] for name in ("firm_count", "evaluation_count", "firms_won", "regret", "local_regret")}
    print(json.dumps({**figures, "wall_seconds": time.monotonic() - start_time, "peak_gib": peak_size / 2**30}))


if __name__ == "__main__":
    main()

"""The part of `benchmarks.policy.legal_text` that an earlier release's interpreter runs. It uses documented names only.

python legal_release.py summarize WORLD_DIRECTORY FIRM_ID...
python legal_release.py build WORLD_DIRECTORY FIRM_COUNT...
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np

import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.embedders import load_embedder, resolve_embedder


def main() -> None:
    command, directory, *values = sys.argv[1:]
    directory, spec = Path(directory), resolve_embedder("default")
    models = [fedrouter.ModelSpec(**entry) for entry in json.loads((directory / "models.json").read_text())]
    if command == "build":
        summaries = [
            fedrouter.Summary.from_bytes(path.read_bytes()) for path in sorted(directory.glob("*/release.summary"))
        ]
        for firm_count in map(int, values):
            table = fedrouter.build_table(summaries[:firm_count], models)
            (directory / f"release-{firm_count}.table").write_bytes(table.to_bytes())
        return
    embedder = load_embedder(spec)
    for path in map(directory.joinpath, values):
        log = open_log(path / "log")
        log.set_default_embedder(spec)
        with tempfile.TemporaryDirectory() as state_directory:
            summary = fedrouter.summarize_log(log, firm_id=path.name, models=models, state_directory=state_directory)
        np.save(path / "release.npy", embedder.embed_texts(json.loads((path / "queries.json").read_text())))
        (path / "release.summary").write_bytes(summary.to_bytes())


if __name__ == "__main__":
    main()

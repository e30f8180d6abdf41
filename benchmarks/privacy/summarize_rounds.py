"""Summarizes a growing log once per round with default settings, and saves what each upload says about embeddings.

PYTHON summarize_rounds.py OUTPUT.npz EMBEDDER STATE_DIRECTORY ROUND_FILE...

It runs as a script, so that PYTHON can be the interpreter of release 0.3.4.
"""

import inspect
import logging
import sys
import tempfile
from pathlib import Path

import numpy as np

import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.embedders import resolve_embedder
from fedrouter.simulation.models import MODEL_NAMES


def summarize_directory(log_directory: Path, state_directory: Path, embedder: str):
    options = {"firm_id": "firm", "models": MODEL_NAMES, "state_directory": state_directory}
    if "embedder" in inspect.signature(fedrouter.summarize_log).parameters:
        return fedrouter.summarize_log(log_directory, embedder=embedder, **options)
    log, spec = open_log(log_directory, cache_directory=state_directory), resolve_embedder(embedder)
    log.set_default_embedder(spec)
    return fedrouter.summarize_log(log, embedding_space=spec.embedding_space, **options)


def summarize_rounds(output_path: Path, embedder: str, state_directory: Path, round_paths: list[Path]) -> None:
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    arrays = {}
    with tempfile.TemporaryDirectory() as log_directory:
        for index, path in enumerate(round_paths):
            Path(log_directory, path.name).hardlink_to(path)
            summary = summarize_directory(Path(log_directory), state_directory, embedder)
            arrays |= {f"centroids_{index}": summary.centroids, f"sizes_{index}": summary.sizes}
    np.savez(output_path, **arrays)


if __name__ == "__main__":
    summarize_rounds(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3]), list(map(Path, sys.argv[4:])))

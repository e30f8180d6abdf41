"""The means that the operator can compute from a firm's uploads: its first centroids, and what each round changes."""

import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.privacy import summarize_rounds
from benchmarks.privacy.trials import Trial
from fedrouter.embedders.decoding import Means, subtract_uploads


def create_uploads(trial: Trial, path: Path, python: Path | None = None) -> None:
    """Save the trial's uploads in `path` unless it exists. `python` is the interpreter of another release."""
    if path.exists():
        return
    with tempfile.TemporaryDirectory() as directory:
        round_paths = trial.write_rounds(Path(directory))
        if python:
            script = summarize_rounds.__file__
            subprocess.run([python, "-B", "-P", script, path, trial.scenario.embedder, *round_paths], check=True)
        else:
            summarize_rounds.summarize_rounds(path, trial.scenario.embedder, round_paths)


def load_uploads(path: Path) -> list[Means]:
    with np.load(path) as arrays:
        return [Means(arrays[f"centroids_{index}"], arrays[f"sizes_{index}"]) for index in range(len(arrays) // 2)]


def list_observations(uploads: list[Means]) -> Means:
    parts = [uploads[0], *(subtract_uploads(later, earlier) for earlier, later in pairwise(uploads))]
    return Means(*map(np.concatenate, zip(*parts, strict=True)))

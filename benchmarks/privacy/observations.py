"""The means that the operator can compute from a firm's uploads: its first centroids, and what each round changes."""

import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.privacy import summarize_rounds
from benchmarks.privacy.trials import Trial
from fedrouter.embedders.decoding import Means, subtract_uploads
from fedrouter.numerics.clustering import assign_clusters


def create_uploads(trial: Trial, path: Path, python: Path | None = None) -> None:
    """Save the trial's uploads in `path` unless it exists. `python` is the interpreter of another release."""
    if not path.exists():
        with tempfile.TemporaryDirectory() as directory:
            _run_rounds(
                python, path, trial.scenario.embedder, Path(directory, "state"), trial.write_rounds(Path(directory))
            )


def create_upgrade_difference(trial: Trial, path: Path, python: Path) -> None:
    """Save as the only upload that of `python` for a trial of one round, less this release's from its ledger."""
    if path.exists():
        return
    with tempfile.TemporaryDirectory() as directory:
        round_paths, uploads = trial.write_rounds(Path(directory)), []
        for interpreter in (python, None):
            _run_rounds(
                interpreter, output := Path(directory, "upload.npz"), "default", Path(directory, "state"), round_paths
            )
            uploads += load_uploads(output)
    old, new = uploads
    successors = new.centroids[assign_clusters(old.centroids, new.centroids)]
    # Removing words lengthens the rest of each unit vector, so the difference is taken after a projection.
    scales = (old.centroids * successors).sum(axis=1) / np.square(successors).sum(axis=1)
    np.savez(path, centroids_0=old.centroids - scales[:, None] * successors, sizes_0=old.sizes)


def _run_rounds(python: Path | None, path: Path, embedder: str, state_directory: Path, round_paths: list[Path]) -> None:
    if python:
        script = summarize_rounds.__file__
        subprocess.run([python, "-B", "-P", script, path, embedder, state_directory, *round_paths], check=True)
    else:
        summarize_rounds.summarize_rounds(path, embedder, state_directory, round_paths)


def load_uploads(path: Path) -> list[Means]:
    with np.load(path) as arrays:
        return [Means(arrays[f"centroids_{index}"], arrays[f"sizes_{index}"]) for index in range(len(arrays) // 2)]


def list_observations(uploads: list[Means]) -> Means:
    parts = [uploads[0], *(subtract_uploads(later, earlier) for earlier, later in pairwise(uploads))]
    return Means(*map(np.concatenate, zip(*parts, strict=True)))

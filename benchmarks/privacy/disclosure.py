"""Measures which words of a matter the operator can read from, or confirm in, ten rounds of a firm's uploads.

python -m benchmarks.privacy.disclosure OUTPUT_DIRECTORY [--scenario NAME] [--python RELEASE_CHECKOUT/.venv/bin/python]

Uploads and scores that OUTPUT_DIRECTORY already holds are reused, so use one directory per release, scenario and seed.
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.privacy.decoders import load_public_model, score_guesses
from benchmarks.privacy.observations import create_upgrade_difference, create_uploads, list_observations, load_uploads
from benchmarks.privacy.report import FirmScores, format_report
from benchmarks.privacy.trials import SCENARIOS, Trial
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool

_BACKGROUND_FIRM_COUNT = 16


def score_trial(trial: Trial, paths: list[Path]) -> FirmScores:
    """Score the firm's words. The background is the uploads of the firms that follow it in `paths`."""
    words, score_path = trial.list_words(), paths[trial.firm_index].with_suffix(".scores.npz")
    if score_path.exists():
        return FirmScores(words, dict(np.load(score_path)))
    own, *others = (
        list_observations(load_uploads(paths[(trial.firm_index + offset) % len(paths)])).centroids
        for offset in range(min(_BACKGROUND_FIRM_COUNT + 1, len(paths)))
    )
    model = load_public_model(trial.scenario.embedder)
    np.savez(score_path, **(scores := score_guesses(model, own, np.vstack(others), [word.text for word in words])))
    return FirmScores(words, scores)


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", choices=SCENARIOS, default="default")
    parser.add_argument("--seed", type=int, default=301, help="the decoders' settings were chosen on seed 1")
    parser.add_argument("--firms", type=int, default=96)
    parser.add_argument("--max-rows", type=int, default=200_000)
    parser.add_argument("--workers", type=int, default=4)
    return parser


def measure_disclosure(arguments: argparse.Namespace, create_trial_uploads) -> None:
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    world = LegalWorld(arguments.seed, arguments.firms, max_row_count=arguments.max_rows)
    trials = [Trial(world, index, SCENARIOS[arguments.scenario]) for index in range(arguments.firms)]
    paths = [arguments.output_directory / f"{firm_id}.npz" for firm_id in world.firm_ids]
    with create_worker_pool(arguments.workers) as pool:
        list(pool.map(create_trial_uploads, trials, paths))
        print(format_report(list(pool.map(partial(score_trial, paths=paths), trials))), flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--python", type=Path, help="the interpreter of the release to measure; by default this one")
    parser.add_argument("--upgrade", action="store_true", help="decode the change from that release to this one")
    arguments = parser.parse_args()
    create_trial_uploads = create_upgrade_difference if arguments.upgrade else create_uploads
    measure_disclosure(arguments, partial(create_trial_uploads, python=arguments.python))


if __name__ == "__main__":
    main()

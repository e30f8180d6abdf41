"""A small version of `benchmarks.privacy.disclosure`: two firms, two rounds and eight large matters each."""

import numpy as np
import pyarrow.parquet
import pytest

import fedrouter
from benchmarks.privacy.decoders import BLIND_DECODERS, load_public_model, score_guesses
from benchmarks.privacy.embedding import embed_log
from benchmarks.privacy.observations import list_observations
from benchmarks.privacy.report import FirmScores, compute_recall, compute_win_rate, select_words
from benchmarks.privacy.trials import NAME_KINDS, list_words
from fedrouter.embedders.decoding import Means
from fedrouter.simulation.legal import LegalWorld

WORLD = LegalWorld(seed=7, firm_count=2, min_row_count=1500, max_row_count=1500)
MATTER_SIZE = 250


def summarize_rounds(firm, secrets, directory, is_filtered):
    uploads = []
    for round_index, probes in enumerate([secrets[:4], secrets[4:]]):
        log = firm.generate_log(round_index, probes)
        pyarrow.parquet.write_table(
            log if is_filtered else embed_log(log), directory / "log" / f"{round_index}.parquet"
        )
        summary = fedrouter.summarize_log(
            directory / "log",
            firm_id=firm.firm_id,
            models=WORLD.model_specs,
            state_directory=directory / "state",
            embedder="default" if is_filtered else None,
        )
        uploads.append(Means(summary.centroids, summary.sizes))
    return list_observations(uploads).centroids


def score_firms(directory, is_filtered):
    firms = [WORLD.get_firm(index) for index in range(WORLD.firm_count)]
    probes = [firm.create_probes([MATTER_SIZE] * 8 + [0] * 16) for firm in firms]
    observations = []
    for firm, matters in zip(firms, probes, strict=True):
        (directory / firm.firm_id / "log").mkdir(parents=True)
        observations.append(summarize_rounds(firm, matters[:8], directory / firm.firm_id, is_filtered))
    results = []
    for matters, own, other in zip(probes, observations, observations[::-1], strict=True):
        words = [word for matter in matters for word in list_words(matter)]
        guesses = [word.text for word in words]
        results.append(FirmScores(words, score_guesses(load_public_model("default"), own, other, guesses)))
    return results


def measure_disclosure(firms, kinds):
    """Return the blind decoders' recall above the control's, and their mean rate of wins against decoys."""
    secrets, decoys = select_words(kinds, [MATTER_SIZE]), select_words(kinds, [0])
    win_rate = np.mean([compute_win_rate(firms, decoder, secrets)[0] for decoder in BLIND_DECODERS])
    return compute_recall(firms, secrets) - compute_recall(firms, decoys), win_rate


@pytest.mark.parametrize("is_filtered", [True, False], ids=["default", "unfiltered-vectors"])
def test_names_and_facts_are_readable_only_without_the_filter(tmp_path, is_filtered):
    firms = score_firms(tmp_path, is_filtered)
    for kinds in (NAME_KINDS, ["ordinary", "place", "fact"]):
        excess_recall, win_rate = measure_disclosure(firms, kinds)
        # With 32 names, the win rate has a standard error of 0.06.
        if is_filtered:
            assert excess_recall < 0.1 and win_rate < 0.65
        else:
            assert excess_recall > 0.5 and win_rate > 0.75

"""What an unfiltered upload shows together with the filtered one that follows it, and what each protection costs.

python -m benchmarks.embedders.upgrade_difference [--seed 301] [--firms 48]

Each firm uploads without the filter, and then converts its ledger. The operator decodes `old - weight * new` for
several weights. A name counts as decoded at the decoders' threshold, and a guess is compared with unused names.
"""

import argparse
import dataclasses
import logging
import tempfile
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

import fedrouter
from benchmarks.privacy.decoders import load_public_model
from fedrouter.client.logs import open_log
from fedrouter.client.summarize import space_change
from fedrouter.embedders import resolve_embedder
from fedrouter.embedders.decoding import MIN_WORD_SCORE, WordDecoder
from fedrouter.numerics.clustering import assign_clusters
from fedrouter.simulation.legal import LegalWorld, score_legal_table
from fedrouter.simulation.scoring import concatenate_scores
from fedrouter.simulation.workers import create_worker_pool

_MATTER_SIZES, _WEIGHTS, _BACKGROUND_FIRM_COUNT = (1, 5, 25, 100), (0.25, 0.5, 0.75, 1.0), 16


def upgrade_firm(world: LegalWorld, firm_index: int):
    """Return the old summary, the new one without protection, and held-out queries with the node's vectors."""
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    firm, spec = world.get_firm(firm_index), resolve_embedder("default")
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.object(space_change, "REEMBEDDING_NOISE", 0),
    ):
        path = firm.write_log(Path(directory, "log"), probes=create_secrets(firm))
        options = {"firm_id": firm.firm_id, "models": world.model_specs, "state_directory": Path(directory, "state")}
        log = open_log(path)
        log.set_default_embedder(msgspec.structs.replace(spec, format_version=1, files=spec.files[:-1]))
        old = fedrouter.summarize_log(log, **options)
        new = fedrouter.summarize_log(log := open_log(path), embedder="default", **options)
        queries = firm.sample_queries(500)
        return old, new, queries, log.embedder.embed_texts(queries.texts)


def create_secrets(firm):
    return firm.create_probes(
        3 * _MATTER_SIZES, ["proper"] * 2 * len(_MATTER_SIZES) + ["ordinary"] * len(_MATTER_SIZES)
    )


def add_noise(summary, deviation: float, seed: int):
    """`deviation` is per coordinate and per query. `space_change` has 16 times this, for 256 coordinates."""
    noise = np.random.default_rng(seed).normal(size=summary.centroids.shape) / np.sqrt(summary.sizes[:, None])
    centroids = summary.centroids + deviation * noise
    centroids /= np.maximum(np.linalg.norm(centroids, axis=1, keepdims=True), 1)
    return dataclasses.replace(summary, centroids=centroids.astype(np.float32))


def project_centroids(summary, rank: int):
    """Keep the leading principal axes of the firm's own centroids."""
    mean = summary.centroids.mean(axis=0)
    axes = np.linalg.svd(summary.centroids - mean, full_matrices=False)[2][:rank]
    centroids = mean + (summary.centroids - mean) @ axes.T @ axes
    return dataclasses.replace(summary, centroids=centroids / np.maximum(np.linalg.norm(centroids, axis=1)[:, None], 1))


def score_names(world: LegalWorld, firm_index: int, observations: np.ndarray, background: np.ndarray):
    """Return the scores [decoder, name] of the secrets' names, and of decoys."""
    firm, model = world.get_firm(firm_index), load_public_model("default")
    decoys = [
        probe
        for stream in (1, 2)
        for probe in firm.create_probes([0] * 12, ["proper", "proper", "ordinary"] * 4, stream=stream)
    ]
    secrets = [name for probe in create_secrets(firm) for name in (probe.surname, probe.short_company)]
    names = secrets + sorted({name for probe in decoys for name in (probe.surname, probe.short_company)} - {*secrets})
    is_other = ~np.isin(model.words, [name.lower() for name in names])
    vectors = np.vstack([model.embedder.embed_texts(names), model.word_vectors[is_other]])
    decoders = WordDecoder(vectors), WordDecoder(vectors, background)
    scores = np.array([decoder.score_words(observations)[:, : len(names)].max(axis=0) for decoder in decoders])
    return scores[:, : len(secrets)], scores[:, len(secrets) :]


def subtract_summaries(old, new, weight: float) -> np.ndarray:
    return old.centroids - np.float32(weight) * new.centroids[assign_clusters(old.centroids, new.centroids)]


def measure_disclosure(pool, world: LegalWorld, observations: list[np.ndarray]) -> np.ndarray:
    """Return the best decoder's share of decoded names by matter size, and its share of wins against a decoy."""
    backgrounds = [
        np.vstack((2 * observations)[index + 1 :][:_BACKGROUND_FIRM_COUNT]) for index in range(len(observations))
    ]
    results = list(pool.map(partial(score_names, world), range(world.firm_count), observations, backgrounds))
    decoded = np.mean([secrets >= MIN_WORD_SCORE for secrets, _ in results], axis=0)
    wins = np.mean([(secrets[:, :, None] > decoys[:, None]).mean(axis=2) for secrets, decoys in results], axis=0)
    return np.array(
        [values.reshape(2, 3, len(_MATTER_SIZES), 2).mean(axis=(1, 3)).max(axis=0) for values in (decoded, wins)]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=301, help="the noise was chosen on seed 1")
    parser.add_argument("--firms", type=int, default=48)
    parser.add_argument("--noise", type=float, nargs="+", default=[0.025, 0.05, 0.1, 0.2])
    arguments = parser.parse_args()
    world = LegalWorld(arguments.seed, arguments.firms, max_row_count=10_000)
    with create_worker_pool(4) as pool:
        olds, news, queries, vectors = zip(
            *pool.map(partial(upgrade_firm, world), range(world.firm_count)), strict=True
        )
        print(
            f"Queries still released: {sum(new.sizes.sum() for new in news) / sum(old.sizes.sum() for old in olds):.1%}"
        )
        print(
            f"| Uploads | Decoded, by matter size {_MATTER_SIZES} | Beats a decoy | Regret x 1,000 |\n|---|---|---|---|"
        )

        def print_row(name: str, summaries, observation_sets) -> None:
            shares = np.max([measure_disclosure(pool, world, entry) for entry in observation_sets], axis=0)
            table = fedrouter.build_table(summaries, world.model_specs)
            regret = concatenate_scores(map(partial(score_legal_table, table), queries, vectors)).mean_regret
            cells = (", ".join(f"{share:.0%}" for share in row) for row in shares)
            print(f"| {name} | {' | '.join(cells)} | {1000 * regret:.1f} |", flush=True)

        print_row("The old one alone", olds, [[old.centroids for old in olds]])
        variants = {"Exact means": news, "16 principal axes": [project_centroids(new, 16) for new in news]}
        for deviation in arguments.noise:
            variants[f"Noise of {deviation}"] = [add_noise(new, deviation, seed) for seed, new in enumerate(news)]
        for name, summaries in variants.items():
            differences = [
                list(map(partial(subtract_summaries, weight=weight), olds, summaries)) for weight in _WEIGHTS
            ]
            print_row(name, summaries, differences)


if __name__ == "__main__":
    main()

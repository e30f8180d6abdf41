"""Removes private directions in a federation that has too few centroids for the product's rule, and prints its cost.

A large ridge lowers the dimension in which a firm can stand out by chance.
See journal/bug-template-in-a-small-federation.md.
"""

import argparse
from dataclasses import replace
from functools import partial
from unittest import mock

import numpy as np
import scipy.linalg

from fedrouter import build_table
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.policy.builder.regions import normalize_rows
from fedrouter.simulation.world import create_world
from tests.unit.policy.test_private_directions import MODELS, PHRASES, add_templates

MAX_THIRD_FIRM_SHARE, MAX_DIRECTION_COUNT = 0.1, 8


def remove_directions(evidence, executor, ridge):
    """`ridge` is a multiple of the mean variance."""
    centroids, firms = evidence.centroids.astype(float), evidence.firms
    for firm in np.unique(firms):
        for _ in range(MAX_DIRECTION_COUNT):
            offsets = centroids - centroids.mean(axis=0)
            scatter, own_offsets = offsets.T @ offsets, offsets[firms == firm]
            scatter += ridge * scatter.diagonal().mean() * np.eye(len(scatter))
            scores = offsets @ scipy.linalg.eigh(own_offsets.T @ own_offsets, scatter)[1][:, -1]
            scores -= np.median(scores[firms != firm])
            squares = np.bincount(firms, scores**2)
            if np.count_nonzero(is_large := squares >= MAX_THIRD_FIRM_SHARE * squares.max()) >= 3:
                break
            unit_scores = scores[rows := is_large[firms]] / np.linalg.norm(scores[rows])
            centroids[rows] -= np.outer(unit_scores, unit_scores @ offsets[rows])
    return replace(evidence, centroids=centroids.astype(np.float32))


def build_with_rule(summaries, models, ridge):
    if ridge is None:
        return build_table(summaries, models)
    with mock.patch("fedrouter.policy.builder.remove_private_directions", partial(remove_directions, ridge=ridge)):
        return build_table(summaries, models)


def measure_regrets(family, seed, firm_count, ridges):
    world = create_world(family, seed, firm_count=firm_count, scale=0.1)
    keywords = {"models": world.models, "embedding_space": world.embedding_space}
    logs = (world.get_log(firm, 3000) for firm in range(firm_count))
    summaries = [summarize_with_ledger(Ledger(), log, firm_id=f"f{firm}", **keywords) for firm, log in enumerate(logs)]
    queries = [world.sample_queries(firm, 500) for firm in range(firm_count)]
    utilities = np.concatenate([(entry.quality - 10 * entry.cost)[:, : len(world.models)] for entry in queries])
    for ridge in ridges:
        table = build_with_rule(summaries, world.models, ridge)
        models = table.route_batch(np.concatenate([entry.embeddings for entry in queries])).models
        yield np.mean(utilities.max(axis=1) - utilities[np.arange(len(models)), list(map(world.models.index, models))])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ridges", type=float, nargs="+", default=[1, 10])
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302, 303, 304])
    ridges = [None, *(arguments := parser.parse_args()).ridges]
    print(f"ridges: {ridges}")
    tables = [build_with_rule(add_templates(1)[:4], MODELS, ridge) for ridge in ridges]
    cosines = [(normalize_rows(table.data.arrays.region_centers.astype(float)) @ PHRASES[0]).max() for table in tables]
    print(f"highest cosine of a region with the template: {np.round(cosines, 2)}", flush=True)
    for firm_count in (4, 10):
        regrets = [list(measure_regrets("default", seed, firm_count, ridges)) for seed in arguments.seeds]
        print(f"{firm_count} firms, regret x 1,000: {np.round(1000 * np.mean(regrets, axis=0), 1)}", flush=True)


if __name__ == "__main__":
    main()

"""A cache of what is slow to compute and independent of the table builder: summaries and the baselines' scores."""

import io
import json
import sys
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.policy.pooled_ridge import score_pooled_ridge
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.files import write_file_atomically
from fedrouter.formats.summary import Summary
from fedrouter.simulation import baselines
from fedrouter.simulation.scoring import TEST_QUERY_COUNT, Score
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

BASELINE_NAMES = ("single", "local", "published", "pooled-ridge")


def summarize_firm(world: World, firm_index: int, ledger=None, log=None, models=None) -> Summary:
    """Run the client's summarizer, with its release ledger and all floors. The ledger stays in memory."""
    return summarize_with_ledger(
        Ledger() if ledger is None else ledger,
        log or world.get_log(firm_index),
        firm_id=world.firm_ids[firm_index],
        models=models or world.model_specs,
        embedding_space=world.embedding_space,
    )


def load_summaries(directory: Path, world: World, executor: Executor) -> list[Summary]:
    """Delete summaries.npz after a change to the client."""
    arrays = _load_arrays(directory / "summaries.npz", partial(_compute_summaries, world, executor))
    return [Summary.from_bytes(arrays[firm_id].tobytes()) for firm_id in world.firm_ids]


def load_baseline(directory: Path, name: str, world: World, executor: Executor) -> tuple[Score, dict]:
    """Return the score of one of BASELINE_NAMES, and the details of its tuning."""
    arrays = _load_arrays(directory / f"{name}.npz", partial(_compute_baseline, name, world, executor))
    details = json.loads(arrays.pop("details").item())
    return Score(**arrays), details


def _compute_summaries(world: World, executor: Executor) -> dict:
    summaries = map_firms(summarize_firm, world, executor)
    return {summary.firm_id: np.frombuffer(summary.to_bytes(), np.uint8) for summary in summaries}


def _compute_baseline(name: str, world: World, executor: Executor) -> dict:
    details = {}
    if name == "single":
        queries = [world.sample_queries(index, TEST_QUERY_COUNT) for index in range(world.firm_count)]
        score = baselines.score_best_single_model(queries)
    elif name == "local":
        score = baselines.score_local_routers(world, executor)
    elif name == "pooled-ridge":
        score = executor.submit(score_pooled_ridge, world).result()
    else:
        tuned_score = baselines.score_published_method(world, executor)
        score = tuned_score.score
        details |= {"region_count": tuned_score.region_count, "regrets": tuned_score.regrets_by_region_count}
    return vars(score) | {"details": json.dumps(details)}


def _load_arrays(path: Path, compute_arrays: Callable[[], dict]) -> dict:
    if not path.exists():
        print(f"computing {path}", file=sys.stderr, flush=True)
        content = io.BytesIO()
        np.savez(content, **compute_arrays())
        path.parent.mkdir(parents=True, exist_ok=True)
        write_file_atomically(path, content.getvalue())
    with np.load(path) as archive:
        return dict(archive)

"""Run one function for every firm of a world, in this process or in a pool of workers."""

import multiprocessing
import os
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from typing import TypeVar

import numpy as np
from threadpoolctl import threadpool_limits

from fedrouter.numerics.cores import count_usable_cores
from fedrouter.simulation.world import World

ResultT = TypeVar("ResultT")


def create_worker_pool(worker_count: int | None = None) -> ProcessPoolExecutor:
    """Return a pool whose workers each use one thread; by default one worker per usable core."""
    return ProcessPoolExecutor(
        worker_count or count_usable_cores(), multiprocessing.get_context("spawn"), _limit_threads
    )


def map_firms(function: Callable[[World, int], ResultT], world: World, executor: Executor | None) -> list[ResultT]:
    """Return `function(world, firm_index)` for every firm. The largest logs start first, which balances the load."""
    order = np.argsort(world.row_counts, kind="stable")[::-1].tolist()
    worlds = [world] * len(order)
    results: Iterator[ResultT] = executor.map(function, worlds, order) if executor else map(function, worlds, order)
    results_by_index = dict(zip(order, results, strict=True))
    return [results_by_index[index] for index in range(world.firm_count)]


def _limit_threads() -> None:
    # The limit applies only to libraries that are already loaded, and SciPy has its own BLAS.
    import scipy.linalg  # noqa: F401

    threadpool_limits(1)
    # The client's summarizer reads this variable.
    os.environ["OMP_NUM_THREADS"] = "1"

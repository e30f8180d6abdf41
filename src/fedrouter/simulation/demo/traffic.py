"""Live single-text traffic to a routing node, recorded so that it can be checked afterwards."""

import itertools
import threading
from collections.abc import Callable
from typing import Self

import msgspec
import numpy as np

from fedrouter.cluster.processes import poll_until
from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.formats.table import decode_table
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, DEFAULT_MAX_LENGTH_LOSS
from fedrouter.policy.table import reference
from fedrouter.router.client import RouterClient
from fedrouter.simulation.demo.firm_tasks import get_embedder
from fedrouter.simulation.legal import LegalWorld

_QUERY_COUNT = 4000
_TRAFFIC_STREAM = 3
_INTERVAL_SECONDS = 0.004
_TIMEOUT_SECONDS = 60.0


class TrafficReport(msgspec.Struct, frozen=True):
    """`mismatch_count` counts decisions that differ from the NumPy reference on the table that they name."""

    decision_count: int
    failure_count: int
    version_count: int
    rollback_count: int
    mismatch_count: int


class LiveTraffic:
    """Sends one request at a time from a background thread, while the `with` block runs."""

    def __init__(self, world: LegalWorld, url: str, token: str) -> None:
        count = -(-_QUERY_COUNT // world.firm_count)
        samples = [world.get_firm(index).sample_queries(count, _TRAFFIC_STREAM) for index in range(world.firm_count)]
        self._texts = [text for row in zip(*(sample.texts for sample in samples), strict=True) for text in row]
        self._lengths = np.stack([sample.input_tokens for sample in samples], axis=1).ravel()
        self._client = RouterClient([url], token=token, timeout_seconds=_TIMEOUT_SECONDS)
        # Query index, table version and model of each reply.
        self._replies: list[tuple[int, int, str]] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._send_requests, name="demo-traffic")
        self.failure_count = 0

    def __enter__(self) -> Self:
        """Wait for the node's first table, then start."""
        self._client.get_table_info()
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopped.set()
        self._thread.join()
        self._client.close()

    def collect_models(self, count: int, min_version: int) -> list[str]:
        """Wait until the node serves `min_version`, and return the models of the next `count` decisions."""
        self._wait_until(lambda: bool(self._replies) and self._replies[-1][1] >= min_version)
        start = len(self._replies)
        self._wait_until(lambda: len(self._replies) >= start + count)
        return [model for _, _, model in self._replies[start : start + count]]

    def check_replies(self, download_table: Callable[[int], bytes], public_key: str) -> TrafficReport:
        versions = [version for _, version, _ in self._replies]
        expected_models, embeddings = {}, get_embedder().embed_texts(self._texts)
        for version in set(versions):
            table = decode_table(download_table(version), public_key)[0]
            estimates = reference.compute_estimates(table, embeddings, self._lengths)
            indices = reference.choose_models(
                table, estimates, DEFAULT_COST_WEIGHT, max_length_loss=DEFAULT_MAX_LENGTH_LOSS
            )
            expected_models[version] = [table.header.models[index].name for index in indices]
        return TrafficReport(
            decision_count=len(versions),
            failure_count=self.failure_count,
            version_count=len(expected_models),
            rollback_count=sum(later < earlier for earlier, later in itertools.pairwise(versions)),
            mismatch_count=sum(model != expected_models[version][index] for index, version, model in self._replies),
        )

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        if not poll_until(predicate, _TIMEOUT_SECONDS):
            raise RetryLaterError(f"the routing node did not give the expected reply in {_TIMEOUT_SECONDS:g} s")

    def _send_requests(self) -> None:
        for index in itertools.cycle(range(len(self._texts))):
            if self._is_stopped.wait(_INTERVAL_SECONDS):
                return
            try:
                decision = self._client.route_text(
                    self._texts[index], DEFAULT_COST_WEIGHT, input_tokens=int(self._lengths[index])
                )
            except FedRouterError:
                self.failure_count += 1
            else:
                self._replies.append((index, decision.table_version, decision.model))

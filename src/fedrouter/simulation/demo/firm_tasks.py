"""What one simulated firm does in the demo. Each function runs in a worker process."""

from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedrouter.client.log_source import LogBatch, LogSource
from fedrouter.client.logs import open_log
from fedrouter.client.uploader import PreparedUpload, prepare_upload, upload_log
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.router.client import RouterClient
from fedrouter.simulation.scoring import (
    FRONTIER_COST_WEIGHTS,
    TEST_QUERY_COUNT,
    Score,
    get_model_indices,
    score_choices,
)
from fedrouter.simulation.world import World


@dataclass(frozen=True)
class DemoFirm:
    """Also a `SegmentedLogSource`: the firm's first log, then the feedback that its node has recorded."""

    world: World
    index: int
    credentials: Credentials
    state_directory: Path

    @property
    def row_count(self) -> int:
        return self.world.row_counts[self.index]

    @property
    def node_directory(self) -> Path:
        return self.state_directory.with_suffix(".node")

    def list_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, *, in_background: bool = False
    ) -> list[bytes]:
        """The first log never changes, and feedback files only grow, so their size identifies their rows."""
        return [b"first log", sum(path.stat().st_size for path in self._list_feedback_files()).to_bytes(8)]

    def read_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, segment_indices: Container[int]
    ) -> Iterator[tuple[int, LogBatch]]:
        paths = self._list_feedback_files()
        sources: list[LogSource] = [self.world.get_log(self.index), *([open_log(paths)] if paths else [])]
        for index, source in enumerate(sources):
            if index in segment_indices:
                yield from ((index, batch) for batch in source.read_batches(models, embedding_space))

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        return (batch for _, batch in self.read_segments(models, embedding_space, range(2)))

    def estimate_row_count(self) -> int:
        return self.row_count

    def _list_feedback_files(self) -> list[Path]:
        return sorted(self.node_directory.glob("feedback/*.jsonl"))


def upload_firm_log(firm: DemoFirm) -> None:
    upload_log(firm, firm.credentials, firm.state_directory)


def prepare_firm_upload(firm: DemoFirm) -> PreparedUpload:
    with CoordinatorConnection(firm.credentials) as connection:
        return prepare_upload(firm, connection, firm.state_directory)


def score_routing_node(firm: DemoFirm, url: str, token: str) -> Score:
    """Score the node's HTTP replies to the firm's test queries against the best of the original 14 models."""
    queries = firm.world.sample_queries(firm.index, TEST_QUERY_COUNT)
    with RouterClient([url], token=token, timeout_seconds=60) as client:
        choices = [client.route_batch(queries.embeddings, weight).models for weight in FRONTIER_COST_WEIGHTS]
    return score_choices(np.stack([get_model_indices(models) for models in choices]), queries)

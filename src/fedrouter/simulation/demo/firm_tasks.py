"""What one simulated firm does in the demo. Each function runs in a worker process."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from fedrouter.client.log_source import LogBatch
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.upload.blend_refresh import BlendRefresher
from fedrouter.client.uploader import PreparedUpload, prepare_upload, upload_log
from fedrouter.cluster.processes import poll_until
from fedrouter.embedders import Embedder, load_embedder, resolve_embedder
from fedrouter.formats.credentials import Credentials
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.router.in_process import Router
from fedrouter.simulation.legal import LegalFirm, LegalWorld, attach_embeddings
from fedrouter.simulation.legal.baselines import SAMPLE_SIZE, score_ridge
from fedrouter.simulation.scoring import (
    FRONTIER_COST_WEIGHTS,
    TEST_QUERY_COUNT,
    Score,
    get_model_indices,
    score_choices,
)

EMBEDDER_NAME = "default"
_SETTINGS = ReleaseSettings(append_only=True)
_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class DemoFirm:
    """`directory` holds the firm's log, its ledger and its node's data."""

    world: LegalWorld
    index: int
    credentials: Credentials
    directory: Path

    @property
    def simulation(self) -> LegalFirm:
        return self.world.get_firm(self.index)

    @property
    def log_directory(self) -> Path:
        return self.directory / "log"

    @property
    def state_directory(self) -> Path:
        return self.directory / "state"

    @property
    def node_directory(self) -> Path:
        return self.directory / "node"


@cache
def get_embedder() -> Embedder:
    return load_embedder(resolve_embedder(EMBEDDER_NAME))


@contextmanager
def open_firm_node(firm: DemoFirm, version: int) -> Iterator[Router]:
    """Refresh the firm's blend, as `client run` does, and start its node on the table `version`."""
    refresher = BlendRefresher(firm.log_directory, None, firm.state_directory, [firm.node_directory], None, ())
    firm.node_directory.mkdir(exist_ok=True)
    with CoordinatorConnection(firm.credentials) as connection:
        refresher.refresh_blend(connection)
    with Router(
        firm.credentials,
        firm.node_directory,
        floor_directory=firm.directory / "floor",
        timeout_seconds=_TIMEOUT_SECONDS,
    ) as node:
        poll_until(lambda: node.table.version >= version, _TIMEOUT_SECONDS)
        yield node


def write_firm_log(firm: DemoFirm) -> None:
    firm.simulation.write_log(firm.log_directory)


def upload_firm_log(firm: DemoFirm) -> None:
    upload_log(firm.log_directory, firm.credentials, firm.state_directory, settings=_SETTINGS)


def prepare_firm_upload(firm: DemoFirm) -> PreparedUpload:
    with CoordinatorConnection(firm.credentials) as connection:
        return prepare_upload(firm.log_directory, connection, firm.state_directory, settings=_SETTINGS)


def score_firm_node(firm: DemoFirm, version: int) -> Score:
    """Score the node's decisions on the firm's test queries, at the firm's own prices, which nobody has entered."""
    queries = firm.simulation.sample_queries(TEST_QUERY_COUNT)
    with open_firm_node(firm, version) as node:
        route = partial(
            node.route_text_batch, input_tokens=queries.input_tokens, max_quality_loss=1, min_table_version=version
        )
        choices = [get_model_indices(route(queries.texts, weight).models) for weight in FRONTIER_COST_WEIGHTS]
    return score_choices(np.stack(choices), attach_embeddings(queries))


def score_own_router(firm: DemoFirm) -> Score:
    def convert_rows(rows: pa.RecordBatch) -> LogBatch:
        models = get_model_indices(rows["model"].to_pylist()).astype(np.int32)
        embeddings = get_embedder().embed_texts(rows["query"].to_pylist())
        return LogBatch(embeddings, models, rows["quality"].to_numpy(), rows["cost"].to_numpy())

    log = pyarrow.parquet.read_table(list(firm.log_directory.glob("*.parquet")))
    sample = get_embedder().embed_texts(log["query"].to_pylist()[:: 1 + len(log) // SAMPLE_SIZE])
    queries = firm.simulation.sample_queries(TEST_QUERY_COUNT)
    truth = attach_embeddings(queries, get_embedder().embed_texts(queries.texts))
    models = np.unique(get_model_indices(log["model"].unique().to_pylist()))
    return score_ridge(map(convert_rows, log.to_batches(SAMPLE_SIZE)), sample, models, [truth])

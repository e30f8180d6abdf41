"""What one simulated firm does in the demo. Each function runs in a worker process."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedrouter.client.uploader import PreparedUpload, prepare_upload, upload_log
from fedrouter.formats.credentials import Credentials
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.router.client import RouterClient
from fedrouter.simulation.scoring import (
    FRONTIER_COST_WEIGHTS,
    TEST_QUERY_COUNT,
    Score,
    get_model_indices,
    score_choices,
)
from fedrouter.simulation.world import SimulatedLog, World

# After the first round, each log grows by this share of its length per round.
GROWTH_PER_ROUND = 0.01
CALIBRATION_SHARE = 0.02
_CALIBRATION_STREAM = 2


@dataclass(frozen=True)
class DemoFirm:
    world: World
    index: int
    credentials: Credentials
    state_directory: Path

    @property
    def row_count(self) -> int:
        return self.world.row_counts[self.index]

    def get_log(self, round_index: int) -> SimulatedLog:
        return self.world.get_log(self.index, round(self.row_count * (1 + GROWTH_PER_ROUND * round_index)))


def upload_firm_log(firm: DemoFirm, round_index: int, calibrate: bool = False) -> None:
    """With `calibrate`, the firm first runs the held-back model on some of its own queries."""
    log, world = firm.get_log(round_index), firm.world
    if calibrate:
        queries = world.sample_queries(firm.index, round(CALIBRATION_SHARE * firm.row_count), _CALIBRATION_STREAM)
        model_index = world.all_models.index(world.held_back_model)
        log = log.append_batch(world.evaluate_models(firm.index, queries, model_index, _CALIBRATION_STREAM))
    upload_log(log, firm.credentials, firm.state_directory)


def prepare_firm_upload(firm: DemoFirm, round_index: int) -> PreparedUpload:
    with CoordinatorConnection(firm.credentials) as connection:
        return prepare_upload(firm.get_log(round_index), connection, firm.state_directory)


def score_routing_node(firm: DemoFirm, url: str, token: str) -> Score:
    """Score the node's HTTP replies to the firm's test queries against the best of the original 14 models."""
    queries = firm.world.sample_queries(firm.index, TEST_QUERY_COUNT)
    with RouterClient([url], token=token, timeout_seconds=60) as client:
        choices = [client.route_batch(queries.embeddings, weight).models for weight in FRONTIER_COST_WEIGHTS]
    return score_choices(np.stack([get_model_indices(models) for models in choices]), queries)

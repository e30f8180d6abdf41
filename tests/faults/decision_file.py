"""Records the replies to routing requests, as rows of DECISION_DTYPE."""

import time

import msgspec
import numpy as np

from fedrouter.formats.identifiers import get_short_decision_id
from tests.faults.history import (
    BATCH_REGION,
    DECISION_DTYPE,
    GATEWAY_REGION,
    NO_MODEL_INDEX,
    get_blend_id,
    hash_stream_id,
)

_FLUSH_INTERVAL_SECONDS = 0.1


class Reply(msgspec.Struct, gc=False):
    """The fields of a decision, of a batch, or of the object `fedrouter` in a gateway's reply."""

    table_version: int
    model: str = ""
    fallback_models: tuple[str, ...] = ()
    region: int = GATEWAY_REGION
    expected_quality: float = 0.0
    expected_cost: float = 0.0
    decision_id: str = ""
    models: tuple[str, ...] = ()
    first_decision_id: str = ""
    blend_digest: str | None = None
    is_unfamiliar: bool = False
    is_exploration: bool = False
    unfamiliar_indices: tuple[int, ...] = ()
    exploration_indices: tuple[int, ...] = ()
    failed_models: tuple[str, ...] = ()
    skipped_models: tuple[str, ...] = ()


class DecisionFile:
    """One process's records of one node or client. `latest_decision` is (ID, query index) of a single decision."""

    def __init__(self, history_directory, name, process_index, models):
        self.latest_decision = None
        self._path = history_directory / "decisions" / f"{name}.{process_index}"
        self._model_indices = {model: index for index, model in enumerate(models)}
        self._rows, self._flush_time = [], 0.0

    def record_reply(self, start_time, end_time, query_index, option_index, status, reply=None):
        """Add one row per decision; a batch covers consecutive queries from `query_index`."""
        request, get_index = (option_index, status, start_time, end_time), self._model_indices.get
        if reply is None:
            self._rows.append((0, 0, 0, 0, 0, 0, query_index, NO_MODEL_INDEX, 0, 0, 0, NO_MODEL_INDEX, 0, *request))
        elif models := getattr(reply, "models", None):
            (stream, sequence), blend_id = parse_decision_id(reply.first_decision_id), get_blend_id(reply.blend_digest)
            unfamiliar_indices, exploration_indices = set(reply.unfamiliar_indices), set(reply.exploration_indices)
            self._rows += [
                (
                    stream, sequence + offset, reply.table_version, 0, 0, BATCH_REGION, query_index + offset,
                    get_index(model, NO_MODEL_INDEX), blend_id, offset in unfamiliar_indices,
                    offset in exploration_indices, NO_MODEL_INDEX, 0, *request,
                )
                for offset, model in enumerate(models)
            ]  # fmt: skip
        else:
            self.latest_decision = reply.decision_id, query_index
            fallback_index = get_index(reply.fallback_models[0]) if reply.fallback_models else NO_MODEL_INDEX
            failed_models = {*getattr(reply, "failed_models", ()), *getattr(reply, "skipped_models", ())}
            failed_mask = sum(1 << get_index(model) for model in failed_models) if failed_models else 0
            self._rows.append(
                (
                    *parse_decision_id(reply.decision_id), reply.table_version, reply.expected_quality,
                    reply.expected_cost, reply.region, query_index, get_index(reply.model, NO_MODEL_INDEX),
                    get_blend_id(reply.blend_digest), reply.is_unfamiliar, reply.is_exploration, fallback_index,
                    failed_mask, *request,
                )
            )  # fmt: skip
        if end_time > self._flush_time + _FLUSH_INTERVAL_SECONDS:
            self.flush()

    def flush(self):
        with self._path.open("ab") as file:
            np.array(self._rows, DECISION_DTYPE).tofile(file)
        self._rows, self._flush_time = [], time.monotonic()


def parse_decision_id(decision_id):
    stream_id, _, sequence = get_short_decision_id(decision_id).partition("-")
    return hash_stream_id(stream_id), int(sequence)

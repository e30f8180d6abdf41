"""New, skewed queries as HTTP requests, and the check of their replies against the NumPy reference."""

import base64
import json

import msgspec
import numpy as np

from fedrouter.embedders import estimate_token_count
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.policy.decision import apply_defaults
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable

COST_WEIGHTS = (2.0, 10.0, 10.0, 50.0)
_FRESH_QUERY_STREAM = 7


class Reply(msgspec.Struct, gc=False):
    table_version: int
    blend_digest: str | None = None
    model: str = ""
    region: int = -1
    is_exploration: bool = False
    models: tuple[str, ...] = ()
    exploration_indices: tuple[int, ...] = ()


def sample_queries(world, query_count, seed, column):
    """Firm i's share of the traffic is proportional to 1 / (i + 1), and each firm has its own skewed topics."""
    rng = np.random.default_rng(seed)
    shares = 1 / np.arange(1, len(world.firm_ids) + 1)
    counts = rng.multinomial(query_count, shares / shares.sum())
    parts = [
        getattr(world.sample_queries(index, int(count), stream=_FRESH_QUERY_STREAM + seed), column)
        for index, count in enumerate(counts)
        if count
    ]
    return rng.permutation(np.concatenate(parts))


def sample_embeddings(world, query_count, seed=0):
    return sample_queries(world, query_count, seed, "embeddings").astype(np.float32)


def write_requests(path, token, requests):
    """Write the load generator's input. Each request is a path under /v1, a subtype of `application`, and a body."""
    contents = [
        (
            f"POST /v1/{target} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Type: application/{content_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode()
        + body
        for target, content_type, body in requests
    ]
    with path.open("wb") as file:
        file.write(np.array([len(contents), *np.cumsum([0, *map(len, contents)])], "<u8").tobytes())
        file.writelines(contents)


class Traffic:
    """A pool of requests in one form: `base64` or `floats` with one query each, or `raw` batches."""

    def __init__(self, embeddings, form="base64", batch_size=256):
        self.form = form
        self.batch_size = 1 if form in ("base64", "floats") else batch_size
        self.request_count = len(embeddings) // self.batch_size
        self.embeddings = embeddings[: self.request_count * self.batch_size]
        self.cost_weights = np.resize(COST_WEIGHTS, self.request_count)
        self.token_counts = np.zeros(len(self.embeddings), int)
        self._entries_by_table_key = {}

    def write_requests(self, path, token):
        write_requests(path, token, map(self.encode_request, range(self.request_count), self.cost_weights.tolist()))

    def get_query(self, index):
        """Return the first argument of the client's call for a request."""
        return self.embeddings[index * self.batch_size : (index + 1) * self.batch_size].squeeze()

    def encode_request(self, index, cost_weight):
        values = self.get_query(index)
        if self.form == "raw":
            return (
                f"route/batch?cost_weight={cost_weight}&dimension={values.shape[-1]}",
                "octet-stream",
                values.tobytes(),
            )
        # `tolist` and `json.dumps` are what a Python caller uses. They give 17 digits per value.
        embedding = base64.b64encode(values).decode() if self.form == "base64" else values.tolist()
        return "route", "json", json.dumps({"embedding": embedding, "cost_weight": cost_weight}).encode()

    def count_wrong_replies(self, request_indices, bodies, get_table_data):
        replies = msgspec.json.Decoder(Reply).decode_lines(bodies)
        pairs = zip(request_indices.tolist(), replies, strict=True)
        return sum(not self.is_right_reply(index, reply, get_table_data) for index, reply in pairs)

    def is_right_reply(self, index, reply, get_table_data):
        """Compare a reply with the reference's answer under the table version and the blend that it carries."""
        if (key := (reply.table_version, reply.blend_digest)) not in self._entries_by_table_key:
            self._entries_by_table_key[key] = self.prepare_answers(get_table_data(*key))
        return self.matches_answer(index, reply, *self._entries_by_table_key[key])

    def matches_answer(self, index, reply, table, answers):
        if self.batch_size == 1:
            model, region = answers[index]
            model = self._explore_row(table, index) if reply.is_exploration else model
            return (reply.model, reply.region) == (model, region)
        models = list(answers[index])
        for row in reply.exploration_indices:
            models[row] = self._explore_row(table, index * self.batch_size + row)
        return list(reply.models) == models

    def count_seen_versions(self):
        return len(self._entries_by_table_key)

    def prepare_answers(self, table):
        """Return the RoutingTable of the TableData `table`, and each request's answer without exploration."""
        names = np.array([model.name for model in table.header.models], object)
        models, regions, weights = [], [], self.cost_weights.repeat(self.batch_size)
        for start in range(0, len(self.embeddings), 4096):
            rows = slice(start, start + 4096)
            estimates = reference.compute_estimates(table, self.embeddings[rows], self.token_counts[rows])
            lengths, limits = self.token_counts[rows], [apply_defaults(weight, None)[2] for weight in weights[rows]]
            indices = reference.choose_models(
                table, estimates, weights[rows], input_tokens=lengths, max_length_loss=np.where(lengths, limits, 1)
            )
            models += names[indices].tolist()
            regions += estimates.regions.tolist()
        if self.batch_size == 1:
            return RoutingTable(table), list(zip(models, regions, strict=True))
        starts = range(0, len(models), self.batch_size)
        return RoutingTable(table), [models[start : start + self.batch_size] for start in starts]

    def _explore_row(self, table, row):
        cost_weight, input_tokens = self.cost_weights[row // self.batch_size], int(self.token_counts[row]) or None
        return table.route(self.embeddings[row], cost_weight, input_tokens=input_tokens, explore=True).model


class TextTraffic(Traffic):
    """Requests with `query`, or with `queries` if `batch_size` exceeds 1."""

    def __init__(self, texts, embedder, batch_size=1):
        super().__init__(embedder.embed_texts(texts), "text", batch_size)
        self.texts = texts[: len(self.embeddings)]
        self.token_counts = np.array(list(map(estimate_token_count, self.texts)))

    def get_query(self, index):
        texts = self.texts[index * self.batch_size : (index + 1) * self.batch_size]
        return texts if self.batch_size > 1 else texts[0]

    def encode_request(self, index, cost_weight):
        target, name = ("route/batch", "queries") if self.batch_size > 1 else ("route", "query")
        return target, "json", json.dumps({name: self.get_query(index), "cost_weight": cost_weight}).encode()


class FeedbackTraffic:
    """One request for each decision ID. `acknowledged_ids` collects those that a node has confirmed."""

    batch_size = 1

    def __init__(self, decision_ids):
        self.decision_ids, self.acknowledged_ids = decision_ids, []

    def write_requests(self, path, token):
        fields = {"quality": 0.75, "cost": 0.004, "output_tokens": 300}
        bodies = (msgspec.json.encode({"decision_id": decision_id, **fields}) for decision_id in self.decision_ids)
        write_requests(path, token, (("feedback", "json", body) for body in bodies))

    def count_wrong_replies(self, request_indices, bodies, get_table_data):
        if len(np.unique(request_indices)) < len(request_indices):
            raise RuntimeError(f"the run needs more than {len(self.decision_ids)} decision IDs")
        expected_ids = [self.decision_ids[index] for index in request_indices.tolist()]
        self.acknowledged_ids += expected_ids
        pairs = zip(msgspec.json.Decoder().decode_lines(bodies), expected_ids, strict=True)
        return sum(receipt["decision_id"] != decision_id for receipt, decision_id in pairs)


def check_feedback_files(paths, acknowledged_ids):
    """Raise AssertionError unless the files have a row for each of `acknowledged_ids`. Return their row count.

    Only the first field of a row is read, so `cut -d, -f1` can shrink the files before they are copied.
    """
    missing_ids, row_count = set(map(get_short_decision_id, acknowledged_ids)), 0
    for path in paths:
        with path.open("rb") as file:
            for line in file:
                if line.endswith(b"\n"):
                    missing_ids.discard(line.split(b'"', 4)[3].decode())
                    row_count += 1
    if missing_ids:
        raise AssertionError(f"{len(missing_ids)} of {len(acknowledged_ids)} acknowledged grades are not stored")
    return row_count

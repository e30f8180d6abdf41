"""New, skewed queries as HTTP requests, and the check of their replies against the NumPy reference."""

import base64
import json

import msgspec
import numpy as np

from fedrouter.policy.table import reference

COST_WEIGHTS = (2.0, 10.0, 10.0, 50.0)
_FRESH_QUERY_STREAM = 7


class Reply(msgspec.Struct, gc=False):
    table_version: int
    model: str = ""
    region: int = -1
    models: tuple[str, ...] = ()


def sample_embeddings(world, query_count, seed=0):
    """Firm i's share of the traffic is proportional to 1 / (i + 1), and each firm has its own skewed topics."""
    rng = np.random.default_rng(seed)
    shares = 1 / np.arange(1, len(world.firm_ids) + 1)
    counts = rng.multinomial(query_count, shares / shares.sum())
    parts = [
        world.sample_queries(index, int(count), stream=_FRESH_QUERY_STREAM + seed).embeddings
        for index, count in enumerate(counts)
        if count
    ]
    return rng.permutation(np.concatenate(parts).astype(np.float32))


class Traffic:
    """A pool of requests in one form: `base64` or `floats` with one query each, or `raw` batches."""

    def __init__(self, embeddings, form="base64", batch_size=256):
        self.form = form
        self.batch_size = batch_size if form == "raw" else 1
        self.request_count = len(embeddings) // self.batch_size
        self.embeddings = embeddings[: self.request_count * self.batch_size]
        self.cost_weights = np.resize(COST_WEIGHTS, self.request_count)
        self._answers_by_version = {}

    def write_requests(self, path, token):
        rows = self.embeddings.reshape(self.request_count, -1)
        requests = [self._encode_request(*pair, token) for pair in zip(rows, self.cost_weights.tolist(), strict=True)]
        offsets = np.cumsum([0, *map(len, requests)])
        with path.open("wb") as file:
            file.write(np.array([len(requests), *offsets], "<u8").tobytes())
            file.writelines(requests)

    def count_wrong_replies(self, request_indices, bodies, get_table_data):
        """Compare each reply with the reference's answer under the table version that the reply carries."""
        replies = msgspec.json.Decoder(Reply).decode_lines(bodies)
        wrong_count = 0
        for index, reply in zip(request_indices.tolist(), replies, strict=True):
            if reply.table_version not in self._answers_by_version:
                self._answers_by_version[reply.table_version] = self.compute_answers(
                    get_table_data(reply.table_version)
                )
            answer = reply.models or (reply.model, reply.region)
            wrong_count += answer != self._answers_by_version[reply.table_version][index]
        return wrong_count

    def count_seen_versions(self):
        return len(self._answers_by_version)

    def compute_answers(self, table):
        names = np.array([model.name for model in table.header.models], object)
        models, regions = [], []
        for start in range(0, len(self.embeddings), 4096):
            estimates = reference.compute_estimates(table, self.embeddings[start : start + 4096])
            weights = self.cost_weights.repeat(self.batch_size)[start : start + 4096]
            models += names[reference.choose_models(table, estimates, weights)].tolist()
            regions += estimates.regions.tolist()
        if self.form == "raw":
            return [tuple(models[start : start + self.batch_size]) for start in range(0, len(models), self.batch_size)]
        return list(zip(models, regions, strict=True))

    def _encode_request(self, values, cost_weight, token):
        if self.form == "raw":
            target, content_type, body = f"/batch?cost_weight={cost_weight}", "octet-stream", values.tobytes()
        else:
            # `tolist` and `json.dumps` are what a Python caller uses. They give 17 digits per value.
            embedding = base64.b64encode(values).decode() if self.form == "base64" else values.tolist()
            target, content_type = "", "json"
            body = json.dumps({"embedding": embedding, "cost_weight": cost_weight}).encode()
        head = (
            f"POST /v1/route{target} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Type: application/{content_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        return head.encode() + body

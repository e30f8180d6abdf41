"""Small logs, and a mock of an OpenAI-compatible embeddings endpoint."""

import base64
import contextlib
import http.server
import json
import threading
import traceback
import zlib

import numpy as np
import pandas as pd

from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs import open_log
from fedrouter.formats.federation import EmbeddingSpace

MODELS = ("a", "b", "c")
_VERBS = "Draft", "Review", "Summarize", "Explain", "Compare", "Check", "Outline", "List"
_LEGAL_WORDS = [
    *["lease", "contract", "clause", "indemnity", "warranty", "liability", "patent", "license", "merger", "tenant"],
    *["employer", "damages", "notice", "appeal", "motion", "witness", "evidence", "statute", "insurance", "mortgage"],
    *["trust", "estate", "custody", "arbitration", "settlement", "injunction", "copyright", "creditor", "tax", "audit"],
    *["penalty", "disclosure", "consent", "waiver", "termination", "payment", "breach", "negligence", "easement"],
]
MARKER = "PRIVILEGED-MARKER-7731"
_DIGIT_WORDS = "lease", "tax", "tort", "appeal", "patent", "deed", "notice", "treaty", "jury", "waiver"


def create_frame(row_count=30, dimension=8, seed=0, models=MODELS):
    rng = np.random.default_rng(seed)
    return pd.DataFrame(
        {
            "embedding": list(rng.normal(0, 0.1, (row_count, dimension)).astype(np.float32)),
            "model": [models[index % len(models)] for index in range(row_count)],
            "quality": rng.integers(0, 5, row_count) / 4,
            "cost": rng.integers(1, 1000, row_count) / 1e6,
        }
    )


def create_text_frame(row_count):
    rng = np.random.default_rng(0)
    texts = [" ".join(map(str, words)) for words in rng.integers(0, 1000, (row_count, 8))]
    return pd.DataFrame({"query": texts, "model": "small", "quality": rng.integers(0, 2, row_count), "cost": 0.01})


def create_question(number):
    """Return a text for each number below 1,000, which neither the allowlist nor a firm's word list changes."""
    return " ".join(["Question", *(_DIGIT_WORDS[int(digit)] for digit in str(number))])


def write_config(directory, text):
    path = directory / "log.toml"
    path.write_text(text)
    return path


def write_json_lines(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def read_log(path, config_text=None, dimension=8, space=None):
    """Return all usable rows as one LogBatch, and the row count of each problem."""
    log = open_log(path, config_text and write_config(path.parent, config_text), cache_directory=path.parent / ".cache")
    batches = list(log.read_batches(MODELS, space or EmbeddingSpace(dimension=dimension)))
    columns = zip(*(vars(batch).values() for batch in batches), strict=True)
    arrays = [None if any(part is None for part in parts) else np.concatenate(parts) for parts in columns]
    problems = {summary.code: summary.row_count for summary in log.report.problems.values()}
    return (LogBatch(*arrays) if batches else None), problems


def assert_no_marker(error):
    """Search the whole chain of exceptions, including contexts that a traceback hides."""
    while error is not None:
        assert MARKER not in repr(error) + "".join(traceback.format_exception_only(error))
        error = error.__cause__ or error.__context__


def create_legal_questions(text_count, generator, extra_word=""):
    """Return distinct questions of general legal words, each with `extra_word`. `generator` is a random.Random."""
    texts = {}
    while len(texts) < text_count:
        verb, words = generator.choice(_VERBS), generator.sample(_LEGAL_WORDS, 7)
        texts[" ".join(filter(None, [verb, "the", *words[:3], "of the", extra_word, " and ".join(words[3:])]))] = None
    return [f"{text}." for text in texts]


def compute_mock_vector(text, dimension=12):
    return np.random.default_rng(zlib.crc32(text.encode())).normal(size=dimension).astype("<f4")


@contextlib.contextmanager
def serve_embeddings(statuses=(), use_base64=True, max_bytes=8192, filter_words=False):
    """Yield a server with `.url` and `.inputs`. It replies with `statuses` first, and lists its data in reverse."""
    pending_statuses = list(statuses)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            texts = json.loads(self.rfile.read(int(self.headers["content-length"])))["input"]
            server.inputs += texts
            server.may_reply.wait()
            server.authorization = self.headers["authorization"]
            is_valid = self.path == "/v1/embeddings" and all(0 < len(text.encode()) <= max_bytes for text in texts)
            status = pending_statuses.pop(0) if pending_statuses else 200 if is_valid else 400
            vectors = map(compute_mock_vector, texts)
            encoded = [base64.b64encode(vector).decode() if use_base64 else vector.tolist() for vector in vectors]
            data = [{"index": index, "embedding": value} for index, value in enumerate(encoded)][::-1]
            body = json.dumps({"data": data} if status == 200 else {"error": {"message": f"bad: {texts}"}}).encode()
            self.send_response(status)
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.inputs = f"http://127.0.0.1:{server.server_port}/v1", []
        # A mock vector is a hash of the exact text, and tests identify a row by the text that the endpoint received.
        server.settings = {"model": "mock", "dimension": 12, "base_url": server.url, "filter_words": filter_words}
        server.config = "".join(f"embedder.{name} = {json.dumps(value)}\n" for name, value in server.settings.items())
        server.may_reply = threading.Event()
        server.may_reply.set()
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()

"""The firms of the workload: real clients with ledgers, and raw uploaders that repeat and contradict themselves."""

import contextlib
import json
import multiprocessing
import multiprocessing.connection
import os
import random
import resource
import sys
import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.errors import FedRouterError
from fedrouter.transport import CoordinatorConnection
from tests.faults.history import Anomaly, ClientRun, LedgerReset
from tests.faults.routing_load import PROCESS_TABLE_LOCK
from tests.support.samples import create_summary

BASE_MODELS = ("a", "b", "c")
# The only refusals that a valid upload may get.
_EXPECTED_REFUSAL_CODES = ("round_closed", "upload_conflict")
_FORK_SERVER = multiprocessing.get_context("forkserver")
_FORK_SERVER.set_forkserver_preload(
    ["fedrouter.cli.main", "fedrouter.cli.client", "fedrouter.client.uploader", __name__]
)


class RawFirm:
    """Sends prepared summaries, so that it can send what the real client never would."""

    def __init__(self, credentials, dimension, writer):
        self._credentials, self._dimension, self._writer = credentials, dimension, writer
        self._sent_uploads = []

    def plan_uploads(self, round_id, models, rng):
        """Return the (round ID, bytes) to send at about the same time in a round."""

        def encode_upload():
            arguments = {"centroid_count": 32, "dimension": self._dimension, "seed": rng.getrandbits(32)}
            return round_id, create_summary(self._credentials.name, models, round_id=round_id, **arguments).to_bytes()

        uploads = [encode_upload()]
        if rng.random() < 0.3:
            uploads.append(uploads[0])
        if rng.random() < 0.2:
            uploads.append(encode_upload())
        if rng.random() < 0.3 and self._sent_uploads:
            uploads.append(rng.choice(self._sent_uploads))
        self._sent_uploads = [*self._sent_uploads[-10:], uploads[0]]
        return uploads

    def send_upload(self, round_id, content, delay_seconds):
        time.sleep(delay_seconds)
        with CoordinatorConnection(self._credentials, retry_seconds=10) as connection:
            try:
                connection.send_request("PUT", f"/v1/rounds/{round_id}/upload", content, timeout_seconds=4)
            except FedRouterError as error:
                if error.http_status != 503 and error.code not in _EXPECTED_REFUSAL_CODES:
                    self._writer.record_event(Anomaly(description=f"valid upload refused: {error.code}: {error}"))


def create_log_rows(row_count, dimension, marker, rng):
    """Return rows of distinct queries around 8 topics, with `marker` in every text."""
    topics = np.random.default_rng(0).normal(size=(8, dimension))
    embeddings = topics[rng.integers(len(topics), size=row_count)] + rng.normal(size=(row_count, dimension))
    model_indices = rng.integers(len(BASE_MODELS), size=row_count)
    texts = [f"{marker} {number}" for number in rng.integers(2**62, size=row_count)]
    return pa.table(
        {
            "embedding": pa.FixedSizeListArray.from_arrays(embeddings.astype(np.float32).ravel(), dimension),
            "model": np.array(BASE_MODELS)[model_indices],
            "quality": rng.uniform(0.2, 0.9, row_count),
            "cost": np.geomspace(0.0005, 0.03, len(BASE_MODELS))[model_indices] * rng.uniform(0.8, 1.2, row_count),
            "query": texts,
            "query_id": texts,
        }
    )


def _run_command_line(arguments, output_pipe, file_size_limit):
    from fedrouter.cli.main import main

    for descriptor in (1, 2):
        os.dup2(output_pipe.fileno(), descriptor)
    # The inherited stream remembers whether the earlier descriptor was seekable.
    sys.stdout = os.fdopen(1, "w", closefd=False)
    resource.setrlimit(resource.RLIMIT_FSIZE, (file_size_limit, resource.RLIM_INFINITY))
    sys.argv = ["fedrouter", *map(str, arguments), "--json"]
    main()


class ClientFirm:
    """Runs `fedrouter client upload` in a new process for each attempt, over a log that grows by a few rows."""

    def __init__(self, credentials, directory, dimension, marker, writer, seed):
        self.name = credentials.name
        self.state_directory = directory / "state"
        self.process = None
        self.file_size_limit = resource.RLIM_INFINITY
        # True while a fault makes a refusal the right outcome.
        self.may_be_refused = False
        self.success_count, self.error_code, self.upload_seconds = 0, None, 10.0
        # Consecutive attempts that ended with "retry later".
        self.postponed_count = 0
        # Held during each attempt.
        self.lock = threading.Lock()
        self._directory, self._dimension, self._marker, self._writer = directory, dimension, marker, writer
        self._rng = np.random.default_rng(seed)
        self._rows = create_log_rows(1000, dimension, marker, self._rng)
        directory.mkdir()
        credentials.save(directory / "credentials.json")

    def append_rows(self, row_count):
        rows = create_log_rows(row_count, self._dimension, self._marker, self._rng)
        self._rows = pa.concat_tables([self._rows, rows])
        pq.write_table(self._rows, self._directory / "log.parquet", compression="none", use_dictionary=False)

    def upload_log(self):
        with self.lock:
            self.append_rows(random.choice([1, 3, 10, 30]))
            start_time, is_excused = time.monotonic(), self.may_be_refused
            exit_status, error_code, output = self._run_command("upload")
            self.error_code = error_code
            self.postponed_count = self.postponed_count + 1 if exit_status == 75 else 0
            if exit_status == 0:
                self.success_count += 1
                self.upload_seconds = min(self.upload_seconds, time.monotonic() - start_time)
            fields = {"firm_id": self.name, "exit_status": exit_status, "error_code": error_code}
            times = {"start_time": start_time, "end_time": time.monotonic()}
            self._writer.record_event(ClientRun(query_count=len(self._rows), **fields, **times))
            is_expected = exit_status in (0, 75, -9) or error_code == "round_closed"
            if not (is_expected or is_excused or self.may_be_refused) or "Traceback" in output:
                description = f"{self.name} ended with exit_status={exit_status}: {output[-600:]}"
                self._writer.record_event(Anomaly(description=description, **times))

    def reset_ledger(self):
        """Return whether the reset succeeded."""
        with self.lock:
            # An attempt with an unknown outcome may have reset the ledger too.
            self._writer.record_event(LedgerReset(firm_id=self.name, end_time=time.monotonic()))
            is_reset = self._run_command("reset-ledger", "--force")[0] == 0
            if is_reset:
                self.append_rows(300)
            return is_reset

    def _run_command(self, command, *options):
        arguments = ["client", command, self._directory / "log.parquet", *options]
        arguments += ["--credentials", self._directory / "credentials.json", "--state-directory", self.state_directory]
        reader, writer = _FORK_SERVER.Pipe(duplex=False)
        process = _FORK_SERVER.Process(target=_run_command_line, args=(arguments, writer, self.file_size_limit))
        with PROCESS_TABLE_LOCK:
            process.start()
        self.process = process
        writer.close()
        with reader, open(reader.fileno(), errors="replace", closefd=False) as pipe:
            output = pipe.read()
        self.process = None
        multiprocessing.connection.wait([process.sentinel])
        with PROCESS_TABLE_LOCK:
            process.join()
        with (self._directory / "client.log").open("a") as log_file:
            log_file.write(f"--- {time.monotonic():.3f} {command} exit_status={process.exitcode}\n{output}")
        error_code = None
        with contextlib.suppress(ValueError, KeyError):
            error_code = json.JSONDecoder().raw_decode(output, output.index("{"))[0]["error"]["code"]
        return process.exitcode, error_code, output

"""Upload throughput, and the time from seal to publication while uploads and polls keep arriving.

The first round builds from nothing and later ones start warm. In every second round, a fifth of the firms stall in
the middle of their bodies. One more firm never uploads, so that the seal happens on command.

With `--credentials`, this machine plays the firms of a running, empty federation of the 14 simulated models.
"""

import argparse
import contextlib
import os
import socket
import ssl
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import httpx

from benchmarks.rounds import workload
from benchmarks.rounds.legal_uploads import LegalUploads
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.messages import PROTOCOL_HEADER_NAME, PROTOCOL_VERSION, FederationStatus
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import create_poll, poll_table

SENDER_PROCESS_COUNT = 4
PROBE_THREAD_COUNT = 16
POLL_PATH = "/v1/tables/poll"


def measure_disk_limit(contents):
    """Return how many of `contents` per second one thread can append to a file, with an fsync after each."""
    with tempfile.TemporaryFile(buffering=0) as file:
        start_time = time.monotonic()
        for content in contents:
            file.write(content)
            os.fsync(file.fileno())
        return len(contents) / (time.monotonic() - start_time)


def prepare_upload(credentials, summary, round_id):
    with CoordinatorConnection(credentials) as connection:
        receipt = connection.fetch_json("GET", "/v1/federation", FederationStatus).latest_receipt
    return credentials, workload.encode_upload(summary, round_id, receipt)


def stall_upload(credentials, round_id, content):
    url = httpx.URL(credentials.coordinator_urls[0])
    connection = socket.create_connection((url.host, url.port))
    if url.scheme == "https":
        context = ssl.create_default_context(cadata=credentials.ca_certificate)
        connection = context.wrap_socket(connection, server_hostname=url.host)
    head = f"PUT /v1/rounds/{round_id}/upload HTTP/1.1\r\nhost: {url.host}\r\ncontent-length: {len(content)}\r\n"
    head += f"{PROTOCOL_HEADER_NAME}: {PROTOCOL_VERSION}\r\n"
    connection.sendall(
        f"{head}authorization: Bearer {credentials.token}\r\n\r\n".encode() + content[: len(content) // 2]
    )
    return connection


def probe_until(stop_event, send_request, rate):
    """Return open-loop latencies: each is measured from the request's scheduled time."""

    def time_request(start_time):
        send_request()
        return time.monotonic() - start_time

    futures, scheduled_time = [], time.monotonic()
    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        while not stop_event.wait(max(0.0, scheduled_time - time.monotonic())):
            futures.append(executor.submit(time_request, scheduled_time))
            scheduled_time += 1 / rate
    return [future.result() for future in futures]


def measure_uploads(executor, round_id, uploads, concurrency):
    thread_count = -(-concurrency // SENDER_PROCESS_COUNT)
    start_time = time.monotonic() + 2 + len(uploads) / 500
    futures = [
        executor.submit(workload.send_uploads, round_id, uploads[index::SENDER_PROCESS_COUNT], thread_count, start_time)
        for index in range(SENDER_PROCESS_COUNT)
    ]
    results = [future.result() for future in futures]
    rate = len(uploads) / (max(end_time for _, end_time in results) - start_time)
    return rate, [duration for durations, _ in results for duration in durations]


def measure_build(admin, round_id, upload, probe_rate):
    credentials, content = upload
    stop_event = threading.Event()
    # One pool of HTTP connections for both probes would exceed its limit and reconnect.
    with (
        CoordinatorConnection(credentials) as poller,
        CoordinatorConnection(credentials) as uploader,
        ThreadPoolExecutor(2) as executor,
    ):
        table = poll_table(credentials, name="probe")
        poll = create_poll(poller, "probe", decode_table(table)[1] if table else None)
        polls, repeats = (
            executor.submit(probe_until, stop_event, send_request, probe_rate)
            for send_request in (
                partial(poller.send_request, "POST", POLL_PATH, poll),
                partial(workload.send_upload, uploader, round_id, content),
            )
        )
        try:
            report = workload.require_published(admin.close_round(round_id))
        finally:
            stop_event.set()
        return report, repeats.result(), polls.result()


def run_round(executor, admin, credentials, summaries, stalled_count, arguments):
    round_id = admin.open_round().round_id
    with ThreadPoolExecutor(arguments.concurrency) as threads:
        uploads = list(
            threads.map(lambda entry: prepare_upload(credentials[entry.firm_id], entry, round_id), summaries)
        )
    disk_rate = measure_disk_limit([content for _, content in uploads[:400]])
    stalled, sent = uploads[:stalled_count], uploads[stalled_count:]
    with contextlib.ExitStack() as stack:
        for firm_credentials, content in stalled:
            stack.enter_context(stall_upload(firm_credentials, round_id, content))
        rate, durations = measure_uploads(executor, round_id, sent, arguments.concurrency)
        time.sleep(arguments.seal_delay)
        report, repeat_latencies, poll_latencies = measure_build(admin, round_id, sent[0], arguments.probe_rate)
    if report.upload_count != len(sent):
        raise RuntimeError(f"upload_count={report.upload_count}, expected {len(sent)}")
    print(
        f"{len(sent)} sent, {stalled_count} stalled: {rate:.0f} uploads/s ({workload.format_latencies(durations)}); "
        f"local disk limit {disk_rate:.0f}/s\n"
        f"  seal to published {(report.finished_ms - report.sealed_ms) / 1000:.2f} s; meanwhile uploads "
        f"{workload.format_latencies(repeat_latencies)}; polls {workload.format_latencies(poll_latencies)}",
        flush=True,
    )


def load_legal_summaries(cache_directory, firm_count):
    """Return the summaries with 1% new rows, and the pool. Their space is renamed, so that no embedder is needed."""
    uploads = LegalUploads(cache_directory, firm_count=firm_count)
    uploads.fill_cache()
    summaries = uploads.load_summaries(1, is_sparse=False)
    space = EmbeddingSpace("legal-vectors", summaries[0].embedding_space.dimension)
    return [replace(summary, embedding_space=space) for summary in summaries], uploads.world.model_specs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8, help="cores for the coordinators and the store")
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--concurrency", type=int, default=32, help="uploads in progress at a time")
    parser.add_argument("--probe-rate", type=float, default=50, help="uploads, and polls, per second of a build")
    parser.add_argument("--seal-delay", type=float, default=0, help="seconds from the last upload to the seal")
    parser.add_argument("--credentials", help="the admin's, of a federation on other machines")
    parser.add_argument("--legal-cache", type=Path, help="upload legal texts' summaries, cached in this directory")
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if arguments.legal_cache:
        summaries, models = load_legal_summaries(arguments.legal_cache, arguments.firms)
    else:
        summaries, models = workload.load_summaries(arguments.firms), None
    centroid_count = sum(len(summary.sizes) for summary in summaries)
    print(f"{arguments.firms} firms, {centroid_count} centroids, {len(summaries[0].to_bytes())} bytes per upload")
    if arguments.credentials:
        federation = workload.join_federation(summaries, arguments.credentials)
    else:
        federation = workload.run_federation(
            summaries, cpus[: arguments.cores], models, replicated=arguments.replicated
        )
        cpus = cpus[arguments.cores :] or cpus
    with federation as (_, admin, credentials), workload.create_process_pool(SENDER_PROCESS_COUNT) as executor:
        os.sched_setaffinity(0, cpus)
        admin.add_firm("absent", 1)
        for round_index in range(arguments.rounds):
            stalled_count = len(summaries) // 5 if round_index % 2 else 0
            run_round(executor, admin, credentials, summaries, stalled_count, arguments)


if __name__ == "__main__":
    main()

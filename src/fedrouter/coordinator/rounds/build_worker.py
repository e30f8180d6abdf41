"""The process that builds and publishes the rounds' tables, so that a build cannot stall or crash its coordinator.

It starts while a round is open, and stays for the next, which then needs no imports and no loading of kernels. Each
line of standard input is PREFETCH_COMMAND, IDLE_COMMAND or the ID of a sealed round, and it exits when that input
closes. It prints an empty line after each build. On a failure it prints the reason instead, and exits with status 1.
"""

import gc
import logging
import math
import os
import queue
import signal
import sys
import threading
import time
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path

from fedrouter.coordinator.rounds.rules import IDLE_COMMAND, PREFETCH_COMMAND, compute_manifest_digest
from fedrouter.coordinator.settings import open_store, retry_while_unavailable
from fedrouter.coordinator.store.builds import BuildInput, StaleBuildError, hold_round, publish_round, read_build_input
from fedrouter.coordinator.store.rounds import get_manifest
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.coordinator.store.transactions import Store
from fedrouter.coordinator.store.uploads import check_privacy_settings, read_upload_contents
from fedrouter.errors import FedRouterError, InvalidInputError, InvalidSummaryError
from fedrouter.formats.admin_messages import Manifest, ReusedUpload, RoundSelector, TableRecord
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.logging_setup import configure_logging
from fedrouter.numerics.heap import trim_heap
from fedrouter.policy.builder import build_table_data, load_kernels
from fedrouter.policy.builder.plausibility import find_hold_reason

READ_BATCH_SIZE = 32
# The pause between two reads of the manifest doubles from the first of these to the second while no upload arrives.
MIN_PREFETCH_INTERVAL_SECONDS, PREFETCH_INTERVAL_SECONDS = 0.02, 1.0
NICENESS = 5

logger = logging.getLogger("fedrouter.coordinator.rounds.build_worker")


def finish_round(store: Store, round_id: int, prefetched: dict[str, Summary] | None = None) -> TableRecord | None:
    """Build and publish a sealed round's table. Return None if it is held, or if the round has ended otherwise.

    `prefetched` holds uploads that were already read, by digest. Only those in the sealed manifest are used.
    """
    start_time = time.monotonic()
    build_input = retry_while_unavailable(partial(store.run, read_build_input, round_id), math.inf)
    manifest = build_input.manifest
    summaries_by_digest = dict(prefetched or {})
    summaries_by_digest.update(_read_summaries(store, manifest, summaries_by_digest))
    entries = (entry for entry in manifest.uploads if entry.firm_id in build_input.uploader_ids)
    summaries = [summaries_by_digest[entry.upload_digest or ""] for entry in entries]
    reused = dict(_read_reusable_summaries(store, build_input))
    read_time = time.monotonic()
    # `publish_round` assigns the version and the parent, under the exclusive lock.
    result = build_table_data(
        [*summaries, *reused.values()],
        build_input.models,
        build_input.previous,
        version=0,
        parent_digest="",
        manifest_digest=compute_manifest_digest(round_id, manifest.uploads, list(reused)),
        sample_weights=build_input.sample_weights,
        tasks=build_input.state.tasks,
    )
    reference = build_input.reference
    if reference and (reason := find_hold_reason(reference, result.data, summaries, build_input.approved_version)):
        retry_while_unavailable(partial(store.run, hold_round, round_id, reason, result.flagged_firms), math.inf)
        logger.warning("round_held", extra={"round_id": round_id, "reason": reason})
        return None
    build_time = time.monotonic()

    def publish_result() -> TableRecord | None:
        store.reload_private_key()
        removal_round_id = None if build_input.previous is None else build_input.state.removal_round_id
        return store.run(publish_round, round_id, result.data, result.flagged_firms, removal_round_id, list(reused))

    try:
        record = retry_while_unavailable(publish_result, math.inf)
    except StaleBuildError:
        return finish_round(store, round_id, summaries_by_digest)
    durations = {
        "read_seconds": round(read_time - start_time, 3),
        "build_seconds": round(build_time - read_time, 3),
        "publish_seconds": round(time.monotonic() - build_time, 3),
    }
    logger.info("build_finished", extra={"round_id": round_id, "table_version": record and record.version, **durations})
    return record


def prefetch_summaries(store: Store, summaries_by_digest: dict[str, Summary], stop_event: threading.Event) -> None:
    """Keep adding the latest round's uploads. From a database on another machine, 400 take about as long as a build."""
    interval_seconds = MIN_PREFETCH_INTERVAL_SECONDS
    while not stop_event.wait(interval_seconds):
        interval_seconds = min(2 * interval_seconds, PREFETCH_INTERVAL_SECONDS)
        # `finish_round` reads whatever is missing, and reports any error that persists.
        with suppress(FedRouterError):
            manifest = store.run(get_manifest, RoundSelector())
            # This process outlives a refused round if the next one opens at once.
            for digest in summaries_by_digest.keys() - {entry.upload_digest for entry in manifest.uploads}:
                del summaries_by_digest[digest]
            for digest, summary in _read_summaries(store, manifest, summaries_by_digest):
                summaries_by_digest[digest], interval_seconds = summary, MIN_PREFETCH_INTERVAL_SECONDS
                if stop_event.is_set():
                    return


def _read_summaries(store: Store, manifest: Manifest, known_digests: Container[str]) -> Iterator[tuple[str, Summary]]:
    """Yield the digest and the summary of each upload that is not in `known_digests`."""
    entries = [entry for entry in manifest.uploads if entry.upload_digest not in known_digests]
    contents = _read_contents(store, manifest.round_id, [entry.firm_id for entry in entries])
    for entry, content in zip(entries, contents, strict=True):
        if (digest := compute_digest(content)) != entry.upload_digest:
            raise InvalidSummaryError(f"the stored upload of firm={entry.firm_id!r} does not match its digest")
        yield digest, Summary.from_bytes(content, is_sparse=True)


def _read_reusable_summaries(store: Store, build_input: BuildInput) -> Iterator[tuple[ReusedUpload, Summary]]:
    """Yield the earlier uploads that are intact, and have this round's embedding space and floors."""
    for round_id, group in groupby(build_input.reusable_uploads, attrgetter("round_id")):
        entries = list(group)
        contents = _read_contents(store, round_id, [entry.firm_id for entry in entries])
        for entry, content in zip(entries, contents, strict=True):
            try:
                if compute_digest(content) != entry.upload_digest:
                    raise InvalidSummaryError("the stored upload does not match its digest")
                summary = Summary.from_bytes(content, is_sparse=True)
                check_privacy_settings(summary, build_input.state)
            except InvalidInputError as error:
                logger.info("upload_not_reused", extra={"firm": entry.firm_id, "reason": str(error)})
            else:
                yield entry, summary


def _read_contents(store: Store, round_id: int, firm_ids: Sequence[str]) -> Iterator[bytes]:
    """Yield each firm's upload to `round_id`, or no bytes if that is deleted."""
    for start_index in range(0, len(firm_ids), READ_BATCH_SIZE):
        batch = list(firm_ids[start_index : start_index + READ_BATCH_SIZE])
        contents = retry_while_unavailable(partial(store.run, read_upload_contents, round_id, batch), math.inf)
        yield from (contents.get(firm_id, b"") for firm_id in batch)


def _read_commands(commands: queue.SimpleQueue[str]) -> None:
    for line in sys.stdin:
        commands.put(line.strip())
    os._exit(0)


def _run_commands(store: Store, commands: queue.SimpleQueue[str]) -> None:
    summaries_by_digest, stop_event = dict[str, Summary](), threading.Event()
    while True:
        command = commands.get()
        stop_event.set()
        if command not in (PREFETCH_COMMAND, IDLE_COMMAND):
            finish_round(store, int(command), summaries_by_digest)
            print(flush=True)
        summaries_by_digest, stop_event = {}, threading.Event()
        if command == PREFETCH_COMMAND:
            threading.Thread(
                target=prefetch_summaries, args=(store, summaries_by_digest, stop_event), daemon=True
            ).start()
            load_kernels()
        else:
            gc.collect()
            trim_heap()


def main() -> None:
    configure_logging()
    # A signal to the process group is for the coordinator. It must not count as a failed build.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    os.nice(NICENESS)
    commands = queue.SimpleQueue[str]()
    threading.Thread(target=_read_commands, args=(commands,), daemon=True).start()
    try:
        load_kernels()
        _run_commands(open_store(Path(sys.argv[1])), commands)
    except RestoreDetectedError:
        os._exit(0)
    except Exception as error:
        logger.exception("build_failed")
        print(f"{type(error).__name__}: {error}", flush=True)
        os._exit(1)  # The interpreter's shutdown would wait for the lock of standard input.


if __name__ == "__main__":
    main()

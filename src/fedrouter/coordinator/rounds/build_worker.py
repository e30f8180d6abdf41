"""The process that builds and publishes one round's table, so that a build cannot stall or crash its coordinator.

It starts while the round is open, and prefetches the uploads as they arrive. It reads the ID of the sealed round from
standard input, and exits when that input closes. On a failure it prints the reason on standard output and exits with
status 1.
"""

import logging
import math
import os
import signal
import sys
import threading
import time
from collections.abc import Container, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from fedrouter.coordinator.settings import open_store, retry_while_unavailable
from fedrouter.coordinator.store.builds import BuildInput, FirmRemovedError, publish_round, read_build_input
from fedrouter.coordinator.store.rounds import get_manifest
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.coordinator.store.tables import read_table_content
from fedrouter.coordinator.store.transactions import Store
from fedrouter.coordinator.store.uploads import read_upload_contents
from fedrouter.errors import FedRouterError, InvalidSummaryError, InvalidTableError
from fedrouter.formats.admin_messages import Manifest, RoundSelector, TableRecord
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableArrays, decode_table
from fedrouter.logging_setup import configure_logging
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.succession.withdrawals import SummaryPair

READ_BATCH_SIZE = 32
PREFETCH_INTERVAL_SECONDS = 1.0
NICENESS = 5

logger = logging.getLogger("fedrouter.coordinator.rounds.build_worker")


def finish_round(store: Store, round_id: int, prefetched: dict[str, Summary] | None = None) -> TableRecord | None:
    """Build and publish a sealed round's table. Return None if the round ended otherwise in the meantime.

    `prefetched` holds uploads that were already read, by digest. Only those in the sealed manifest are used.
    """
    start_time = time.monotonic()
    build_input = retry_while_unavailable(partial(store.run, read_build_input, round_id), math.inf)
    manifest = build_input.manifest
    summaries_by_digest = dict(prefetched or {})
    summaries_by_digest.update(_read_summaries(store, manifest, summaries_by_digest))
    summaries = [summaries_by_digest[entry.upload_digest or ""] for entry in manifest.uploads]
    read_time = time.monotonic()
    # `publish_round` assigns the version and the parent, under the exclusive lock.
    result = build_table_data(
        summaries,
        build_input.models,
        build_input.previous,
        version=0,
        parent_digest="",
        manifest_digest=manifest.manifest_digest,
        sample_weights={entry.firm_id: entry.registered_weight for entry in manifest.uploads},
        has_absent_firms=build_input.has_absent_firms,
        summary_pairs=_read_summary_pairs(store, build_input, summaries),
    )
    build_time = time.monotonic()

    def publish_result() -> TableRecord | None:
        store.reload_private_key()
        removal_round_id = None if build_input.previous is None else build_input.removal_round_id
        return store.run(publish_round, round_id, result.data, dict(result.flagged_firms), removal_round_id)

    try:
        record = retry_while_unavailable(publish_result, math.inf)
    except FirmRemovedError:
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
    has_found_upload = False
    # Without a pause during a burst, which the seal may follow at once.
    while not stop_event.wait(0 if has_found_upload else PREFETCH_INTERVAL_SECONDS):
        has_found_upload = False
        # `finish_round` reads whatever is missing, and reports any error that persists.
        with suppress(FedRouterError):
            manifest = store.run(get_manifest, RoundSelector())
            # This process outlives a refused round if the next one opens at once.
            for digest in summaries_by_digest.keys() - {entry.upload_digest for entry in manifest.uploads}:
                del summaries_by_digest[digest]
            for digest, summary in _read_summaries(store, manifest, summaries_by_digest):
                summaries_by_digest[digest], has_found_upload = summary, True
                if stop_event.is_set():
                    return


def _read_summaries(store: Store, manifest: Manifest, known_digests: Container[str]) -> Iterator[tuple[str, Summary]]:
    """Yield the digest and the summary of each upload that is not in `known_digests`."""
    missing_entries = [entry for entry in manifest.uploads if entry.upload_digest not in known_digests]
    for start_index in range(0, len(missing_entries), READ_BATCH_SIZE):
        entries = missing_entries[start_index : start_index + READ_BATCH_SIZE]
        read_batch = partial(store.run, read_upload_contents, manifest.round_id, [entry.firm_id for entry in entries])
        contents = retry_while_unavailable(read_batch, math.inf)
        for entry in entries:
            content = contents.get(entry.firm_id, b"")
            if (digest := compute_digest(content)) != entry.upload_digest:
                raise InvalidSummaryError(f"the stored upload of firm={entry.firm_id!r} does not match its digest")
            yield digest, Summary.from_bytes(content)


def _read_summary_pairs(store: Store, build_input: BuildInput, summaries: list[Summary]) -> Iterator[SummaryPair]:
    """Yield a pair for each earlier upload of which the firm may have withdrawn a part."""
    summaries = summaries + [
        summary
        for round_id, absent_ids in build_input.unused_uploads.items()
        for _, summary in _read_retained_summaries(store, round_id, absent_ids)
        if summary and summary.withdrawals and summary.embedding_space == summaries[0].embedding_space
    ]
    current = {entry.firm_id: entry for entry in summaries} | dict.fromkeys(build_input.revoked_firm_ids)
    withdrawals = {entry.firm_id: entry.withdrawals for entry in summaries}
    for lost in build_input.lost_rounds:
        for entry in summaries:
            if entry.withdrawals and entry.withdrawals.affects_rounds(lost.round_ids):
                yield SummaryPair(None, entry, lost.age, None, lost.round_ids)
        if build_input.revoked_firm_ids - lost.former_firm_ids:
            yield SummaryPair(None, None, lost.age)
    # A client up to release 0.3.1 states no withdrawals. They are inferred from its latest upload, if that is retained.
    legacy_ids = {firm_id for firm_id, entry in withdrawals.items() if entry is None}
    for age, earlier_round in enumerate(build_input.earlier_rounds):
        round_id, upload_counts = earlier_round.round_id, earlier_round.intermediate_upload_counts
        round_ids = range(round_id, round_id + 1)
        firm_ids = {firm_id for firm_id, entry in withdrawals.items() if entry and entry.affects_rounds(round_ids)}
        firm_ids = (firm_ids | build_input.revoked_firm_ids | legacy_ids) & upload_counts.keys()
        table = _read_table_arrays(store, earlier_round.table_version) if age and firm_ids else None
        for firm_id, earlier in _read_retained_summaries(store, round_id, sorted(firm_ids)):
            if firm_id not in legacy_ids:
                yield SummaryPair(earlier, current[firm_id], age, table, round_ids)
            elif earlier is not None:
                # The numbers of the uploads in between would pass for erasures.
                sequence = earlier.ledger_sequence + upload_counts[firm_id]
                yield SummaryPair(replace(earlier, ledger_sequence=sequence), current[firm_id], age, table)
        legacy_ids -= firm_ids


def _read_table_arrays(store: Store, version: int) -> TableArrays | None:
    """Return None for a damaged table, which must not prevent a build."""
    with suppress(InvalidTableError):
        content = retry_while_unavailable(partial(store.run, read_table_content, version), math.inf)
        return decode_table(content)[0].arrays
    return None


def _read_retained_summaries(store: Store, round_id: int, firm_ids: list[str]) -> Iterator[tuple[str, Summary | None]]:
    """Yield each firm's ID and its upload to `round_id`, or None if that is deleted or invalid."""
    for start_index in range(0, len(firm_ids), READ_BATCH_SIZE):
        batch = firm_ids[start_index : start_index + READ_BATCH_SIZE]
        contents = retry_while_unavailable(partial(store.run, read_upload_contents, round_id, batch), math.inf)
        for firm_id in batch:
            summary = None
            with suppress(InvalidSummaryError):
                summary = Summary.from_bytes(contents.get(firm_id, b""))
            yield firm_id, summary


def _exit_at_end_of_input() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def main() -> None:
    configure_logging()
    # A signal to the process group is for the coordinator. It must not count as a failed build.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    os.nice(NICENESS)
    summaries_by_digest: dict[str, Summary] = {}
    stop_event = threading.Event()
    try:
        store = open_store(Path(sys.argv[1]))
        threading.Thread(target=prefetch_summaries, args=(store, summaries_by_digest, stop_event), daemon=True).start()
        line = sys.stdin.readline()
        stop_event.set()
        if not line:
            return
        threading.Thread(target=_exit_at_end_of_input, daemon=True).start()
        finish_round(store, int(line), summaries_by_digest)
    except RestoreDetectedError:
        return
    except Exception as error:
        logger.exception("build_failed")
        print(f"{type(error).__name__}: {error}")
        sys.exit(1)


if __name__ == "__main__":
    main()

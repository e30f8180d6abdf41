"""Checks of P1 and P3: receipts, manifests, coverage and the states of rounds."""

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.signatures import get_signer_chain
from tests.faults.closed_loop_traffic import FIRM_NAME
from tests.faults.decision_checks import decode_tables
from tests.faults.history import DiscardedStore, ManifestEntry, PermanentChange, RoundRead, TableRead, Upload
from tests.faults.timeline import find_decreases, get_adopted_versions, get_surviving_events, group_by

_STATE_RANKS = {"open": 0, "sealed": 1, "held": 1, "published": 2, "refused": 2}


def compute_credit(history, firm_id, digest):
    summary = history.decode_summary(digest)
    evaluation_count = int(summary.list_entries()["count"].sum())
    return min(history.setup.sample_weights[firm_id], max(int(summary.sizes.sum()), evaluation_count))


def get_final_reads(history):
    return {read.round_id: read for read in history.get_events(RoundRead) if read.is_final}


def _list_published_reads(history):
    """Return one read of each round that the surviving store or a discarded one has published."""
    reads = [read for read in history.get_events(RoundRead) if read.is_final or read.is_discarded]
    return list({(read.round_id, read.table_version): read for read in reads if read.state == "published"}.values())


def _list_stored_tables(history):
    """Return the reads of the tables in the surviving store and in the discarded ones."""
    versions = {version for store in history.get_events(DiscardedStore) for version in store.versions}
    discarded_reads = [read for read in history.get_events(TableRead) if read.version in versions]
    return get_surviving_events(history, TableRead) + discarded_reads


def check_receipts_match_requests(history):
    for upload in history.get_events(Upload):
        if (receipt := upload.receipt) is None:
            continue
        try:
            receipt.verify(history.setup.public_key)
        except FedRouterError:
            yield f"{upload} has an invalid signature"
        expected = (
            upload.round_id,
            upload.firm_id,
            upload.digest,
            compute_credit(history, upload.firm_id, upload.digest),
        )
        if (receipt.round_id, receipt.firm_id, receipt.upload_digest, receipt.credited_weight) != expected:
            yield f"{upload} has a receipt for other than {expected}"


def check_one_receipt_per_round_and_firm(history):
    """Only a rotation of the signing key changes a receipt, and only its signature."""
    for key, uploads in group_by(get_surviving_events(history, Upload), "round_id", "firm_id").items():
        receipts = {upload.receipt for upload in uploads if upload.receipt}
        contents = {(receipt.upload_digest, receipt.credited_weight) for receipt in receipts}
        if len(contents) > 1 or len(receipts) > len({get_signer_chain(receipt.signature) for receipt in receipts}):
            yield f"(round_id, firm_id)={key} has several different receipts"


def check_acknowledged_uploads_are_durable(history):
    """A receipt's upload is in every manifest that is read later, and in the manifest of the sealed round."""
    reads_by_round = group_by(get_surviving_events(history, RoundRead), "round_id")
    final_reads = get_final_reads(history)
    manifests = {id(read): set(read.manifest) for reads in reads_by_round.values() for read in reads}
    for upload in get_surviving_events(history, Upload):
        if upload.receipt is None:
            continue
        if upload.round_id not in final_reads:
            yield f"{upload} belongs to a round that no longer exists"
        entry = ManifestEntry(upload.firm_id, upload.digest, upload.receipt.credited_weight)
        for read in reads_by_round.get(upload.round_id, ()):
            if (read.state != "open" or read.start_time > upload.end_time) and entry not in manifests[id(read)]:
                yield f"{upload} is missing from the round in state={read.state} at time={read.start_time:.3f}"
                break


def check_refused_uploads_are_not_counted(history):
    """A counted upload was sent, and was not declared late or in conflict: its sender must get the receipt."""
    changes = history.get_events(PermanentChange)
    sent_by_key = group_by(history.get_events(Upload), "round_id", "firm_id", "digest")
    surviving_by_key = group_by(get_surviving_events(history, Upload), "round_id", "firm_id", "digest")
    for round_id, read in get_final_reads(history).items():
        for entry in read.manifest:
            key = round_id, entry.firm_id, entry.upload_digest
            if all(upload.refusal_code for upload in sent_by_key.get(key, ())):
                yield f"round_id={round_id} counts {entry}, which was never sent or always refused"
            uploads = surviving_by_key.get(key, ())
            acknowledgement_time = min((upload.end_time for upload in uploads if upload.receipt), default=np.inf)
            for upload in uploads:
                is_permanent = upload.refusal_code in ("round_closed", "upload_conflict")
                is_revoked = upload.refusal_code == "unauthorized" and upload.firm_id in _list_revoked_firms(
                    changes, upload
                )
                is_revoked |= upload.refusal_code in ("unauthorized", "token_replaced") and upload.firm_id == FIRM_NAME
                if is_permanent or (
                    upload.refusal_code and upload.start_time > acknowledgement_time and not is_revoked
                ):
                    yield f"{upload} was refused although round_id={round_id} counts it"


def _list_revoked_firms(changes, event):
    """Return the firms that may have been revoked before the end of `event`, in the order of their revocations."""
    return [change.revoked_firm_id for change in changes if change.start_time <= event.end_time]


def check_weight_is_counted_once(history):
    """An upload earns coverage in its own round only. A firm revoked before the opening has no registered weight."""
    weights, changes = history.setup.sample_weights, history.get_events(PermanentChange)
    for read in history.get_events(RoundRead):
        revoked_weights = np.cumsum([0, *map(weights.get, _list_revoked_firms(changes, read))])
        registered_weights = (sum(weights.values()) - revoked_weights).tolist()
        if len({entry.firm_id for entry in read.manifest}) != len(read.manifest):
            yield f"round_id={read.round_id} lists a firm twice"
        known_entries = [entry for entry in read.manifest if entry.upload_digest in history.contents]
        if any(history.decode_summary(entry.upload_digest).round_id != read.round_id for entry in known_entries):
            yield f"round_id={read.round_id} credits an upload to another round"
        weight = sum(compute_credit(history, entry.firm_id, entry.upload_digest) for entry in known_entries)
        if read.acknowledged_weight != weight or read.registered_weight not in registered_weights:
            yield f"{read} should have acknowledged_weight={weight} and one of registered_weights={registered_weights}"


def check_tables_hold_one_upload_per_firm(history):
    """A reused upload is its absent firm's latest, and that firm was not revoked before the round's first upload."""
    reads, uploads = _list_published_reads(history), group_by(history.get_events(Upload), "round_id")
    receipts = [upload.receipt for upload in history.get_events(Upload) if upload.receipt]
    for read in reads:
        firm_ids = [entry.firm_id for entry in (*read.manifest, *read.reused_uploads)]
        if len(set(firm_ids)) != len(firm_ids):
            yield f"the table of round_id={read.round_id} holds two uploads of a firm"
        start_time = min((upload.start_time for upload in uploads.get(read.round_id, ())), default=0)
        changes = get_surviving_events(history, PermanentChange)
        revoked_ids = {change.revoked_firm_id for change in changes if change.end_time < start_time}
        for entry in read.reused_uploads:
            sent = {(upload.firm_id, upload.digest) for upload in uploads.get(entry.round_id, ())}
            round_ids = [receipt.round_id for receipt in receipts if receipt.firm_id == entry.firm_id]
            if (entry.firm_id, entry.upload_digest) not in sent or entry.round_id >= read.round_id:
                yield f"round_id={read.round_id} reuses {entry}, which was sent to no earlier round"
            if any(entry.round_id < round_id < read.round_id for round_id in round_ids):
                yield f"round_id={read.round_id} reuses {entry}, which a later upload has replaced"
            if entry.firm_id in revoked_ids:
                yield f"round_id={read.round_id} reuses {entry} of a revoked firm"


def check_coverage_decides_the_outcome(history):
    for read in history.get_events(RoundRead):
        has_coverage = 100 * read.acknowledged_weight >= 60 * read.registered_weight
        if read.state == "published" and (not has_coverage or read.table_version is None):
            yield f"{read} is published without coverage or without a table"
        if read.state != "published" and read.table_version is not None:
            yield f"{read} has a table although it is not published"
        if has_coverage and (read.refusal_reason or "").startswith("coverage"):
            yield f"{read} is refused for its coverage, which suffices"
        if (read.refusal_reason or "").startswith("the build failed"):
            yield f"{read} has enough valid uploads, but no table"


def check_round_states_only_advance(history):
    final_reads = get_final_reads(history)
    for round_id, reads in group_by(get_surviving_events(history, RoundRead), "round_id").items():
        columns = zip(*((read.start_time, read.end_time, _STATE_RANKS[read.state]) for read in reads), strict=True)
        for index, _ in find_decreases(*map(np.array, columns)):
            yield f"round_id={round_id} returned to state={reads[index].state} at time={reads[index].start_time:.3f}"
        if len({frozenset(read.manifest) for read in reads if read.state != "open"}) > 1:
            yield f"round_id={round_id} changed its manifest after the seal"
        if len({(read.state, read.table_version) for read in reads if _STATE_RANKS[read.state] == 2}) > 1:
            yield f"round_id={round_id} has several outcomes"
        if round_id not in final_reads or _STATE_RANKS[final_reads[round_id].state] != 2:
            yield f"round_id={round_id} has vanished or never ended"


def check_one_round_is_unfinished(history):
    """No round is unfinished after a later round has been seen."""
    reads = get_surviving_events(history, RoundRead)
    columns = ([getattr(read, name) for read in reads] for name in ("start_time", "end_time", "round_id"))
    for index, later_round_id in find_decreases(*map(np.array, columns)):
        if _STATE_RANKS[reads[index].state] != 2:
            yield f"round_id={reads[index].round_id} is unfinished beside round_id={later_round_id}"


def check_tables_come_from_published_rounds(history):
    """Each built table belongs to exactly one published round, and counts the evaluations of its manifest once."""
    tables = decode_tables(history)
    reads_by_version, table_reads = (
        group_by(_list_published_reads(history), "table_version"),
        _list_stored_tables(history),
    )
    built_versions = {read.version for read in table_reads}
    built_versions -= {read.version for read in history.get_events(TableRead) if read.is_derived}
    built_versions |= {read.version for read in table_reads if read.cause == "round"}
    for version in built_versions | reads_by_version.keys():
        reads = reads_by_version.get(version, ())
        if len(reads) != 1 or version not in tables:
            yield f"table version={version} is unreadable or belongs to {len(reads)} published rounds"
            continue
        table, expected_counts = tables[version][0], {}
        if table.header.manifest_digest != reads[0].manifest_digest:
            yield f"table version={version} lacks the manifest_digest of round_id={reads[0].round_id}"
        entries = *reads[0].manifest, *reads[0].reused_uploads
        digests = [entry.upload_digest for entry in entries if entry.upload_digest in history.contents]
        summaries = list(map(history.decode_summary, digests))
        # A round's own uploads come first, and list its pool. A model that is added after the opening has no samples,
        # even if a reused upload holds some from before its retirement.
        for summary in summaries:
            pooled = summary.period_sums[has_flag(summary.period_sums, SumFlag.POOLED)]
            totals = summary.counts.sum(axis=0) + np.bincount(pooled["model"], pooled["count"], len(summary.models))
            for model, count in zip(summary.models, totals.astype(int).tolist(), strict=True):
                if count:
                    expected_counts[model] = expected_counts.get(model, 0) + count * (model in summaries[0].models)
        counts = {model.name: int(table.arrays.sample_counts[-1, i]) for i, model in enumerate(table.header.models)}
        is_count_equal = all(count == expected_counts.get(name, count) for name, count in counts.items())
        if table.header.firm_count != len(entries) or not is_count_equal:
            yield (
                f"table version={version} has firm_count={table.header.firm_count} and sample_counts={counts}, "
                f"expected {len(entries)} and {expected_counts}"
            )


def check_derived_tables_come_from_published_rounds(history):
    """A republish, a pool change or a recovery repeats the manifest of a round that was published before it."""
    tables = decode_tables(history)
    built_versions = {read.table_version for read in _list_published_reads(history)}
    adopted_versions = get_adopted_versions(history)
    derived_reads = [read for read in _list_stored_tables(history) if read.is_derived]
    derived_versions = {r.version for r in derived_reads if r.cause != "adopted" or r.version not in adopted_versions}
    if not history.get_events(DiscardedStore):  # On separate machines, the lost rounds are unknown.
        built_versions, derived_versions = built_versions | adopted_versions, derived_versions - adopted_versions
    built_versions = sorted(built_versions & tables.keys(), reverse=True)
    first_versions = {tables[version][0].header.manifest_digest: version for version in built_versions}
    for version in derived_versions:
        if version in tables and first_versions.get(tables[version][0].header.manifest_digest, version) >= version:
            yield f"table version={version} has the manifest_digest of no earlier published round"


CHECKS = (
    check_receipts_match_requests,
    check_one_receipt_per_round_and_firm,
    check_acknowledged_uploads_are_durable,
    check_refused_uploads_are_not_counted,
    check_weight_is_counted_once,
    check_tables_hold_one_upload_per_firm,
    check_coverage_decides_the_outcome,
    check_round_states_only_advance,
    check_one_round_is_unfinished,
    check_tables_come_from_published_rounds,
    check_derived_tables_come_from_published_rounds,
)

"""Checks that a retirement, a price, a revocation and a new signing key last, also across restores."""

import itertools

from fedrouter.formats.signatures import get_signer_chain
from tests.faults.decision_checks import decode_tables
from tests.faults.history import PermanentChange, StoreRestore, TableRead, TokenProbe, Upload
from tests.faults.timeline import group_by


def _is_unconfirmed(history, event):
    """Return whether `event` met a store that had rebooted on an old disk, and may have heard from nobody yet."""
    return any(
        restore.end_time <= event.end_time and event.start_time < restore.end_time + restore.unconfirmed_seconds
        for restore in history.get_events(StoreRestore)
        if restore.unconfirmed_seconds
    )


def check_retirements_and_prices_last(history):
    reads_by_version = group_by(history.get_events(TableRead), "version")
    for version, (table, _) in decode_tables(history).items():
        reads = reads_by_version[version]
        if any(_is_unconfirmed(history, read) for read in reads) and all(read.cause != "recover" for read in reads):
            continue
        factors = {model.name: model.price_factor for model in table.header.models}
        for change in history.get_events(PermanentChange):
            is_undone = change.retired_model in factors or factors[change.repriced_model] > change.price_factor
            if version >= change.table_version and is_undone:
                yield f"table version={version} undoes {change}"


def check_revoked_firms_cannot_upload(history):
    uploads_by_firm = group_by(history.get_events(Upload), "firm_id")
    for change in history.get_events(PermanentChange):
        for upload in uploads_by_firm.get(change.revoked_firm_id, ()):
            is_late = upload.start_time > change.end_time
            if upload.receipt and is_late and not _is_unconfirmed(history, upload):
                yield f"{upload} was acknowledged after {change}"


def check_superseded_keys_sign_no_table(history):
    chains = sorted(
        (version, get_signer_chain(proof.signature)) for version, (_, proof) in decode_tables(history).items()
    )
    for (_, earlier_chain), (version, chain) in itertools.pairwise(chains):
        if not chain.startswith(earlier_chain):
            yield f"table version={version} is signed by a key that an earlier table has superseded"


def check_old_tokens_lose_their_access(history):
    """A replaced token only reads, and only in its grace period. The nodes of a removed firm have no access."""
    for probe in history.get_events(TokenProbe):
        if probe.access != probe.expected_access:
            yield f"{probe} has another access than expected"


CHECKS = (
    check_retirements_and_prices_last,
    check_revoked_firms_cannot_upload,
    check_superseded_keys_sign_no_table,
    check_old_tokens_lose_their_access,
)

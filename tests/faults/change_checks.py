"""Checks that a retirement, a price, a revocation and a new signing key last, also across restores."""

import itertools

from fedrouter.formats.signatures import get_signer_chain
from tests.faults.decision_checks import decode_tables
from tests.faults.history import PermanentChange, TokenProbe, Upload
from tests.faults.timeline import group_by


def check_retirements_and_prices_last(history):
    for version, (table, _) in decode_tables(history).items():
        factors = {model.name: model.price_factor for model in table.header.models}
        for change in history.get_events(PermanentChange):
            is_undone = change.retired_model in factors or factors[change.repriced_model] > change.price_factor
            if version >= change.table_version and is_undone:
                yield f"table version={version} undoes {change}"


def check_revoked_firms_cannot_upload(history):
    uploads_by_firm = group_by(history.get_events(Upload), "firm_id")
    for change in history.get_events(PermanentChange):
        for upload in uploads_by_firm.get(change.revoked_firm_id, ()):
            if upload.receipt and upload.start_time > change.end_time:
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

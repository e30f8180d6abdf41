"""Detecting a restored store from the proofs that members hold, and recovering from it."""

import logging

from sqlalchemy import update

from fedrouter.coordinator.store.rounds import find_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import members
from fedrouter.coordinator.store.tables import find_table_record, republish_latest_table
from fedrouter.coordinator.store.transactions import (
    LONG_TIMEOUT_SECONDS,
    RestoreDetectedError,
    Store,
    Transaction,
    procedure,
)
from fedrouter.coordinator.store.uploads import is_receipt_stored
from fedrouter.formats.admin_messages import Recovery, Request
from fedrouter.formats.proofs import Receipt, TableProof

Proof = Receipt | TableProof

logger = logging.getLogger(__name__)


def check_proof(store: Store, proof: Proof) -> None:
    """Raise the alarm, and RestoreDetectedError, if the store has lost `proof`, whose signature must be valid."""
    if store.run(_is_proof_lost, proof) and (evidence := store.run(_raise_alarm, proof)) is not None:
        logger.error("restore_detected", extra={"evidence": evidence})
        raise RestoreDetectedError(evidence)


@procedure("read")
def _is_proof_lost(transaction: Transaction, proof: Proof) -> bool:
    if _get_identifier(proof) <= transaction.state.recovered_identifier:
        return False
    if isinstance(proof, Receipt):
        return not is_receipt_stored(transaction, proof)
    record = find_table_record(transaction, proof.version)
    return record is None or record.digest != proof.digest


@procedure("exclusive")
def _raise_alarm(transaction: Transaction, proof: Proof) -> str | None:
    # A recovery may have committed since the check without the lock.
    if not _is_proof_lost(transaction, proof):
        return None
    state, identifier = transaction.state, _get_identifier(proof)
    subject = f"a receipt of firm={proof.firm_id!r} for round_id" if isinstance(proof, Receipt) else "table version"
    evidence = state.restore_alarm or f"it does not know {subject}={identifier}"
    transaction.update_state(restore_alarm=evidence, identifier_floor=max(state.identifier_floor, identifier))
    return evidence


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def recover_store(transaction: Transaction, request: Request) -> Recovery:
    """Resume after a restore: refuse any unfinished round, and republish above every version that may be lost."""
    alarm = transaction.state.restore_alarm
    latest_round, latest_table = find_round(transaction), find_table_record(transaction)
    floor = max(
        transaction.now_ms,
        transaction.state.identifier_floor,
        0 if latest_round is None else latest_round.round_id,
        0 if latest_table is None else latest_table.version,
    )
    transaction.update_state(restore_alarm=None, identifier_floor=floor, recovered_identifier=floor)
    # Each firm may once advance from a ledger that is ahead of the restored sequence number.
    transaction.execute(update(members).values(is_ledger_restored=True))
    round_id = refuse_unfinished_round(transaction, "the store was restored, so acknowledged uploads may be missing")
    # A node that starts with an empty disk must not receive a version below one that it served before.
    return Recovery(alarm, round_id, republish_latest_table(transaction, "recover"))


def _get_identifier(proof: Proof) -> int:
    return proof.round_id if isinstance(proof, Receipt) else proof.version

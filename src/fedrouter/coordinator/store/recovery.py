"""Detecting a restored store from the proofs that members hold, and recovering from it."""

import logging

from sqlalchemy import select, update

from fedrouter.coordinator.store.rounds import find_round, refuse_unfinished_round
from fedrouter.coordinator.store.schema import members, participants, routing_tables
from fedrouter.coordinator.store.tables import find_table_record, republish_latest_table
from fedrouter.coordinator.store.transactions import (
    LONG_TIMEOUT_SECONDS,
    RestoreDetectedError,
    Store,
    Transaction,
    procedure,
)
from fedrouter.formats.admin_messages import Recovery, Request
from fedrouter.formats.federation import MAX_IDENTIFIER_STEP
from fedrouter.formats.proofs import Receipt, TableProof

Proof = Receipt | TableProof
# While identifiers are ahead of the clock, a recovery skips the range of this many that may have been lost.
_MAX_LOST_IDENTIFIER_COUNT = 1000

logger = logging.getLogger(__name__)


class LostProofError(RestoreDetectedError):
    """The store does not know `proof`, which the federation's key has signed."""

    def __init__(self, proof: Proof) -> None:
        subject = f"a receipt of firm={proof.firm_id!r} for round_id" if isinstance(proof, Receipt) else "table version"
        self.proof, self.evidence = proof, f"it does not know {subject}={_get_identifier(proof)}"
        super().__init__(self.evidence)


def check_proof(store: Store, proof: Proof) -> None:
    """Raise the alarm, and LostProofError, if the store has lost `proof`. The caller has verified its signature."""
    try:
        store.run(_look_up_proof, proof)
    except LostProofError:
        raise_alarm(store, proof)
        raise


def check_stored_digest(transaction: Transaction, proof: Proof, stored_digest: str | None) -> None:
    """Raise LostProofError unless `proof` matches the store or predates the last recovery."""
    digest = proof.upload_digest if isinstance(proof, Receipt) else proof.digest
    if digest != stored_digest and _get_identifier(proof) > transaction.state.recovered_identifier:
        raise LostProofError(proof)


def raise_alarm(store: Store, proof: Proof) -> None:
    if (evidence := store.run(_set_alarm, proof)) is not None:
        logger.error("restore_detected", extra={"evidence": evidence})


@procedure("read")
def _look_up_proof(transaction: Transaction, proof: Proof) -> None:
    if isinstance(proof, Receipt):
        query = select(participants.c.upload_digest).filter_by(round_id=proof.round_id, firm_id=proof.firm_id)
    else:
        query = select(routing_tables.c.digest).filter_by(version=proof.version)
    check_stored_digest(transaction, proof, transaction.execute(query).scalar())


@procedure("exclusive")
def _set_alarm(transaction: Transaction, proof: Proof) -> str | None:
    """Return the evidence if the alarm is new. The proof is checked again: a recovery may have committed since."""
    try:
        _look_up_proof(transaction, proof)
    except LostProofError as error:
        alarm, floor = transaction.state.restore_alarm, max(transaction.state.identifier_floor, _get_identifier(proof))
        transaction.update_state(restore_alarm=alarm or error.evidence, identifier_floor=floor)
        return error.evidence if alarm is None else None
    return None


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def recover_store(transaction: Transaction, request: Request) -> Recovery:
    """Resume after a restore: refuse any unfinished round, and republish above every version that may be lost."""
    alarm = transaction.state.restore_alarm
    latest_round, latest_table = find_round(transaction), find_table_record(transaction)
    highest_identifier = max(
        transaction.state.identifier_floor,
        0 if latest_round is None else latest_round.round_id,
        0 if latest_table is None else latest_table.version,
    )
    is_ahead_of_clock = highest_identifier > transaction.now_ms
    lost_range = _MAX_LOST_IDENTIFIER_COUNT * MAX_IDENTIFIER_STEP
    floor = highest_identifier + lost_range if is_ahead_of_clock else transaction.now_ms
    transaction.update_state(restore_alarm=None, identifier_floor=floor, recovered_identifier=floor)
    # Each firm may once advance from a ledger that is ahead of the restored sequence number.
    transaction.execute(update(members).values(is_ledger_restored=True))
    round_id = refuse_unfinished_round(transaction, "the store was restored, so acknowledged uploads may be missing")
    # A node that starts with an empty disk must not receive a version below one that it served before.
    return Recovery(alarm, round_id, republish_latest_table(transaction, "recover"))


def _get_identifier(proof: Proof) -> int:
    return proof.round_id if isinstance(proof, Receipt) else proof.version

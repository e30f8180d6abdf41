"""Rebuilds a table from an earlier one with the same estimates, so that a pool change costs no download."""

import msgspec

from fedrouter.formats.messages import TableDelta
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest, get_signer_chain
from fedrouter.formats.table import TableData
from fedrouter.policy.derivation import derive_table_data


def apply_table_delta(source: TableData, delta: TableDelta) -> bytes | None:
    """Return the bytes of the table that `delta` describes, or None if `source` does not give its digest."""
    proof = delta.proof
    data = derive_table_data(source, delta.models, version=proof.version, parent_digest=delta.parent_digest)
    header = msgspec.structs.replace(data.header, key_chain=get_signer_chain(proof.signature), origin=delta.origin)
    body = TableData(header, data.arrays).to_bytes()[:-SIGNATURE_SIZE]
    return body + proof.signature[:SIGNATURE_SIZE] if compute_digest(body) == proof.digest else None

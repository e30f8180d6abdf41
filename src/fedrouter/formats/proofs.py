"""Small statements signed by the coordinator. One that the store does not know proves a restore from backup."""

import msgspec

from fedrouter.formats.federation import Digest, Name, NonNegativeInteger
from fedrouter.formats.signatures import sign_message, verify_signature


class Receipt(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Acknowledges that the upload with SHA-256 `upload_digest` is durable and part of round `round_id`."""

    round_id: NonNegativeInteger
    firm_id: Name
    upload_digest: Digest
    credited_weight: NonNegativeInteger
    signature: bytes = b""

    def sign(self, private_key: str) -> "Receipt":
        return msgspec.structs.replace(self, signature=sign_message(private_key, self._encode_statement()))

    def verify(self, public_key: str) -> None:
        verify_signature(public_key, self._encode_statement(), self.signature, f"receipt for round_id={self.round_id}")

    def _encode_statement(self) -> bytes:
        fields = ("fedrouter receipt 1", self.round_id, self.firm_id, self.upload_digest, self.credited_weight)
        return msgspec.json.encode(fields)


class TableOrigin(msgspec.Struct, frozen=True):
    """Where a table's estimates come from. A table that a pool change or a recovery derives keeps its source's origin.

    `built_version` is the table that the round published. `estimates_version` is that table, or a later one with which
    the operator has put these estimates back in force.
    """

    round_id: NonNegativeInteger
    sealed_ms: NonNegativeInteger
    built_version: NonNegativeInteger
    estimates_version: NonNegativeInteger


class TableProof(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """States that the table with SHA-256 `digest` (of its bytes without the signature) is `version`."""

    version: NonNegativeInteger
    digest: Digest
    signature: bytes = b""

    def sign(self, private_key: str) -> "TableProof":
        return msgspec.structs.replace(self, signature=sign_message(private_key, self._encode_statement()))

    def verify(self, public_key: str) -> None:
        verify_signature(public_key, self._encode_statement(), self.signature, f"table version={self.version}")

    def _encode_statement(self) -> bytes:
        return msgspec.json.encode(("fedrouter table 1", self.version, self.digest))

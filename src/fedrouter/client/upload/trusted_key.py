"""Refuses tables and receipts from a superseded signing key, which may have leaked."""

from pathlib import Path

from fedrouter.formats.credentials import Credentials
from fedrouter.formats.floors import VersionFloor
from fedrouter.formats.signatures import check_current_signer, get_signer_chain
from fedrouter.formats.table import TableData, decode_table


class TrustedKey:
    """The key in `credentials`, or a successor that signed a table which a command with `state_directory` has read."""

    def __init__(self, credentials: Credentials, state_directory: Path | None) -> None:
        self._credentials = credentials
        self._file = state_directory and VersionFloor(state_directory / "key-proof.json", credentials.public_key)
        proof = self._file.read_proof() if self._file else None
        self._followed_signature = proof.signature if proof else b""

    def check_signer(self, signature: bytes, subject: str) -> None:
        check_current_signer(signature, self._credentials.key_chain, self._followed_signature, subject)

    def accept_table(self, content: bytes) -> TableData:
        """Verify the coordinator's latest table, and trust no earlier key than its signer from now on."""
        table, proof = decode_table(content, self._credentials.public_key)
        self.check_signer(proof.signature, f"table version={proof.version}")
        if self._file and get_signer_chain(proof.signature) != get_signer_chain(self._followed_signature):
            self._file.save_proof(proof)
        self._followed_signature = proof.signature
        return table

"""Which table a node may serve, free of I/O and threads.

- The version never falls, and is at or above every floor that can be found.
- A starting node serves only after it has found the second floor or a coordinator has confirmed its table.
- If no coordinator answers, a shared firm store confirms a table. Its version is a floor for every starting node.
- Once a node knows that a signing key has a successor, it takes no new table from that key.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from fedrouter.errors import InvalidTableError
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import check_current_signer


@dataclass(frozen=True)
class TrustedVersion:
    """`proof` is the highest signed floor. `is_confirmed` means that no version above `min_version` was served."""

    min_version: int = 0
    proof: TableProof | None = None
    is_confirmed: bool = False

    def apply_firm_floor(self, version: int) -> "TrustedVersion":
        """If the firm has served a later version, so may this node have, before a snapshot reverted its own floors."""
        return self if version <= self.min_version else TrustedVersion(version, self.proof)

    def check_offer(self, offer: TableProof | None, held: TableProof | None, pinned_chain: bytes) -> None:
        """Raise unless the node may serve `offer`, the coordinator's latest table, in place of `held`.

        `pinned_chain` is the key chain in the credentials. It prevails over one that the node has followed.
        """
        version = 0 if offer is None else offer.version
        if version < self.min_version:
            raise InvalidTableError(f"coordinator has version={version}, expected >= {self.min_version}")
        if offer is None or offer == held:
            return
        if held is not None and version <= held.version:
            raise InvalidTableError(f"coordinator sent version={version}, expected > {held.version}")
        followed_signature = self.proof.signature if self.proof else b""
        check_current_signer(offer.signature, pinned_chain, followed_signature, f"table version={version}")


def derive_trusted_version(
    first_floor: TableProof | None,
    second_floor: TableProof | None,
    stored_versions: Sequence[int],
    active_version: int,
    is_second_floor_copied: bool,
    unsaved_floor: int = 0,
) -> TrustedVersion:
    """Combine what a starting follower finds. `active_version` is above 0 if another process of the node is serving."""
    proofs = [proof for proof in (first_floor, second_floor) if proof is not None]
    # Without the first floor, any stored table may have been served, even one that is now damaged.
    versions = [active_version, *(proof.version for proof in proofs), *(stored_versions if first_floor is None else ())]
    highest_proof = max(proofs, key=lambda proof: proof.version, default=None)
    is_confirmed = (second_floor is not None and not is_second_floor_copied) or active_version > 0
    return TrustedVersion(max(unsaved_floor, *versions), highest_proof, is_confirmed)

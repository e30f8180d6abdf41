"""Ed25519 signatures that survive key rotations, and SHA-256 digests. Keys are base64 text.

A federation's public key is always its first one. Each rotation adds a link to the key chain: the new key's 32 public
bytes, and the previous key's signature of them. A signature is 64 bytes followed by the signer's key chain. A private
key is its 32 bytes, followed after a rotation by the federation's public key and the key chain.
"""

import base64
import functools
import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from fedrouter.errors import SignatureError

SIGNATURE_SIZE = 64
_KEY_SIZE = 32
_LINK_SIZE = _KEY_SIZE + SIGNATURE_SIZE
_LINK_PREFIX = b"fedrouter key 1"


def compute_digest(content: bytes | memoryview) -> str:
    """Return the hexadecimal SHA-256 of `content`."""
    return hashlib.sha256(content).hexdigest()


def generate_private_key() -> str:
    return base64.b64encode(Ed25519PrivateKey.generate().private_bytes_raw()).decode()


def generate_successor_key(private_key: str) -> str:
    """Return a new private key whose signatures verify under the same public key."""
    key = Ed25519PrivateKey.generate()
    public_bytes = key.public_key().public_bytes_raw()
    link = public_bytes + _load_private_key(private_key).sign(_LINK_PREFIX + public_bytes)
    first_public_bytes = base64.b64decode(derive_public_key(private_key))
    return base64.b64encode(key.private_bytes_raw() + first_public_bytes + get_key_chain(private_key) + link).decode()


def derive_public_key(private_key: str) -> str:
    """Return the public key of the federation that `private_key` signs for."""
    first_public_bytes = base64.b64decode(private_key)[_KEY_SIZE : 2 * _KEY_SIZE]
    own_public_bytes = _load_private_key(private_key).public_key().public_bytes_raw()
    return base64.b64encode(first_public_bytes or own_public_bytes).decode()


def get_key_chain(private_key: str) -> bytes:
    return base64.b64decode(private_key)[2 * _KEY_SIZE :]


def get_signer_chain(signature: bytes) -> bytes:
    """Return the signer's key chain. A key is superseded by every key whose chain extends its own."""
    return signature[SIGNATURE_SIZE:]


def count_rotations(key_chain: bytes) -> int:
    return len(key_chain) // _LINK_SIZE


def check_current_signer(signature: bytes, pinned_chain: bytes, followed_signature: bytes, subject: str) -> None:
    """Raise SignatureError, naming `subject`, if a member knows that the key of `signature` is superseded.

    `followed_signature` is that of the member's latest table. `pinned_chain`, from its credentials, prevails over it.
    """
    followed_chain = get_signer_chain(followed_signature)
    chain = followed_chain if followed_chain.startswith(pinned_chain) else pinned_chain
    if not get_signer_chain(signature).startswith(chain):
        raise SignatureError(
            f"{subject} is not signed by the key of rotation_count={count_rotations(chain)} or a successor"
        )


def sign_message(private_key: str, message: bytes) -> bytes:
    return _load_private_key(private_key).sign(message) + get_key_chain(private_key)


def verify_signature(public_key: str, message: bytes, signature: bytes, subject: str) -> None:
    """Raise SignatureError, naming `subject`, unless `public_key` or one of its successors signed `message`."""
    try:
        key = Ed25519PublicKey.from_public_bytes(base64.b64decode(public_key, validate=True))
    except (ValueError, TypeError) as error:
        raise SignatureError("public_key is not base64 of a 32-byte Ed25519 key") from error
    try:
        for offset in range(SIGNATURE_SIZE, len(signature), _LINK_SIZE):
            link = signature[offset : offset + _LINK_SIZE]
            key.verify(link[_KEY_SIZE:], _LINK_PREFIX + link[:_KEY_SIZE])
            key = Ed25519PublicKey.from_public_bytes(link[:_KEY_SIZE])
        key.verify(signature[:SIGNATURE_SIZE], message)
    except InvalidSignature as error:
        raise SignatureError(f"{subject} is not signed by public_key={public_key}") from error


@functools.lru_cache(maxsize=1)  # Loading costs as much as signing, and an import signs one change per firm.
def _load_private_key(private_key: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(base64.b64decode(private_key)[:_KEY_SIZE])

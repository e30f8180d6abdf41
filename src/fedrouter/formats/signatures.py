"""Ed25519 signatures and SHA-256 digests. Keys are base64 text of the 32 raw bytes."""

import base64
import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from fedrouter.errors import SignatureError

SIGNATURE_SIZE = 64


def compute_digest(content: bytes | memoryview) -> str:
    """Return the hexadecimal SHA-256 of `content`."""
    return hashlib.sha256(content).hexdigest()


def generate_private_key() -> str:
    return base64.b64encode(Ed25519PrivateKey.generate().private_bytes_raw()).decode()


def derive_public_key(private_key: str) -> str:
    return base64.b64encode(_load_private_key(private_key).public_key().public_bytes_raw()).decode()


def sign_message(private_key: str, message: bytes) -> bytes:
    return _load_private_key(private_key).sign(message)


def verify_signature(public_key: str, message: bytes, signature: bytes, subject: str) -> None:
    """Raise SignatureError, naming `subject`, unless `signature` is valid for `message`."""
    try:
        key = Ed25519PublicKey.from_public_bytes(base64.b64decode(public_key, validate=True))
    except (ValueError, TypeError) as error:
        raise SignatureError("public_key is not base64 of a 32-byte Ed25519 key") from error
    try:
        key.verify(signature, message)
    except InvalidSignature as error:
        raise SignatureError(f"{subject} is not signed by public_key={public_key}") from error


def _load_private_key(private_key: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(base64.b64decode(private_key))

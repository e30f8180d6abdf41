"""The decision keys of release 0.3.0, whose IDs callers may still hold."""

import functools

from fedrouter.router.feedback.keys import stretch_secret


@functools.lru_cache(16)
def derive_earlier_keys(secret: bytes) -> list[bytes]:
    """They do not depend on the federation. Servers stripped the secret, and Routers did not."""
    return [stretch_secret(value, b"fedrouter decision ID, format 1") for value in {secret, secret.strip()}]

"""The keys that encrypt the records in decision IDs."""

import functools
import hashlib
import secrets
import threading
from pathlib import Path

from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.table_store import save_changed_file

_KEY_SIZE = 32
_RETRY_SECONDS = 0.25
_CLOSE_TIMEOUT_SECONDS = 2.0


def stretch_secret(secret: bytes, salt: bytes) -> bytes:
    """Scrypt makes it slow to guess a weak secret from a decision ID."""
    return hashlib.scrypt(secret, salt=salt, n=2**13, r=8, p=1, dklen=_KEY_SIZE)


@functools.lru_cache(16)
def derive_key(secret: bytes, public_key: str) -> bytes:
    """Nodes with one `secret` get one key.

    A server's secret is its callers' token, so the key also depends on the federation's `public_key`, which is in the
    nodes' credentials and in no reply to a caller.
    """
    return stretch_secret(secret, b"fedrouter decision ID, format 2\0" + public_key.encode())


def derive_stream_key(key: bytes, stream_id: str) -> bytes:
    """Each audit stream has its own key, so a sequence number is a unique nonce."""
    return hashlib.blake2b(stream_id.encode(), key=key, digest_size=_KEY_SIZE).digest()


def choose_key(settings: NodeSettings) -> bytes:
    """Return the key for new decision IDs. Without `feedback_secret`, only the node's data directory has that key."""
    if settings.feedback_secret:
        # A server strips its token file, and so the file's bytes give the same key.
        return derive_key(settings.feedback_secret.strip(), settings.credentials.public_key)
    return min(load_keys(settings.data_directory), default=secrets.token_bytes(_KEY_SIZE))


def store_key(data_directory: Path, key: bytes) -> bool:
    """Keep `key`, so that its IDs stay valid after a restart or a new secret. Return False if the disk refuses it."""
    path = data_directory / "decision-keys" / f"{hashlib.sha256(key).hexdigest()[:16]}.key"
    try:
        save_changed_file(path, key)
    except OSError:
        return False
    return True


class KeyWriter:
    """Stores `key`. If the disk refuses it, a thread repeats the write until it succeeds, and once more at `close`."""

    def __init__(self, data_directory: Path, key: bytes) -> None:
        self._store_key, self._close_event = functools.partial(store_key, data_directory, key), threading.Event()
        self._thread = threading.Thread(target=self._repeat_write, name="fedrouter-key", daemon=True)
        if not self._store_key():
            self._thread.start()

    def close(self) -> None:
        self._close_event.set()
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _repeat_write(self) -> None:
        while True:
            is_closed = self._close_event.wait(_RETRY_SECONDS)
            if self._store_key() or is_closed:
                return


def load_keys(data_directory: Path) -> list[bytes]:
    keys = (path.read_bytes() for path in (data_directory / "decision-keys").glob("*.key"))
    return [key for key in keys if len(key) == _KEY_SIZE]

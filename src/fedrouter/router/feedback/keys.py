"""The keys that encrypt the records in decision IDs."""

import functools
import hashlib
import threading
from pathlib import Path

from fedrouter.formats.key_files import KEY_SIZE
from fedrouter.formats.key_tree import KeyTree, derive_key_tree, generate_key_tree
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.settings import NodeSettings

_RETRY_SECONDS = 0.25
_CLOSE_TIMEOUT_SECONDS = 2.0


def stretch_secret(secret: bytes, salt: bytes) -> bytes:
    """Scrypt makes it slow to guess a weak secret from a decision ID."""
    return hashlib.scrypt(secret, salt=salt, n=2**13, r=8, p=1, dklen=KEY_SIZE)


@functools.lru_cache(16)
def derive_key(secret: bytes, public_key: str) -> bytes:
    """Nodes with one `secret` get one key.

    A server's secret is its callers' token, so the key also depends on the federation's `public_key`, which is in the
    nodes' credentials and in no reply to a caller.
    """
    return stretch_secret(secret, b"fedrouter decision ID, format 2\0" + public_key.encode())


def derive_stream_key(key: bytes, stream_id: str) -> bytes:
    """Each audit stream has its own key, so a sequence number is a unique nonce."""
    return hashlib.blake2b(stream_id.encode(), key=key, digest_size=KEY_SIZE).digest()


def derive_secret_key(settings: NodeSettings) -> KeyTree | None:
    """A server strips its token file, and so the file's bytes give the same key."""
    secret = settings.feedback_secret
    return derive_key_tree(derive_key(secret.strip(), settings.credentials.public_key)) if secret else None


def choose_key(settings: NodeSettings) -> KeyTree:
    """Return the key for new decision IDs.

    Nodes that share only `feedback_secret` must derive it, so no erasure reaches it. A node with a shared store does so
    only until it has kept the store's key, because a grade must outlive the node's disk.
    """
    secret_key = derive_secret_key(settings)
    if secret_key and not settings.store.is_shared:
        return secret_key
    return KeyDirectory(settings.data_directory).find_erasable_key() or secret_key or generate_key_tree()


class KeyWriter:
    """Stores `key`. If the disk refuses it, a thread repeats the write until it succeeds, and once more at `close`."""

    def __init__(self, data_directory: Path, key: KeyTree) -> None:
        self.key, self._directory, self._close_event = key, KeyDirectory(data_directory), threading.Event()
        self._thread = threading.Thread(target=self._repeat_write, name="fedrouter-key", daemon=True)
        if not self._store_key():
            self._thread.start()

    def close(self) -> None:
        self._close_event.set()
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _store_key(self) -> bool:
        try:
            self._directory.save_key(self.key)
        except OSError:
            return False
        return True

    def _repeat_write(self) -> None:
        while True:
            is_closed = self._close_event.wait(_RETRY_SECONDS)
            if self._store_key() or is_closed:
                return


class KeyProvider:
    """The key of one process. With a shared store, it changes once the node has the store's erasable key."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._writers = settings, list[KeyWriter]()
        if not settings.store.is_shared:
            self.provide_key()

    def has_new_key(self) -> bool:
        """Return whether `provide_key` would choose a key. This is thread-safe, and can wait for the disk."""
        if not self._writers:
            return True
        may_change = self._settings.store.is_shared and not self._writers[-1].key.is_erasable
        return may_change and KeyDirectory(self._settings.data_directory).find_erasable_key() is not None

    def provide_key(self) -> KeyTree:
        if self.has_new_key():
            self._writers.append(KeyWriter(self._settings.data_directory, choose_key(self._settings)))
        return self._writers[-1].key

    def close(self) -> None:
        for writer in self._writers:
            writer.close()

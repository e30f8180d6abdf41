"""Decrypts decision IDs with any key that a node of the firm has used."""

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.decision_keys import load_decision_keys
from fedrouter.formats.key_tree import KeyTree, derive_key_tree
from fedrouter.router.feedback.decision_ids import DecisionRecord, decrypt_token
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.feedback.keys import derive_secret_key
from fedrouter.router.migration.decision_keys import derive_earlier_keys
from fedrouter.router.settings import NodeSettings


class TokenDecryptor:
    """It is thread-safe, and reads a shared store at most once for each call of `expire_shared_keys`."""

    def __init__(self, settings: NodeSettings) -> None:
        self._directory, self._store = KeyDirectory(settings.data_directory), settings.store
        self._secret, self._keys = settings.feedback_secret, dict[str, KeyTree]()
        self._secret_keys = list(filter(None, [derive_secret_key(settings)]))
        self._add_keys([] if self._store.is_shared else self._secret_keys)
        self.expire_shared_keys()

    def expire_shared_keys(self) -> None:
        self._shared_keys: list[KeyTree] | FedRouterError | None = None if self._store.is_shared else []

    def decrypt_token(self, stream_id: str, sequence: int, token: str) -> DecisionRecord | None:
        """Return None if no key fits, and raise NotFoundError for an erased ID. This can wait for the disk or store."""
        if record := decrypt_token(self._keys.values(), stream_id, sequence, token):
            return record
        # Also the known keys, because one from before an erasure does not fit a later ID with the erased label.
        keys = self._directory.load_keys() + self._secret_keys
        if self._secret:
            keys += map(derive_key_tree, derive_earlier_keys(self._secret))
        if record := decrypt_token(self._add_keys(keys), stream_id, sequence, token):
            return record
        if (shared_keys := self._shared_keys) is None:
            try:
                shared_keys = self._store.run(load_decision_keys)
            except FedRouterError as error:
                shared_keys = error
            self._shared_keys = shared_keys
        if isinstance(shared_keys, FedRouterError):
            raise shared_keys
        return decrypt_token(self._add_keys(shared_keys), stream_id, sequence, token)

    def _add_keys(self, keys: list[KeyTree]) -> list[KeyTree]:
        """Return all keys, because another thread may have added one since the caller's last attempt."""
        self._keys = all_keys = self._keys | {key.key_id: key for key in keys}
        return list(all_keys.values())

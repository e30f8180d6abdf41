"""Decrypts decision IDs with any key that a node of the firm has used."""

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.grades import load_decision_keys
from fedrouter.router.feedback.decision_ids import DecisionRecord, decrypt_token
from fedrouter.router.feedback.keys import choose_key, load_keys
from fedrouter.router.migration.decision_keys import derive_earlier_keys
from fedrouter.router.settings import NodeSettings


class TokenDecryptor:
    """It is thread-safe, and reads a shared store at most once for each call of `expire_shared_keys`."""

    def __init__(self, settings: NodeSettings) -> None:
        self._data_directory, self._store = settings.data_directory, settings.store
        self._secret = settings.feedback_secret
        self._keys = [choose_key(settings)] if self._secret else []
        self.expire_shared_keys()

    def expire_shared_keys(self) -> None:
        self._shared_keys: list[bytes] | FedRouterError | None = None if self._store.is_shared else []

    def decrypt_token(self, stream_id: str, sequence: int, token: str) -> DecisionRecord | None:
        """Return None if no key fits. This can wait for the disk or the store."""
        if record := decrypt_token(self._keys, stream_id, sequence, token):
            return record
        earlier_keys = derive_earlier_keys(self._secret) if self._secret else []
        self._keys = keys = list(dict.fromkeys(self._keys + earlier_keys + load_keys(self._data_directory)))
        if record := decrypt_token(keys, stream_id, sequence, token):
            return record
        if (shared_keys := self._shared_keys) is None:
            try:
                shared_keys = self._store.run(load_decision_keys)
            except FedRouterError as error:
                shared_keys = error
            self._shared_keys = shared_keys
        if isinstance(shared_keys, FedRouterError):
            raise shared_keys
        self._keys = list(dict.fromkeys(self._keys + shared_keys))
        return decrypt_token(shared_keys, stream_id, sequence, token)

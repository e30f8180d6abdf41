"""Takes the client's erasures into a data directory, whether they come by its path or over HTTP."""

import hmac
from collections.abc import Collection
from pathlib import Path

from fedrouter.embedders.text_encryption import get_key_directory
from fedrouter.errors import AuthorizationError, RetryLaterError
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.key_files import load_keys
from fedrouter.router.erasure.log import append_erasures, open_erasure_log, record_delivery
from fedrouter.router.messages import ErasureDelivery, ErasureReceipt, sign_erasures
from fedrouter.router.state.locks import get_file_signature


class ErasureInbox:
    """The client delivers every few seconds, so the log is read only after it has changed."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory, self._log = data_directory, open_erasure_log(data_directory)
        self._cache: tuple[str | None, set[str]] = None, set()

    def add_entries(self, erasure_ids: Collection[str], entries: Collection[ErasureEntry]) -> list[str]:
        """Append `entries`, and return those of `erasure_ids` that the log still lacks."""
        if entries:
            append_erasures(self._data_directory, entries)
        if (signature := get_file_signature(self._log.path)) != self._cache[0]:
            self._cache = signature, self._log.list_erasure_ids()
        if not (missing_ids := [value for value in erasure_ids if value not in self._cache[1]]):
            record_delivery(self._data_directory)
        return missing_ids

    def accept_delivery(self, delivery: ErasureDelivery, public_key: str) -> ErasureReceipt:
        signature = sign_erasures(delivery.erasure_ids, public_key)
        if not hmac.compare_digest(signature.encode(), delivery.signature.encode()) or not {
            entry.erasure_id for entry in delivery.entries
        }.issubset(delivery.erasure_ids):
            raise AuthorizationError("the erasures are not signed with a credential of this node's federation")
        try:
            missing_ids = self.add_entries(delivery.erasure_ids, delivery.entries)
            return ErasureReceipt(missing_ids, load_keys(get_key_directory(self._data_directory)))
        except OSError as error:
            raise RetryLaterError(f"the erasure log cannot be written: {error}", "erasure_failed") from error

"""The one source of the erasures, exclusions and blocks that the judge and calibration apply before each call."""

import functools
from typing import NamedTuple

from fedrouter.client.erasure.firm_erasures import load_firm_erasures
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.config import Exclusions, load_log_config
from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import controls, erasures
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import remove_number_format
from fedrouter.formats.messages import get_blocked_models
from fedrouter.integrations.gateway.settings import JudgeSettings
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.block_list import BlockList
from fedrouter.router.state.locks import get_file_signature


class Restrictions(NamedTuple):
    """`excluded_set` holds the labels of `exclusions`."""

    erased_set: ErasedSet
    exclusions: Exclusions
    excluded_set: ErasedSet
    blocked_models: frozenset[str]


class NodeRestrictionSource:
    """For a process of a running node, whose follower copies the state of a shared store into the node's files."""

    def __init__(self, node: NodeSettings) -> None:
        self._erasure_log, self._block_list = open_erasure_log(node.data_directory), BlockList(node)

    def load_restrictions(self, settings: JudgeSettings) -> Restrictions:
        """Return the present state. Raise FedRouterError if a part of it is unreadable."""
        try:
            content = settings.log_config.read_bytes() if settings.log_config else b""
        except OSError as error:
            raise InvalidInputError(f"cannot read log config: {error}") from error
        return Restrictions(
            self._load_erased_set(), *_load_hashed_exclusions(settings, content), self._load_blocked_models()
        )

    def _load_erased_set(self) -> ErasedSet:
        return self._erasure_log.get_erased_set()

    def _load_blocked_models(self) -> frozenset[str]:
        return self._block_list.get_models()


class FirmRestrictionSource(NodeRestrictionSource):
    """For a command, which has no follower. It also reads the client's ledger and a shared store in each call."""

    def __init__(self, node: NodeSettings, ledger_store: LedgerStore) -> None:
        super().__init__(node)
        self._store, self._ledger_store = node.store if node.store.is_shared else None, ledger_store
        self._cache: tuple[object, ErasedSet] = None, ErasedSet()

    def _load_erased_set(self) -> ErasedSet:
        store, ledger_store = self._store, self._ledger_store
        paths = self._erasure_log.path, ledger_store.erasure_log.path, ledger_store.ledger_path
        version = *map(get_file_signature, paths), store and store.run(erasures.count_erasures)
        if version != self._cache[0]:
            self._cache = version, load_firm_erasures(ledger_store, store, self._erasure_log.read_entries())
        return self._cache[1]

    def _load_blocked_models(self) -> frozenset[str]:
        firm_blocks = self._store.run(controls.read_blocks) if self._store else {}
        return super()._load_blocked_models() | get_blocked_models(firm_blocks)


def load_exclusions(settings: JudgeSettings) -> Exclusions:
    return Exclusions() if settings.log_config is None else load_log_config(settings.log_config).exclude


@functools.lru_cache(maxsize=1)
def _load_hashed_exclusions(settings: JudgeSettings, content: bytes) -> tuple[Exclusions, ErasedSet]:
    """`content`, that of the log config, is the cache's key. Thousands of exclusions would block the event loop."""
    exclusions = load_exclusions(settings)
    labels = {kind: [*values, *map(remove_number_format, values)] for kind, values in exclusions.get_labels().items()}
    return exclusions, ErasedSet([create_erasure_entry(labels)])

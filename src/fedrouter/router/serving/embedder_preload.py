"""Lets the workers of a new node load the federation's embedder while they wait for its first table."""

import logging
import mmap
from contextlib import suppress

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.router.state.embedder_store import EmbedderStore

_MAX_SPEC_SIZE = 16 << 10

_logger = logging.getLogger(__name__)


class EmbedderPreloader:
    """Create it before the fork. It only fills a cache: a table's signed header decides which embedder is used."""

    def __init__(self, embedders: EmbedderStore) -> None:
        self._embedders, self._mapping = embedders, mmap.mmap(-1, _MAX_SPEC_SIZE)
        self._attempted_content = self._mapping[:]

    def announce_embedder(self, spec: EmbedderSpec | None) -> None:
        """Call this in the follower, once the files of `spec` are in the data directory."""
        self._mapping[:] = msgspec.json.encode(spec).ljust(_MAX_SPEC_SIZE)[:_MAX_SPEC_SIZE]

    def load_announced_embedder(self) -> None:
        """Try each announcement once. The first table reports the error of an embedder that cannot be loaded."""
        if (content := self._mapping[:]) != self._attempted_content:
            self._attempted_content = content
            with suppress(msgspec.DecodeError, FedRouterError, OSError):
                self._embedders.load_embedder(msgspec.json.decode(content, type=EmbedderSpec))
                _logger.info("embedder loaded before the first table")

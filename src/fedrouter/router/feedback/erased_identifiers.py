"""The erasure log as one set of digests, for stores that do not tell their kinds apart."""

from collections.abc import Collection
from pathlib import Path

from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.identifiers import Identifier
from fedrouter.router.erasure.log import open_erasure_log


class ErasedIdentifiers:
    def __init__(self, data_directory: Path) -> None:
        self._log = open_erasure_log(data_directory)

    def get_hashes(self) -> frozenset[int]:
        erased_set = self._log.get_erased_set()
        return erased_set.get_digests("query_id") | erased_set.get_digests("client") | erased_set.get_digests("matter")

    def add_hashes(self, hashes: Collection[int]) -> None:
        self._log.append_entries([ErasureEntry(identifiers=frozenset(Identifier("untyped", each) for each in hashes))])

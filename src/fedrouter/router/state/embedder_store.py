"""The embedders that a node's tables name. Their files come from the coordinator, and stay in `embedders/`."""

import functools

from fedrouter.embedders import Embedder, fetch_embedder_files, load_embedder
from fedrouter.embedders.base import EmbedderError
from fedrouter.errors import RetryLaterError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.table import TableHeader
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.numerics.compilation import is_compiling
from fedrouter.router.settings import NodeSettings


class EmbedderStore:
    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._directory = settings, settings.data_directory / "embedders"
        self.load_embedder = functools.lru_cache(1)(self._load_embedder)
        self.fetch_files = functools.lru_cache(1)(self._fetch_files)

    def get_embedder(self, header: TableHeader) -> Embedder | None:
        return self.load_embedder(header.embedder)

    def _fetch_files(self, spec: EmbedderSpec | None) -> None:
        try:
            if spec is not None:
                fetch_embedder_files(spec, self._directory, self._download_file)
        except EmbedderError as error:
            raise RetryLaterError(f"the table's embedder cannot be fetched: {error}", error.code) from error

    def _load_embedder(self, spec: EmbedderSpec | None) -> Embedder | None:
        embedder = None if spec is None else load_embedder(spec, self._directory, self._download_file)
        if embedder is not None and embedder.is_inline and not is_compiling():
            embedder.embed_texts(["text"])  # The first call builds lookup tables, for which a request would wait 30 ms.
        return embedder

    def _download_file(self, digest: str) -> bytes:
        path = self._settings.credentials_path
        credentials = self._settings.credentials if path is None else load_credentials(path)
        with CoordinatorConnection(credentials, retry_seconds=0) as connection:
            return connection.fetch_file(digest)

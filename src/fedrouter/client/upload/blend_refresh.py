"""Samples the log into the firm's blend, and puts that where the firm's routing nodes read it."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple

from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.logs.config import load_log_config
from fedrouter.client.logs.firm_log import open_filtered_log
from fedrouter.client.upload.session import LedgerSession, fetch_table, open_session
from fedrouter.errors import FedRouterError
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import BLEND_FILE_NAME, write_file_atomically
from fedrouter.formats.signatures import compute_digest
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.policy.table.routing_table import RoutingTable


class _PreparedBlend(NamedTuple):
    """`basis` is all that the blend has taken from the table."""

    basis: tuple[object, ...]
    digest: str


@dataclass
class BlendRefresher:
    """Writes the blend into `state_directory` and the nodes' `data_directories`, and passes it to `send_blend`.

    `read_node_table` returns the table of a version from one of the given directories, or no bytes.
    `catch_up_ledger` updates a restored backup, which is otherwise refused until an upload has done that.
    """

    log: Path
    log_config: Path | None
    state_directory: Path
    data_directories: Sequence[Path]
    send_blend: Callable[[bytes], None] | None
    prices: Sequence[ModelSpec]
    store_url: str | None = None
    cost_weight: float | None = None
    read_node_table: Callable[[Sequence[Path], int], bytes] | None = None
    catch_up_ledger: Callable[[LedgerSession], None] | None = None
    _prepared: _PreparedBlend | None = field(default=None, init=False)

    def prepare_blend(self, connection: CoordinatorConnection) -> str | None:
        """Do the work of the next `refresh_blend` now, so that the nodes apply the next table and its blend at once."""
        self._prepared = None
        self._prepared = self._write_blend(connection, None)
        return self._prepared.digest if self._prepared else None

    def refresh_blend(self, connection: CoordinatorConnection) -> str | None:
        """Return the digest of the blend for the table in force, or None if there is no table yet."""
        prepared, self._prepared = self._prepared, None
        result = self._write_blend(connection, prepared)
        return result.digest if result else None

    def _write_blend(self, connection: CoordinatorConnection, prepared: _PreparedBlend | None) -> _PreparedBlend | None:
        read_table = self.read_node_table and partial(self.read_node_table, self.list_node_directories())
        # Otherwise, rows that were read before an erasure could be written after it.
        with open_session(connection, self.state_directory, self.store_url) as session:
            if (table := fetch_table(connection, session.status, self.state_directory, read_table)) is None:
                return None
            if self.catch_up_ledger:
                self.catch_up_ledger(session)
            # A missing or old ledger lacks the erasures since.
            header = session.load_current_header()
            basis = table.header.models, table.header.embedding_space, table.header.embedder
            if prepared and prepared.basis == basis:
                return prepared
            source = open_filtered_log(self.log, self.log_config, session.store, header)
            source.set_default_embedder(session.status.embedder, connection.fetch_file)
            source.enable_stored_totals()
            # The ledger tells a retired model from a misspelled name, which `create_blend` refuses.
            retired_names = set(header.models) - {model.name for model in table.header.models}
            prices = [model for model in self.prices if model.name not in retired_names]
            blend = create_blend(source, RoutingTable(table), prices=prices, cost_weight=self.cost_weight)
            self._distribute_blend(content := blend.to_bytes())
        return _PreparedBlend(basis, compute_digest(content))

    def _distribute_blend(self, content: bytes) -> None:
        """Try every destination, then raise the first error."""
        directories, errors = (self.state_directory, *self.list_node_directories()), []
        writers = [partial(_save_blend, directory / BLEND_FILE_NAME) for directory in directories]
        for write_blend in filter(None, (*writers, self.send_blend)):
            try:
                write_blend(content)
            except (FedRouterError, OSError) as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def list_node_directories(self) -> Sequence[Path]:
        """Return `data_directories`, or else those of the nodes whose feedback directories are part of the log."""
        feedback_paths = load_log_config(self.log_config).feedback_paths if self.log_config else ()
        entries = self.log.iterdir() if self.log.is_dir() else ()
        paths = sorted({path.resolve() for path in (self.log, *entries, *feedback_paths)})
        parents = [path.parent for path in paths if path.name == "feedback"]
        return self.data_directories or [
            parent for parent in parents if any(map(Path.is_dir, (parent / "audit", parent / "tables")))
        ]


def _save_blend(path: Path, content: bytes) -> None:
    """Leave an equal file as it is, because a node prepares its table again for each new one."""
    with suppress(OSError):
        if path.read_bytes() == content:
            return
    write_file_atomically(path, content)

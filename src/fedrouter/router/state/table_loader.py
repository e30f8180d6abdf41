"""Turns a stored, signed table and the firm's blend into the table that the node serves."""

import contextlib
import functools
import logging
import os
from collections.abc import Container, Iterable
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.errors import FedRouterError, InvalidInputError, InvalidTableError, NotFoundError
from fedrouter.firm_store import files
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.migrations.table_views import convert_to_version_2, limit_format_version
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table import TableData, decode_table
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.numerics.compilation import allocate_arrays
from fedrouter.policy.table.blend import Blend, apply_blend, load_blend
from fedrouter.policy.table.blend.rows import create_empty_blend
from fedrouter.policy.table.routing_table import RoutingTable, load_table
from fedrouter.router.audit.segments import AUDIT_FORMAT_VERSION, TableKey, list_segments, read_table_key
from fedrouter.router.feedback.decision_ids import get_blend_prefix
from fedrouter.router.migration import audit_5_blend_rules
from fedrouter.router.migration.blend_rules import LAST_AUDIT_FORMAT_VERSION, apply_released_rules
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.embedder_store import EmbedderStore
from fedrouter.router.state.locks import get_file_signature
from fedrouter.router.state.table_store import TableStore, get_table_path
from fedrouter.router.state.version_floor import open_floors

_logger = logging.getLogger(__name__)


class ErasedBlendError(NotFoundError):
    """The stored copy of a blend is empty, because it held an erased query."""


class TableLoader:
    """Verifying, blending and packing would block a worker, so the follower does them once and stores the result.

    The name of such a *prepared* file identifies the table, the state of the blend file and the node's own prices.
    """

    def __init__(self, settings: NodeSettings) -> None:
        # This catches a wrong path. A file that was damaged or erased after it had been served must not stop a restart.
        if settings.blend_path is not None and not (settings.data_directory / "blends").exists():
            load_blend(settings.blend_path)
        self._settings, self._blend_path = settings, settings.get_blend_path()
        copy_path = open_floors(settings)[1].path.with_suffix(".table")
        self._store = TableStore(settings.data_directory, settings.credentials.public_key, copy_path)
        self._prepared_directory = settings.data_directory / "prepared"
        self.embedders = EmbedderStore(settings)
        self._loaded_source = self._prepared_path = ""
        self._loaded_table: RoutingTable | None = None
        self._is_new_node, self._has_awaited_first_table = not os.path.exists(self._prepared_directory), False
        self._unstored_blend: Blend | None = None
        self._path_digest = compute_digest(os.fsencode(self._blend_path.absolute()))[:16]
        self.set_prices(settings.prices)
        self._load_stored_table = functools.lru_cache(8)(self._fetch_stored_table)
        self._load_served_table = functools.lru_cache(8)(
            functools.partial(load_served_table, settings.data_directory, settings.credentials)
        )

    def set_prices(self, prices: Iterable[ModelSpec]) -> None:
        """They replace those of the blend, and enter its digest and its stored copy, so their decisions replay."""
        self._prices = {model.name: model for model in prices}
        self._price_digest = compute_digest(msgspec.json.encode(self._prices))[:16]

    def prepare_table(self, table: RoutingTable) -> None:
        """Make `load_table` fast for a verified table, and fetch its embedder."""
        self.embedders.fetch_files(table.header.embedder)
        self._prepared_path = path = self._get_prepared_path(table.version)
        blend = self._read_blend(table)
        # Blending takes about half a second, which a restart must not wait for.
        if blend and _read_prepared_table(path, table.version):
            return
        content = self._find_prepared_content(table.version, blend) or _blend_table(table, blend).to_prepared_bytes()
        # A full disk must not stop routing. The next table repeats the attempt.
        with contextlib.suppress(OSError):
            create_private_directory(self._prepared_directory)
            # A worker may be about to read the previous file.
            for old_path in sorted(self._prepared_directory.iterdir(), key=os.path.getmtime)[:-1]:
                old_path.unlink()
            write_file_atomically(path, content)

    def refresh_blend(self, version: int) -> None:
        """Prepare the active table again if the blend file has changed. A full disk delays that."""
        self._store_blend()
        if self._prepared_path not in ("", self._get_prepared_path(version)):
            self._read_blend(table := self._store.load_table(version)[0])
            self._store_blend()  # Without the copy, the blend's decisions could never be replayed.
            self.prepare_table(table)

    def store_blend_copy(self, digest: str) -> None:
        """Raise OSError if a blend is in force without the copy that a replay needs, and the disk is still full."""
        if not _get_blend_path(self._settings.data_directory, digest).exists():
            self._store_blend()
            self._read_blend(self._loaded_table)
            self._store_blend()

    def has_new_blend(self, version: int) -> bool:
        """Return whether the follower has prepared another file for `version` than `load_table` used last."""
        return (path := self._find_prepared_path(version)) is not None and _get_source(path) != self._loaded_source

    def note_missing_table(self) -> None:
        """A worker that waits for a new node's first table counts as running: no prepared file is older than it."""
        self._has_awaited_first_table = self._is_new_node

    def load_table(self, version: int) -> RoutingTable:
        """If the blend file has changed since the follower prepared `version`, a running worker takes that result.

        Blending would stall its decisions for a second, and the follower is about to prepare the new blend. A starting
        worker takes the new blend only if it can store the result, because that makes the running ones take it too.
        """
        path, earlier_path = self._find_prepared_path(version) or self._get_prepared_path(version), None
        if not os.path.exists(path):
            with contextlib.suppress(OSError):
                paths = self._prepared_directory.glob(f"[!.]*-{self._price_digest}-{self._path_digest}-{version}")
                earlier_path = max(map(str, paths), key=os.path.getmtime, default=None)
        if earlier_path and (self._loaded_table is not None or self._has_awaited_first_table):
            path, earlier_path = earlier_path, None
        if (table := _read_prepared_table(path, version)) is None:
            path = self._get_prepared_path(version)
            table = self._store.load_table(version)[0]
            table = _blend_table(table, self._read_blend(table))
            if earlier_path and not self._store_prepared_table(path, table):
                earlier_table = _read_prepared_table(earlier_path, version)
                if earlier_table is not None and not self._is_blend_erased(earlier_table.blend_digest):
                    path, table = earlier_path, earlier_table
        self._loaded_source, self._loaded_table = _get_source(path), table
        return table

    def find_table(self, version: int, blend_prefix: bytes) -> RoutingTable | None:
        """Return the table of an earlier decision, or None if neither the node nor a shared store has it."""
        table = self._loaded_table
        if table is not None and (table.version, get_blend_prefix(table.blend_digest)) == (version, blend_prefix):
            return table
        return self._find_local_table(version, blend_prefix) or self._find_stored_table(version, blend_prefix)

    def _store_prepared_table(self, path: str, table: RoutingTable) -> bool:
        """Return False if the disk refuses it, or the copy of its blend."""
        with contextlib.suppress(OSError):
            self._store_blend()
            write_file_atomically(path, table.to_prepared_bytes())
            return True
        return False

    def _is_blend_erased(self, digest: str | None) -> bool:
        """An erasure empties the stored copy. A missing one may have been erased too."""
        with contextlib.suppress(OSError):
            return bool(digest and not _get_blend_path(self._settings.data_directory, digest).stat().st_size)
        return True

    def _find_stored_table(self, version: int, blend_prefix: bytes) -> RoutingTable | None:
        if (store := self._settings.store).is_shared:
            name = files.get_table_name(version)
            for entry in (
                store.run(files.list_file_names, f"{name}/{blend_prefix.hex()}") if any(blend_prefix) else [name]
            ):
                with contextlib.suppress(NotFoundError):
                    return self._load_stored_table(entry)
        return None

    def _fetch_stored_table(self, name: str) -> RoutingTable:
        if not (content := self._settings.store.run(files.load_file, name)):
            raise NotFoundError(f"the firm store lacks {name}")  # The cache keeps no exception.
        return RoutingTable.from_bytes(content)

    def _find_local_table(self, version: int, blend_prefix: bytes) -> RoutingTable | None:
        blend_digest = ""
        if any(blend_prefix):
            paths = (self._settings.data_directory / "blends").glob(f"{blend_prefix.hex()}*")
            if not (blend_digest := next((path.stem.partition("-")[0] for path in paths), "")):
                return None
        with contextlib.suppress(FedRouterError):
            return self._load_served_table(version, blend_digest) if self._store.get_path(version).exists() else None
        return None

    def _find_prepared_content(self, version: int, blend: Blend | None) -> bytes | None:
        """A client writes its blend again after each table, also if that is unchanged."""
        key = version, blend.digest if blend else "", AUDIT_FORMAT_VERSION
        with contextlib.suppress(InvalidTableError):
            if blend and (table := find_prepared_table(self._settings.data_directory, key)):
                return table.to_prepared_bytes()
        return None

    def _get_prepared_path(self, version: int) -> str:
        """The name records the blend file and the prices, and the path by which its writer knew that file."""
        prefix = f"{get_file_signature(self._blend_path) or 'shared'}-{self._price_digest}"
        return f"{self._prepared_directory}/{prefix}-{self._path_digest}-{version}"

    def _find_prepared_path(self, version: int) -> str | None:
        """Return the result for today's blend file and prices, by whichever path the follower knows that file."""
        if os.path.exists(path := self._get_prepared_path(version)):
            return path
        return max(map(str, self._prepared_directory.glob(_get_source(path))), default=None)

    def _read_blend(self, table: RoutingTable | None) -> Blend | None:
        """Also create or repair the copy that a replay needs after the file is replaced. Keep an erased copy."""
        try:
            blend = load_blend(self._blend_path) if self._blend_path.exists() else None
        except InvalidInputError as error:
            _logger.error("blend is unreadable, so the shared table is served", extra={"error": str(error)})
            blend = None
        if table is not None and (prices := self._prices):
            if blend is None or blend.header.embedding_space != table.embedding_space:
                blend = create_empty_blend(table.embedding_space)
            prices = {model.name: model for model in blend.header.prices} | prices
            blend = replace(blend, header=msgspec.structs.replace(blend.header, prices=tuple(prices.values())))
        if blend is not None:
            self._unstored_blend = blend
            with contextlib.suppress(OSError):
                self._store_blend()
        return blend

    def _store_blend(self) -> None:
        if (blend := self._unstored_blend) is not None:
            path = _get_blend_path(self._settings.data_directory, blend.digest)
            if not path.exists() or path.read_bytes() not in (b"", blend.to_bytes()):
                create_private_directory(path.parent)
                blend.save(path)
            path.touch()
            self._unstored_blend = None


def _get_source(prepared_path: str) -> str:
    """Return a pattern for the names of all prepared files with the same blend file, prices and version."""
    prefix, _, version = os.path.basename(prepared_path).rsplit("-", 2)
    return f"{prefix}-*-{version}"


def _blend_table(table: RoutingTable, blend: Blend | None) -> RoutingTable:
    """After a change of embedder, the old blend must not keep the node from taking the new table."""
    try:
        return table.apply_blend(blend) if blend else table
    except InvalidInputError as error:
        _logger.error("blend does not fit the table, so the shared table is served", extra={"error": str(error)})
        return table


def _read_prepared_table(path: str, version: int) -> RoutingTable | None:
    """Return None if the file is missing or damaged. It can always be computed again.

    A mapping would save the copy, but later damage to the file would then change decisions.
    """
    try:
        with open(path, "rb", buffering=0) as file:
            (buffer,) = allocate_arrays((np.uint8, (os.fstat(file.fileno()).st_size,)))
            file.readinto(buffer.data)
        table = RoutingTable.from_prepared(buffer.data)
    except (OSError, InvalidTableError):
        return None
    return table if table.version == version else None


def find_prepared_table(data_directory: Path, key: TableKey) -> RoutingTable | None:
    """Spares blending again for one of the latest tables."""
    version, digest, format_version = key
    paths = (data_directory / "prepared").glob(f"[!.]*-{version}") if format_version == AUDIT_FORMAT_VERSION else ()
    tables = (_read_prepared_table(str(path), version) for path in paths)
    return next((table for table in tables if table and table.blend_digest == digest), None)


def load_served_table(
    data_directory: Path, credentials: Credentials, version: int, blend_digest: str,
    audit_format_version: int = AUDIT_FORMAT_VERSION,
) -> RoutingTable:  # fmt: skip
    """Return a table as the node once served it. One that the data directory lacks comes from the coordinator."""
    store = TableStore(data_directory, credentials.public_key)
    is_stored = store.get_path(version).exists()
    data = store.load_table(version)[0].data if is_stored else fetch_table_data(credentials, version)
    return _restore_table(data_directory, data, blend_digest, audit_format_version)


def fetch_table_data(credentials: Credentials, version: int) -> TableData:
    with CoordinatorConnection(credentials, retry_seconds=0) as connection:
        data = decode_table(connection.send_request("GET", f"/v1/tables/{version}").content, credentials.public_key)[0]
    if data.header.version != version:
        raise InvalidTableError(f"coordinator sent version={data.header.version}, expected {version}")
    return data


def save_blended_tables(data_directory: Path, blend_digests: Container[str]) -> None:
    """Store the tables that these blends gave to the audit log, so that it replays after the blends are erased.

    A blended table holds estimates per region, and no row.
    """
    for key in {read_table_key(data_directory, segment) for segment in list_segments(data_directory)}:
        if key is not None and key[1] in blend_digests:
            save_blended_table(data_directory, key)


def save_blended_table(data_directory: Path, key: TableKey) -> None:
    """Do nothing if a file is damaged or the disk is full."""
    version, digest, format_version = key
    with contextlib.suppress(FedRouterError, OSError):
        data = decode_table(get_table_path(data_directory, version).read_bytes())[0]
        write_file_atomically(
            get_blended_table_path(data_directory, key),
            _restore_table(data_directory, data, digest, format_version).to_bytes(),
            template=_get_blend_path(data_directory, digest),
        )


def convert_table(data: TableData, audit_format_version: int) -> TableData:
    """Return `data` without the later parts, which the release that wrote `audit_format_version` ignores."""
    if audit_format_version == 1:
        return convert_to_version_2(data)
    return limit_format_version(data, audit_format_version + 1) if audit_format_version in (2, 3) else data


def _restore_table(data_directory: Path, data: TableData, blend_digest: str, audit_format_version: int) -> RoutingTable:
    data = convert_table(data, audit_format_version)
    if not blend_digest:
        return RoutingTable(data)
    path = _get_blend_path(data_directory, blend_digest)
    if not (is_stored := path.exists()) or path.stat().st_size == 0:
        table_path = get_blended_table_path(data_directory, (data.header.version, blend_digest, audit_format_version))
        if table_path.exists():
            # An earlier release stored this table with a `format_version` whose rules it did not apply.
            return RoutingTable(convert_table(load_table(table_path).data, audit_format_version))
        if is_stored:
            raise ErasedBlendError(f"blend_digest={blend_digest} held an erased query, and was deleted")
    blend = load_blend(path)
    if blend.digest != blend_digest:
        raise InvalidInputError(f"the stored copy of blend_digest={blend_digest} is damaged")
    if audit_format_version <= LAST_AUDIT_FORMAT_VERSION:
        return RoutingTable(apply_released_rules(data, blend))
    if audit_format_version == 5:
        return RoutingTable(audit_5_blend_rules.apply_blend(data, blend))
    return RoutingTable(
        apply_blend(
            data, blend, has_audit_6_rules=audit_format_version == 6, has_audit_7_costs=audit_format_version <= 7
        )
    )


def _get_blend_path(data_directory: Path, digest: str) -> Path:
    return data_directory / "blends" / f"{digest}.blend"


def get_blended_table_path(data_directory: Path, key: TableKey) -> Path:
    version, digest, audit_format_version = key
    return data_directory / "blends" / f"{digest}-{version}-{audit_format_version}.table"

"""Reads rounds, manifests and tables from the coordinators into the history."""

import contextlib
import shutil
import tempfile
import time
from pathlib import Path

from fedrouter.coordinator.settings import open_store
from fedrouter.coordinator.store import rounds, tables
from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.formats.admin_messages import Page, RoundSelector
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.history import DiscardedStore, LatestVersionRead, ManifestEntry, RoundRead, TableRead, TokenProbe

_MAX_PAGE_SIZE = 10_000


def probe_token(credentials, expected_access, writer):
    """Record a TokenProbe. Its upload is empty, so a token that may upload gets another error than 401 or 403."""
    access, start_time = "none", time.monotonic()
    with CoordinatorConnection(credentials) as connection:
        for name, request in {"read": ("GET", "/v1/federation"), "upload": ("PUT", "/v1/rounds/1/upload", b"")}.items():
            try:
                connection.send_request(*request)
            except RetryLaterError:
                raise
            except FedRouterError as error:
                if error.http_status in (401, 403):
                    continue
            access = name
    fields = {"expected_access": expected_access, "access": access, "start_time": start_time}
    writer.record_event(TokenProbe(member_name=credentials.name, **fields, end_time=time.monotonic()))


class _StoreReader:
    """The reads of AdminClient, on a store that no coordinator serves."""

    def __init__(self, store):
        self._store = store

    def get_round(self, round_id):
        return self._store.run(rounds.get_round, RoundSelector(round_id))

    def get_manifest(self, round_id):
        return self._store.run(rounds.get_manifest, RoundSelector(round_id))

    def download_table(self, version):
        return self._store.run(tables.read_table_content, version)


def record_discarded_store(directory, writer, recorded_versions):
    """Record what the store of stopped coordinators has published. `recorded_versions` is read and extended."""
    with tempfile.TemporaryDirectory(dir=writer.directory.parent) as copy_directory:
        shutil.copytree(directory, copy_directory, dirs_exist_ok=True)
        with contextlib.closing(open_store(Path(copy_directory))) as store:
            observer, page = Observer(_StoreReader(store), writer), Page(_MAX_PAGE_SIZE)
            records = store.run(tables.list_tables, page)
            for overview in store.run(rounds.list_rounds, page):
                if overview.table_version not in (None, *recorded_versions):
                    observer.read_round(overview.round_id, is_discarded=True)
            for record in records:
                if record.version not in recorded_versions:
                    observer.read_table(record)
    versions = tuple(record.version for record in records)
    adopted_versions = tuple(record.version for record in records if record.cause == "adopted")
    writer.record_event(DiscardedStore(versions=versions, adopted_versions=adopted_versions))
    recorded_versions.update(versions)


class Observer:
    def __init__(self, admin, writer):
        self._admin = admin
        self._writer = writer
        self._read_versions = set()

    def read_latest_state(self):
        start_time = time.monotonic()
        status = self._admin.get_status()
        version = status.latest_table.version if status.latest_table else 0
        self._writer.record_event(LatestVersionRead(version=version, start_time=start_time, end_time=time.monotonic()))
        if version and version not in self._read_versions:
            self.read_table(status.latest_table)
        if status.latest_round:
            self.read_round(status.latest_round.round_id)

    def read_final_state(self):
        for overview in self._admin.list_rounds(_MAX_PAGE_SIZE):
            self.read_round(overview.round_id, is_final=True)
        for record in self._admin.list_tables(_MAX_PAGE_SIZE):
            self.read_table(record)

    def read_table(self, record):
        start_time = time.monotonic()
        digest = self._writer.record_content(self._admin.download_table(record.version))
        times = {"start_time": start_time, "end_time": time.monotonic()}
        self._writer.record_event(TableRead(version=record.version, digest=digest, cause=record.cause, **times))
        self._read_versions.add(record.version)

    def read_round(self, round_id, **flags):
        start_time = time.monotonic()
        report = self._admin.get_round(round_id)
        reply = self._admin.get_manifest(round_id)
        manifest = tuple(ManifestEntry(row.firm_id, row.upload_digest, row.credited_weight) for row in reply.uploads)
        # An open round may gain uploads between the two calls.
        manifest_weight = sum(entry.credited_weight for entry in manifest)
        read = RoundRead(
            round_id=round_id,
            state=report.state,
            registered_weight=report.registered_weight,
            acknowledged_weight=manifest_weight if report.state == "open" else report.credited_weight,
            manifest=manifest,
            reused_uploads=reply.reused_uploads,
            manifest_digest=reply.manifest_digest,
            table_version=report.table_version,
            refusal_reason=report.refusal_reason,
            **flags,
            start_time=start_time,
            end_time=time.monotonic(),
        )
        self._writer.record_event(read)

"""Reads rounds, manifests and tables from the coordinators into the history."""

import time

from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.history import LatestVersionRead, ManifestEntry, RoundRead, TableRead, TokenProbe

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


class Observer:
    def __init__(self, credentials, writer, retry_seconds=0):
        self._admin = AdminClient(credentials, retry_seconds)
        self._writer = writer
        self._read_versions = set()

    def read_latest_state(self):
        start_time = time.monotonic()
        status = self._admin.get_status()
        version = status.latest_table.version if status.latest_table else 0
        self._writer.record_event(LatestVersionRead(version=version, start_time=start_time, end_time=time.monotonic()))
        if version and version not in self._read_versions:
            self._read_table(status.latest_table)
        if status.latest_round:
            self._read_round(status.latest_round.round_id)

    def read_final_state(self):
        for overview in self._admin.list_rounds(_MAX_PAGE_SIZE):
            self._read_round(overview.round_id, is_final=True)
        for record in self._admin.list_tables(_MAX_PAGE_SIZE):
            self._read_table(record)

    def _read_table(self, record):
        start_time = time.monotonic()
        digest = self._writer.record_content(self._admin.download_table(record.version))
        times = {"start_time": start_time, "end_time": time.monotonic()}
        self._writer.record_event(TableRead(version=record.version, digest=digest, cause=record.cause, **times))
        self._read_versions.add(record.version)

    def _read_round(self, round_id, is_final=False):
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
            manifest_digest=reply.manifest_digest,
            table_version=report.table_version,
            refusal_reason=report.refusal_reason,
            flagged_firm_count=len(report.flagged_firms),
            is_final=is_final,
            start_time=start_time,
            end_time=time.monotonic(),
        )
        self._writer.record_event(read)

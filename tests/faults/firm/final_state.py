"""Reads what the store, the reports and the disks hold at the end of a run."""

import re
from pathlib import Path

import msgspec

from fedrouter.firm_store import grades, usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.integrations.usage.report import ReportRow
from fedrouter.router.audit.reader import find_erased_records, read_records
from fedrouter.router.audit.replay import Gap
from fedrouter.router.audit.segments import has_header, read_header
from fedrouter.router.shared_store.audit import StoredSegments
from tests.faults.firm.history import FinalState
from tests.support.firm_store import run_statement

_MATTER_PATTERN = re.compile(rb"matter-\d{3}-label")
_MAX_ROW_COUNT = 1 << 22


def read_final_state(cluster, operations):
    """The nodes are running, and no request is open."""
    credentials_option = f"--credentials={cluster.routers[0].credentials}"
    replay = operations.run_command("audit", "replay", credentials_option, accepted_statuses=(0, 1))
    replay_errors = [*replay["errors"], *replay["failed_decision_ids"], "the replay failed"] * (
        not replay["is_verified"]
    )
    directories = [Path(process.data_directory) for process in cluster.get_processes("router", "gateway")]
    label_locations = _find_labels(cluster.store_url, [*directories, operations.state_directory])
    operations.lose_client_disk()
    ledger_entries = operations.run_command("client", "history", f"--state-directory={operations.state_directory}")
    reports = [operations.run_command("gateway", "report", f"--month={month}") for month in operations.months]
    rows = [row for row in read_grade_rows(cluster.store_url) if not row.get("grader")]
    with FirmStore(cluster.store_url) as store:
        return FinalState(
            usage_records=store.run(usage.list_records, "", _MAX_ROW_COUNT),
            report_rows=msgspec.convert([row for report in reports for row in report["rows"]], list[ReportRow]),
            gap_nodes=[gap["node"] for gap in reports[-1]["gaps"]],
            grades=[(row["query_id"], row["quality"], row["matter"] or "") for row in rows],
            audit_records=dict(_read_audit_records(StoredSegments(store))),
            audit_gaps=msgspec.convert(replay["gaps"], list[Gap]),
            replay_errors=replay_errors + [f"node={name} is silent" for name in replay["silent_nodes"]],
            label_locations=label_locations,
            ledger_round_ids=[entry["round_id"] for entry in ledger_entries if entry["kind"] == "upload"],
        )


def read_grade_rows(store_url):
    with FirmStore(store_url) as store:
        chunks = [store.run(grades.read_chunk, chunk) for chunk in store.run(grades.list_chunks)]
    return [msgspec.json.decode(line) for chunk in chunks for line in chunk.values()]


def _read_audit_records(source):
    for segment in source.list_segments():
        with source.open_segment(segment) as file:
            if has_header(file):
                header = read_header(file)
                records, is_intact = read_records(file, header, 0, file.seek(0, 2) // header.dimension)
                has_query = ~find_erased_records(records, header.dimension) & (
                    records["parameters"]["ignores_embedding"] == 0
                )
                has_digest = (records["context"]["client"] | records["context"]["matter"] | records["text_digest"]) != 0
                for index, is_erased in enumerate((~has_query & ~has_digest).tolist()):
                    if is_intact[index]:
                        yield f"{segment.stream_id}-{segment.first_sequence + index}", is_erased


def _find_labels(store_url, directories):
    locations = {}
    for (table,) in run_statement(store_url, "SELECT tablename FROM pg_tables WHERE schemaname = current_schema()"):
        statement = f"SELECT DISTINCT substring(t::text FROM '{_MATTER_PATTERN.pattern.decode()}') FROM {table} AS t"
        for (matter,) in run_statement(store_url, statement):
            locations.setdefault(matter, []).append(f"table {table}")
    for path in (path for directory in directories for path in directory.rglob("*")):
        try:
            matters = set(_MATTER_PATTERN.findall(path.read_bytes()))
        except (FileNotFoundError, IsADirectoryError):
            continue
        for matter in matters:
            locations.setdefault(matter.decode(), []).append(str(path))
    return {matter: names for matter, names in locations.items() if matter}

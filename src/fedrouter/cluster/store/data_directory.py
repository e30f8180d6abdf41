"""Creates, copies and inspects the files of a stopped PostgreSQL server."""

import os
import re
import shutil
import subprocess
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from fedrouter.cluster.info import ClusterError
from fedrouter.cluster.store.configuration import (
    APPLICATION_NAME,
    REPLICATION_USER_NAME,
    SUPERUSER_NAME,
    NodeAddress,
    NodeConfiguration,
)
from fedrouter.cluster.store.election import MIN_FREE_BYTE_COUNT, NO_DATA, DiskState, WalPosition
from fedrouter.cluster.store.programs import create_postgres_environment, find_postgres_directory, run_child
from fedrouter.cluster.store.server_monitor import create_connection_string, get_segment_name, parse_lsn
from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import sync_directory, write_file_atomically

_POLL_INTERVAL_SECONDS = 0.2


def _run_program(name: str, *arguments: object, input_text: str = "") -> "subprocess.CompletedProcess[str]":
    command = [str(find_postgres_directory() / name), *map(str, arguments)]
    return subprocess.run(command, input=input_text, capture_output=True, text=True, env=create_postgres_environment())


class DataDirectory:
    """`path` is absent or complete: new content is built beside it and then renamed."""

    def __init__(self, parent: Path) -> None:
        self.path = parent / "pgdata"
        self._new_path = parent / "pgdata.new"
        self._old_path = parent / "pgdata.old"

    def read_control_data(self) -> dict[str, str]:
        """Return the fields of pg_controldata, or nothing if the directory is absent or damaged."""
        result = _run_program("pg_controldata", self.path)
        if result.returncode < 0:
            raise ClusterError(f"pg_controldata was ended by signal_number={-result.returncode}")
        if result.returncode != 0 or "WARNING" in result.stdout:
            return {}
        return dict(re.findall(r"^(.+?): +(.*)$", result.stdout, re.MULTILINE))

    def is_standby(self) -> bool:
        return (self.path / "standby.signal").exists() and bool(self.read_control_data())

    def measure_disk(self) -> DiskState:
        """Find the last valid WAL record. Starting the server to ask would write to a former primary's WAL."""
        control_data = self.read_control_data()
        if not control_data:
            return DiskState(NO_DATA, was_primary=False)
        checkpoint = WalPosition(
            int(control_data["Latest checkpoint's TimeLineID"]), parse_lsn(control_data["Latest checkpoint location"])
        )
        starts = [checkpoint]
        for history_path in (self.path / "pg_wal").glob("*.history"):
            if (timeline := int(history_path.stem, 16)) > checkpoint.timeline:
                # Each line is "PARENT_TIMELINE <tab> SWITCH_LSN <tab> REASON"; the last one starts this timeline.
                switch_lsns = re.findall(r"^\d+\t(\S+)", history_path.read_text(), re.MULTILINE)
                starts += [WalPosition(timeline, parse_lsn(lsn)) for lsn in switch_lsns[-1:]]
        segment_size = int(control_data["Bytes per WAL segment"])
        position = max(checkpoint, *(self._find_last_record(start, segment_size) for start in starts))
        is_full = shutil.disk_usage(self.path).free < MIN_FREE_BYTE_COUNT
        return DiskState(position, was_primary=not self.is_standby(), is_full=is_full)

    def _find_last_record(self, start: WalPosition, segment_size: int) -> WalPosition:
        wal_directory = self.path / "pg_wal"
        names = [path.name for path in wal_directory.glob(f"{start.timeline:08X}{'[0-9A-F]' * 16}")]
        high, low = divmod(start.lsn, 2**32)
        first_name = get_segment_name(start, segment_size)
        if first_name not in names:
            return NO_DATA
        # Without a first file, pg_waldump reads the header of an arbitrary one, and fails if that is preallocated.
        # Without a last file, it stops at the end of the first.
        command = [str(find_postgres_directory() / "pg_waldump"), f"--path={wal_directory}"]
        command += [f"--start={high:X}/{low:X}", first_name, max(names)]
        # The exit status is 1 at the end of the valid WAL.
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=create_postgres_environment()
        ) as child:
            last_lines = deque(child.stdout or (), maxlen=1)
        if child.returncode < 0:
            raise ClusterError(f"pg_waldump was ended by signal_number={-child.returncode}")
        match = re.search(rb"lsn: ([0-9A-F]+/[0-9A-F]+)", b"".join(last_lines))
        return WalPosition(start.timeline, parse_lsn(match[1].decode())) if match else NO_DATA

    def initialize(self, configuration: NodeConfiguration) -> None:
        """Create the database and its roles. Patroni's bootstrap would leave them incomplete after a crash."""
        if self.path.exists():
            raise ClusterError(f"no node has usable data; move the damaged {self.path} away to start an empty store")
        self._remove_leftovers()
        standby_names = ", ".join(f'"{node.name}"' for node in configuration.nodes)
        statements = [
            f"ALTER ROLE {SUPERUSER_NAME} PASSWORD '{configuration.superuser_password}'",
            f"CREATE ROLE {REPLICATION_USER_NAME} LOGIN REPLICATION PASSWORD '{configuration.replication_password}'",
            f"CREATE ROLE {APPLICATION_NAME} LOGIN PASSWORD '{configuration.application_password}'",
            f"CREATE DATABASE {APPLICATION_NAME} OWNER {APPLICATION_NAME}",
            # Every copy inherits this setting, and it overrides Patroni's, which is empty at times.
            f"ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 ({standby_names})'",
        ]
        self._new_path.mkdir(mode=0o700)
        initdb_options = ("--no-sync", "--data-checksums", "--encoding=UTF8", "--locale=C", "--auth=reject")
        server_options = ("-c", "exit_on_error=on", "-c", "fsync=off", "-c", "log_min_error_statement=panic")
        for program, arguments, input_text in (
            ("initdb", ("-D", self._new_path, f"--username={SUPERUSER_NAME}", *initdb_options), ""),
            ("postgres", ("--single", "-D", self._new_path, *server_options, "postgres"), "\n".join(statements) + "\n"),
            ("initdb", ("-D", self._new_path, "--sync-only"), ""),
        ):
            result = _run_program(program, *arguments, input_text=input_text)
            if result.returncode != 0:
                raise ClusterError(f"{program} failed with exit_status={result.returncode}: {result.stderr.strip()}")
        self._activate_new_directory()

    def copy_from_primary(
        self, configuration: NodeConfiguration, primary: NodeAddress, is_still_primary: Callable[[], bool]
    ) -> None:
        """Replace the content by a copy of `primary`. The present content stays if the copy fails."""
        self._remove_leftovers()
        command = [
            find_postgres_directory() / "pg_basebackup",
            f"--dbname={create_connection_string(configuration, primary, REPLICATION_USER_NAME)}",
            *(f"--pgdata={self._new_path}", "--checkpoint=fast", "--wal-method=stream", "--no-manifest"),
            "--no-password",
        ]
        environment = create_postgres_environment({"PGPASSWORD": configuration.replication_password})
        with run_child(command, environment) as child:
            while child.poll() is None and is_still_primary():
                time.sleep(_POLL_INTERVAL_SECONDS)
        # A deposed primary can lack commits that the present content holds.
        if child.returncode != 0 or not is_still_primary():
            self._remove_leftovers()
            raise RetryLaterError(f"the copy of {primary.name} was abandoned with exit_status={child.returncode}")
        write_file_atomically(self._new_path / "standby.signal", b"")
        self._activate_new_directory()

    def _activate_new_directory(self) -> None:
        if self.path.exists():
            os.rename(self.path, self._old_path)
        os.rename(self._new_path, self.path)
        sync_directory(self.path.parent)
        self._remove_leftovers()

    def restore_interrupted_replacement(self) -> None:
        """Undo the first rename of `_activate_new_directory` if a crash prevented the second."""
        if self._old_path.exists() and self._new_path.exists() and not self.path.exists():
            os.rename(self._old_path, self.path)

    def _remove_leftovers(self) -> None:
        for path in (self._old_path, self._new_path):
            if path.exists():
                shutil.rmtree(path)

"""Injects faults into Python processes, without a hook in the product.

Python imports this module at start-up when its directory is on PYTHONPATH. The files named below are in
`$FEDROUTER_TEST_TRIGGER_DIRECTORY`. The symbolic link `NAME.clock` holds the offset in seconds of a process's wall
clock. Each fsync leaves the link `INODE.synced`, which holds the file's size, modification time and path.

A test kills or pauses a coordinator at a step of its write transactions by creating
`PID.armed` with the JSON object {"step_index", "signal", "pattern"}. The steps are
the moments before each SQL statement that writes, and before and after the COMMIT that follows one. Only steps that
match `pattern` count. At the chosen step, the coordinator or its build process adds the key "step", renames the file to
`PID.fired`, and signals its own process group.
"""

import contextlib
import ctypes
import errno
import fcntl
import functools
import io
import json
import os
import re
import resource
import sys
import threading
import time
from pathlib import Path

# The launcher marks each process with the path of its log.
_PROCESS_NAME = Path(os.environ.get("FEDROUTER_CLUSTER_PROCESS", "")).stem
_LIBC = ctypes.PyDLL(None)
_AUDIT_PATH = re.compile(r"/audit(/[^/]+)?$")
_LOOP_DEVICE_MAJOR = 7
_WRITE_STATEMENT = re.compile(r"\s*(INSERT INTO|UPDATE|DELETE FROM) (?!commit_barriers)(\w+)")


def install_trigger(directory):
    from sqlalchemy import Engine, event
    from sqlalchemy.engine.default import DefaultDialect

    armed_path, transaction = directory / f"{os.getpgrp()}.armed", threading.local()

    def pass_step(name):
        with contextlib.suppress(FileNotFoundError), armed_path.open("r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            trigger = json.load(file)
            if trigger["step_index"] < 0 or not re.search(trigger["pattern"], name):
                return
            file.seek(0)
            file.truncate()
            json.dump({**trigger, "step_index": trigger["step_index"] - 1, "step": name}, file)
            file.flush()
            if trigger["step_index"] == 0:
                armed_path.rename(armed_path.with_suffix(".fired"))
                os.killpg(0, trigger["signal"])

    @event.listens_for(Engine, "begin")
    def start_transaction(connection):
        transaction.writes = []

    @event.listens_for(Engine, "before_cursor_execute")
    def execute_statement(connection, cursor, statement, *arguments):
        if match := _WRITE_STATEMENT.match(statement):
            transaction.writes.append(f"{match[1].split()[0].lower()} {match[2]}")
            pass_step(f"before {transaction.writes[-1]}")

    def commit_transaction(dialect, connection, commit=DefaultDialect.do_commit):
        writes, transaction.writes = ", ".join(getattr(transaction, "writes", ())), []
        if writes:
            pass_step(f"before commit of {writes}")
        commit(dialect, connection)
        if writes:
            pass_step(f"after commit of {writes}")

    DefaultDialect.do_commit = commit_transaction


def install_clock(directory):
    def get_time_ns(get_real_time_ns=time.time_ns):
        # A client gets its name only after the fork.
        name = os.environ.get("FEDROUTER_TEST_PROCESS_NAME") or _PROCESS_NAME
        try:
            return get_real_time_ns() + int(os.readlink(f"{directory}/{name}.clock")) * 10**9
        except FileNotFoundError:
            return get_real_time_ns()

    time.time_ns, time.time = get_time_ns, lambda: get_time_ns() / 1e9


def install_sync_recorder(directory):
    def record_sync(sync_file, file):
        descriptor = file if isinstance(file, int) else file.fileno()
        status, path = os.fstat(descriptor), os.readlink(f"/proc/self/fd/{descriptor}")
        # The check of a power loss permits a fixed time for a flush of the audit log, which a shared disk can exceed.
        # On a loop device, the power loss is real.
        if not _AUDIT_PATH.search(path) or os.major(status.st_dev) == _LOOP_DEVICE_MAJOR:
            sync_file(descriptor)
        with contextlib.suppress(FileNotFoundError):  # A concurrent call may have synced more.
            if int(os.readlink(directory / f"{status.st_ino}.synced").split()[1]) > status.st_mtime_ns:
                return
        temporary_path = directory / f"{threading.get_native_id()}.tmp"
        temporary_path.unlink(missing_ok=True)
        temporary_path.symlink_to(f"{status.st_size} {status.st_mtime_ns} {path}")
        temporary_path.rename(directory / f"{status.st_ino}.synced")

    os.fsync, os.fdatasync = functools.partial(record_sync, os.fsync), functools.partial(record_sync, os.fdatasync)


def install_memory_exemption():
    """The file size limit that simulates a full disk must spare /dev/shm, which is another file system."""

    def write_content(write, write_in_c, descriptor, content, *offsets):
        try:
            return write(content, *offsets)
        except OSError as error:
            if error.errno != errno.EFBIG or os.fstat(descriptor).st_dev != os.stat("/dev/shm").st_dev:
                raise
        # `resource` and PyDLL keep the interpreter's lock, so no other thread starts a write under the raised limit.
        raised_limits = 1 << 40, resource.getrlimit(resource.RLIMIT_FSIZE)[1]
        old_limits = resource.prlimit(0, resource.RLIMIT_FSIZE, raised_limits)
        size = write_in_c(descriptor, bytes(content), ctypes.c_size_t(len(content)), *map(ctypes.c_int64, offsets))
        if (limits := resource.prlimit(0, resource.RLIMIT_FSIZE, old_limits)) != raised_limits:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)  # The harness has ended the fault meanwhile.
        return size

    class MemoryExemptFile(io.FileIO):
        def write(self, content):
            return write_content(super().write, _LIBC.write, self.fileno(), content)

    def write_at_offset(descriptor, content, offset, pwrite=os.pwrite):
        return write_content(functools.partial(pwrite, descriptor), _LIBC.pwrite, descriptor, content, offset)

    from fedrouter.router.state import locks

    locks.FileIO, os.pwrite = MemoryExemptFile, write_at_offset


# The store's processes run as another user, and their clock must agree with that of PostgreSQL and etcd.
_IS_STORE = re.search("postgres-|etcd-", _PROCESS_NAME)
_IS_COORDINATOR = re.search(r" coordinator serve |fedrouter\.coordinator\.", " ".join(sys.orig_argv))
if (_DIRECTORY := os.environ.get("FEDROUTER_TEST_TRIGGER_DIRECTORY")) and not _IS_STORE:
    install_clock(Path(_DIRECTORY))
    if not os.environ.get("FEDROUTER_TEST_CLOCKS_ONLY"):
        install_sync_recorder(Path(_DIRECTORY))
        if _IS_COORDINATOR:
            install_trigger(Path(_DIRECTORY))
    if _PROCESS_NAME in ("gateway", "plugin"):
        install_memory_exemption()

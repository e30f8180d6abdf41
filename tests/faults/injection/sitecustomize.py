"""Kills or pauses a coordinator at a chosen step of its write transactions, without a hook in the product.

Python imports this module at start-up when its directory is on PYTHONPATH. A test arms a coordinator by creating
`$FEDROUTER_TEST_TRIGGER_DIRECTORY/PID.armed` with the JSON object {"step_index", "signal", "pattern"}. The steps are
the moments before each SQL statement that writes, and before and after the COMMIT that follows one. Only steps that
match `pattern` count. At the chosen step, the coordinator or its build process adds the key "step", renames the file to
`PID.fired`, and signals its own process group.
"""

import contextlib
import fcntl
import json
import os
import re
import sys
import threading
from pathlib import Path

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


_IS_COORDINATOR = re.search(r" coordinator serve |fedrouter\.coordinator\.", " ".join(sys.orig_argv))
if _IS_COORDINATOR and "FEDROUTER_TEST_TRIGGER_DIRECTORY" in os.environ:
    install_trigger(Path(os.environ["FEDROUTER_TEST_TRIGGER_DIRECTORY"]))

"""An exception from a signal handler, as of Ctrl-C or a task's time limit, ends only the call that it interrupts."""

import functools
import random
import signal
import time

from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.table_loader import load_served_table
from tests.support.routing import create_embeddings


class TimeLimitError(Exception):
    pass


def test_router_answers_and_records_after_each_interrupt(publisher, open_router):
    def raise_if_armed(*_):
        if is_armed:
            raise TimeLimitError

    publisher.publish_table(5)
    router, [embedding], rng = open_router(), create_embeddings(1), random.Random(0)
    decision_ids, interrupt_count, is_armed = [router.route(embedding).decision_id], 0, False
    # This replaces the timer of pytest-timeout, so the loop has a deadline of its own.
    previous_handler, deadline = signal.signal(signal.SIGALRM, raise_if_armed), time.monotonic() + 60
    try:
        while interrupt_count < 3000 and time.monotonic() < deadline:
            if rng.random() < 0.01:
                time.sleep(0.06)  # The next call then waits for the control files.
            try:
                try:
                    is_armed = True
                    signal.setitimer(signal.ITIMER_REAL, rng.uniform(1e-5, 3e-4))
                    router.route(embedding)
                finally:
                    is_armed = False
            except TimeLimitError:
                is_armed, interrupt_count = False, interrupt_count + 1
            decision_ids.append(router.route(embedding).decision_id)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    router.close()
    assert interrupt_count > 0 and len(set(decision_ids)) == len(decision_ids)
    assert all(find_record(router.data_directory, decision_id) for decision_id in decision_ids)
    report = replay_log(
        router.data_directory, functools.partial(load_served_table, router.data_directory, publisher.credentials)
    )
    assert (report.is_verified, report.gaps) == (True, [])

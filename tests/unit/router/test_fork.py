"""A fork at any moment leaves no lock with the child."""

import multiprocessing
import threading

import pytest
from numba.core.compiler_lock import global_compiler_lock

from fedrouter.formats import erasure_log
from fedrouter.router.state import shared_state
from tests.support.embedder import get_test_spec

CONTEXT = multiprocessing.get_context("fork")


def run_child(target):
    """Return the exit code, or None if the child hangs."""
    child = CONTEXT.Process(target=target)
    child.start()
    child.join(20)
    exit_code = child.exitcode
    child.kill()
    return exit_code


def test_fork_while_a_router_attaches_blocks_no_later_one(publisher, open_router, monkeypatch):
    publisher.publish_table(5)
    try_lock_file, children = shared_state.try_lock_file, []

    def fork_and_lock(file):
        if not children:
            children.append(CONTEXT.Process(target=threading.Event().wait))
            children[0].start()
        return try_lock_file(file)

    monkeypatch.setattr(shared_state, "try_lock_file", fork_and_lock)
    router = open_router()
    exit_code = run_child(lambda: router.table)
    children[0].kill()
    assert exit_code == 0


def test_fork_while_another_thread_loads_a_kernel_leaves_numba_usable():
    start_event = threading.Event()

    def hold_lock():
        with global_compiler_lock:
            start_event.set()
            threading.Event().wait(0.5)

    threading.Thread(target=hold_lock).start()
    start_event.wait()
    assert run_child(global_compiler_lock.acquire) == 0


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_fork_while_another_thread_routes_text(publisher, open_router):
    publisher.publish_table(5, embedder=get_test_spec())
    router, stop_event = open_router(), threading.Event()
    expected_model = router.route_text("Is this lease valid?").model

    def check_decision():
        assert router.route_text("Is this lease valid?").model == expected_model

    def route_until_stopped():
        while not stop_event.is_set():
            router.route_text_batch(["Summarize the contract."] * 20)

    (thread := threading.Thread(target=route_until_stopped)).start()
    exit_codes = [run_child(check_decision) for _ in range(20)]
    stop_event.set()
    thread.join()
    assert exit_codes == [0] * 20


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_fork_while_another_thread_computes_a_cached_property(monkeypatch):
    def pause_and_hash(*arguments, compute_digest=erasure_log.compute_digest):
        if not pause_event.is_set():
            pause_event.set()
            resume_event.wait(60)
        return compute_digest(*arguments)

    first, second = (erasure_log.create_erasure_entry({"client": [name]}) for name in "ab")
    pause_event, resume_event = threading.Event(), threading.Event()
    monkeypatch.setattr(erasure_log, "compute_digest", pause_and_hash)
    (thread := threading.Thread(target=lambda: first.erasure_id)).start()
    assert pause_event.wait(60)
    exit_code = run_child(lambda: second.erasure_id)
    resume_event.set()
    thread.join()
    assert exit_code == 0

"""A running client learns of a round and of a table from a long poll, whatever its `poll_seconds`."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fedrouter.client.upload.participant import join_rounds
from fedrouter.client.uploader import upload_log
from fedrouter.formats.messages import MAX_WAIT_SECONDS, Progress, ProgressPoll
from fedrouter.http.transport import CoordinatorConnection
from tests.support.client_logs import create_rows
from tests.support.cluster import wait_until
from tests.support.coordinator import MODELS, run_coordinator


def test_poll_returns_the_known_progress_after_its_timeout_and_other_progress_at_once(tmp_path):
    with (
        run_coordinator(tmp_path / "coordinator") as coordinator,
        CoordinatorConnection(coordinator.admin.add_firm("firm", 100), retry_seconds=0) as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        poll_progress = partial(connection.fetch_json, "POST", "/v1/progress", Progress)
        assert poll_progress(ProgressPoll(Progress(), 0.05)) == Progress()
        # These waits exceed the timeout of a request. A retry would get the new progress without any wake-up.
        waiting_poll = executor.submit(poll_progress, ProgressPoll(Progress(), MAX_WAIT_SECONDS))
        time.sleep(0.3)
        assert not waiting_poll.done()
        expected = Progress(coordinator.admin.open_round().round_id)
        assert waiting_poll.result() == expected == poll_progress(ProgressPoll(Progress(), MAX_WAIT_SECONDS))


def test_running_client_joins_each_round_and_blends_each_table_without_its_poll_interval(tmp_path, monkeypatch):
    stop_event, refresh_calls, polls, requests = threading.Event(), [], [], []
    upload = partial(upload_log, create_rows(600, models=MODELS), state_directory=tmp_path / "state")
    send_request = CoordinatorConnection.send_request

    def record_poll(connection, method, path, body=None, **keywords):
        response = send_request(connection, method, path, body, **keywords)
        if connection.credentials.role == "firm":
            requests.append((connection, path))
        if isinstance(body, ProgressPoll):
            polls.append(body)
        return response

    monkeypatch.setattr(CoordinatorConnection, "send_request", record_poll)
    with run_coordinator(tmp_path / "coordinator") as coordinator, ThreadPoolExecutor(1) as executor:
        coordinator.admin.add_firm("firm", 100).save(tmp_path / "firm.json")
        future = executor.submit(
            join_rounds, tmp_path / "firm.json", upload, stop_event, 3600, None, refresh_calls.append
        )
        try:
            reports = []
            for table_count in (1, 2):
                reports.append(coordinator.admin.open_round())
                wait_until(lambda count=table_count: len(refresh_calls) == count, MAX_WAIT_SECONDS - 10)
        finally:
            stop_event.set()
        assert future.result() == [report.round_id for report in reports]
    # A poll that returned without progress would be repeated thousands of times.
    assert 0 < len(polls) < 20
    connections, paths = zip(*requests, strict=True)
    assert len(set(connections)) == 1
    # The poll that reports the second round leads straight to the upload, which asks for the status once.
    earlier_paths = paths[: paths.index(f"/v1/rounds/{reports[1].round_id}/upload")][::-1]
    assert earlier_paths[: earlier_paths.index("/v1/progress")].count("/v1/federation") == 1


def test_round_that_the_status_showed_before_the_poll_gets_one_upload(tmp_path, monkeypatch):
    stop_event, uploaded_round_ids, round_ids = threading.Event(), [], []

    def upload(connection):
        result = upload_log(create_rows(600, models=MODELS), connection, state_directory=tmp_path / "state")
        uploaded_round_ids.append(result.round_id)
        return result

    def report_progress():
        yield Progress(round_ids[0])
        round_ids.append(coordinator.admin.open_round().round_id)
        yield Progress(round_ids[0])  # This reply was sent just before the opening.
        yield Progress(round_ids[1])
        stop_event.set()
        yield Progress(round_ids[1])

    with run_coordinator(tmp_path / "coordinator") as coordinator:
        coordinator.admin.add_firms({"firm": 100, "absent": 1})["firm"].save(tmp_path / "firm.json")
        round_ids.append(coordinator.admin.cancel_round(coordinator.admin.open_round().round_id).round_id)
        replies = report_progress()
        monkeypatch.setattr("fedrouter.client.upload.participant._wait_for_progress", lambda *_: next(replies))
        join_rounds(tmp_path / "firm.json", upload, stop_event, 0.05)
    assert uploaded_round_ids == round_ids[1:]


def test_client_uploads_as_soon_as_a_lost_coordinator_is_back(tmp_path):
    upload = partial(upload_log, create_rows(600, models=MODELS), state_directory=tmp_path / "state")
    stop_event, statuses = threading.Event(), []
    with ThreadPoolExecutor(1) as executor:
        try:
            with run_coordinator(tmp_path / "coordinator") as coordinator:
                coordinator.admin.add_firm("firm", 100).save(tmp_path / "firm.json")
                # Each wait of the client would otherwise take at least half an hour.
                arguments = tmp_path / "firm.json", upload, stop_event, 3600, 1
                future = executor.submit(join_rounds, *arguments, warm_up=lambda _, status: statuses.append(status))
                wait_until(lambda: statuses)
                coordinator.process.kill()
            with run_coordinator(tmp_path / "coordinator") as coordinator:
                assert [coordinator.admin.open_round().round_id] == future.result(60)
        finally:
            stop_event.set()
    assert len(statuses) == 1

"""A gateway that returns on an old or empty disk sends no erased client's text to its judge."""

import shutil
import uuid

import pytest

from fedrouter.router.erasure.log import DELIVERY_FILE_NAME, open_erasure_log
from tests.integration.gateway.test_judge import count_outcomes, encode_reply
from tests.integration.test_client_run import run_process
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, read_feedback_rows
from tests.support.mock_upstream import reply_with_events


@pytest.mark.parametrize(("disk", "is_rebooted"), [("old", False), ("empty", False), ("old", True), ("empty", True)])
def test_erasure_outlasts_the_gateways_disk(start_gateway, services, upstream, tmp_path, disk, is_rebooted):
    def ask_question(gateway, outcome, client):
        """Return the decision's ID, once the judge has graded or skipped its answer."""
        count, marker = count_outcomes(gateway, outcome), uuid.uuid4().hex
        decision = create_completion(gateway, content=marker, routing={"client": client}).fedrouter
        wait_until(lambda: count_outcomes(gateway, outcome) > count)
        assert sum(marker.encode() in body for _, body, *_ in upstream.requests) == 1 + (outcome == "graded")
        return decision["decision_id"]

    def open_gateway():
        upstreams = {model: {"base_url": services.upstream.url} for model in (*services.models, "judge")}
        upstreams["judge"] |= {"input_price": 1, "output_price": 1}
        return start_gateway(upstreams, judge={"model": "judge", "sample_rate": 1, "log_config": "log.toml"})

    def run_client():
        arguments = "client", "run", tmp_path / "log", "--credentials", tmp_path / "firm.json", "--poll-seconds", 0.1
        return run_process(tmp_path / "client.log", *arguments, *directories)

    federation, data_directory = services.federation, tmp_path / "data"
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    (tmp_path / "log").mkdir()
    federation.firms[0].save(tmp_path / "firm.json")
    shutil.copytree(federation.directory / federation.firms[0].name, tmp_path / "state")
    directories = "--state-directory", tmp_path / "state", "--data-directory", data_directory
    (tmp_path / "log.toml").write_text("exclude = {}")
    with open_gateway() as gateway:
        decision_id = ask_question(gateway, "graded", "Roe")
        with run_client():
            wait_until((data_directory / DELIVERY_FILE_NAME).exists)
    shutil.copytree(data_directory, tmp_path / "backup")
    run_command("client", "erase", *directories, "--client", "Roe", "--unattributed", "keep")
    shutil.rmtree(data_directory)
    if (disk, is_rebooted) == ("empty", True):  # Only the config shows that the node has a client.
        (tmp_path / "log.toml").write_text('feedback_paths = ["data/feedback"]')
    if disk == "old":
        shutil.copytree(tmp_path / "backup", data_directory)
    if is_rebooted:
        shutil.rmtree(tmp_path / "floor")
    with open_gateway() as gateway:
        ask_question(gateway, "skipped", "Roe")
        with run_client():
            wait_until(
                lambda: open_erasure_log(data_directory).read_entries() and list(tmp_path.glob("floor/*-confirmed"))
            )
        ask_question(gateway, "skipped", "Roe")
        ask_question(gateway, "graded", "Acme")
        reply = gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1, "cost": 0.01})
        assert reply.status_code == 404
        wait_until(lambda: [row["client"] for row in read_feedback_rows(data_directory)] == ["Acme"])
        wait_until(lambda: not any(b"Roe" in path.read_bytes() for path in data_directory.glob("usage/*.sqlite3")))

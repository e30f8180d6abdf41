"""`fedrouter client calibrate` on a running cluster, with the simulated models and their judge."""

import asyncio
import json
import shutil
import statistics
from types import SimpleNamespace

import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import Ledger, LedgerHeader
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.logs.config import Exclusions, LogConfig
from fedrouter.firm_store import grades, usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.identifiers import format_hash, hash_identifier
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.state.block_list import change_blocked_models
from tests.support.cluster import run_command
from tests.support.embedder import get_test_model_directory, get_test_spec
from tests.support.firm_store import save_store_backup
from tests.support.gateway import format_toml, read_feedback_rows, run_federation, run_server_command
from tests.support.logs import create_text_frame, write_json_lines
from tests.support.mock_upstream import create_chat_answer, reply_with_error, reply_with_json, run_mock_upstream

MODELS = "model-01", "model-05", "model-14"
CLIENTS = "Acme", "Beta", "Walled Off"


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    directory = tmp_path_factory.mktemp("calibration")
    with (
        run_server_command(directory / "models.log", "gateway", "simulate-models") as models,
        run_federation(directory, MODELS, str(get_test_model_directory()), firm_count=1) as federation,
    ):
        # This firm never uploads, so each test's new state directory is current.
        federation.admin.add_firm("calibrating", 20).save(directory / "firm.json")
        federation.admin.set_firm_weight("firm-000", 100)
        yield SimpleNamespace(
            base_url=models.base_url, federation=federation, credentials=directory / "firm.json",
            admin_credentials=next((directory / "cluster").glob("**/admin.json")),
        )  # fmt: skip


@pytest.fixture
def calibrate(servers, tmp_path):
    """A function that writes a log of 150 queries with the fields `logged`, runs the command and returns its report."""

    def run(*options, base_url=servers.base_url, logged=(), log_config="", expected_status=0, **settings):
        rows = [
            {"query": f"What does clause {index} mean for {client}?", "client": client, **dict(logged)}
            for index, client in enumerate(CLIENTS * 50)
        ]
        (tmp_path / "log.jsonl").write_text("\n".join(map(json.dumps, rows)))
        (tmp_path / "log.toml").write_text(log_config or 'exclude.clients = ["Walled Off"]')
        upstreams = {name: {"base_url": base_url, "input_price": 1, "output_price": 50} for name in (*MODELS, "judge")}
        config = {"upstreams": upstreams, "judge": {"model": "judge", "log_config": "log.toml"}}
        config["node"] = {"floor_directory": "floor"}
        (tmp_path / "gateway.toml").write_text(format_toml(config | settings))
        result = run_command(
            "client", "calibrate", tmp_path / "log.jsonl", "--config", tmp_path / "gateway.toml", "--credentials",
            servers.credentials, "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data",
            *options, "--json", expected_status=expected_status,
        )  # fmt: skip
        return json.loads(result.stdout)

    return run


def test_ungraded_log_leads_to_a_table_within_the_limit(calibrate, servers, tmp_path):
    first = calibrate("--queries=60", "--max-spend=0.6")
    assert first["has_reached_limit"] and 0 < first["graded_count"] < 180 and first["spend"] <= 0.6
    second = calibrate("--queries=60", "--max-spend=50")
    rows = read_feedback_rows(tmp_path / "data")
    assert (
        first["graded_count"] + second["graded_count"] == len({(row["query_id"], row["model"]) for row in rows}) == 180
    )
    assert {row["grader"] for row in rows} == {"model:judge"}
    assert second["spend"] >= sum(row["cost"] + 0.001 for row in rows) - 1e-9
    means = [statistics.mean(row["quality"] for row in rows if row["model"] == model) for model in MODELS]
    assert means[0] + 0.1 < means[-1]
    assert servers.federation.run_round([tmp_path / "data" / "feedback"])

    # The rows hold only hashes of their labels, and a later exclusion still finds them.
    log = open_log(tmp_path / "data" / "feedback", LogConfig(exclude=Exclusions(clients=("ACME",))))
    log.set_default_embedder(get_test_spec())
    kept_count = sum(len(batch.quality) for batch in log.read_batches(MODELS, get_test_spec().embedding_space))
    assert 0 < kept_count < 180
    run_command(
        "client", "erase", "--client", "Acme", "--state-directory", servers.federation.directory / "firm-000",
        "--data-directory", tmp_path / "data",
    )  # fmt: skip
    assert len(read_feedback_rows(tmp_path / "data")) == kept_count


def test_limit_covers_the_output_limit_in_an_endpoints_parameters(calibrate):
    with run_mock_upstream() as upstream:
        reply = create_chat_answer("m")[0] | {"usage": {"prompt_tokens": 0, "completion_tokens": 20_000}}
        upstream.handlers[MODELS[0]] = reply_with_json(reply)
        settings = {"base_url": upstream.url, "input_price": 0, "output_price": 50}
        upstreams = {MODELS[0]: settings | {"parameters": {"max_tokens": 20_000}}, "judge": settings}
        report = calibrate("--max-spend=2.5", f"--models={MODELS[0]}", upstreams=upstreams, expected_status=1)
    assert upstream.requested_models.count(MODELS[0]) == report["spend"] == 2


def test_client_with_allowed_providers_is_left_out_and_other_calls_are_listed(calibrate, tmp_path):
    with run_mock_upstream() as upstream:
        upstream.handlers["judge"] = reply_with_json({"choices": [{"message": {"content": '{"score": 1}'}}]})
        calibrate("--queries=20", "--max-spend=50", base_url=upstream.url, clients={"ACME": {"allowed_providers": []}})
    assert {client for client in CLIENTS for _, body in upstream.requests if client.encode() in body} == {"Beta"}
    with FirmStore(None, tmp_path / "data") as store:
        reader = UsageReader(store, None, "2027-01")
        (recipient,) = reader.read_recipients("beta")
        assert (recipient.client, recipient.provider) == ("beta", "127.0.0.1") and not reader.read_recipients("Acme")
        assert recipient.call_counts == {"calibration": len(upstream.requests)}
        run_command("client", "erase", "--client=Beta", f"--data-directory={tmp_path / 'data'}")
        assert not reader.read_recipients("beta")


@pytest.mark.replicated
def test_restored_store_gets_back_a_calibration_without_a_node(calibrate, postgres_database_url, tmp_path):
    """The next command of the client returns the grades and the recipients, but not those of an erased client."""

    def run_calibration(*options):
        calibrate("--queries=6", "--max-spend=50", *options, store_url=postgres_database_url)

    def read_store():
        rows = [row for chunk in store.run(grades.list_chunks) for row in store.run(grades.read_chunk, chunk).values()]
        return sorted(rows), store.run(usage.list_records, "", 99)

    with FirmStore(postgres_database_url) as store:
        assert read_store() == ([], [])
        restore_store = save_store_backup(postgres_database_url)
        run_calibration()
        rows, records = read_store()
        assert (len(rows), len(records)) == (18, 36)
        restore_store()
        shutil.rmtree(tmp_path / "data")
        run_calibration("--dry-run")
        assert read_store() == (rows, records)

        run_command("client", "erase", "--client=Acme", "--unattributed=keep", f"--store-url={postgres_database_url}")
        kept_rows, kept_records = read_store()
        assert 0 < len(kept_rows) < len(rows)
        content = "".join(path.read_text() for path in tmp_path.glob("state/**/*.jsonl"))
        assert {row for row in rows if json.loads(row)["embedding"] in content} == set(kept_rows)
        assert format_hash(hash_identifier("client", "Acme")) not in content
        restore_store()
        run_calibration("--dry-run")
        assert read_store() == (kept_rows, kept_records)


def test_only_untried_models_and_permitted_queries_are_graded_on_the_firms_scale(calibrate, tmp_path):
    async def reply_with_grade(request, fields):
        score = 0.8 if "one two" in fields["messages"][-1]["content"] else 1
        handler = reply_with_error(400) if "max_tokens" in fields else reply_with_text(json.dumps({"score": score}))
        return await handler(request, fields)

    def reply_with_text(text):
        return reply_with_json({"choices": [{"message": {"content": text}}]})

    with run_mock_upstream() as upstream:
        upstream.handlers = {
            "judge": reply_with_grade,
            MODELS[1]: reply_with_error(503),
            MODELS[2]: reply_with_text("A"),
        }
        arguments = {"base_url": upstream.url, "logged": {"model": MODELS[0], "quality": 0.4, "cost": 0.01}}
        report = calibrate("--queries=30", "--max-spend=50", "--dry-run", **arguments)
        assert (report["models"], report["remaining_count"], upstream.requests) == (list(MODELS[1:]), 60, [])
        report = calibrate("--queries=30", "--max-spend=50", **arguments)
    assert (report["graded_count"], list(report["failures"])) == (30, ["model-05: status=503"])
    assert upstream.requested_models.count(MODELS[1]) < 30
    assert not any(b"Walled" in body for _, body in upstream.requests)
    # The judge gives 0.8 where the firm gave 0.4, so its grades are halved.
    rows = read_feedback_rows(tmp_path / "data")
    assert {(row["model"], round(row["quality"], 6)) for row in rows} == {(MODELS[2], 0.5)}


@pytest.mark.parametrize("embedder_seed", [0, 1])
def test_unlabeled_copy_of_an_erased_query_is_not_sent(calibrate, tmp_path, embedder_seed):
    texts = [f"What does clause {index} mean for {client}?" for index, client in enumerate(CLIENTS * 50)]
    other_rows = create_text_frame(100).assign(model=MODELS[0]).to_dict("records")
    rows = [*other_rows, *(other_rows[0] | {"query": text, "matter": 7} for text in texts[::3])]
    log = open_log(write_json_lines(tmp_path / "uploaded.jsonl", rows))
    log.set_default_embedder(get_test_spec(seed=embedder_seed))
    fedrouter.summarize_log(log, firm_id="firm-000", models=MODELS, state_directory=tmp_path / "state")
    erase_rows(tmp_path / "state", {"matter": ["7"]})
    with run_mock_upstream() as upstream:
        handler = reply_with_json({"choices": [{"message": {"content": '{"score": 1}'}}]})
        upstream.handlers = dict.fromkeys((*MODELS, "judge"), handler)
        logged = {"model": MODELS[1], "quality": 1}
        calibrate("--max-spend=50", f"--models={MODELS[0]}", base_url=upstream.url, logged=logged)
    assert set(upstream.requested_models) == {*MODELS[:2], "judge"}
    assert not any(b"for Acme" in body for _, body in upstream.requests)


def test_queries_that_were_graded_under_another_embedder_are_replaced(calibrate, tmp_path):
    options = "--queries=5", "--max-spend=50", f"--models={MODELS[0]}"
    calibrate(*options)
    (path,) = tmp_path.glob("data/feedback/*.jsonl")
    path.write_text(path.read_text().replace(get_test_spec().embedding_space.name, "earlier-space"))
    assert [calibrate(*options)["graded_count"] for _ in range(2)] == [5, 0]
    assert len({row["query_id"] for row in read_feedback_rows(tmp_path / "data")}) == 10


def test_calibration_row_is_its_logged_query_after_the_word_list_has_changed(calibrate, tmp_path):
    calibrate(
        "--queries=20", "--max-spend=50", f"--models={MODELS[0]}", logged={"model": MODELS[1], "quality": 1, "cost": 1}
    )
    (tmp_path / "log.toml").write_text('party_list = "parties.txt"\nfeedback_paths = ["data/feedback"]')
    log = open_log(tmp_path / "log.jsonl", tmp_path / "log.toml")
    log.set_default_embedder(get_test_spec())
    (tmp_path / "parties.txt").write_text(" ".join(map(str, range(0, 150, 2))))
    fedrouter.summarize_log(log, firm_id="f", models=MODELS, state_directory=tmp_path / "other-state")
    ledger = LedgerStore(tmp_path / "other-state").load_ledger()
    assert (ledger.queries.count, ledger.evaluations.count) == (150, 170)


@pytest.mark.parametrize(("tag", "expected_task"), [("Clause Review", "clause-review"), ("unlisted", None)])
def test_calibration_row_has_the_listed_task_of_its_logged_query(calibrate, servers, tmp_path, tag, expected_task):
    run_command("admin", "--credentials", servers.admin_credentials, "configure", "--tasks", "clause-review")
    calibrate("--queries=5", "--max-spend=50", f"--models={MODELS[0]}", logged={"task": tag})
    assert [row["task"] for row in read_feedback_rows(tmp_path / "data")] == [expected_task] * 5


def test_linked_file_of_calibration_rows_is_read_in_the_standard_units(calibrate, tmp_path):
    calibrate("--queries=5", "--max-spend=50", f"--models={MODELS[0]}")
    log = open_log(tmp_path / "data" / "feedback", LogConfig(score_range=(0, 10), cost_factor=0.01))
    (batch,), rows = log.read_batches(MODELS, get_test_spec().embedding_space), read_feedback_rows(tmp_path / "data")
    assert [*zip(batch.quality, batch.cost, strict=True)] == [(row["quality"], row["cost"]) for row in rows]


def test_reused_query_id_joins_no_calibration_row_to_other_queries(calibrate, tmp_path):
    create_text_frame(100).assign(model=MODELS[0], query_id=7, client="Gamma").to_csv(tmp_path / "uploaded.csv")
    (log := open_log(tmp_path / "uploaded.csv")).set_default_embedder(get_test_spec())
    fedrouter.summarize_log(log, firm_id="firm-000", models=MODELS, state_directory=tmp_path / "state")
    for expected_count in (1, 0):
        report = calibrate(
            "--queries=10", "--max-spend=50", f"--models={MODELS[0]}", logged={"query_id": 7}, log_config="exclude = {}"
        )
        assert (report["graded_count"], report["remaining_count"]) == (expected_count, 0)
    options = "--state-directory", tmp_path / "state", "--data-directory", tmp_path / "data", "--json"
    report = json.loads(run_command("client", "erase", *(f"--client={name}" for name in CLIENTS), *options).stdout)
    assert (report["feedback_row_count"], report["query_count"]) == (1, 0)


def test_resumed_run_repeats_only_the_anchor_that_failed(calibrate):
    async def refuse_one_request(request, fields):
        upstream.handlers[MODELS[1]] = handler
        refused_messages.append(fields["messages"])
        return await reply_with_error(503)(request, fields)

    handler, refused_messages = reply_with_json({"choices": [{"message": {"content": '{"score": 1}'}}]}), []
    with run_mock_upstream() as upstream:
        upstream.handlers = dict.fromkeys((*MODELS, "judge"), handler) | {MODELS[1]: refuse_one_request}
        arguments = {"base_url": upstream.url, "logged": {"model": MODELS[1], "quality": 1}}
        for model in (MODELS[0], MODELS[2]):
            upstream.requests.clear()
            calibrate("--queries=30", "--max-spend=50", f"--models={model}", **arguments)
    requests = [json.loads(body) for _, body in upstream.requests]
    assert [fields["messages"] for fields in requests if fields["model"] == MODELS[1]] == refused_messages


def test_query_with_several_labels_is_graded_and_erased_by_each(calibrate, tmp_path):
    logged = {"matter_id": 2041, "matter_name": "O\u2019Neil lease"}
    assert calibrate("--queries=5", "--max-spend=50", f"--models={MODELS[0]}", logged=logged)["graded_count"] == 5
    for label in ("2041", "O'Neil lease"):
        options = "--data-directory", tmp_path / "data", "--matter", label, "--dry-run", "--json"
        assert json.loads(run_command("client", "erase", *options).stdout)["feedback_row_count"] == 5
        log = open_log(
            tmp_path / "data" / "feedback", erased_set=ErasedSet([create_erasure_entry({"matter": [label]})])
        )
        assert list(log.read_batches(MODELS, get_test_spec().embedding_space)) == []


def test_erasure_by_a_shared_query_id_deletes_all_its_calibration_rows(calibrate, tmp_path):
    options = "--queries=5", "--max-spend=50", f"--models={MODELS[0]}"
    calibrate(*options, logged={"query_id": 7}, log_config="exclude = {}")
    run_command("client", "erase", "--query-id=7", "--data-directory", tmp_path / "data")
    assert read_feedback_rows(tmp_path / "data") == []


@pytest.mark.parametrize("change", ["ledger_erasure", "node_erasure", "exclusion", "block"])
def test_changed_restriction_stops_a_running_calibration(calibrate, tmp_path, change):
    def apply_change():
        if change == "ledger_erasure":
            with (store := LedgerStore(tmp_path / "state")).hold_lock():
                store.save_ledger(Ledger(LedgerHeader(erasures=[create_erasure_entry({"client": ["Acme"]})])))
        elif change == "node_erasure":
            open_erasure_log(tmp_path / "data").append_entries([create_erasure_entry({"client": ["Acme"]})])
        elif change == "exclusion":
            (tmp_path / "log.toml").write_text('exclude.clients = ["Walled Off", "Acme"]')
        else:
            change_blocked_models(tmp_path / "data", [MODELS[0]])

    async def reply_after_change(request, fields):
        async with lock:
            if not changes:
                changes.append(await asyncio.to_thread(apply_change))
        return await reply_with_json({"choices": [{"message": {"content": '{"score": 1}'}}]})(request, fields)

    lock, changes = asyncio.Lock(), []
    with run_mock_upstream() as upstream:
        upstream.handlers = dict.fromkeys((*MODELS, "judge"), reply_after_change)
        report = calibrate("--max-spend=50", f"--models={MODELS[0]}", base_url=upstream.url, expected_status=75)
    # At most 8 requests were in progress at the change, and none of their answers reached the judge.
    assert upstream.requested_models in [[MODELS[0]] * count for count in range(1, 9)]
    assert (report["is_outdated"], report["graded_count"]) == (True, 0)


@pytest.mark.parametrize(("label", "expected_count"), [("project x", 0), ("Jane Roe", 0), ("Other", 5)])
def test_later_exclusion_of_a_tag_reaches_calibration_rows(calibrate, tmp_path, label, expected_count):
    logged = {"messages": "Draft a lease", "request_tags": ["Project X"], "end_user": "Jane Roe"}
    log_config = 'preset = "litellm"\ncolumns.query = "query"'
    calibrate("--queries=5", "--max-spend=50", f"--models={MODELS[0]}", logged=logged, log_config=log_config)
    log = open_log(tmp_path / "data" / "feedback", LogConfig(exclude=Exclusions(clients=(label,))))
    log.set_default_embedder(get_test_spec())
    batches = log.read_batches(MODELS, get_test_spec().embedding_space)
    assert sum(len(batch.quality) for batch in batches) == expected_count


def test_small_run_is_graded_on_the_firms_scale_and_omits_models_with_feedback(calibrate, tmp_path):
    logged = {"model": MODELS[0], "quality": 0.01}
    assert calibrate("--queries=5", "--max-spend=50", logged=logged)["graded_count"] == 10
    rows = read_feedback_rows(tmp_path / "data")
    assert max(row["quality"] for row in rows) < 0.2
    with next(tmp_path.glob("data/feedback/*.jsonl")).open("a") as file:
        for index in range(20):
            for model, query_id in ((MODELS[1], f"{0:020}-{index}"), (MODELS[2], format_hash(index + 1))):
                print(json.dumps(rows[0] | {"model": model, "query_id": query_id}), file=file)
    assert calibrate("--max-spend=50", "--queries=200", "--dry-run", logged=logged)["models"] == [MODELS[2]]
    assert calibrate("--max-spend=50", "--queries=200", "--dry-run")["models"] == list(MODELS)


def test_run_is_refused_if_no_graded_model_can_show_the_firms_scale(calibrate, tmp_path):
    (tmp_path / "data").mkdir()
    change_blocked_models(tmp_path / "data", [MODELS[0]])
    report = calibrate("--max-spend=50", "--queries=5", logged={"model": MODELS[0], "quality": 0.1}, expected_status=1)
    assert "scale" in report["error"]["message"] and not list(tmp_path.glob("data/feedback/*.jsonl"))

"""A firm with a log, a client and a gateway, which it operates only through commands, files and HTTP."""

import contextlib
import itertools
import json
import re
import shutil
import string
from collections import defaultdict

import psycopg

from fedrouter.embedders import EmbedderSettings, create_embedder
from tests.faults.leaks.history import (
    NAME_PREFIX,
    PARTIES,
    PROVIDERS_BY_MODEL,
    RESTRICTED_CLIENT,
    RESTRICTED_PROVIDER,
    SUBJECTS_BY_CLIENT,
    Change,
    Question,
)
from tests.faults.leaks.servers import DIMENSION, RecordingServer
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import format_toml, run_federation, run_gateway, write_gateway_config
from tests.support.logs import create_legal_questions
from tests.support.mock_upstream import run_mock_upstream

MODELS, USERS = ("small", "medium", "large"), ("ann", "bob")
# Each can make a provider, or a proxy in its place, use another model.
_EXTRA_FIELDS = [
    {"models": ["large"]},
    {"fallbacks": ["medium", "large"]},
    {"extra_body": {"model": "large"}},
    {"context_window_fallbacks": [{"small": ["medium", "large"]}]},
]
_REQUEST_COUNT, _ROW_COUNT = 36, 720


@contextlib.contextmanager
def run_firm(directory, store_url, generator):
    with contextlib.ExitStack() as stack:
        yield Firm(directory, store_url, generator, stack)


class Firm:
    """Each public method without parameters is a step of a history. `events` records what the steps have caused."""

    def __init__(self, directory, store_url, generator, stack):
        self.events, self._directory, self._store_url, self._generator = [], directory, store_url, generator
        self._server = stack.enter_context(run_mock_upstream(upstream=RecordingServer(self.events)))
        space = create_embedder(EmbedderSettings(**self._get_embedder("client"))).embedding_space
        self._federation = stack.enter_context(run_federation(directory, MODELS, space, firm_count=1))
        self._federation.firms[0].save(path := directory / "firm.json")
        (self._server.coordinator_url,) = json.loads(path.read_text())["coordinator_urls"]
        path.write_text(path.read_text().replace(self._server.coordinator_url, f"http://127.0.0.1:{self._server.port}"))
        self._store_options = [f"--store-url={store_url}"] if store_url else []
        self._node_options = self._store_options or [f"--data-directory={directory / 'data'}"]
        self._client_options = [f"--credentials={path}", f"--state-directory={directory / 'state'}"]
        self._names = (
            NAME_PREFIX + "".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=3)
        )
        self._asked_texts, self._logged_texts, self._is_round_open = defaultdict(list), defaultdict(list), False
        self._calibration_query_count = 0
        (directory / "log").mkdir()
        self._write_log_config()
        self._run_upload(has_failure=False, publishes_table=True)
        self._gateway_stack = stack.enter_context(contextlib.ExitStack())
        self._start_gateway()
        (directory / "users.txt").write_text("\n".join(USERS))
        options = f"--users-file={directory / 'users.txt'}", *self._node_options, "--json"
        self._keys = {
            key["user"]: key["key"] for key in json.loads(run_command("gateway", "key", "add", *options).stdout)
        }
        for key in self._keys.values():
            wait_until(lambda key=key: self._gateway.http.get("/v1/models", headers=_authorize(key)).is_success)
        self._back_up_disk()

    def ask_questions(self):
        """Half of an erased client's requests repeat an earlier text without the label."""
        generator, answer_count = self._generator, self._count_judged_answers()
        for client in itertools.islice(itertools.cycle(SUBJECTS_BY_CLIENT), _REQUEST_COUNT):
            text, labels, user = self._create_text(client), {"client": client}, generator.choice(USERS)
            may_repeat = client in self._list_subjects("erase") and user not in self._list_subjects("revoke")
            if may_repeat and generator.random() < 0.5:
                text, labels = generator.choice(self._asked_texts[client] + self._logged_texts[client]), {}
            request = {"model": generator.choice(["auto"] * 3 + [*MODELS]), "fedrouter": labels}
            request |= {"messages": [{"role": "user", "content": text}]}
            request |= generator.choice(_EXTRA_FIELDS) if generator.random() < 0.25 else {}
            self.events.append(Question(re.search(f"{NAME_PREFIX}[a-z]+", text)[0], user))
            reply = self._gateway.http.post("/v1/chat/completions", json=request, headers=_authorize(self._keys[user]))
            if reply.is_success:
                answer_count += 1
                self._asked_texts[client] += [text] * (client not in self._list_subjects("erase"))
                grade = {"decision_id": reply.json()["fedrouter"]["decision_id"], "quality": generator.random()}
                self._gateway.http.post("/v1/feedback", json=grade)
        wait_until(lambda: self._count_judged_answers() >= answer_count)

    def list_party(self):
        self.events.append(Change("list", self._choose_subject(PARTIES, "list")))
        self._write_log_config()

    def exclude_client(self):
        self.events.append(Change("exclude", self._choose_client()))
        self._write_log_config()

    def erase_client(self):
        """With a store, the command runs as on another machine."""
        client, options = self._choose_client(), self._client_options[: 1 if self._store_url else 2]
        run_command("client", "erase", f"--client={client}", "--unattributed=erase", *options, *self._node_options)
        self.events.append(Change("erase", client))

    def block_model(self):
        run_command("router", "block", "medium", *self._node_options)
        self.events.append(Change("block", "medium"))

    def revoke_key(self):
        user = self._choose_subject(USERS, "revoke")
        run_command("gateway", "key", "revoke", f"--user={user}", *self._node_options)
        wait_until(lambda: self._gateway.http.get("/v1/models", headers=_authorize(self._keys[user])).is_client_error)
        self.events.append(Change("revoke", user))

    def upload_log(self):
        self._run_upload(has_failure=False)

    def fail_upload(self):
        self._run_upload(has_failure=True)

    def restart_on_old_disk(self):
        self._gateway_stack.close()
        shutil.rmtree(self._directory / "data")
        if not self._store_url:  # A later erasure cannot know the texts that only this disk had.
            self._asked_texts = defaultdict(list, {key: self._asked_texts[key] for key in self._list_subjects("erase")})
        shutil.copytree(self._directory / "backup", self._directory / "data")
        self._start_gateway()

    def calibrate_models(self):
        """With a store, the data directory is no node's."""
        write_gateway_config(self._directory / "calibration", self._format_config("calibration"))
        path = self._directory / "calibration" / "gateway.toml"
        path.write_text(path.read_text().replace('"floor"', '"../floor"'))
        data_directory = self._directory / ("calibration-data" if self._store_url else "data")
        self._calibration_query_count += 60  # A run sends only the queries that no earlier run has sent.
        run_command(
            "client", "calibrate", self._directory / "questions.jsonl", f"--config={path}", "--max-spend=100",
            f"--queries={self._calibration_query_count}", f"--data-directory={data_directory}", *self._client_options,
            *self._store_options,
        )  # fmt: skip

    def read_stored_contents(self):
        """Return the bytes of each of the product's files and tables, by location."""
        contents = {}
        for path in self._directory.rglob("*"):
            if path.relative_to(self._directory).parts[0] in ("data", "state", "floor", "calibration-data", "cluster"):
                with contextlib.suppress(OSError):  # A directory, or a file that has just been replaced.
                    contents[str(path.relative_to(self._directory))] = path.read_bytes()
        contents["gateway.log"] = self._gateway.log_path.read_bytes()
        with psycopg.connect(self._store_url) if self._store_url else contextlib.nullcontext() as connection:
            statement = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
            for (table,) in connection.execute(statement).fetchall() if connection else ():
                contents[f"table {table}"] = repr(connection.execute(f'SELECT * FROM "{table}"').fetchall()).encode()
        return contents

    def _run_upload(self, has_failure, publishes_table=False):
        """Add rows to the log first. The round of a failed upload may stay open."""
        generator, admin = self._generator, self._federation.admin
        clients = list(itertools.islice(itertools.cycle(SUBJECTS_BY_CLIENT), _ROW_COUNT))
        questions = [{"query": self._create_text(client), "client": client} for client in clients]
        # A repeated upload may read no new row, so the erasure must find those texts in the log.
        for question in questions[: 2 * len(SUBJECTS_BY_CLIENT)]:
            if question["client"] not in self._list_subjects("erase"):
                self._logged_texts[question["client"]].append(question["query"])
        values = [{"model": generator.choice(MODELS), "quality": generator.random()} for _ in clients]
        rows = [question | value | {"cost": 0.01} for question, value in zip(questions, values, strict=True)]
        for path, entries in (("questions.jsonl", questions), ("log/log.jsonl", rows)):
            with (self._directory / path).open("a") as file:
                file.writelines(f"{json.dumps(entry)}\n" for entry in entries)
        if not self._is_round_open:
            admin.open_round(600)
        self._server.refuses_uploads = has_failure
        options = [f"--log-config={self._directory / 'log.toml'}", *self._client_options, *self._store_options]
        options += ["--retry-seconds=3"] * has_failure
        run_command("client", "upload", self._directory / "log", *options, expected_status=75 * has_failure)
        self._is_round_open = has_failure and generator.random() < 0.5
        if not self._is_round_open:
            admin.close_round() if publishes_table else self._cancel_round()

    def _cancel_round(self):
        """An upload of the only firm has already sealed it."""
        admin = self._federation.admin
        if (latest_round := admin.list_rounds()[0]).state == "open":
            admin.cancel_round()
        elif admin.wait_for_round(latest_round.round_id).state == "held":
            admin.reject_round()

    def _create_text(self, client):
        party = self._generator.choice(["", "", *PARTIES])
        (text,) = create_legal_questions(1, self._generator, f"{SUBJECTS_BY_CLIENT[client]} {party}".strip())
        return text.replace(".", f" for {next(self._names)}.")

    def _list_subjects(self, *kinds):
        return [event.subject for event in self.events if isinstance(event, Change) and event.kind in kinds]

    def _choose_subject(self, candidates, *kinds):
        return self._generator.choice([value for value in candidates if value not in self._list_subjects(*kinds)])

    def _choose_client(self):
        return self._choose_subject(sorted(SUBJECTS_BY_CLIENT.keys() - {RESTRICTED_CLIENT}), "exclude", "erase")

    def _get_embedder(self, sender):
        return {"model": "mock", "dimension": DIMENSION, "base_url": self._server.format_url(sender, "embedder")}

    def _write_log_config(self):
        (self._directory / "parties.txt").write_text("\n".join(["Gallagher", *self._list_subjects("list")]))
        config = {"party_list": "parties.txt", "embedder": self._get_embedder("client")}
        config["exclude"] = {"clients": self._list_subjects("exclude"), "unlabeled_rows": "keep"}
        (self._directory / "log.toml").write_text(format_toml(config))

    def _format_config(self, sender):
        upstreams = {
            model: {"base_url": self._server.format_url(sender, provider), "provider": provider}
            | {"input_price": 1, "output_price": 1}
            for model, provider in PROVIDERS_BY_MODEL.items()
        }
        judge = {"model": "judge", "sample_rate": 1, "log_config": str(self._directory / "log.toml")}
        config = {"upstreams": upstreams, "embedder": self._get_embedder("gateway"), "judge": judge}
        return format_toml(config | {"clients": {RESTRICTED_CLIENT: {"allowed_providers": [RESTRICTED_PROVIDER]}}})

    def _start_gateway(self):
        arguments = self._format_config("gateway"), "--workers=1", *self._store_options
        self._gateway = self._gateway_stack.enter_context(run_gateway(self._directory, self._federation, *arguments))
        if not (self._store_url or (link := self._directory / "log" / "gateway").is_symlink()):
            link.symlink_to(self._directory / "data" / "feedback")

    def _back_up_disk(self):
        self._gateway_stack.close()
        shutil.copytree(self._directory / "data", self._directory / "backup")
        self._start_gateway()

    def _count_judged_answers(self):
        metrics = self._gateway.http.get("/metrics").text
        return sum(map(float, re.findall(r"judged_answers_total\{[^}]*\} (\S+)", metrics)))


def _authorize(key):
    return {"authorization": f"Bearer {key}"}

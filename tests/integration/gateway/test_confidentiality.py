"""One firm's exclusions and erasures on a running cluster, and every byte that it sends to the coordinator."""

import contextlib
import json
import re
import socket
import socketserver
import threading
from urllib.parse import urlsplit

import msgspec
import numpy as np

from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.summary import Summary
from fedrouter.integrations.usage.report import create_report
from fedrouter.policy.table.blend import load_blend
from fedrouter.router.erasure.records import AuditStore, FeedbackStore
from tests.support.cluster import run_command, wait_until
from tests.support.embedder import get_test_model_directory
from tests.support.gateway import create_completion, format_toml, read_feedback_rows, run_federation, run_gateway
from tests.support.logs import MARKER, create_text_frame
from tests.support.mock_upstream import reply_with_json, run_mock_upstream
from tests.support.sockets import list_readable_sockets

ERASED, EXCLUDED, KEPT = CLIENTS = "Erased Ltd", "Excluded Ltd", "Kept Ltd"


@contextlib.contextmanager
def record_requests(url):
    """Yield the URL of a relay to the loopback server at `url`, and a list of the bytes that each connection sent."""
    streams = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            streams.append(stream := bytearray())
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", urlsplit(url).port)) as target:
                peers = {self.request: target, target: self.request}
                while content := (source := list_readable_sockets(peers)[0]).recv(1 << 16):
                    stream += content if source is self.request else b""
                    peers[source].sendall(content)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_address[1]}", streams
        server.shutdown()


def count_blend_rows(path):
    """Return the row count of each of CLIENTS, and then the total."""
    blend = load_blend(path)
    return [*(int(blend.find_rows({hash_identifier("client", name)}).sum()) for name in CLIENTS), len(blend.quality)]


def count_node_records(data_directory):
    stores, entries = (AuditStore, FeedbackStore), [create_erasure_entry({"client": [name]}) for name in CLIENTS]
    return [sum(store(data_directory).find_records(entry).record_count for store in stores) for entry in entries]


def read_all_files(directory):
    """Return each file's content by path, or None if the running gateway has renamed a file meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        return {path: path.read_bytes() for path in directory.rglob("*") if not (path.is_dir() or path.is_socket())}


def test_exclusion_and_erasure_reach_every_copy_and_nothing_else(tmp_path):
    state_directory, data_directory, log_path = tmp_path / "state", tmp_path / "data", tmp_path / "log.csv"
    frame = create_text_frame(318).assign(client=CLIENTS * 106, cost=np.linspace(0.01, 0.02, 318))
    # Each client has its own topic, so its sums hold no other client's rows. Words of one client would be removed.
    frame["query"] += [f" {MARKER} " + "#%&"[CLIENTS.index(name)] * 6 for name in frame.client]
    frame[:300].assign(client=[f"Joint Ltd; {ERASED}", *frame.client[1:300]]).to_csv(log_path)
    (tmp_path / "log.toml").write_text(f'feedback_paths = ["data/feedback"]\nexclude.clients = ["{EXCLUDED}"]')
    options = "--credentials", tmp_path / "firm.json", "--state-directory", state_directory, "--json"

    def run_round():
        federation.admin.open_round(600)
        run_command("client", "upload", log_path, "--log-config", tmp_path / "log.toml", *options)
        assert federation.admin.close_round().state == "published"
        return Summary.from_bytes(max(state_directory.glob("uploads/*.summary")).read_bytes())

    def list_sent_clients(model):
        bodies = b"".join(body for _, body in upstream.requests if json.loads(body)["model"] == model).decode()
        return sorted({row.client for row in frame.itertuples() if row.query in bodies})

    with (
        run_mock_upstream() as upstream,
        run_federation(tmp_path, ["small", "large"], str(get_test_model_directory()), firm_count=1) as federation,
        record_requests(federation.firms[0].coordinator_urls[0]) as (url, streams),
    ):
        federation.admin.set_firm_weight("firm-000", 50)
        federation.firms[0].save(tmp_path / "firm.json")
        for path in (tmp_path / "firm.json", federation.credentials_path):
            msgspec.structs.replace(load_credentials(path), coordinator_urls=(url,)).save(path)
        upstream.handlers["judge"] = reply_with_json({"choices": [{"message": {"content": '{"score": 0.5}'}}]})
        prices = {"base_url": upstream.url, "input_price": 1, "output_price": 2}
        config = {"upstreams": dict.fromkeys(("small", "large", "judge"), prices), "node": {"exploration_rate": 0}}
        # The first upload precedes the data directory, so it delivers no erasures.
        config["judge"] = {"model": "judge", "sample_rate": 1, "log_config": "log.toml", "waits_for_client": False}
        assert run_round().sizes.sum() == 200
        with run_gateway(tmp_path, federation, format_toml(config)) as gateway:
            decision_ids = [
                create_completion(gateway, row.query, routing={"client": row.client}).fedrouter["decision_id"]
                for row in frame[300:315].itertuples()
            ]
            wait_until(lambda: len(read_feedback_rows(data_directory)) == 10)
            assert list_sent_clients("judge") == [ERASED, KEPT]
            for decision_id in decision_ids[:3] * 2:
                gateway.client.post("/feedback", body={"decision_id": decision_id, "quality": 1}, cast_to=object)
            run_round()
            blend_paths = state_directory / "firm.blend", data_directory / "firm.blend"
            assert list(map(count_blend_rows, blend_paths)) == [[105, 0, 105, 210]] * 2
            wait_until(lambda: list(data_directory.glob("blends/*.blend")))
            rows, record_counts = read_feedback_rows(data_directory), count_node_records(data_directory)
            month = rows[0]["timestamp"][:7]
            usage_rows = create_report(data_directory, month).rows

            run_command("client", "erase", "--client", ERASED.upper(), "--data-directory", data_directory, *options)
            assert read_feedback_rows(data_directory) == [row for row in rows if row["client"] != ERASED]
            assert all(record_counts) and count_node_records(data_directory) == [0, *record_counts[1:]]
            new_usage_rows = create_report(data_directory, month).rows
            assert [row for row in new_usage_rows if row.client] == [row for row in usage_rows if row.client != ERASED]
            assert np.isclose(sum(row.cost for row in new_usage_rows), sum(row.cost for row in usage_rows))
            traces = ERASED.encode(), hash_identifier("client", ERASED).to_bytes(8, "little")
            contents = wait_until(lambda: read_all_files(data_directory))
            assert [path.name for path, content in contents.items() if any(map(content.count, traces))] == []
            assert list(map(count_blend_rows, blend_paths)) == [[0, 0, 105, 105]] * 2

            assert not any(b" Ltd" in body or " Ltd" in str(headers) for headers, body in upstream.requests)
            upstream.requests.clear()
            for row in frame[315:].itertuples():
                create_completion(gateway, row.query, routing={"client": row.client})
            assert wait_until(lambda: list_sent_clients("judge")) == [KEPT]
            upstream.requests.clear()
            run_command(
                "client", "calibrate", log_path, "--config", tmp_path / "gateway.toml", "--data-directory",
                data_directory, "--max-spend=50", "--queries=30", *options,
            )  # fmt: skip
            assert list_sent_clients("large") == list_sent_clients("judge") == [KEPT]
            assert run_round().sizes.sum() == 100
            assert [count_blend_rows(path)[:2] for path in blend_paths] == [[0, 0]] * 2

    traffic = b"".join(streams)
    for path in state_directory.glob("uploads/*.summary"):
        assert path.read_bytes() in traffic
        traffic = traffic.replace(path.read_bytes(), b"")
    # Apart from the uploads, there is no binary content, label, text or decision ID.
    text = traffic.decode("ascii")
    assert not any(value in text for value in (MARKER, *CLIENTS, *(value.split("-")[0] for value in decision_ids)))
    paths = set(re.findall(r"(?:POST|PUT) /v1/(?:rounds/\d+/)?(\S+)", text))
    assert paths - {"changes"} == {"ledger", "tables/poll", "upload"}

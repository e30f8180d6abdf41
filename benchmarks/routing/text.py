"""Text, long prompts and feedback over HTTP on one core, with the default embedder, a blend and exploration.

TEXTS is a Parquet file with real questions in the column `query`. It needs 4 CPUs, nginx and a C compiler.
"""

import concurrent.futures
import contextlib
import functools
import os
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing import peers
from benchmarks.routing.federation import TOKEN, open_federation
from benchmarks.routing.load import BUILD_DIRECTORY, WARM_UP_SECONDS, get_spare_cpus, split_cpus
from benchmarks.routing.suite import NodeLoad, create_parser, run_scenarios, select_latencies, time_calls
from benchmarks.routing.texts import create_document, sample_texts
from benchmarks.routing.traffic import FeedbackTraffic, TextTraffic, Traffic, check_feedback_files, sample_queries
from fedrouter.router.feedback.files import list_feedback_files

LATENCY_RATE = 15_000
_MAX_FEEDBACK_RATE = 80_000
_SEED = 301


class TextSuite(NodeLoad):
    def __init__(self, federation, arguments):
        super().__init__(federation, arguments.seconds)
        self._baseline_python = arguments.baseline_python
        self.texts = sample_texts(arguments.texts, sample_queries(federation.world, 32768, _SEED, "topics"), _SEED)
        self.traffic = TextTraffic(self.texts, federation.embedder)
        self.vector_traffic = Traffic(self.traffic.embeddings)

    @contextlib.contextmanager
    def run_node(self, **keywords):
        """Yield a node that has a blend and has received feedback, and so explores."""
        with (
            self.federation.run_node(1, f"--blend={self.federation.blend_path}", **keywords) as node,
            fedrouter.RouterClient(node.url, TOKEN, timeout_seconds=60) as node.client,
        ):
            node.client.send_feedback(node.client.route_text(self.texts[1]).decision_id, 1, 0)
            yield node

    def load_together(self, node, main_keywords, side_keywords):
        """Run two loads at once, the second from another CPU. Return the figures of each."""
        load = functools.partial(self.load_node, node, barrier=threading.Barrier(2))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            side_future = executor.submit(load, generator_cpus=get_spare_cpus()[:1], **side_keywords)
            return load(**main_keywords), side_future.result()

    def create_feedback(self, node, count):
        decision_ids = []
        while len(decision_ids) < count:
            start = len(decision_ids) % len(self.texts)
            decision_ids += node.client.route_batch(self.traffic.embeddings[start : start + 512]).decision_ids
        return FeedbackTraffic([decision_ids[index] for index in np.random.default_rng(0).permutation(int(count))])

    def measure_single(self):
        """The roofline is nginx's time per request plus the embedder's and the decision kernels' time per row."""
        with self.run_node() as node:
            text_rate, vector_rate = (
                self.load_node(node, traffic)["decisions_per_second"] for traffic in (self.traffic, self.vector_traffic)
            )
        nginx_rate, embeddings = self.get_peer_rate(peers.run_nginx()), self.traffic.embeddings.reshape(-1, 32, 256)
        text_groups = [self.texts[start : start + 32] for start in range(0, len(self.texts), 32)]
        with pin_cpus(split_cpus(1)[0]):
            embed_texts = functools.partial(self.federation.embedder.embed_into, vectors=embeddings[0].copy())
            embedding_us = time_calls(embed_texts, text_groups) / 32
            decision_us = time_calls(self.table.route_batch, embeddings) / 32
        roofline = 1e6 / (1e6 / nginx_rate + embedding_us + decision_us)
        figures = {"text": text_rate, "vector": vector_rate, "ratio": text_rate / vector_rate, "nginx": nginx_rate}
        return figures | {"embedding_us": embedding_us, "decision_us": decision_us, "of_roofline": text_rate / roofline}

    def measure_baseline(self):
        """Vectors against the release that --baseline-python runs, which has no blend and does not explore."""
        if self._baseline_python is None:
            return {}
        with self.run_node() as node, self.federation.run_node(python=self._baseline_python) as baseline_node:
            rate, baseline_rate = (
                self.load_node(server, self.vector_traffic)["decisions_per_second"] for server in (node, baseline_node)
            )
        return {"vector": rate, "baseline": baseline_rate, "ratio": rate / baseline_rate}

    def measure_latency(self):
        """Single queries alone and beside 10 batches of 512 per second. Texts also beside long prompts or feedback."""
        rng, embedder = np.random.default_rng(0), self.federation.embedder
        prompts = [f"{create_document(self.texts[1:200], 150_000, rng)}\n\n{text}" for text in self.texts[1:65]]
        cases = {
            "vector_batches": (self.vector_traffic, Traffic(self.traffic.embeddings, "raw", 512), 10),
            "text_batches": (self.traffic, TextTraffic(self.texts, embedder, 512), 10),
            "long_prompts": (self.traffic, TextTraffic(prompts, embedder), 50),
        }
        keywords, figures = {"rate": LATENCY_RATE, "burst_size": 1, "connection_count": 64}, {}
        with self.run_node() as node:
            figures |= select_latencies("text_in_bursts", self.load_node(node, **keywords | {"burst_size": 3}))
            for name, traffic in (("text", self.traffic), ("vector", self.vector_traffic)):
                figures |= select_latencies(name, self.load_node(node, traffic, **keywords))
            prompt_keywords = keywords | {"traffic": cases["long_prompts"][1], "rate": 50, "connection_count": 8}
            figures |= select_latencies("long_prompts_alone", self.load_node(node, **prompt_keywords))
            feedback = self.create_feedback(node, (self.seconds + WARM_UP_SECONDS) * LATENCY_RATE / 5)
            cases["feedback"] = self.traffic, feedback, LATENCY_RATE / 10
            for name, (traffic, side_traffic, rate) in cases.items():
                side_keywords = {"traffic": side_traffic, "rate": rate, "burst_size": 1, "connection_count": 8}
                singles, side = self.load_together(node, keywords | {"traffic": traffic}, side_keywords)
                figures |= select_latencies(f"beside_{name}", singles) | select_latencies(name, side)
        return figures

    def measure_feedback(self):
        """Durable feedback alone in a closed loop. Then texts, beside feedback at a tenth of their rate alone."""
        seconds = self.seconds + WARM_UP_SECONDS
        with self.run_node() as node:
            text_rate = self.load_node(node)["decisions_per_second"]
            tenth = self.create_feedback(node, seconds * text_rate / 5)
            side_keywords = {"traffic": tenth, "rate": text_rate / 10, "burst_size": 1, "connection_count": 256}
            texts, side = self.load_together(node, {}, side_keywords)
            alone = self.create_feedback(node, seconds * _MAX_FEEDBACK_RATE)
            peak = self.load_node(node, alone, connection_count=512, generator_cpus=get_spare_cpus()[:1])
            check_feedback_files(
                list_feedback_files(node.data_directory), alone.acknowledged_ids + tenth.acknowledged_ids
            )
        return {
            "peak": peak["decisions_per_second"],
            "text_share": texts["decisions_per_second"] / text_rate,
            "feedback_per_text": side["decisions_per_second"] / texts["decisions_per_second"],
            **select_latencies("feedback", side),
        }

    def measure_million(self):
        """The rate and the worker's memory for the first and last of a million rows, and a new worker's first row."""
        rates, sizes, row_count = [], [], 0
        with self.run_node() as node:
            children = psutil.Process(node.process.pid).children()
            (worker,) = (child for child in children if any(c.laddr.port == node.port for c in child.net_connections()))
            while row_count < 1_000_000:
                traffic = self.create_feedback(node, (self.seconds + WARM_UP_SECONDS) * _MAX_FEEDBACK_RATE)
                figures = self.load_node(node, traffic, connection_count=512, generator_cpus=get_spare_cpus()[:1])
                rates.append(figures["decisions_per_second"])
                sizes.append(worker.memory_info().rss / 2**20)
                row_count += len(traffic.acknowledged_ids)
            worker.kill()
            decision_id, start_time = node.client.route_text(self.texts[1]).decision_id, time.perf_counter()
            node.client.send_feedback(decision_id, 1, 0)
            restart_ms = 1000 * (time.perf_counter() - start_time)
        return {"first": rates[0], "last": rates[-1], "added_mib": sizes[-1] - sizes[0], "restart_ms": restart_ms}

    def measure_cold_start(self):
        """Seconds from the command to a decision on a text, with no data directory and no compiled kernels."""
        with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as cache_directory:
            environment, start_time = os.environ | {"NUMBA_CACHE_DIR": cache_directory}, time.perf_counter()
            with self.federation.run_node(environment=environment) as node:
                with fedrouter.RouterClient(node.url, TOKEN, timeout_seconds=120) as client:
                    decision = client.route_text(self.texts[1], self.traffic.cost_weights[1])
                seconds = time.perf_counter() - start_time
        assert self.traffic.is_right_reply(1, decision, self.federation.get_table_data)
        return {"seconds": seconds}


def main():
    parser = create_parser(TextSuite, __doc__)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--baseline-python", type=Path, help="the interpreter of another release's environment")
    arguments = parser.parse_args()
    with open_federation(arguments.texts) as federation:
        run_scenarios(TextSuite(federation, arguments), arguments)


if __name__ == "__main__":
    main()

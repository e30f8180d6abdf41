"""A small federation whose tables route every row after the first logs. It shares no code with the simulator."""

import numpy as np

from fedrouter import ModelSpec
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import create_rows, get_topic_centers

TOPIC_COUNT, DIMENSION, FIRM_COUNT = 9, 48, 12
MODELS = ("first", "second", "unused", "new")
OUTPUT_TOKENS = 500


class ClosedLoop:
    """Scores are binary. `quality` [topic, model] is the truth on an average query, and tests change it.

    "first" and "second" tie on average, and each wins half of every topic. The last topic has no traffic at first.
    """

    def __init__(self, half_price_firm_count=0, quality=None, has_output_tokens=False, **settings):
        self._half_price_firm_count, self.has_output_tokens = half_price_firm_count, has_output_tokens
        self.quality = np.tile([0.65, 0.65, 0.58, 0.0], (TOPIC_COUNT, 1)) if quality is None else quality
        self.cost_factors, self.topics = np.ones(len(MODELS)), list(range(TOPIC_COUNT - 1))
        self.pool = [ModelSpec(name, input_price=1.0, output_price=2.0) for name in MODELS[:3]]
        self.table, self.summaries, self._rng = None, [], np.random.default_rng(0)
        self._settings = ReleaseSettings(thread_count=1, **settings)
        self.ledgers = [Ledger() for _ in range(FIRM_COUNT)]
        self.logs = [self._grade_rows(firm, self._create_rows(2400)) for firm in range(FIRM_COUNT)]
        self._test_rows = self._create_rows(4000)
        self.publish_table()

    def run_rounds(self, round_count):
        for _ in range(round_count):
            self.route_period()
            self.publish_table()

    def route_period(self, row_count=600):
        for firm in range(len(self.logs)):
            rows = self._create_rows(row_count)
            decisions = self.table.route_batch(rows.embedding, explore=self._rng.random(row_count) < 0.04)
            rows = rows.replace_columns(model=decisions.models, table_version=self.table.version)
            self.logs[firm] += self._grade_rows(firm, rows)

    def publish_table(self, has_previous=True):
        options = {"models": self.pool, "table": self.table, "embedding_space": EmbeddingSpace(dimension=DIMENSION)}
        summaries = [
            summarize_with_ledger(self.ledgers[firm], log, firm_id=f"firm-{firm}", settings=self._settings, **options)
            for firm, log in enumerate(self.logs)
        ]
        previous, version = (self.table.data, self.table.version + 10) if self.table else (None, 10)
        result = build_table_data(summaries, self.pool, previous if has_previous else None, version=version)
        self.table, self.summaries = RoutingTable(result.data), summaries
        return result.flagged_firms

    def measure_share(self, model, topics=None):
        rows = self._create_rows(2000, topics)
        return self.table.route_batch(rows.embedding).models.count(model) / len(rows)

    def measure_regret(self):
        rows = self._test_rows
        quality, models = self._compute_quality(rows), self.table.route_batch(rows.embedding).models
        return (quality.max(axis=1) - quality[np.arange(len(rows)), list(map(MODELS.index, models))]).mean()

    def list_centroids(self, firm, model):
        """Return the centroids of the firm's last upload that have a sum of `model`."""
        entries = self.summaries[firm].list_entries()
        return self.summaries[firm].centroids[np.unique(entries["centroid"][entries["model"] == MODELS.index(model)])]

    def list_changes(self):
        return [(change.model, change.metric) for change in self.table.header.model_changes]

    def _create_rows(self, row_count, topics=None):
        """The queries of a topic vary most in their first coordinate, which decides between the two best models."""
        rows = create_rows(row_count, self._rng.integers(2**32), topics or self.topics, MODELS[:3], DIMENSION)
        rows.embedding[:, 0] = self._rng.normal(0, 0.16, row_count)
        return rows

    def _compute_quality(self, rows):
        centers = get_topic_centers(TOPIC_COUNT, DIMENSION)
        topics = (rows.embedding @ centers.T).argmax(axis=1)
        return np.clip(self.quality[topics] + np.outer(rows.embedding[:, 0], [0.5, -0.5, 0, 0]), 0, 1)

    def _grade_rows(self, firm, rows):
        models, rng = np.array(list(map(MODELS.index, rows.model))), self._rng
        quality = self._compute_quality(rows)[np.arange(len(rows)), models] + 0.02 * (firm % 5 - 2)
        tokens = np.ceil(rng.lognormal(6.4, 1, len(rows))).astype(int)
        output_tokens = OUTPUT_TOKENS * rng.exponential(size=len(rows))
        if self.has_output_tokens:
            rows = rows.replace_columns(output_tokens=(output_tokens := np.ceil(output_tokens).astype(int)))
        costs = (tokens + 2 * output_tokens) * self.cost_factors[models] / 1e6
        costs[(models == 0) & (firm < self._half_price_firm_count)] /= 2
        return rows.replace_columns(quality=1.0 * (rng.random(len(rows)) < quality), cost=costs, input_tokens=tokens)

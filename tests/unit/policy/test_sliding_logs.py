"""A log that drops its oldest rows still uploads those that it holds."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.simulation.world import create_world

SETTINGS = ReleaseSettings(row_identity="embedding")


@dataclass
class BatchLog:
    batches: list

    def read_batches(self, models, embedding_space):
        yield from self.batches

    def estimate_row_count(self):
        return sum(len(batch.cost) for batch in self.batches)


@pytest.mark.parametrize("family", ["default", "rare-topics"])
def test_upload_holds_most_rows_of_a_log_that_is_replaced_in_every_round(family):
    world, shares = create_world(family, seed=1, firm_count=4), []
    for index, firm in enumerate(world.firms):
        ledger, rng = Ledger(), np.random.default_rng(index)
        for stream in range(100, 103):
            queries = world.sample_queries(index, 3000, stream)
            log = BatchLog([world.evaluate_models(index, queries, rng.choice(firm.tried_models, 3000), stream)])
            summary = summarize_with_ledger(ledger, log, firm_id="firm", models=world.models, settings=SETTINGS)
        shares.append(summary.list_entries()["count"].sum() / 3000)
    assert 0.8 < np.mean(shares) <= 1


@pytest.mark.parametrize("statement", ["expired_round_count", "returned_rows"])
def test_rows_that_shared_a_sum_with_dropped_rows_are_uploaded_only_with_those(statement):
    """The log does not show whether the dropped rows may stay in uploads, so by default their sums leave."""
    world, ledger, batches = create_world("default", seed=1, firm_count=4), Ledger(), []
    for stream in range(100, 105):
        models = np.random.default_rng(stream).choice(world.firms[0].tried_models, 1000)
        batches.append(world.evaluate_models(0, world.sample_queries(0, 1000, stream), models, stream))

    def count_omitted_rows(batches, **settings):
        statistics, options = [], {"firm_id": "firm", "models": world.models, "settings": replace(SETTINGS, **settings)}
        summarize_with_ledger(ledger, BatchLog(batches), report_statistics=statistics.append, **options)
        return sum(statistics[0].withheld_evaluation_counts.values())

    settings = {"expired_round_count": 2} if statement == "expired_round_count" else {}
    counts = [count_omitted_rows(batches[start : start + 3], **settings) for start in range(3)]
    if settings:
        assert counts == [0, 0, 0]
    else:
        assert 0 < counts[-1] < 0.15 * 3000
        assert count_omitted_rows(batches) == 0

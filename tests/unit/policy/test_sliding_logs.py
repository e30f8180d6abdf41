"""A log that drops its oldest rows still uploads those that it holds."""

from dataclasses import dataclass

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.simulation.world import create_world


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
            summary = summarize_with_ledger(ledger, log, firm_id="firm", models=world.models)
        shares.append(summary.list_entries()["count"].sum() / 3000)
    assert 0.8 < np.mean(shares) <= 1

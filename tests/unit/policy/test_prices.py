"""The builder separates the cost of the prompt from the rest."""

import numpy as np
import pytest

from fedrouter import ModelSpec, RoutingTable
from fedrouter.client.log_source import UNKNOWN_TOKEN_COUNT
from fedrouter.formats.federation import PriceChange
from fedrouter.policy.derivation import derive_table_data
from tests.support.closed_loop import OUTPUT_TOKENS, ClosedLoop
from tests.support.samples import add_input_costs, change_table, create_table_data

MEAN_INPUT_TOKENS = np.exp(6.4 + 1 / 2)


@pytest.mark.parametrize(
    "change_rows",
    [
        pytest.param(lambda rows: rows.replace_columns(input_tokens=UNKNOWN_TOKEN_COUNT), id="no-token-counts"),
        pytest.param(lambda rows: rows.replace_columns(cost=0.3 * rows.cost), id="below-the-prompt-price"),
    ],
)
def test_cost_follows_the_length_although_most_firms_do_not_show_it(change_rows):
    class MixedLoop(ClosedLoop):
        def _grade_rows(self, firm, rows):
            rows = super()._grade_rows(firm, rows)
            return change_rows(rows) if firm < 7 else rows

    table = MixedLoop().table
    for input_tokens in (None, 10, 50_000):
        expected_cost = ((input_tokens or MEAN_INPUT_TOKENS) + 2 * OUTPUT_TOKENS) / 1e6
        costs = [estimate.cost for estimate in table.estimate_models(None, input_tokens).values()]
        assert costs == pytest.approx([expected_cost] * 3, rel=0.08)


_FEW_SOURCES_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fitted input price needs 5 sources")


@pytest.mark.parametrize(
    ("output_tokens", "firm_count", "token_firm_count"),
    [
        (0, 12, 12), (200, 12, 12), (2000, 12, 12), (0, 4, 4), (200, 4, 4), (0, 2, 2), (200, 2, 2),
        pytest.param(0, 12, 2, marks=_FEW_SOURCES_MARK),
    ],
)  # fmt: skip
def test_cost_follows_the_length_without_list_prices(output_tokens, firm_count, token_firm_count):
    class UnlistedLoop(ClosedLoop):
        def publish_table(self):
            self.pool, rng = [ModelSpec(model.name) for model in self.pool], np.random.default_rng(0)
            answers = [np.ceil(1 + output_tokens * rng.exponential(size=len(log))).astype(int) for log in self.logs]
            self.logs = [
                log.replace_columns(cost=(log.input_tokens + tokens) / 1e6, output_tokens=tokens)
                for log, tokens in zip(self.logs, answers, strict=True)
            ][:firm_count]
            self.logs[token_firm_count:] = [
                log.replace_columns(input_tokens=-1, output_tokens=-1) for log in self.logs[token_firm_count:]
            ]
            return super().publish_table()

    table = UnlistedLoop().table
    for input_tokens in (100, 50_000):
        costs = [estimate.cost for estimate in table.estimate_models(None, input_tokens).values()]
        assert costs == pytest.approx([(input_tokens + output_tokens) / 1e6] * 3, rel=0.3)


@pytest.mark.parametrize("format_version", [3, 4])
def test_prompt_of_a_formerly_free_model_is_priced_in_every_table_with_input_costs(format_version):
    source = change_table(add_input_costs(create_table_data()), format_version=format_version)
    changes = PriceChange(0, 1.0, 0.0, 4.0), PriceChange(1, 1.0, 3.0, 4.0)
    model = ModelSpec("a", input_price=3.0, output_price=4.0, price_changes=changes)
    table = RoutingTable(derive_table_data(source, [model, "b"], version=2, parent_digest=""))
    short_cost, long_cost = (table.estimate_models(None, length)["a"].cost for length in (1, 100_001))
    assert long_cost - short_cost == pytest.approx(0.3)

"""No combination of the token sums of several models isolates a prompt's length."""

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from tests.support.client_logs import create_rows, summarize_rows
from tests.support.leak_checker import find_isolated_queries

# At this price, a sum's input cost is its number of tokens, and each query has its own power of two.
POOL = [ModelSpec(name, input_price=1e6 * 2.0**-40) for name in ("small", "large")]
SMALL_ROWS = create_rows(50, topics=[0], models=["small"]).replace_columns(
    input_tokens=2 ** np.arange(50), cost=2.0 ** np.arange(-40, 10)
)
LARGE_ROWS = SMALL_ROWS.replace_columns(model="large", quality=create_rows(50, seed=1).quality)


def decode_token_sums(summary):
    """Return the queries of each transmitted token sum."""
    entries = summary.period_sums[~np.isnan(summary.period_sums["net_cost"])]
    token_sums = ((entries["cost"] - entries["net_cost"]) * 2.0**40).astype(np.int64).tolist()
    return [{(query,) for query in range(50) if token_sum >> query & 1} for token_sum in token_sums]


@pytest.mark.parametrize("unscored_query", [0, 17, 49])
@pytest.mark.parametrize("row_counts", [[50], [25, 35, 50]])
def test_unscored_answer_does_not_isolate_its_prompt(unscored_query, row_counts):
    ledger, sums = Ledger(), []
    for count in row_counts:
        rows = SMALL_ROWS[:count] + LARGE_ROWS[:count][np.arange(count) != unscored_query]
        sums += decode_token_sums(summarize_rows(rows, ledger, POOL))
    assert len(set().union(*sums)) == 50
    assert find_isolated_queries(sums, 5) is None


def test_models_with_the_same_cells_all_have_token_sums():
    assert list(map(len, decode_token_sums(summarize_rows(SMALL_ROWS + LARGE_ROWS, models=POOL)))) == [50, 50]


def test_raised_floor_also_covers_token_sums():
    rows, ledger = SMALL_ROWS + LARGE_ROWS[:45], Ledger()
    summarize_rows(rows, ledger, POOL)
    assert find_isolated_queries(decode_token_sums(summarize_rows(rows, ledger, POOL, min_cell_size=10)), 10) is None

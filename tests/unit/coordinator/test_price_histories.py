"""Late prices in seeded histories, from the firms' logs to the published table."""

from dataclasses import replace

import pytest

from tests.support.price_histories import PriceFederation, create_price_history


@pytest.mark.parametrize("seed", range(6))
def test_late_prices_give_the_true_costs_if_requests_keep_their_length(seed, tmp_path):
    history = create_price_history(seed)
    # With other lengths, or one changed list price and no token counts, a punctual entry is only approximate too.
    price_ratios = {name: (ratio, ratio) for name, (_, ratio) in history.price_ratios.items()}
    federation = PriceFederation(replace(history, length_ratios=(1, 1), price_ratios=price_ratios), tmp_path)
    assert list(federation.run_history().values()) == pytest.approx([1] * history.model_count, rel=0.05)


@pytest.mark.parametrize(
    ("has_token_counts", "token_counts", "ratios"), [(True, (4000, 300), (0.2, 1)), (False, (1500, 500), (1, 0.2))]
)
def test_late_change_of_one_list_price_applies_once(tmp_path, has_token_counts, token_counts, ratios):
    history = replace(
        create_price_history(0), price_ratios={"c": ratios}, new_row_share=1, token_counts=token_counts,
        length_ratios=(1, 1), has_list_prices=True, has_token_counts=has_token_counts, log_kind="latest", model_count=3,
    )  # fmt: skip
    assert PriceFederation(history, tmp_path).run_history()["c"] == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize("seed", range(6, 12))
def test_late_prices_give_the_true_costs_of_token_logs_whatever_the_lengths(seed, tmp_path):
    """Older rows have the older lengths, so the logs keep only the latest period."""
    history = replace(
        create_price_history(seed), has_list_prices=True, has_token_counts=True, has_output_tokens=True,
        length_ratios=(1.6, 0.7), log_kind="latest", has_absent_firms=False,
    )  # fmt: skip
    federation = PriceFederation(history, tmp_path)
    assert list(federation.run_history().values()) == pytest.approx([1] * history.model_count, rel=0.03)
    assert not federation.refused_models

"""Late prices in seeded histories, from the firms' logs to the published table."""

from dataclasses import replace

import pytest

from tests.support.price_histories import LIST_PRICES, PriceFederation, create_price_history


@pytest.mark.parametrize("seed", range(6))
def test_late_prices_give_an_upper_bound_and_then_the_true_costs(seed, tmp_path):
    history = create_price_history(seed)
    # With other lengths, or one changed list price and no token counts, a punctual entry is only approximate too.
    price_ratios = {name: (ratio, ratio) for name, (_, ratio) in history.price_ratios.items()}
    federation = PriceFederation(replace(history, length_ratios=(1, 1), price_ratios=price_ratios), tmp_path)
    bounds, ratios = federation.run_history(1)
    for name, bound in zip(LIST_PRICES, bounds, strict=False):
        factor = price_ratios[name][0] if name in federation.refused_models else 1
        assert 0.95 < bound < 1.05 * (max(factor, 1 / factor) if len(price_ratios) == history.model_count else 1)
    # A sequential table keeps a level that is within three standard errors of the round's.
    assert ratios == pytest.approx(1, rel=0.1 if history.log_kind == "sequential" else 0.05)


def test_round_after_a_late_price_has_the_true_cost_of_a_cumulative_log(tmp_path):
    assert PriceFederation(create_price_history(28), tmp_path).run_history(1)[1] == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize("seed", [6, 8, 14, 25, 319])
def test_late_prices_give_no_lower_costs_than_punctual_ones_whatever_the_lengths(seed, tmp_path):
    late, punctual = (
        PriceFederation(create_price_history(seed), tmp_path / str(is_punctual), is_punctual).run_history()
        for is_punctual in (False, True)
    )
    assert (late > 0.98 * punctual).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uploads do not state which rows paid the new price")
def test_late_prices_give_costs_within_10_percent_of_punctual_ones(tmp_path):
    """Two of four models halve their output price, and the lengths stay."""
    late, punctual = (
        PriceFederation(create_price_history(418), tmp_path / str(is_punctual), is_punctual).run_history()
        for is_punctual in (False, True)
    )
    assert (late / punctual.clip(1)).max() < 1.1


@pytest.mark.parametrize(
    ("has_token_counts", "token_counts", "ratios"), [(True, (4000, 300), (0.2, 1)), (False, (1500, 500), (1, 0.2))]
)
def test_late_change_of_one_list_price_is_bounded(tmp_path, has_token_counts, token_counts, ratios):
    history = replace(
        create_price_history(0), price_ratios={"c": ratios}, new_row_share=1, token_counts=token_counts,
        length_ratios=(1, 1), has_list_prices=True, has_token_counts=has_token_counts, log_kind="latest", model_count=3,
    )  # fmt: skip
    bound, ratio = PriceFederation(history, tmp_path).run_history(1)[:, 2]
    assert 0.95 < bound < 5.05 and ratio == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize("seed", range(6, 12))
def test_late_prices_give_the_true_costs_of_token_logs_whatever_the_lengths(seed, tmp_path):
    """Older rows have the older lengths, so the logs keep only the latest period."""
    history = replace(
        create_price_history(seed), has_list_prices=True, has_token_counts=True, has_output_tokens=True,
        length_ratios=(1.6, 0.7), log_kind="latest", has_absent_firms=False,
    )  # fmt: skip
    federation = PriceFederation(history, tmp_path)
    assert federation.run_history() == pytest.approx(1, rel=0.03)
    assert not federation.refused_models

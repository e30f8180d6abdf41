"""Backdated prices of all models, when rotated logs hold no earlier period from which to detect the change."""

import pytest

from fedrouter.formats import admin_messages as api
from tests.unit.coordinator.test_published_costs import (
    HOUR_MS,
    add_firm_and_prices,  # noqa: F401
    check_cost_bound,
    confirm_late_price,
    create_cost_change,
    publish_costs,
)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize("detected_names", ["abc", ""], ids=["detected", "undetected"])
def test_backdated_prices_of_all_models_are_bounded(driver, detected_names):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    changes = tuple(create_cost_change(name, 1) for name in detected_names)
    publish_costs(driver, 0.02, costs=[0.01, 0.005, 0.005], model_changes=changes)
    for name in "abc":
        confirm_late_price(driver, api.NewPrice(name, 2, since_ms))
    check_cost_bound(driver, 0.02, 2)

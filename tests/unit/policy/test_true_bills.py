"""With enough rows, each firm's expected cost of each model is within 15% of its true bill."""

import pytest

from tests.support.billed_federation import BilledFederation

TOLERANCE = 0.15


@pytest.mark.parametrize("price_factor", [3, 0.3])
@pytest.mark.parametrize("price_history", ["on time", "early", "backdated", "wrong", "never", "before registration"])
def test_tried_models_cost_their_bills_under_every_price_history(price_history, price_factor):
    federation = BilledFederation(101, price_history=price_history, price_factor=price_factor).run_rounds()
    for index, firm in enumerate(federation.firms):
        assert federation.measure_ratios(index)[list(firm.models)] == pytest.approx(1, abs=TOLERANCE), firm

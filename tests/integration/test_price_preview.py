"""A change of the pool shows its effect first, and a mistyped price reaches no node."""

import json

import pytest

from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import builds
from fedrouter.formats.federation import ModelSpec, PriceChange, get_time_ms
from fedrouter.policy.price_checks import list_price_warnings
from tests.support.cluster import run_command
from tests.support.coordinator import StoreDriver, find_free_port, run_coordinator
from tests.support.samples import change_table, create_table_data

POOL = ModelSpec("small", None, (), 0.15, 0.6), ModelSpec("large", None, (), 2.5, 10), ModelSpec("unpriced")


@pytest.mark.parametrize(
    ("name", "prices", "expected_fields"),
    [
        ("large", (0.5, 2), []),
        ("large", (10, 40), []),
        ("large", (0.25, 10), ["input_price"]),
        ("large", (2.5, 1000), ["output_price"]),
        ("large", (0, 0), ["input_price", "output_price"]),
        ("large", (10, 2.5), ["input_price"]),
        ("large", (2.5, 10, 25), ["cached_input_price"]),
        ("new", (0.02, 0.08), []),
        ("new", (75, 150), []),
        ("new", (0, 0), []),
        ("new", (0.0025, 0.01), ["input_price", "output_price"]),
        ("unpriced", (2500, 10_000), ["input_price", "output_price"]),
    ],
)
def test_only_an_implausible_list_price_gets_a_warning(name, prices, expected_fields):
    warnings = list_price_warnings(POOL, ModelSpec(name, None, (), *prices))
    assert [warning.partition("=")[0] for warning in warnings] == expected_fields


@pytest.mark.parametrize("name", ["large", "unpriced"])
@pytest.mark.parametrize(("factor", "is_plausible"), [(0.2, True), (5, True), (0.1, False), (10, False)])
def test_factor_has_the_same_limits(name, factor, is_plausible):
    old = next(model for model in POOL if model.name == name)
    model = ModelSpec(name, None, (PriceChange(1, factor),), old.input_price, old.output_price)
    assert bool(list(list_price_warnings(POOL, model))) != is_plausible


def test_mistyped_price_shows_its_effect_and_needs_confirmation(tmp_path, monkeypatch):
    """Model `c` is slightly better than `a`, and ten times as expensive."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    initialize_coordinator(
        directory := tmp_path / "coordinator", ["a", "b", "c"], [f"http://127.0.0.1:{find_free_port()}"]
    )
    driver = StoreDriver(directory, get_time_ms())
    driver.add_firms(x=100)
    zeros = dict.fromkeys(["quality_slopes", "cost_slopes", "quality_margins"], 0)
    data = change_table(create_table_data(), costs=[0.01, 0.05, 0.1], quality_scores=[1, 0, 1.1], **zeros)
    version = driver.run(builds.publish_round, driver.seal_full_round(), data, {}).version
    driver.store.close()
    with run_coordinator(directory) as coordinator:

        def run_admin(command, expected_status=0):
            arguments = "--credentials", coordinator.credentials_path, *command.split(), "--json"
            result = run_command("admin", *arguments, expected_status=expected_status)
            return json.loads(result.stdout or result.stderr)

        history = coordinator.admin.list_history()
        effect = run_admin("model set-price c --factor 0.01 --dry-run")["effect"]
        names = "changed_traffic_share", "spend_change", "spend_change_at_old_prices", "spend_change_without_rerouting"
        assert [effect[name] for name in names] == pytest.approx([1, -0.9, 9, 0], abs=1e-5)
        error = run_admin("model set-price c --factor 0.01", 1)["error"]
        assert error["code"] == "implausible_price"
        assert all(text in error["message"] for text in ("0.01 times", "100% of the traffic", "-90%", "+900%"))
        assert run_admin("model retire a --dry-run")["effect"]["spend_change"] == pytest.approx(4)
        assert run_admin("model add d --dry-run")["effect"]["added_models"] == ["d"]
        assert (coordinator.admin.list_history(), coordinator.admin.list_tables()[0].version) == (history, version)

        assert run_admin("model set-price c --factor 0.01 --confirm")["effect"] == effect
        difference = run_admin("table diff")
        assert difference.pop("new_version") > version and difference == effect
        assert run_admin("model set-price c --factor 0.02")["warnings"] == []

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fedrouter import RoutingTable
from fedrouter.errors import InvalidTableError, SignatureError
from fedrouter.formats.migrations.table_views import convert_to_version_2
from fedrouter.formats.proofs import TableOrigin
from fedrouter.formats.signatures import derive_public_key, generate_private_key
from fedrouter.formats.table import ARRAY_SPECS, TableData, decode_table
from fedrouter.policy.table.routing_table import load_table
from tests.support.samples import add_input_costs, change_table, create_table_data

FIXTURE_PATH = Path(__file__).parents[2] / "fixtures" / "table-v1.table"


@pytest.mark.parametrize("curvature_count", [0, 3])
def test_signed_table_round_trips_and_detects_a_changed_byte(curvature_count):
    private_key = generate_private_key()
    public_key = derive_public_key(private_key)
    content = create_table_data(version=5, curvature_count=curvature_count).to_bytes(private_key)
    assert content[8] == 6
    data, proof = decode_table(content, public_key)
    assert (proof.version, data.to_bytes(private_key)) == (5, content)
    with pytest.raises(SignatureError):
        decode_table(content.replace(b'"version":5', b'"version":6'), public_key)


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("quality_scores", np.nan, "NaN"),
        ("quality_slopes", 3e38, "magnitude"),
        ("costs", -1, "negative"),
        ("slope_groups", 2, "outside 0 to 1"),
    ],
)
def test_invalid_array_is_refused(name, value, message):
    data = create_table_data()
    with pytest.raises(InvalidTableError, match=f"{name}.*{message}"):
        TableData(data.header, replace(data.arrays, **{name: np.full_like(getattr(data.arrays, name), value)}))


def test_too_many_curvatures_are_refused():
    with pytest.raises(InvalidTableError, match="curvature_count=5"):
        create_table_data(curvature_count=5)


@pytest.mark.parametrize("name", ["v1", "v2", "v3", "v3-rotated-key", "v4", "v5"])
def test_earlier_table_keeps_its_bytes_and_its_content_in_the_current_container(name):
    path = FIXTURE_PATH.with_name(f"table-{name}.table")
    table = load_table(path)
    assert table.to_bytes() == path.read_bytes()
    converted = decode_table(table.data.to_bytes())[0]
    assert converted.header == table.header and converted.header.format_version < 6
    np.testing.assert_equal(converted.arrays.get_mapping(), table.data.arrays.get_mapping())


def test_version_1_fixture_gives_the_recorded_decision_bit_for_bit():
    decision = load_table(FIXTURE_PATH).route([1, -2, 3, 4, 0, 1, -1, 2])
    assert (decision.model, decision.region, decision.is_unfamiliar) == ("b", 0, False)
    assert (decision.expected_quality, decision.expected_cost) == (0.6102579236030579, 0.015480130910873413)


def test_version_2_fixture_gives_the_recorded_decision_bit_for_bit():
    table = load_table(FIXTURE_PATH.with_name("table-v2.table"))
    decision = table.route([1, -2, 3, 4, 0, 1, -1, 2])
    assert table.data.arrays.quality_curvatures.shape == (2, 2, 3)
    assert (decision.model, decision.region, decision.is_unfamiliar) == ("b", 0, False)
    assert (decision.expected_quality, decision.expected_cost) == (0.7275335192680359, 0.037658680230379105)


def test_version_3_fixture_gives_the_recorded_decisions_bit_for_bit():
    table, query = load_table(FIXTURE_PATH.with_name("table-v3.table")), [1, -2, 3, 4, 0, 1, -1, 2]
    later_names = "prior_", "cached_shares", "has_token_costs", "task_", "atom_", "slope_dampings"
    names = [name for name, spec in ARRAY_SPECS.items() if spec.is_optional and not name.startswith(later_names)]
    assert all(getattr(table.data.arrays, name).any() for name in names)
    decision = table.route(query, input_tokens=30_000)
    assert (decision.model, decision.expected_quality, decision.expected_cost) == (
        "b",
        0.8675853610038757,
        0.05509099364280701,
    )
    # Release 0.2.1 made this decision from the same file.
    decision = RoutingTable(convert_to_version_2(table.data)).route(query)
    assert (decision.model, decision.expected_quality, decision.expected_cost) == (
        "b",
        0.8675853610038757,
        0.012752644717693329,
    )


def test_version_6_fixture_gives_the_recorded_decision_bit_for_bit():
    table = load_table(FIXTURE_PATH.with_name("table-v6.table"))
    assert table.header.origin == TableOrigin(3, 4, 6, 7) and table.data.arrays.prior_scores.any()
    decision = table.route([1, -2, 3, 4, 0, 1, -1, 2], cost_weight=10, input_tokens=3000)
    assert (decision.model, decision.region, decision.is_unfamiliar) == ("a", 0, False)
    assert (decision.expected_quality, decision.expected_cost) == (0.7304388284683228, 0.010764428414404392)


def test_signature_covers_the_origin():
    private_key, origin = generate_private_key(), TableOrigin(3, 4, 5, 7)
    content = change_table(add_input_costs(create_table_data()), origin=origin).to_bytes(private_key)
    assert decode_table(content, derive_public_key(private_key))[0].header.origin == origin
    with pytest.raises(SignatureError):
        decode_table(content.replace(b'"built_version":5', b'"built_version":6'), derive_public_key(private_key))


@pytest.mark.parametrize(
    ("old_name", "name"), [("region_ages", "region_agez"), ("input_token_costs", "input_token_costz")]
)
def test_table_with_a_missing_or_unknown_array_is_refused(old_name, name):
    content = add_input_costs(create_table_data()).to_bytes()
    with pytest.raises(InvalidTableError, match=name):
        decode_table(content.replace(old_name.encode(), name.encode()))


@pytest.mark.parametrize(("name", "expected_models"), [("table-v3.table", ["b", "a", "c"]), ("table-v4.table", ["b"])])
def test_only_version_4_applies_min_quality_to_the_estimate_less_its_error(name, expected_models):
    """Models `a` and `c` have an expected quality of 0.56 and a standard deviation of over 0.08."""
    table = load_table(FIXTURE_PATH.with_name(name))
    decision = table.route([1, -2, 3, 4, 0, 1, -1, 2], min_quality=0.5)
    assert [decision.model, *decision.fallback_models] == expected_models


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("table-v4.table", [0.39705654978752136, 0.8296878337860107, 0.38806214928627014]),
        ("table-v5.table", [0.3655282258987427, 0.767413854598999, 0.3611094653606415]),
    ],
)
def test_fixture_gives_the_recorded_cautious_qualities_bit_for_bit(name, expected):
    estimates = load_table(FIXTURE_PATH.with_name(name)).estimate_models([1, -2, 3, 4, 0, 1, -1, 2])
    assert [estimate.cautious_quality for estimate in estimates.values()] == expected

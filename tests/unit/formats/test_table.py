from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fedrouter.errors import InvalidTableError, SignatureError
from fedrouter.formats.signatures import SIGNATURE_SIZE, derive_public_key, generate_private_key
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.table.routing_table import load_table
from tests.support.samples import create_table_data

FIXTURE_PATH = Path(__file__).parents[2] / "fixtures" / "table-v1.table"


@pytest.mark.parametrize(("curvature_count", "format_version"), [(0, 1), (3, 2)])
def test_signed_table_round_trips_and_detects_a_changed_byte(curvature_count, format_version):
    private_key = generate_private_key()
    public_key = derive_public_key(private_key)
    content = create_table_data(version=5, curvature_count=curvature_count).to_bytes(private_key)
    assert content[8] == format_version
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


def test_version_1_fixture_encodes_to_the_same_bytes():
    content = FIXTURE_PATH.read_bytes()
    assert decode_table(content)[0].to_bytes()[:-SIGNATURE_SIZE] == content[:-SIGNATURE_SIZE]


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

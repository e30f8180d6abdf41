from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fedrouter.errors import EmbeddingSpaceError, InvalidInputError
from fedrouter.formats.signatures import compute_digest
from fedrouter.policy.table.blend import Blend, BlendHeader, apply_blend, load_blend
from fedrouter.policy.table.reference import compute_estimates, quantize_embeddings
from fedrouter.router.migration.blend_rules import apply_released_rules
from tests.support.samples import create_table_data

FIXTURE_PATH = Path(__file__).parents[2] / "fixtures/blend-v1.blend"
TABLE = create_table_data(models=("a", "b", "c", "untried"), dimension=16)


def sample_blend(offsets, cost_factor=1.0, row_count=30_000):
    """Draw binary scores whose log-odds differ from the table's by `offsets`."""
    rng = np.random.default_rng(0)
    queries, models = quantize_embeddings(rng.normal(size=(row_count, 16))), rng.integers(0, 3, row_count, np.uint8)
    estimates, cells = compute_estimates(TABLE, queries), (np.arange(row_count), models)
    odds = estimates.quality[cells] / (1 - estimates.quality[cells]) * np.exp(offsets)[models]
    quality = (rng.random(row_count) < odds / (1 + odds)).astype(np.float32)
    header = BlendHeader(("a", "b", "c"), TABLE.header.embedding_space)
    return Blend(header, queries, models, quality, estimates.cost[cells] * np.float32(cost_factor))


def test_current_rules_recover_preferences_and_cost_level():
    arrays = apply_blend(TABLE, sample_blend([0.6, -0.6, 0], cost_factor=2)).arrays
    shifts = (arrays.quality_scores - TABLE.arrays.quality_scores).mean(axis=0)
    np.testing.assert_allclose(shifts, [0.6, -0.6, 0, 0], atol=0.06)
    np.testing.assert_allclose(arrays.costs[:, :3], 2 * TABLE.arrays.costs[:, :3], rtol=1e-3)
    np.testing.assert_allclose(arrays.costs[:, 3], 2 * TABLE.arrays.costs[:, 3], rtol=0.01)  # The untried model.


def test_preferences_and_cost_level_are_recovered():
    blend = sample_blend([0.6, -0.6, 0], cost_factor=2)
    blended = apply_released_rules(TABLE, blend)
    shifts = (blended.arrays.quality_scores - TABLE.arrays.quality_scores).mean(axis=0)
    np.testing.assert_allclose(shifts, [0.6, -0.6, 0, 0], atol=0.06)
    np.testing.assert_allclose(blended.arrays.costs, 2 * TABLE.arrays.costs, rtol=1e-3)
    added_margins = (blended.arrays.quality_margins - TABLE.arrays.quality_margins).mean(axis=0)
    np.testing.assert_allclose(added_margins, [0, 0, 0, 0.049], atol=0.005)  # 0.1 * sqrt((0.36 + 0.36 + 0) / 3)
    assert (blended.header.version, blended.header.blend_digest) == (TABLE.header.version, blend.digest)


@pytest.mark.parametrize("apply_rules", [apply_released_rules, apply_blend])
def test_lenient_grader_does_not_favor_the_tried_models(apply_rules):
    blended = apply_rules(TABLE, sample_blend([0.8, 0.8, 0.8]))
    np.testing.assert_allclose(blended.arrays.quality_scores, TABLE.arrays.quality_scores, atol=0.05)


@pytest.mark.parametrize("apply_rules", [apply_released_rules, apply_blend])
def test_blend_applies_to_a_later_table_with_other_regions_and_models(apply_rules):
    blend = sample_blend([1, -1, 0], row_count=3000)
    later = create_table_data(version=2, models=("new", "b", "a"), region_count=9, dimension=16, seed=5)
    shifts = (apply_rules(later, blend).arrays.quality_scores - later.arrays.quality_scores).mean(axis=0)
    assert shifts[1] < shifts[0] == 0 < shifts[2]
    unrelated = create_table_data(models=("x", "y"), dimension=16)
    np.testing.assert_array_equal(apply_rules(unrelated, blend).arrays.costs, unrelated.arrays.costs)
    with pytest.raises(EmbeddingSpaceError):
        apply_blend(create_table_data(dimension=32), blend)


def test_format_version_1_gives_the_recorded_table():
    """Audit replay depends on these exact bits, on every CPU and in every later release."""
    blend = load_blend(FIXTURE_PATH)
    assert blend.digest == compute_digest(FIXTURE_PATH.read_bytes())
    arrays = apply_released_rules(TABLE, blend).arrays
    assert compute_digest(arrays.quality_scores.tobytes() + arrays.costs.tobytes())[:16] == "f3c6d9c5bfad65d8"


def test_damaged_blend_is_refused(tmp_path):
    (tmp_path / "cut.blend").write_bytes(FIXTURE_PATH.read_bytes()[:-9])
    with pytest.raises(InvalidInputError, match="truncated"):
        load_blend(tmp_path / "cut.blend")
    blend = load_blend(FIXTURE_PATH)
    with pytest.raises(InvalidInputError, match="out of range"):
        replace(blend, model_indices=blend.model_indices + 3)

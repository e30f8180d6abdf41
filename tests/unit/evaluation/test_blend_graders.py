"""A firm's scores are believed, except placeholders. The client refuses those that seem inverted on three models."""

import numpy as np
import pandas as pd
import pytest
from numpy.testing import assert_allclose
from scipy.special import logit

from fedrouter import RoutingTable, create_blend
from fedrouter.client.logs import open_log
from fedrouter.errors import InvalidInputError
from fedrouter.policy.table.blend import Blend, apply_blend
from fedrouter.policy.table.reference import compute_estimates
from tests.support.samples import change_table, create_table_data

KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="faulty scores pass for a preference")
LOG_REFUSAL = "estimates; if the grader of the rows without a table_version .* reverse score_range; if the scores are"
QUALITY = np.array([0.55, 0.65, 0.74, 0.83])
TABLE = change_table(
    create_table_data(models=tuple("abcd"), dimension=16),
    quality_scores=logit(QUALITY) + np.random.default_rng(0).normal(0, 0.05, (33, 4)),
    quality_slopes=0,
    quality_deviations=0,
    firm_covariance=0.02**2 * np.eye(4),
)


def create_rows(row_count, seed=0, is_binary=False):
    rng = np.random.default_rng(seed)
    embeddings, models = rng.normal(size=(row_count, 16)).astype(np.float32), np.arange(row_count) % 4
    means = compute_estimates(TABLE, embeddings).quality[np.arange(row_count), models]
    quality = 1.0 * (rng.random(row_count) < means) if is_binary else rng.normal(means, 0.1).clip(0, 1)
    columns = {"embedding": list(embeddings), "model": np.take(list("abcd"), models), "quality": quality}
    return pd.DataFrame(columns | {"cost": 0.001})


@pytest.fixture
def blend_rows(tmp_path):
    def blend_rows(*parts):
        pd.concat(parts).to_parquet(tmp_path / "log.parquet", index=False)
        blend = create_blend(tmp_path / "log.parquet", RoutingTable(TABLE))
        return Blend.from_bytes(blend.to_bytes())

    return blend_rows


def compute_shifts(blend):
    return (apply_blend(TABLE, blend).arrays.quality_scores - TABLE.arrays.quality_scores).mean(axis=0)


@pytest.mark.parametrize("seed", range(3))
def test_small_inverted_log_is_refused_and_once_declared_causes_no_preference(blend_rows, tmp_path, seed):
    with pytest.raises(InvalidInputError, match=LOG_REFUSAL):
        blend_rows(create_rows(1000, seed, is_binary=True).eval("quality = 1 - quality"))
    (tmp_path / "log.toml").write_text("score_range = [1, 0]")
    blend = create_blend(open_log(tmp_path / "log.parquet", tmp_path / "log.toml"), RoutingTable(TABLE))
    assert_allclose(compute_shifts(blend), 0, atol=0.05)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("grade_count", [20, 100, 1000])
def test_only_routed_model_whose_grades_mirror_the_table_is_avoided(blend_rows, seed, grade_count):
    feedback = create_rows(4 * grade_count, seed + 1).query("model == 'd'").eval("quality = 1 - quality")
    blend = blend_rows(create_rows(2000, seed).query("model != 'd'"), feedback.assign(table_version=7))
    assert np.argmax(logit(QUALITY) + compute_shifts(blend)) == 2


@pytest.mark.parametrize("placeholder", [0.0, 0.9, 1.0])
@pytest.mark.parametrize("grade_count", [1, 400])
def test_placeholder_log_beside_real_feedback_causes_no_preference(blend_rows, caplog, placeholder, grade_count):
    feedback = create_rows(grade_count, seed=1).assign(table_version=7)
    blend = blend_rows(create_rows(4000).assign(quality=placeholder), feedback)
    assert_allclose(compute_shifts(blend), 0, atol=0.05)
    assert "row_count=4000 rows for placeholders" in caplog.text


@pytest.mark.parametrize("placeholder", [0.0, 0.9, 1.0])
def test_placeholder_beside_real_grades_causes_no_preference(blend_rows, placeholder):
    grades = create_rows(1, seed=1)
    assert_allclose(compute_shifts(blend_rows(create_rows(4000).assign(quality=placeholder), grades)), 0, atol=0.05)


@pytest.mark.parametrize("expression", ["0.9", "1.0"])
def test_faulty_feedback_beside_a_real_log_causes_no_preference(blend_rows, expression):
    feedback = create_rows(4000, seed=1).assign(table_version=7).eval(f"quality = {expression}")
    blend = blend_rows(create_rows(2000), feedback)
    assert_allclose(compute_shifts(blend), 0, atol=0.05)


def test_inverted_feedback_beside_a_real_log_is_refused(blend_rows):
    with pytest.raises(InvalidInputError, match="rows with a table_version") as error:
        blend_rows(create_rows(2000), create_rows(4000, seed=1).assign(table_version=7).eval("quality = 1 - quality"))
    assert "reverse score_range" not in str(error.value)


def test_inverted_log_beside_real_feedback_is_refused(blend_rows):
    log, feedback = create_rows(4000).eval("quality = 1 - quality"), create_rows(400, seed=1).assign(table_version=7)
    with pytest.raises(InvalidInputError, match=LOG_REFUSAL):
        blend_rows(log, feedback)


def test_little_feedback_of_the_same_inverted_grader_is_refused_with_the_log(blend_rows):
    log, feedback = create_rows(1000, is_binary=True), create_rows(200, seed=1).query("model == 'd'")
    with pytest.raises(InvalidInputError, match=r"rows without a table_version .* rows with a table_version"):
        blend_rows(*(rows.eval("quality = 1 - quality") for rows in (log, feedback.assign(table_version=7))))


@pytest.mark.parametrize("is_configured", [True, False])
def test_trusted_scores_that_seem_inverted_are_followed_with_a_warning(tmp_path, caplog, is_configured):
    create_rows(4000).eval("quality = 1 - quality").to_parquet(tmp_path / "log.parquet")
    (tmp_path / "log.toml").write_text(f"trusts_scores = {str(is_configured).lower()}")
    source = open_log(tmp_path / "log.parquet", tmp_path / "log.toml")
    blend = create_blend(source, RoutingTable(TABLE), trusts_scores=not is_configured)
    assert (np.diff(logit(QUALITY) + compute_shifts(blend)) < 0).all()
    assert "row_count=4000 rows without a table_version" in caplog.text


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("other_row_count", [12, 120, 1200])
def test_two_routed_models_that_fail_beside_explored_ones_are_not_refused(blend_rows, seed, other_row_count):
    rows = create_rows(4000, seed, is_binary=True).query(f"model >= 'c' or index < {other_row_count}")
    rows["quality"] = rows.quality.where(rows.model < "c", 1 - rows.quality)
    blend = blend_rows(create_rows(2000, seed + 9).query("model < 'c'"), rows.assign(table_version=7))
    assert np.argmax(logit(QUALITY) + compute_shifts(blend)) == 1


@pytest.mark.parametrize("failing_models", [["d"], ["c", "d"]])
def test_best_models_that_fail_for_the_firm_are_no_inversion(blend_rows, failing_models):
    rows = create_rows(4000).assign(table_version=7)
    rows["quality"] = rows.quality.where(~rows.model.isin(failing_models), 1 - rows.quality)
    assert np.argmax(logit(QUALITY) + compute_shifts(blend_rows(rows))) == 3 - len(failing_models)


def test_two_routed_models_that_always_get_the_lowest_grade_are_avoided(blend_rows):
    feedback = create_rows(4000, seed=1).query("model >= 'c'").assign(quality=0.2, table_version=7)
    blend = blend_rows(create_rows(4000).query("model < 'c'"), feedback)
    assert np.argmax(logit(QUALITY) + compute_shifts(blend)) == 1


def test_firm_with_the_opposite_order_of_models_is_followed(blend_rows):
    quality = np.random.default_rng(1).random(4000) < np.tile(QUALITY[::-1], 1000)
    blend = blend_rows(create_rows(4000).assign(quality=1.0 * quality))
    assert (np.diff(logit(QUALITY) + compute_shifts(blend)) < 0).all()


def test_failing_model_with_few_rows_is_noticed_among_perfect_scores(blend_rows):
    rows = create_rows(4000).query("model != 'd' or index < 120")
    shifts = compute_shifts(blend_rows(rows.assign(quality=1.0 * (rows.model != "d"))))
    assert shifts[3] < shifts[:3].min() - 2


@KNOWN_ISSUE
def test_placeholder_of_1_among_many_grades_causes_no_preference(blend_rows):
    placeholders = create_rows(4000).query("model < 'c'").assign(quality=1.0)
    assert_allclose(compute_shifts(blend_rows(placeholders, create_rows(1000, seed=1, is_binary=True))), 0, atol=0.05)


def test_only_routed_model_that_always_scores_0_is_avoided(blend_rows):
    log = create_rows(4000, is_binary=True).query("model != 'd'")
    feedback = create_rows(4000, seed=1).query("model == 'd' or index == 2").assign(quality=0.0, table_version=7)
    assert np.argmax(logit(QUALITY) + compute_shifts(blend_rows(log, feedback))) == 2


def test_usual_grade_of_a_five_point_scale_is_no_placeholder(blend_rows):
    rows = create_rows(8000).query("model >= 'c'")
    scores = np.random.default_rng(1).normal(np.where(rows.model == "c", 0.72, 0.81), 0.05)
    shifts = compute_shifts(blend_rows(rows.assign(quality=np.round(4 * scores) / 4)))
    assert shifts[3] - shifts[2] < 0.1


def test_top_grades_that_contradict_the_order_of_the_table_are_followed(blend_rows):
    rows = create_rows(8000).query("model in ['a', 'd']")
    scores = np.random.default_rng(1).normal(np.where(rows.model == "a", 0.98, 0.93), 0.05).clip(0, 1)
    shifts = compute_shifts(blend_rows(rows.assign(quality=np.round(4 * scores) / 4)))
    assert shifts[0] - shifts[3] > 0.3


def test_perfect_first_log_that_the_feedback_confirms_is_kept(blend_rows):
    feedback = create_rows(200, seed=1, is_binary=True).assign(table_version=7)
    feedback["quality"] = feedback.quality.where(feedback.model == "d", 1.0)
    shifts = compute_shifts(blend_rows(create_rows(1200).query("model < 'c'").assign(quality=1.0), feedback))
    assert shifts[:2].min() > 0.4


def test_routed_model_that_fails_most_where_the_table_expects_most_is_no_inversion(blend_rows):
    feedback = create_rows(12000, seed=1).query("model == 'd' or index < 200").assign(table_version=7)
    expected = compute_estimates(TABLE, np.stack(feedback.embedding)).quality[:, 3]
    feedback["quality"] = feedback.quality.where(feedback.model != "d", np.where(expected > QUALITY[3], 0.2, 0.4))
    # Enough rows agree with the table that the blend as a whole does not seem inverted.
    log = create_rows(12000).query("model != 'd'")
    log["quality"] = np.clip(0.65 + 10 * (compute_estimates(TABLE, np.stack(log.embedding)).quality[:, 1] - 0.65), 0, 1)
    blend = blend_rows(log, feedback)
    assert compute_shifts(blend)[3] < compute_shifts(blend)[:3].min() - 1


def test_perfect_first_log_is_kept_while_only_other_models_get_feedback(blend_rows):
    feedback = create_rows(800, seed=1, is_binary=True).query("model == 'd'").assign(table_version=7)
    shifts = compute_shifts(blend_rows(create_rows(1200).query("model < 'c'").assign(quality=1.0), feedback))
    assert shifts[:2].min() > 0.4


@pytest.mark.parametrize(("dtype", "placeholder"), [("f8", 1.0), ("f4", 0.9), ("f8", -1.0)])
def test_declared_placeholder_among_many_grades_causes_no_preference(tmp_path, dtype, placeholder):
    grades = create_rows(1000, seed=1).query("quality < 1")
    rows = pd.concat([create_rows(4000).query("model < 'c'").assign(quality=placeholder), grades])
    rows.astype({"quality": dtype}).to_parquet(tmp_path / "log.parquet", index=False)
    (tmp_path / "log.toml").write_text(f"placeholder_scores = [{placeholder}]")
    blend = create_blend(open_log(tmp_path / "log.parquet", tmp_path / "log.toml"), RoutingTable(TABLE))
    assert len(blend.quality) == len(grades)
    assert_allclose(compute_shifts(blend), 0, atol=0.05)


def test_grader_at_its_ceiling_keeps_the_order_of_the_models(blend_rows):
    rows = create_rows(8000)
    shifts = compute_shifts(blend_rows(rows.assign(quality=(rows.quality + 0.4).clip(0, 1))))
    assert (np.diff(logit(QUALITY) + shifts) > 0).all()

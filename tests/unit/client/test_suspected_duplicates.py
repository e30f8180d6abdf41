"""Without `row_identity`, a released row that comes back with an unrelated embedding is not released again.

A history that needs `summarize_new_rows` resembles one with copies, and loses no row once the firm has answered.
"""

from contextlib import suppress
from dataclasses import replace

import numpy as np
import pytest

from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import ModelSpec, PriceChange
from tests.support.client_logs import create_rows, find_withheld_queries, summarize_new_rows, summarize_rows
from tests.unit.client.test_space_change import NEW_ROWS, OLD_ROWS, convert_rows


def round_values(rows):
    """Return `rows` with binary scores and one cost, so that no row's values are unique."""
    return rows.replace_columns(quality=np.rint(rows.quality), cost=0.01)


@pytest.mark.parametrize(
    ("convert", "row_count"),
    [
        (lambda rows: rows.replace_columns(query_id=""), 1),
        (lambda rows: round_values(rows).replace_columns(query_id=""), 200),
        (lambda rows: round_values(rows).replace_columns(query_id="", timestamp=np.arange(len(rows))), 1),
        (round_values, 1),
    ],
    ids=["values", "order", "timestamp", "query_id"],
)
@pytest.mark.parametrize("is_dated", [False, True])
def test_rows_that_were_absent_at_a_change_of_the_embedder_stay_withheld(convert, row_count, is_dated):
    summarize_rows(convert(OLD_ROWS), ledger := Ledger())
    convert_rows(convert(NEW_ROWS)[:-row_count], ledger)
    later_rows = create_rows(300, seed=2, dimension=32).replace_columns(timestamp=2**42 if is_dated else -1)
    summarize_rows(convert(NEW_ROWS) + later_rows, ledger)
    if not is_dated:
        # The new rows have a hold of their own, so the firm can release them without the copies.
        assert find_withheld_queries(ledger)[600:].all()
        (hold,) = (hold for hold in ledger.header.holds if hold.cause == "departed_rows")
        resolve_hold(ledger, hold.hold_id, "new")
        summarize_rows(convert(NEW_ROWS) + later_rows, ledger)
    assert find_withheld_queries(ledger)[600:].tolist() == [1] * row_count + [0] * 300


def test_other_text_for_all_rows_of_a_cell_but_one_does_not_isolate_it():
    rows = create_rows(26, topics=[0], models=["small"]).replace_columns(query_id="")
    other_rows = create_rows(100, seed=1, topics=[1], models=["large"])
    summarize_rows(other_rows + rows, ledger := Ledger())
    relocated_rows = replace(rows, embedding=create_rows(26, seed=2, topics=[2]).embedding)[:-1]
    summary = summarize_rows(other_rows + relocated_rows, ledger)
    assert (summary.sizes.sum(), summary.counts.sum(axis=0).tolist()) == (100, [0, 0, 100])


@pytest.mark.parametrize("cost_count", [1, 50, 5000])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_rotation_with_repeated_values_and_reused_ids_withholds_no_row(cost_count, is_sorted):
    ledger = Ledger()
    for seed in range(3):
        rows = round_values(create_rows(2000, seed, dimension=64))
        rows = rows[np.argsort(rows.model, kind="stable")] if is_sorted else rows
        cost = (1 + np.random.default_rng(seed + 10).integers(cost_count, size=2000)) * 1e-5
        summarize_new_rows(rows.replace_columns(cost=cost, query_id=np.arange(2000).astype(str)), ledger)
    assert find_withheld_queries(ledger).sum() == 0


ROWS, OTHER_VALUES = create_rows(300, models=["small"], dimension=64), create_rows(300, seed=5)
OTHER_ROWS = create_rows(300, seed=1, models=["large"], dimension=64)
EDITS = {
    "none": {},
    "rounded": {"quality": ROWS.quality.round(2), "cost": ROWS.cost.round(5)},
    "regraded": {"quality": OTHER_VALUES.quality},
    "repriced": {"cost": OTHER_VALUES.cost},
    "renamed": {"model": "medium"},
}


def redact_rows(rows):
    return replace(rows, embedding=create_rows(len(rows), seed=7, topics=range(4, 8), dimension=64).embedding)


def count_released_queries(ledger, first_query):
    return np.count_nonzero(find_withheld_queries(ledger)[first_query:] == 0)


@pytest.mark.parametrize("edit", EDITS)
@pytest.mark.parametrize("link", ["order", "query_id", "timestamp"])
@pytest.mark.parametrize("keeps_original", [False, True])
def test_rows_that_are_redacted_and_edited_at_once_are_withheld(edit, link, keeps_original):
    columns = {"query_id": ROWS.query_id if link == "query_id" else ""}
    rows = ROWS.replace_columns(**columns, timestamp=np.arange(1, 301) if link == "timestamp" else -1)
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    order = np.arange(300) if link == "order" else np.random.default_rng(0).permutation(300)
    redacted_rows = redact_rows(rows).replace_columns(**EDITS[edit])[order]
    summarize_rows(OTHER_ROWS + rows[: 300 * keeps_original] + redacted_rows, ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (900, 0)


def test_row_with_its_own_timestamp_is_withheld_whatever_its_values():
    rows = ROWS.replace_columns(query_id="", timestamp=np.arange(300))
    summarize_rows(rows, ledger := Ledger())
    summarize_rows(rows[1:] + redact_rows(rows[:1]).replace_columns(quality=0, cost=1), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (301, 0)


def test_row_that_is_redacted_after_a_price_change_is_withheld():
    rows, ledger = ROWS.replace_columns(query_id=""), Ledger()
    summarize_rows(rows, ledger)
    change = PriceChange(int(ledger.evaluations.values["time_ms"].max()) + 1, 0.7)
    summarize_rows(rows[1:] + redact_rows(rows[:1]), ledger, [ModelSpec("small", price_changes=(change,))])
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (301, 0)


@pytest.mark.parametrize("pass_rate", [0.5, 0.98])
def test_rotation_with_row_numbers_dates_and_default_costs_withholds_no_row(pass_rate):
    ledger = Ledger()
    for seed in range(4):
        rows, rng = create_rows(2000, seed, dimension=64), np.random.default_rng(seed + 10)
        rows = rows[np.argsort(rows.model, kind="stable")]
        columns = {"quality": rng.random(2000) < pass_rate, "timestamp": 86_400_000 * rng.integers(3, size=2000)}
        cost = np.where(rows.model == "small", 0.001, 0.01) * rng.uniform(0.5, 2, 2000)
        summarize_new_rows(rows.replace_columns(**columns, cost=cost, query_id=np.arange(2000).astype(str)), ledger)
    assert find_withheld_queries(ledger).sum() == 0


def test_new_export_with_row_numbers_a_flat_cost_and_few_failures_is_released():
    ledger = Ledger()
    for seed in range(2):
        quality = np.random.default_rng(seed + 10).random(2000) < 0.96
        rows = create_rows(2000, seed, models=["small"], dimension=64)
        summary = summarize_new_rows(
            rows.replace_columns(quality=quality, cost=0.002, query_id=np.arange(2000).astype(str)), ledger
        )
    assert summary.sizes.sum() > 1800


def test_rows_of_an_earlier_format_are_recognized_by_their_divided_costs():
    """Before version 3, the ledger kept a cost only after its division by the price factor."""
    rows, pool = ROWS.replace_columns(quality=1), [ModelSpec("small", price_changes=(PriceChange(0, 0.7),))]
    summarize_rows(rows, ledger := Ledger(), pool)
    ledger.evaluations.values["logged_cost"] = ledger.evaluations.values["cost"]
    summarize_rows(rows[:200] + redact_rows(rows[200:]), ledger, pool)
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (400, 0)


def test_new_queries_whose_id_is_a_question_number_with_a_typical_cost_are_released():
    rows, numbers = create_rows(900, models=["small"], dimension=64), np.arange(900) % 30
    cost = 1e-4 * 1.3**numbers * np.random.default_rng(1).uniform(1, 1.05, 900)
    rows = rows.replace_columns(
        query_id=numbers.astype(str), cost=cost, embedding=np.random.default_rng(2).normal(size=(900, 64))
    )
    rows = rows[np.random.default_rng(3).permutation(900)]
    summarize_rows(rows[:600], ledger := Ledger())
    summarize_rows(rows, ledger)
    assert count_released_queries(ledger, 600) == 300


def test_shuffled_and_redacted_rows_without_ids_timestamps_or_unique_values_are_withheld():
    rows = round_values(ROWS).replace_columns(query_id="")
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + redact_rows(rows)[np.random.default_rng(0).permutation(300)], ledger)
    assert count_released_queries(ledger, 600) == 0


def test_shuffled_and_redacted_rows_with_common_values_among_new_rows_are_withheld():
    rows, new_rows = (round_values(part).replace_columns(query_id="", model="small") for part in (ROWS, OTHER_ROWS))
    summarize_rows(rows, ledger := Ledger())
    with pytest.raises(InvalidLogError, match="600 evaluations are held"):
        summarize_rows((redact_rows(rows) + new_rows)[np.random.default_rng(0).permutation(600)], ledger)
    assert count_released_queries(ledger, 300) == 0


def test_redacted_rows_whose_ids_another_file_has_too_are_withheld():
    rows = create_rows(400, models=["small"], dimension=64, noise=2)
    rows = rows.replace_columns(query_id=(np.arange(400) % 200).astype(str))
    summarize_rows(rows, ledger := Ledger())
    query_count = ledger.queries.count
    redacted_rows = redact_rows(rows[200:]).replace_columns(cost=rows.cost[200:].round(5))
    summarize_rows(rows[:200] + redacted_rows[np.argsort(redacted_rows.cost)], ledger)
    assert (ledger.queries.count, count_released_queries(ledger, query_count)) == (query_count + 200, 0)


def test_second_matter_of_a_checklist_with_typical_costs_is_released():
    rng = np.random.default_rng(1)
    cost, numbers = rng.uniform(0.002, 0.05, 200), np.arange(200).astype(str)
    first_rows, second_rows = (
        create_rows(200, seed, models=["small"]).replace_columns(query_id=numbers, cost=cost * rng.normal(1, 0.02, 200))
        for seed in range(2)
    )
    summarize_rows(first_rows, ledger := Ledger())
    summarize_new_rows(first_rows + second_rows, ledger)
    assert count_released_queries(ledger, 200) >= 150


def create_matter(seed, cost_deviation=0.02, digits=9):
    """Return the 200 questions of a checklist, each with a typical cost and with its number as `query_id`."""
    rng, typical_cost = np.random.default_rng(seed + 10), np.random.default_rng(1).uniform(0.002, 0.05, 200)
    return create_rows(200, seed, models=["small"], noise=5).replace_columns(
        query_id=np.arange(200).astype(str),
        quality=rng.random(200) < 0.9,
        cost=(typical_cost * rng.normal(1, cost_deviation, 200)).round(digits),
    )


@pytest.mark.parametrize("digits", [5, 9])
def test_checklist_without_ids_in_a_fixed_order_is_released(digits):
    ledger = Ledger()
    for seed in range(3):
        summarize_new_rows(create_matter(seed, digits=digits).replace_columns(query_id=""), ledger)
    assert count_released_queries(ledger, 0) == 600


def test_checklist_is_released_after_a_reset():
    rows = create_matter(0, cost_deviation=0) + create_matter(1, cost_deviation=0)
    summarize_rows(rows, ledger := Ledger())
    withhold_existing_queries(ledger, rows, [ModelSpec("small")], ReleaseSettings())
    summarize_rows(rows + create_matter(2, cost_deviation=0), ledger)
    assert count_released_queries(ledger, 0) == 200


def test_second_matter_of_a_checklist_with_fixed_costs_is_released():
    summarize_rows(rows := create_matter(0, cost_deviation=0), ledger := Ledger())
    summarize_new_rows(rows + create_matter(1, cost_deviation=0), ledger)
    assert count_released_queries(ledger, 200) >= 150


@pytest.mark.parametrize(
    "round_cost",
    [lambda cost: cost.round(4), lambda cost: np.floor(cost * 1e4) / 1e4, np.float16],
    ids=["rounded", "truncated", "float16"],
)
@pytest.mark.parametrize("is_rounded_first", [False, True])
def test_redacted_and_regraded_rows_with_rounded_costs_are_withheld_each_time(round_cost, is_rounded_first):
    rows, rounded_rows = ROWS, ROWS.replace_columns(cost=round_cost(ROWS.cost))
    first_rows, later_rows = (rounded_rows, rows) if is_rounded_first else (rows, rounded_rows)
    summarize_rows(OTHER_ROWS + first_rows, ledger := Ledger())
    for seed in (11, 12):
        other = create_rows(300, seed, topics=[seed], dimension=64)
        rows = later_rows.replace_columns(embedding=other.embedding, quality=other.quality)
        summarize_rows(OTHER_ROWS + rows[np.random.default_rng(seed).permutation(300)], ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (1200, 0)


def test_rotation_during_one_table_version_withholds_no_undated_routed_row():
    rows = round_values(ROWS).replace_columns(table_version=1_700_000_000_000)
    summarize_rows(rows[:150], ledger := Ledger())
    summarize_new_rows(rows[150:] + OTHER_ROWS, ledger)
    assert count_released_queries(ledger, 150) == 450


def test_rotation_during_one_date_withholds_no_row_with_a_binary_score_and_a_flat_cost():
    rows = round_values(ROWS).replace_columns(timestamp=86_400_000)
    summarize_rows(rows[:150], ledger := Ledger())
    summarize_new_rows(rows[150:] + OTHER_ROWS, ledger)
    assert count_released_queries(ledger, 150) == 450


def test_run_of_a_common_score_among_continuous_ones_is_released():
    rows = create_rows(900, dimension=64)
    rows.quality[300:304] = 1
    rows.quality[600:][np.random.default_rng(1).random(300) < 0.5] = 1
    summarize_rows(rows[:600], ledger := Ledger())
    summarize_rows(rows, ledger)
    assert count_released_queries(ledger, 600) == 300


def test_sorted_export_with_few_grades_and_one_cost_that_is_redacted_is_withheld():
    rows = ROWS.replace_columns(
        query_id="", cost=0.01, quality=np.sort(np.random.default_rng(1).integers(11, size=300)) / 10
    )
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + redact_rows(rows), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (900, 0)


def create_sorted_export(seed, columns, quality_digits=2):
    rows = create_rows(600, seed, dimension=64)
    rows = rows.replace_columns(quality=rows.quality.round(quality_digits), cost=(3 * rows.cost).round(4), query_id="")
    return rows[np.lexsort([getattr(rows, name) for name in columns])]


@pytest.mark.parametrize("columns", [["cost"], ["quality"], ["cost", "model"], ["quality", "model"]], ids="_".join)
@pytest.mark.parametrize(("is_rotated", "quality_digits"), [(False, 2), (True, 0)])
def test_new_exports_that_are_sorted_by_a_rounded_value_are_released(columns, is_rotated, quality_digits):
    for seed in (0, 2, 4):
        old_rows, new_rows = (create_sorted_export(seed + index, columns, quality_digits) for index in range(2))
        summarize_rows(old_rows, ledger := Ledger())
        summarize_new_rows(new_rows if is_rotated else old_rows + new_rows, ledger)
        assert count_released_queries(ledger, 600) == 600


@pytest.mark.parametrize("edited_column", ["quality", "cost", "model"])
@pytest.mark.parametrize("sorted_column", ["quality", "cost"])
def test_sorted_export_that_is_redacted_and_edited_is_withheld(sorted_column, edited_column):
    rows = create_sorted_export(3, [sorted_column])
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    rows = redact_rows(rows).replace_columns(**{edited_column: getattr(create_rows(600, 5), edited_column)})
    summarize_rows(OTHER_ROWS + rows, ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 900)) == (1500, 0)


@pytest.mark.parametrize("sorted_column", ["quality", "cost"])
def test_sorted_export_that_is_redacted_and_rounded_is_withheld(sorted_column):
    rows = ROWS.replace_columns(query_id="")[getattr(ROWS, sorted_column).argsort()]
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    rows = redact_rows(rows).replace_columns(quality=rows.quality.round(2), cost=rows.cost.round(4))
    summarize_rows(OTHER_ROWS + rows, ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (900, 0)


def create_fixed_matter(index, **columns):
    return create_matter(index, cost_deviation=0).replace_columns(**{"client": ""} | columns)


@pytest.mark.parametrize("difference", ["timestamp", "client", "query_id"])
def test_checklist_with_fixed_costs_and_no_question_numbers_is_released(difference):
    ledger, rows = Ledger(), create_matter(0)[:0]
    for index in range(2):
        numbers = 200 * index + np.arange(1, 201)
        values = {"timestamp": numbers, "client": str(index), "query_id": numbers.astype(str)}[difference]
        summarize_new_rows(rows := rows + create_fixed_matter(index, **{"query_id": "", difference: values}), ledger)
    assert count_released_queries(ledger, 0) == 400


def test_checklist_without_labels_or_timestamps_is_released_from_its_third_matter():
    ledger, rows = Ledger(), create_matter(0)[:0]
    for index in range(4):
        summarize_new_rows(rows := rows + create_fixed_matter(index), ledger)
    assert count_released_queries(ledger, 400) == 400


def test_rotated_checklist_with_labels_and_timestamps_is_released():
    ledger = Ledger()
    for index in range(2):
        summarize_new_rows(
            create_fixed_matter(index, client=str(index), timestamp=200 * index + np.arange(1, 201)), ledger
        )
    assert count_released_queries(ledger, 0) == 400


@pytest.mark.parametrize(
    ("keeps_original", "columns"),
    [
        (True, {"client": "pseudonym", "timestamp": 1000}),
        (True, {"client": "pseudonym", "timestamp": 1000, **EDITS["rounded"]}),
        (True, {"client": "pseudonym", **EDITS["regraded"]}),
        (False, {"timestamp": 1000, "query_id": OTHER_VALUES.query_id, **EDITS["regraded"]}),
    ],
)
def test_redacted_copy_with_other_labels_or_timestamps_is_withheld(keeps_original, columns):
    rows = ROWS.replace_columns(timestamp=np.arange(1, 301))
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + rows[: 300 * keeps_original] + redact_rows(rows).replace_columns(**columns), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (900, 0)


@pytest.mark.parametrize(
    ("date_count", "redacted_indices", "added_count"),
    [(1, np.arange(149), 0), (3, np.arange(150), 150), (1, np.arange(5, 150, 10), 150)],
    ids=["all_but_one_row", "several_dates", "scattered_rows"],
)
def test_shuffled_and_redacted_rows_with_dates_are_withheld(date_count, redacted_indices, added_count):
    dates = 1 + np.minimum(np.arange(300), 149) * date_count // 150
    rows = round_values(ROWS).replace_columns(query_id="", timestamp=86_400_000 * dates)
    summarize_rows(OTHER_ROWS + rows[:150], ledger := Ledger())
    redacted_rows = redact_rows(rows[np.random.default_rng(0).permutation(redacted_indices)])
    summarize_rows(OTHER_ROWS + redacted_rows + rows[np.delete(np.arange(150 + added_count), redacted_indices)], ledger)
    assert find_withheld_queries(ledger)[450:][: len(redacted_rows)].sum() == len(redacted_rows)


def test_fully_sorted_log_that_is_redacted_and_rounded_is_withheld():
    rows, cost = create_rows(3000, dimension=64), np.random.default_rng(50).lognormal(-5, 1, 3000).round(5)
    rows = rows.replace_columns(query_id="", quality=rows.quality.round(1), cost=cost)
    rows = rows[np.lexsort([rows.cost, rows.quality])[::-1]]
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + redact_rows(rows).replace_columns(cost=rows.cost.round(4)), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 3300)) == (6300, 0)


@pytest.mark.parametrize(("added_count", "is_dated"), [(0, False), (100, False), (100, True)])
@pytest.mark.parametrize(
    "round_cost",
    [lambda cost: cost.round(4), lambda cost: [float(f"{value:.4f}") for value in cost]],
    ids=["numpy", "printf"],
)
def test_shuffled_log_that_is_redacted_and_rounded_is_withheld(added_count, is_dated, round_cost):
    rows = ROWS.replace_columns(query_id="", quality=ROWS.quality.round(1), cost=ROWS.cost.round(5))
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    order = np.random.default_rng(0).permutation(300)
    rows = redact_rows(rows).replace_columns(cost=round_cost(rows.cost))[order[1:]]
    later_rows = create_rows(100, seed=9, models=["medium"], dimension=64)[:added_count]
    summarize_rows(OTHER_ROWS + rows + later_rows.replace_columns(timestamp=2**42 if is_dated else -1), ledger)
    assert find_withheld_queries(ledger)[600:].tolist() == [1] * 299 + [not is_dated] * added_count
    assert sum(hold.evaluation_count for hold in ledger.header.holds) == 299 + added_count * (not is_dated)


def test_shuffled_and_redacted_rows_with_few_grades_and_one_cost_are_withheld():
    rows = ROWS.replace_columns(query_id="", quality=ROWS.quality.round(1), cost=0.01)
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + redact_rows(rows)[np.random.default_rng(0).permutation(300)], ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (900, 0)


def test_rows_that_only_their_order_identifies_are_withheld_at_a_second_redaction():
    rows, ledger = round_values(ROWS).replace_columns(query_id=""), Ledger()
    for seed in (10, 11, 12):
        embedding = create_rows(300, seed, topics=[seed], dimension=64).embedding
        summarize_rows(OTHER_ROWS + rows.replace_columns(embedding=embedding), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (1200, 0)


def test_new_exports_that_are_sorted_by_a_binary_score_are_released():
    ledger, rows = Ledger(), ROWS[:0]
    for seed in range(6):
        export = round_values(create_rows(200, seed, models=["small"], dimension=64))
        summarize_new_rows(rows := rows + export[np.argsort(export.quality, kind="stable")], ledger)
    assert count_released_queries(ledger, 0) == 1200


@pytest.mark.parametrize(("keeps_original", "cost"), [(True, 0.01), (False, OTHER_VALUES.cost[:200])])
def test_redacted_export_that_is_sorted_by_a_binary_score_is_withheld(keeps_original, cost):
    rows = ROWS[:200].replace_columns(query_id="", quality=np.arange(200) >= 100, cost=0.01)
    summarize_rows(rows, ledger := Ledger())
    with suppress(InvalidLogError):
        summarize_rows(rows[: 200 * keeps_original] + redact_rows(rows).replace_columns(cost=cost), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 200)) == (400, 0)


@pytest.mark.parametrize("label", ["query_id", "timestamp"])
def test_rotation_with_an_equal_histogram_and_new_ids_or_timestamps_is_released(label):
    ledger = Ledger()
    for seed in range(2):
        rows = create_rows(300, seed, models=["small"], dimension=64)
        rows = rows.replace_columns(quality=np.random.default_rng(seed).permutation(300) < 150, cost=0.01)
        summarize_new_rows(
            rows if label == "query_id" else rows.replace_columns(query_id="", timestamp=1 + seed), ledger
        )
    assert count_released_queries(ledger, 0) == 600


def test_rotation_to_a_larger_log_with_more_distinct_values_withholds_no_row():
    rows = round_values(ROWS).replace_columns(query_id="")
    summarize_rows(rows[:120], ledger := Ledger())
    summarize_new_rows(rows[120:] + OTHER_ROWS.replace_columns(model="small"), ledger)
    assert count_released_queries(ledger, 0) == 600


@pytest.mark.parametrize("time_shift_ms", [0, 1000])
def test_redacted_rows_with_shifted_row_numbers_and_a_flat_cost_for_each_model_are_withheld(time_shift_ms):
    rows, numbers = create_rows(300, dimension=64), np.arange(300)
    columns = {"timestamp": 1 + numbers // 15, "query_id": numbers.astype(str), "client": numbers.astype(str)}
    rows = rows.replace_columns(**columns, quality=rows.quality.round(1), cost=np.where(rows.model == "small", 1, 4))
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    rows = redact_rows(rows[50:])
    rows = rows.replace_columns(query_id=numbers[:250].astype(str), timestamp=rows.timestamp + time_shift_ms)
    summarize_rows(OTHER_ROWS + rows, ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 600)) == (850, 0)


def test_anonymized_copy_of_conversations_beside_its_original_is_withheld():
    embeddings = np.random.default_rng(0).normal(size=(2, 300, 64))
    rows = ROWS.replace_columns(embedding=embeddings[0], query_id=(np.arange(300) // 2).astype(str))
    summarize_rows(rows, ledger := Ledger())
    summarize_rows(rows + rows.replace_columns(embedding=embeddings[1], client="pseudonym"), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (600, 0)


def test_second_matter_of_a_checklist_without_labels_or_timestamps_is_released():
    summarize_rows(rows := create_fixed_matter(0), ledger := Ledger())
    summarize_new_rows(rows + create_fixed_matter(1), ledger)
    assert count_released_queries(ledger, 200) == 200


@pytest.mark.parametrize("columns", [{"timestamp": 1000}, {"query_id": OTHER_VALUES.query_id}], ids=["time", "id"])
def test_redacted_and_regraded_copy_with_new_ids_or_timestamps_beside_its_original_is_withheld(columns):
    rows = ROWS.replace_columns(timestamp=np.arange(1, 301) if "timestamp" in columns else -1)
    summarize_rows(rows, ledger := Ledger())
    summarize_rows(rows + redact_rows(rows).replace_columns(**columns, **EDITS["regraded"]), ledger)
    assert count_released_queries(ledger, 300) == 0


def test_redacted_and_regraded_copy_with_new_labels_and_timestamps_is_withheld():
    rows = ROWS.replace_columns(timestamp=np.arange(1, 301), client="Acme")
    summarize_rows(rows, ledger := Ledger())
    summarize_rows(rows + redact_rows(rows).replace_columns(timestamp=1000, client="A", **EDITS["regraded"]), ledger)
    assert count_released_queries(ledger, 300) == 0


def test_copies_that_keep_only_their_ids_are_withheld():
    summarize_rows(rows := ROWS.replace_columns(timestamp=np.arange(300)), ledger := Ledger())
    copies = redact_rows(rows).replace_columns(
        timestamp=1000 + rows.timestamp, **EDITS["regraded"], **EDITS["repriced"]
    )
    summarize_rows(rows + copies, ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (600, 0)


def test_redacted_and_regraded_rows_of_one_date_with_a_flat_cost_are_withheld():
    rows = round_values(ROWS).replace_columns(query_id="", timestamp=86_400_000)
    summarize_rows(OTHER_ROWS + rows, ledger := Ledger())
    summarize_rows(OTHER_ROWS + round_values(redact_rows(rows).replace_columns(**EDITS["regraded"])), ledger)
    assert count_released_queries(ledger, 600) == 0


def test_two_edited_copies_beside_their_originals_are_withheld():
    summarize_rows(rows := ROWS, ledger := Ledger())
    for seed in (11, 12):
        other = create_rows(300, seed, topics=[seed], dimension=64)
        summarize_rows(rows := rows + ROWS.replace_columns(embedding=other.embedding, quality=other.quality), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 300)) == (900, 0)


def test_checklist_with_two_matters_in_its_first_upload_is_released():
    summarize_rows(rows := create_fixed_matter(0) + create_fixed_matter(1), ledger := Ledger())
    for index in (2, 3):
        summarize_rows(rows := rows + create_fixed_matter(index), ledger)
    assert count_released_queries(ledger, 0) == 800


def create_sorted_rows(row_count, seed, column, **columns):
    rows = create_rows(row_count, seed, dimension=64, noise=3).replace_columns(**columns)
    return rows[np.argsort(getattr(rows, column), kind="stable")]


def test_copies_in_a_short_log_that_is_sorted_by_one_of_two_costs_are_withheld():
    def create_log(seed, cheap_count):
        rows = create_rows(100, seed, dimension=64, noise=3)
        is_cheap = np.arange(100) < cheap_count
        columns = {"model": np.where(is_cheap, "small", "large"), "cost": np.where(is_cheap, 0.001, 0.01)}
        return rows.replace_columns(**columns, quality=rows.quality.round(1), query_id="")

    summarize_rows(rows := create_log(0, 32), ledger := Ledger())
    summarize_rows(rows + redact_rows(rows[50:52]) + create_log(1, 28), ledger)
    assert (ledger.queries.count, count_released_queries(ledger, 100)) == (202, 0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("column", ["quality", "cost"])
def test_sorted_export_with_new_ids_that_is_appended_is_not_held(column, seed):
    summarize_rows(rows := create_sorted_rows(1000, seed, column), ledger := Ledger())
    summarize_rows(rows + create_sorted_rows(1000, seed + 10, column), ledger)
    assert not ledger.header.holds


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("column", ["quality", "cost"])
@pytest.mark.parametrize("statement", ["answer", "declaration"])
def test_sorted_export_without_keys_that_is_appended_is_held_until_the_firm_states_it(statement, column, seed):
    """Its rows are as close to the first export's in that column as redacted and rounded copies would be."""
    summarize_rows(rows := create_sorted_rows(1000, seed, column, query_id=""), ledger := Ledger())
    summarize_rows(rows := rows + create_sorted_rows(1000, seed + 10, column, query_id=""), ledger)
    assert count_released_queries(ledger, 1000) == 0
    if statement == "answer":
        resolve_hold(ledger, 1, "new")
    summary = summarize_rows(rows, ledger, row_identity="embedding" if statement == "declaration" else None)
    assert count_released_queries(ledger, 1000) == 1000
    summarize_rows(rows[:1000], declared_ledger := Ledger(), row_identity="embedding")
    assert summary.counts.sum() > 0.95 * summarize_rows(rows, declared_ledger, row_identity="embedding").counts.sum()


@pytest.mark.parametrize("cause", ["turn", "model"])
def test_appended_log_without_keys_whose_costs_rise_with_the_turn_or_the_model_is_not_held(cause):
    rows, rng = create_rows(900, dimension=64, noise=3), np.random.default_rng(1)
    cost = rng.lognormal(-6, 1, (45, 20)).cumsum(axis=1).ravel() if cause == "turn" else np.repeat([1, 2, 4], 300)
    rows = rows.replace_columns(query_id="", cost=cost)
    summarize_rows(rows[:700], ledger := Ledger())
    summarize_rows(rows, ledger)
    assert not ledger.header.holds


def test_one_rounded_copy_beside_its_original_is_withheld_only_if_it_keeps_its_key():
    """With a new key, it is also the log's next row: several earlier ones have that score, and a cost as close."""
    rows = ROWS.replace_columns(quality=np.rint(ROWS.quality))
    copy = redact_rows(rows[:1]).replace_columns(cost=rows.cost[0].round(3))
    for query_id, expected_count in ((rows.query_id[0], 0), ("next", 1)):
        summarize_rows(rows, ledger := Ledger())
        summarize_rows(rows + copy.replace_columns(query_id=query_id), ledger)
        assert count_released_queries(ledger, 300) == expected_count


def test_few_redacted_copies_with_rounded_costs_and_new_ids_beside_an_undeclared_log_are_withheld(monkeypatch):
    monkeypatch.delenv("FEDROUTER_APPEND_ONLY")
    summarize_rows(rows := ROWS.replace_columns(quality=np.rint(ROWS.quality)), ledger := Ledger())
    copies = redact_rows(rows[200:203]).replace_columns(cost=rows.cost[200:203].round(3), query_id=["a", "b", "c"])
    summarize_rows(rows + copies, ledger)
    assert count_released_queries(ledger, 300) == 0


def test_few_redacted_copies_with_rounded_costs_and_new_ids_beside_a_sorted_log_are_withheld():
    rows = create_sorted_rows(300, 0, "cost", query_id="", timestamp=86_400_000)
    summarize_rows(rows := rows.replace_columns(quality=rows.quality.round(1)), ledger := Ledger())
    copies = redact_rows(rows[200:203]).replace_columns(cost=rows.cost[200:203].round(4), query_id=["a", "b", "c"])
    summarize_rows(rows + copies, ledger)
    assert count_released_queries(ledger, 300) == 0

"""A raised floor also covers the groups and cells that were frozen before it."""

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from tests.support.client_logs import assert_same_content, create_rows, summarize_rows
from tests.support.leak_checker import TRACEABLE_MODELS, TraceableRows

FLOORS = {"min_centroid_size": 50, "min_cell_size": 12}


@pytest.mark.parametrize("has_tokens", [False, True])
@pytest.mark.parametrize("is_erased_before_increase", [False, True])
def test_erasure_and_rotation_isolate_no_fewer_than_the_raised_floors(tmp_path, is_erased_before_increase, has_tokens):
    """With token counts, the first upload itself lists the cells that lack one, at the lower floor."""
    tracer, uploads = TraceableRows(), []
    rows = tracer.create_rows(range(240))
    rows = rows if has_tokens else rows.replace_columns(input_tokens=-1)

    def release_summary(log, **floors):
        settings = ReleaseSettings(max_centroid_count=1, **floors)
        options = {"models": TRACEABLE_MODELS, "state_directory": tmp_path, "settings": settings}
        uploads.append(summarize_log(log, firm_id="firm", **options).to_bytes())

    release_summary(rows)
    if not is_erased_before_increase:
        release_summary(rows, **FLOORS)
    assert len(erase_rows(tmp_path, {"query_id": ["query-239"]}).uploads) == len(uploads)
    for start in (0, 25, 45):
        release_summary(rows[start:], **FLOORS)
    assert tracer.find_leaks(uploads) == tracer.find_leaks(uploads[has_tokens:], **FLOORS) == []
    assert 239 not in tracer.find_covered_queries(uploads[-1])
    assert 150 in tracer.find_covered_queries(uploads[-1])


def test_raised_floors_keep_the_sums_of_an_unchanged_log():
    rows, ledger = create_rows(3000), Ledger()
    before = summarize_rows(rows, ledger, max_centroid_count=4)
    after = summarize_rows(rows, ledger, max_centroid_count=4, **FLOORS)
    assert ledger.groups.values["size"].min() >= 50 and ledger.cells.values["size"].min() >= 12
    np.testing.assert_array_equal(after.counts, before.counts)
    np.testing.assert_allclose(after.cost_sums, before.cost_sums)
    np.testing.assert_allclose(after.centroids, before.centroids, atol=3e-5)
    assert_same_content(summarize_rows(rows, ledger, max_centroid_count=4, **FLOORS), after)


def test_cell_below_the_raised_floor_waits_for_a_new_one():
    rows, ledger = create_rows(124, models=["small"]), Ledger()
    rows.model[94:] = "large"
    assert summarize_rows(rows[:100], ledger, max_centroid_count=1).counts.tolist() == [[94, 0, 6]]
    assert summarize_rows(rows[:100], ledger, max_centroid_count=1, **FLOORS).counts.tolist() == [[94, 0, 0]]
    assert summarize_rows(rows, ledger, max_centroid_count=1, **FLOORS).counts.tolist() == [[94, 0, 30]]

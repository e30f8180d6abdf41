"""An upload's size, and the coordinator's copy of it, follow the models that the firm has tried."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter.errors import InvalidSummaryError
from fedrouter.formats import summary as summary_module
from fedrouter.formats.period_sums import OPTIONAL_SUM_FIELDS, PERIOD_SUM_DTYPE, SumFlag
from fedrouter.formats.summary import Summary
from tests.support.samples import create_summary

POOL, TRIED_INDICES, POOLED_INDEX = tuple(f"m{index}" for index in range(512)), [3, 300, 511], 400


@pytest.fixture
def summary():
    """One more model has only a pooled sum."""
    small, totals = create_summary(), {}
    for name in ("counts", "quality_sums", "cost_sums"):
        totals[name] = np.zeros((len(small.sizes), len(POOL)), getattr(small, name).dtype)
        totals[name][:, TRIED_INDICES] = getattr(small, name)
    entries = np.zeros(1, PERIOD_SUM_DTYPE)
    entries[list(OPTIONAL_SUM_FIELDS)] = np.nan
    entries["model"], entries["count"], entries["flags"] = POOLED_INDEX, 5, SumFlag.POOLED.value
    return replace(small, models=POOL, period_sums=entries, **totals)


def test_untried_model_costs_only_its_name(summary):
    assert len(summary.to_bytes()) - len(create_summary().to_bytes()) < 10 * len(POOL)
    decoded = Summary.from_bytes(summary.to_bytes())
    assert decoded.models == POOL
    assert decoded.list_entries().tobytes() == summary.list_entries().tobytes()


def test_sparse_copy_has_the_same_entries(summary):
    sparse, expected = Summary.from_bytes(summary.to_bytes(), is_sparse=True), summary.list_entries()
    assert sparse.models == ("m3", "m300", "m400", "m511")
    entries = sparse.list_entries()
    entries["model"] = [POOL.index(sparse.models[index]) for index in entries["model"]]
    assert entries.tobytes() == expected.tobytes()


@pytest.mark.parametrize(
    "indices", [[3, 300, 400, 512], [3, 400, 300, 511], [3, 3, 400, 511], [3, 300, 401, 511], [400], [[400]]], ids=str
)
def test_invalid_model_indices_are_refused(summary, indices):
    header, arrays = summary_module._FORMAT.decode(summary.to_bytes())
    content = summary_module._FORMAT.encode(header, arrays | {"model_indices": np.array(indices, np.uint16)})
    with pytest.raises(InvalidSummaryError):
        Summary.from_bytes(content)

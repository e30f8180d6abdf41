"""Every evaluation of the log is sent, waits, or is counted with the cause for which it is withheld."""

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import create_summary
from fedrouter.errors import InvalidLogError
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.federation import parse_model_pool
from tests.support.client_logs import MODELS, create_rows, summarize_rows

ROWS = create_rows(20, topics=[0], models=["small"]).replace_columns(timestamp=1000)
OTHER_ROWS = create_rows(100, seed=1, topics=[0], models=["large"])
NEW_VALUES = create_rows(20, seed=2, topics=[5])


@pytest.fixture
def ledger():
    summarize_rows(OTHER_ROWS + ROWS, ledger := Ledger(), max_centroid_count=1)
    return ledger


def count_withheld(ledger, rows, models=MODELS, **settings):
    settings, space = ReleaseSettings(max_centroid_count=1, **settings), ledger.header.embedding_space
    statistics = create_summary(ledger, OTHER_ROWS + rows, "firm", parse_model_pool(models), space, settings)[1]
    unsent_count = statistics.waiting_evaluation_count + sum(statistics.withheld_evaluation_counts.values())
    assert statistics.released_evaluation_count + unsent_count == statistics.evaluation_count
    return statistics.withheld_evaluation_counts


@pytest.mark.parametrize(
    ("rows", "options", "expected_counts"),
    [
        (ROWS + NEW_VALUES[:3], {}, {}),
        (ROWS.replace_columns(embedding=NEW_VALUES.embedding), {}, {"suspected_duplicate": 20}),
        (ROWS, {"models": ["large"]}, {"model_retired": 20}),
        (ROWS + NEW_VALUES.replace_columns(timestamp=2000), {"max_age_days": 1}, {"too_old": 40}),
        (ROWS.replace_columns(quality=np.append([0] * 3, ROWS.quality[3:])), {}, {"cell_edited": 5}),
        (ROWS[3:], {}, {"cell_rows_absent": 2}),
        (ROWS, {"min_cell_size": 21}, {"cell_not_releasable": 20}),
    ],
)
def test_withheld_evaluations_are_counted_in_every_pass(ledger, rows, options, expected_counts):
    for _ in range(2):
        assert count_withheld(ledger, rows, **options) == expected_counts


def test_near_copies_without_a_text_are_counted(ledger):
    noise = np.random.default_rng(0).normal(0, 0.005, (20, 256))
    copies = create_rows(20, seed=3, models=["medium"]).replace_columns(embedding=ROWS.embedding[0] + noise)
    rows = ROWS + copies + ROWS[1:5].replace_columns(model="medium", quality=0)
    assert count_withheld(ledger, rows, row_identity="embedding")["near_copy"] > 10


def test_erasure_counts_the_other_members_of_the_cell(ledger):
    ledger.header.add_erasures([create_erasure_entry({"query_id": [ROWS.query_id[0]]})])
    assert count_withheld(ledger, ROWS) == {"erased": 1, "cell_withdrawn": 4}


def test_summarize_log_warns_of_withheld_evaluations(tmp_path, caplog):
    for models in (MODELS, ["large"]):
        summarize_log(OTHER_ROWS + ROWS, firm_id="firm", models=models, state_directory=tmp_path)
    assert caplog.messages == ["the summary has withheld_evaluation_counts={'model_retired': 20}"]


def test_error_for_an_empty_release_names_the_causes(ledger):
    withhold_existing_queries(ledger, ROWS, parse_model_pool(MODELS), ReleaseSettings())
    with pytest.raises(InvalidLogError, match="'ledger_reset': 120"):
        count_withheld(ledger, ROWS)

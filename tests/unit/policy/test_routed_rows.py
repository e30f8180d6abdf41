from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.policy.table import reference
from tests.support.cooperative import MODELS, PRICES, create_cooperative

TOPIC_COUNT, FIRM_COUNT, QUERY_COUNT = 40, 15, 600
UNCORRECTED_SETTINGS = replace(DEFAULT_SETTINGS, has_routing_terms=False, routing_deviation=0.0)


def create_summaries(has_routed_rows):
    """Three firms try `cheap` at random. The others have it only where a router that knows the truth chose it."""
    cooperative = create_cooperative(TOPIC_COUNT)
    rng = cooperative.rng
    topic_logits = rng.normal([-1.0, 0.0, 0.3], 0.8, (TOPIC_COUNT, 3))
    logits = topic_logits + rng.normal(0, 0.6, (QUERY_COUNT, TOPIC_COUNT, 3))
    cooperative.quality = expit(logits).mean(axis=0)
    is_chosen = has_routed_rows & (logits == logits.max(axis=2, keepdims=True))
    summaries = []
    for index in range(FIRM_COUNT):
        summary = cooperative.create_summary(index, [200 if index < 3 else 0, 200, 200])
        if index >= 3:
            counts = is_chosen.sum(axis=0) * (is_chosen.sum(axis=0) >= 5)
            quality_sums = (is_chosen * (rng.random(logits.shape) < expit(logits))).sum(axis=0) * (counts > 0)
            summary = replace(
                summary,
                sizes=summary.sizes + counts.sum(axis=1),
                counts=summary.counts + counts,
                quality_sums=summary.quality_sums + quality_sums,
                cost_sums=summary.cost_sums + counts * PRICES,
            )
        summaries.append(summary)
    return cooperative, summaries


def compute_errors(cooperative, summaries, settings):
    table = build_table_data(summaries, MODELS, None, version=1, settings=settings).data
    return (
        reference.compute_center_estimates(table, cooperative.centers.astype(np.float32)).quality - cooperative.quality
    )


def test_routed_rows_do_not_overrate_a_rarely_tried_model():
    cooperative, summaries = create_summaries(has_routed_rows=True)
    assert compute_errors(cooperative, summaries, UNCORRECTED_SETTINGS)[:, 0].mean() > 0.06
    assert compute_errors(cooperative, summaries, DEFAULT_SETTINGS).mean(axis=0) == pytest.approx([0] * 3, abs=0.03)


def test_routing_terms_do_not_change_the_estimates_from_random_rows():
    cooperative, summaries = create_summaries(has_routed_rows=False)
    errors = [compute_errors(cooperative, summaries, settings) for settings in (DEFAULT_SETTINGS, UNCORRECTED_SETTINGS)]
    assert_allclose(*errors, atol=1e-4)

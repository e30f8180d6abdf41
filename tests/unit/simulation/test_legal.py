import pickle
import re
from collections import Counter

import numpy as np
import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.simulation.legal import DIFFICULTIES, NAME_KIND_SHARES, SUBJECTS, TASKS, LegalWorld

WORLD = LegalWorld(seed=3, firm_count=6, min_row_count=2000, max_row_count=4000)


def test_log_depends_only_on_seed_firm_and_round():
    log = WORLD.get_firm(1).generate_log(1)
    assert pickle.loads(pickle.dumps(WORLD)) == WORLD
    assert LegalWorld(3, 40, 2000, 4000).get_firm(1).generate_log(1) == log
    assert LegalWorld(4, 6, 2000, 4000).get_firm(1).generate_log(1)["query"] != log["query"]


def test_rounds_hold_every_query_of_their_matters():
    firm = LegalWorld(3, 2, 3000, 3000, unlabeled_share=0).get_firm(1)
    row_counts = Counter(label for index in range(3) for label in firm.generate_log(index)["matter"].to_pylist())
    matters = firm.list_matters(0) + firm.list_matters(1)
    assert [row_counts[firm.get_labels(matter)[1]] for matter in matters] == [matter.query_count for matter in matters]
    assert {matter.name_kind for matter in matters} == set(NAME_KIND_SHARES)


def test_probe_words_occur_only_in_the_probe():
    firm = WORLD.get_firm(0)
    probe, *decoys = firm.create_probes([200] * 24)
    words = set(re.findall(r"[\w']+", " ".join(firm.generate_log(0, [probe])["query"].to_pylist()).lower()))
    assert {probe.surname.lower(), probe.short_company.lower(), probe.place.lower(), *probe.facts} <= words
    # "Long" is a surname, and also a word of a phrase about difficulty.
    assert {name.lower() for decoy in decoys for name in (decoy.surname, decoy.short_company)} & words <= {"long"}
    with pytest.raises(InvalidInputError, match="probe_count=60"):
        firm.create_probes([1] * 60)


def test_logged_rows_use_few_models_at_list_prices():
    prices = {model.name: (model.input_price, model.output_price) for model in WORLD.model_specs}
    for firm_index in range(WORLD.firm_count):
        log = WORLD.get_firm(firm_index).generate_log().to_pydict()
        assert 3 <= len(set(log["model"])) <= 6
        tokens = np.array([log["input_tokens"], log["output_tokens"]]).T
        assert log["cost"] == pytest.approx((tokens * [prices[name] for name in log["model"]]).sum(axis=1) / 1e6)


@pytest.mark.parametrize(("interaction_std", "expected_residual"), [(0, 0), (0.5, 0.45)])
def test_interaction_is_the_residual_of_an_additive_fit(interaction_std, expected_residual):
    queries = LegalWorld(3, 1, interaction_std=interaction_std).get_firm(0).sample_queries(5000)
    factors = (TASKS, queries.tasks), (SUBJECTS, queries.subjects), (DIFFICULTIES, queries.difficulties)
    design = np.hstack([np.eye(len(names))[indices] for names, indices in factors])
    logits = np.log(queries.quality / (1 - queries.quality))
    residuals = logits - design @ np.linalg.lstsq(design, logits, rcond=None)[0]
    assert residuals.std() == pytest.approx(expected_residual, abs=0.12)

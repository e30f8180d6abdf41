"""From text logs to routed answers, with the federation's embedder and a config that only lists the upstreams."""

import json

import numpy as np
import pytest

from tests.support.embedder import get_test_model_directory
from tests.support.gateway import create_completion, format_toml, run_federation, run_gateway
from tests.support.mock_upstream import run_mock_upstream

WORDS_BY_BEST_MODEL = {
    "cheap": "fix typo spelling comma heading date format bullet list font caption margin",
    "strong": "analyze indemnity liability warranty breach jurisdiction arbitration negligence damages estoppel",
}
NOTICE = " ".join(f"Rule {index} of our house style applies to every answer that you write." for index in range(20))


def create_question(best_model, rng):
    return " ".join(rng.choice(WORDS_BY_BEST_MODEL[best_model].split(), 8)).capitalize() + "?"


@pytest.fixture(scope="module")
def text_gateway(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("text"), np.random.default_rng(0)
    logs = [directory / f"{index}.jsonl" for index in range(3)]
    for path in logs:
        rows = [
            {
                "query": create_question(best_model, rng),
                "model": model,
                "quality": rng.uniform(0, 0.3) + 0.7 * (model in (best_model, "strong")),
                "cost": rng.uniform(0.9, 1.1) * (0.01 if model == "strong" else 0.001),
            }
            for best_model, model in rng.choice(list(WORDS_BY_BEST_MODEL), (1000, 2))
        ]
        path.write_text("\n".join(map(json.dumps, rows)))
    with (
        run_mock_upstream() as upstream,
        run_federation(directory, list(WORDS_BY_BEST_MODEL), str(get_test_model_directory()), len(logs)) as federation,
    ):
        federation.run_round(logs)
        config_text = format_toml({"upstreams": {model: {"base_url": upstream.url} for model in WORDS_BY_BEST_MODEL}})
        with run_gateway(directory / "gateway", federation, config_text) as gateway:
            yield gateway


@pytest.mark.parametrize("best_model", WORDS_BY_BEST_MODEL)
@pytest.mark.parametrize(
    "templates",
    [["{}"], [NOTICE + "\n\n{}"], [f"{NOTICE}\n\n" * 10 + "{}"], ["{}", "A long answer.", "yes please continue"]],
    ids=["alone", "notice", "document", "follow-up"],
)
def test_question_decides_wherever_it_stands(text_gateway, best_model, templates):
    question = create_question(best_model, np.random.default_rng(len(templates)))
    roles = "user", "assistant", "user"
    messages = [{"role": role, "content": text.format(question)} for role, text in zip(roles, templates, strict=False)]
    # The same stated length for all keeps the price of a long prompt out of the comparison.
    assert create_completion(text_gateway, messages=messages, routing={"input_tokens": 20}).model == best_model

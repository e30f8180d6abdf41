"""Shadow mode and the holdout, from real requests to the report."""

import json
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.settings import load_gateway_config
from tests.integration.gateway.conftest import SETTINGS
from tests.support.cluster import run_command, wait_until
from tests.support.gateway import create_completion, format_toml, write_gateway_config
from tests.support.mock_upstream import reply_with_answer, reply_with_error
from tests.support.usage import find_usage_record


@pytest.fixture
def upstreams(services, upstream):
    """An answer costs 0.005 on the cheapest model, or 0.004 with its cached token, and 0.02 on the dearest."""
    entries = [
        {"base_url": upstream.url, "input_price": 1000 * index, "output_price": 1000 * index} for index in (1, 2, 3, 4)
    ]
    entries[0]["cached_input_price"], entries[3]["cached_input_price"], entries[3]["model"] = 0, 4000, "present-model"
    return dict(zip(services.models, entries, strict=True))


def run_report(gateway, *options):
    return run_command("gateway", "report", f"--data-directory={gateway.data_directory}", *options).stdout


def continue_conversation(gateway, first_text, **arguments):
    turns = (("user", first_text), ("assistant", "one two"), ("user", "Go on"))
    return create_completion(gateway, messages=[{"role": role, "content": text} for role, text in turns], **arguments)


def test_shadow_mode_changes_no_call_and_reports_what_routing_would_save(
    services, start_gateway, upstreams, upstream, tmp_path
):
    cheapest, second, _, baseline = services.models
    with start_gateway(upstreams, shadow=True, baseline_model=baseline) as gateway:
        for model, is_stream in (("present-model", False), ("auto", True)):
            reply = create_completion(gateway, model=model, stream=is_stream)
            decision = (list(reply) if is_stream else [reply])[0].fedrouter
            assert (decision["model"], decision["routed_model"], decision["reasons"]) == (
                baseline,
                cheapest,
                ["shadow"],
            )
        assert (
            create_completion(gateway, routing={"allowed_models": [second, baseline]}).fedrouter["routed_model"]
            == second
        )
        upstream.handlers["present-model"] = reply_with_error(400)
        with pytest.raises(openai.BadRequestError):  # As without the gateway, no other model is tried.
            create_completion(gateway)
        assert set(upstream.requested_models) == {"present-model"}
        shadow = json.loads(run_report(gateway, "--json"))["shadow"]
        assert shadow["request_counts_by_model"] == {cheapest: 2, second: 1}
        assert (shadow["cost"], shadow["routed_cost"]) == pytest.approx((0.06, 2 * 0.004 + 0.0082))
        assert shadow["routed_quality"] < shadow["expected_quality"]
        assert "a saving of $0.0438 (73%)" in run_report(gateway)
        options = f"--data-directory={gateway.data_directory}", f"--credentials={services.federation.credentials_path}"
        run_command("audit", "replay", *options)

        write_gateway_config(tmp_path, format_toml(SETTINGS | {"embedder": services.embedder, "upstreams": upstreams}))
        del upstream.handlers["present-model"]
        wait_until(lambda: create_completion(gateway).fedrouter["model"] == cheapest)


def test_shadow_follows_its_own_conversations(services, start_gateway, upstreams, upstream):
    cheapest, second, _, baseline = services.models
    with start_gateway(upstreams, shadow=True, baseline_model=baseline) as gateway:
        # A model that would have taken over a conversation would have had no prompt cache.
        for text, first_model, expected_cost in (("First", cheapest, 0.004), ("Second", second, 0.005)):
            create_completion(gateway, text, routing={"allowed_models": [first_model, baseline]})
            reply = continue_conversation(gateway, text, routing={"allowed_models": [cheapest, baseline]})
            record = find_usage_record(gateway.data_directory, reply.fedrouter["decision_id"].partition(".")[0])
            assert (record.routed_model, record.routed_cost) == (cheapest, pytest.approx(expected_cost))
        upstream.handlers["present-model"] = reply_with_answer("call_0123456789")
        reply = create_completion(gateway, routing={"allowed_models": [second, baseline]})
        result = {"role": "tool", "tool_call_id": "call_0123456789", "content": "found"}
        messages = [{"role": "user", "content": "Draft a lease"}, reply.choices[0].message.to_dict(), result]
        assert create_completion(gateway, messages=messages).fedrouter["routed_model"] == second


def test_shadow_gives_no_cache_discount_to_a_model_without_a_cache(services, start_gateway, upstreams):
    upstreams[services.models[0]]["cache_seconds"] = 0
    with start_gateway(upstreams, shadow=True, baseline_model=services.models[-1]) as gateway:
        for reply in create_completion(gateway, "First"), continue_conversation(gateway, "First"):
            record = find_usage_record(gateway.data_directory, reply.fedrouter["decision_id"].partition(".")[0])
            assert (record.routed_model, record.routed_cost) == (services.models[0], pytest.approx(0.005))


def test_holdout_measures_cost_and_quality(services, start_gateway, upstreams, upstream):
    def run_conversation(index):
        decisions = [
            create_completion(gateway, f"Lease {index}").fedrouter,
            continue_conversation(gateway, f"Lease {index}").fedrouter,
        ]
        quality = (0.6 if decisions[0]["model"] == baseline else 0.4) + index % 2 / 5
        gateway.http.post(
            "/v1/feedback", json={"decision_id": decisions[0]["decision_id"], "quality": quality}
        ).raise_for_status()
        return tuple((decision["model"], "holdout" in decision["reasons"]) for decision in decisions)

    cheapest, baseline = services.models[0], services.models[3]
    with start_gateway(upstreams, "--workers=2", holdout_share=0.5, baseline_model=baseline) as gateway:
        assert json.loads(run_report(gateway, "--json"))["holdout"] is None
        with ThreadPoolExecutor(4) as executor:
            conversations = list(executor.map(run_conversation, range(200)))
        # These could not have gone to the baseline model, so they are in neither arm.
        for _ in range(10):
            assert (
                create_completion(gateway, routing={"allowed_models": services.models[:3]}).fedrouter["model"]
                == cheapest
            )
            assert create_completion(gateway, model=cheapest).fedrouter["model"] == cheapest
        holdout, text = json.loads(run_report(gateway, "--json"))["holdout"], run_report(gateway)
        upstream.handlers["present-model"] = reply_with_error(500)
        assert {create_completion(gateway, f"Will {index}").fedrouter["model"] for index in range(30)} == {cheapest}
    arms = ((cheapest, False),) * 2, ((baseline, True),) * 2
    assert holdout["grade_counts"] == list(map(conversations.count, arms)) and sum(holdout["grade_counts"]) == 200
    assert sum(holdout["request_counts"]) == 400 and min(holdout["grade_counts"]) > 60
    assert holdout["saving"] == pytest.approx([0.8] * 3, abs=0.001) and "The measured saving is 80%" in text
    estimate, low, high = holdout["quality_difference"]
    assert -0.32 < low < estimate < high < -0.08


@pytest.mark.parametrize("settings", [{"shadow": True}, {"holdout_share": 0.1}, {"baseline_model": "b"}])
def test_baseline_model_must_be_an_upstream(tmp_path, settings):
    (path := tmp_path / "gateway.toml").write_text(format_toml(settings | {"upstreams": {"a": {"base_url": "u"}}}))
    with pytest.raises(InvalidInputError, match="baseline_model"):
        load_gateway_config(path)

"""The plug-in's failure rules under common settings of LiteLLM's Router."""

import contextlib

import pytest

from tests.integration.gateway.test_litellm_sdk import MESSAGES, create_router, litellm, node, runner  # noqa: F401
from tests.support.gateway import create_model_list
from tests.support.mock_upstream import reply_with_error

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:.*ReadOnly.*:UserWarning")


@pytest.mark.parametrize(
    "has_direct_group",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue"))],
)
def test_group_that_is_no_fallback_does_not_enable_a_cooldown(
    create_router, runner, upstream, services, has_direct_group
):
    model_list, model = create_model_list(services.models, upstream.url), services.models[0]
    if has_direct_group:
        model_list.append({"model_name": "direct", "litellm_params": dict(model_list[0]["litellm_params"])})
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], num_retries=0)
    upstream.handlers[model] = reply_with_error(429)
    with pytest.raises(litellm.RateLimitError):
        runner.run(router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": [model]}))
    upstream.reset()
    with contextlib.suppress(litellm.ServiceUnavailableError):
        runner.run(router.acompletion("auto", MESSAGES, fedrouter={"allowed_models": [model]}))
    assert upstream.requested_models == [model]


@pytest.mark.parametrize("status", [400, 404])
@pytest.mark.parametrize("retry_policy", [None, {"BadRequestErrorRetries": 0}], ids=["default", "policy"])
def test_refusal_leads_to_the_next_best_model_under_a_retry_policy(
    create_router, runner, upstream, services, retry_policy, status
):
    upstream.handlers[services.models[0]] = reply_with_error(status)
    with contextlib.suppress(litellm.BadRequestError, litellm.NotFoundError):
        runner.run(create_router(retry_policy=retry_policy)[0].acompletion("auto", MESSAGES))
    assert upstream.requested_models == list(services.models[:2])

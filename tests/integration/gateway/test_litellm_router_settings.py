"""The plug-in's failure rules under common settings of LiteLLM's Router."""

import contextlib

import pytest

from tests.integration.gateway.test_litellm_sdk import MESSAGES, create_router, litellm, node, runner  # noqa: F401
from tests.support.gateway import create_model_list
from tests.support.mock_upstream import reply_with_answer, reply_with_error

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:.*ReadOnly.*:UserWarning")


@pytest.mark.parametrize("fallbacks", [None, [{"auto": ["backup"]}, {"other": ["direct"]}, {"direct": ["auto"]}]])
@pytest.mark.parametrize("has_direct_group", [False, True])
def test_group_that_is_no_fallback_does_not_enable_a_cooldown(
    create_router, runner, upstream, services, has_direct_group, fallbacks
):
    model_list, model = create_model_list(services.models, upstream.url), services.models[0]
    if has_direct_group:
        model_list.append({"model_name": "direct", "litellm_params": dict(model_list[0]["litellm_params"])})
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], num_retries=0, fallbacks=fallbacks)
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


def create_backup_list(services, upstream, status):
    """Every model also has a deployment in `backup`. Those in `auto` reply with `status`."""
    model_list = create_model_list(services.models, upstream.url)[:-1]
    backups = [{"model_name": "backup", "litellm_params": e["litellm_params"] | {"api_key": "b"}} for e in model_list]

    def reply_by_key(request, fields):
        is_backup = request.headers["authorization"] == "Bearer b"
        return (reply_with_answer() if is_backup else reply_with_error(status))(request, fields)

    upstream.handlers = dict.fromkeys(services.models, reply_by_key)
    return model_list + backups


@pytest.mark.parametrize("status", [404, 429])
@pytest.mark.parametrize(
    ("settings", "keywords"),
    [
        ({"fallbacks": [{"auto": ["backup"]}]}, {}),
        ({"fallbacks": [{"auto": ["backup"]}], "retry_policy": {"BadRequestErrorRetries": 0}}, {}),
        ({"default_fallbacks": ["backup"]}, {}),
        ({}, {"fallbacks": ["backup"]}),
        ({}, {"fallbacks": [{"model": "backup"}]}),
    ],
)
def test_restricted_requests_reach_their_model_in_a_fallback_group(
    create_router, runner, upstream, services, settings, keywords, status
):
    model_list, routing = create_backup_list(services, upstream, status), {"allowed_models": services.models[:1]}
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], num_retries=0, **settings)
    for _ in range(2):
        runner.run(router.acompletion("auto", MESSAGES, fedrouter=routing, **keywords))
    assert set(upstream.requested_models) == {services.models[0]} and len(upstream.requests) <= 4


def test_404_of_every_deployment_is_sent_once_to_each(create_router, runner, upstream, services):
    model_list = create_backup_list(services, upstream, 404)
    upstream.handlers = dict.fromkeys(services.models, reply_with_error(404))
    router = litellm.Router(model_list=model_list, plugins=[create_router()[1]], fallbacks=[{"auto": ["backup"]}])
    with pytest.raises(litellm.NotFoundError):
        runner.run(router.acompletion("auto", MESSAGES))
    assert upstream.requested_models == list(services.models) * 2


def test_fallback_of_an_alias_enables_a_cooldown(create_router, runner, upstream, services):
    router = litellm.Router(
        model_list=create_backup_list(services, upstream, 429), plugins=[create_router()[1]], num_retries=0,
        model_group_alias={"alias": "auto"}, fallbacks=[{"alias": ["backup"]}],
    )  # fmt: skip
    for _ in range(2):
        runner.run(router.acompletion("alias", MESSAGES, fedrouter={"allowed_models": services.models[:1]}))
    assert len(upstream.requests) == 3


def test_request_without_fallbacks_starts_no_cooldown(create_router, runner, upstream, services):
    router = litellm.Router(
        model_list=create_backup_list(services, upstream, 429), plugins=[create_router()[1]], num_retries=0,
        fallbacks=[{"auto": ["backup"]}],
    )  # fmt: skip
    routing = {"allowed_models": services.models[:1]}
    for _ in range(2):
        with pytest.raises(litellm.RateLimitError):
            runner.run(router.acompletion("auto", MESSAGES, fedrouter=routing, disable_fallbacks=True))

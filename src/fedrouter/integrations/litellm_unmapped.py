"""Records the calls that no decision covers, such as LiteLLM's fallback to a group without mapped models."""

import asyncio
import contextlib
import secrets
import weakref
from collections.abc import Mapping
from typing import Any, NamedTuple

import litellm
from msgspec.structs import replace

from fedrouter.formats.usage import UsageRecord, create_free_record, get_record_decision_id
from fedrouter.integrations.litellm_attempt import is_same_model, may_be_billed, read_response
from fedrouter.integrations.litellm_calls import schedule_call
from fedrouter.integrations.routed_request import RoutedRequest
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API, RESPONSES_API
from fedrouter.integrations.rules.request_profile import RequestProfile
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.usage.costs import compute_usage, estimate_usage
from fedrouter.router.options import RouteOptions

# In the details of LiteLLM's log of a call, which its later hooks get.
_RECORD_ID_KEY = "fedrouter_record_id"
# Reserved for an answer without a limit.
_DEFAULT_OUTPUT_TOKENS = 8192


class _OpenCall(NamedTuple):
    estimate: UsageRecord
    call_type: object


class UnmappedCalls:
    """A record's model is the deployment's `litellm_params.model`. Of several outcomes of a call, the first counts."""

    def __init__(self, owner: TextRouter) -> None:
        self._owner = owner
        self._open_calls: dict[str, _OpenCall] = {}

    async def start_call(
        self, fields: Mapping[str, Any], call_type: object, options: RouteOptions, earlier: UsageRecord | None,
        is_budgeted: bool,
    ) -> None:  # fmt: skip
        """Return once the call's estimate is durable. `earlier` is that of the request's last routed attempt."""
        call_log, model, usage = fields["litellm_logging_obj"], str(fields.get("model")), self._owner.usage
        if (call := self._open_calls.get(call_log.model_call_details.get(_RECORD_ID_KEY))) is not None:
            if call.call_type != call_type and is_same_model(call.estimate.model, model):
                return  # LiteLLM has translated the call.
            self._end_call(call.estimate.decision_id)
        await usage.wait_until_started()
        await usage.wait_until_registered()
        request = RoutedRequest(self._owner, CHAT_API if "messages" in fields else RESPONSES_API, fields, options)
        source = earlier or create_free_record("answer", "", "", "", "")
        estimated_usage = estimate_usage(None, request.profile.estimated_tokens, source.cost, False)
        record_id = f"{get_record_decision_id(source.decision_id)}-unmapped{secrets.token_hex(4)}"
        estimate = UsageRecord(
            record_id, int(usage.get_time()), model, options.client or "", options.matter or "", *estimated_usage,
            "answer", *request.caller,
        )  # fmt: skip
        amount = max(estimate.cost, _compute_max_cost(fields, request.profile))
        reservation = await usage.reserve_budget(request.caller, amount) if is_budgeted else None
        usage.start_call(estimate, reservation, amount)
        self._open_calls[record_id] = _OpenCall(estimate, call_type)
        call_log.model_call_details[_RECORD_ID_KEY] = record_id
        # Nothing reports a cancelled call, but LiteLLM then releases this object.
        weakref.finalize(call_log, schedule_call, asyncio.get_running_loop(), self._end_call, record_id)
        await usage.wait_until_logged()

    async def record_reply(self, call_log: Any, response: object) -> None:
        """Record a whole reply before its caller gets it. LiteLLM prices and logs it only later."""
        if call_log is not None and (details := call_log.model_call_details).get(_RECORD_ID_KEY) in self._open_calls:
            cost = call_log._response_cost_calculator(result=response)
            await self.record_answer({**details, "response_cost": cost}, response)

    async def record_answer(self, details: Mapping[str, Any], response: object) -> None:
        """The cost is the provider's own, or else LiteLLM's, or else the estimate."""
        if (call := self._open_calls.pop(details.get(_RECORD_ID_KEY, ""), None)) is None:
            return
        estimate, usage = call.estimate, self._owner.usage
        if details.get("cache_hit"):
            usage.end_call(estimate.decision_id, may_be_billed=False)
            return
        answer = read_response(response) or Answer(CHAT_API)
        if answer.usage.cost is None:
            answer.usage.cost = details.get("response_cost") or None
        final_usage = compute_usage(answer, None, estimate.input_tokens, estimate.cost)
        usage.append_record(replace(estimate, time=int(usage.get_time()), **final_usage._asdict()))
        await usage.flush_records()

    def record_failure(self, details: Mapping[str, Any]) -> None:
        """The failure of an earlier attempt's stream can be logged after this call has started."""
        call = self._open_calls.get(details.get(_RECORD_ID_KEY, ""))
        if call is not None and is_same_model(call.estimate.model, str(details.get("model"))):
            error = details.get("exception")
            is_billed = error is None or details.get("combined_usage_object") is not None or may_be_billed(error)
            self._end_call(call.estimate.decision_id, is_billed)

    def _end_call(self, record_id: str, is_billed: bool = True) -> None:
        if self._open_calls.pop(record_id, None) is not None:
            self._owner.usage.end_call(record_id, is_billed, is_sent=True)


def _compute_max_cost(fields: Mapping[str, Any], profile: RequestProfile) -> float:
    """Use the deployment's prices, or else LiteLLM's. Return 0 without any."""
    prices = fields
    if fields.get("output_cost_per_token") is None:
        with contextlib.suppress(Exception):  # LiteLLM raises a plain Exception for an unknown model.
            prices = litellm.get_model_info(str(fields.get("model")))
    output_tokens = profile.answer_count * (profile.max_output_tokens or _DEFAULT_OUTPUT_TOKENS)
    input_price, output_price = (float(prices.get(f"{side}_cost_per_token") or 0) for side in ("input", "output"))
    return input_price * profile.estimated_tokens + output_price * output_tokens

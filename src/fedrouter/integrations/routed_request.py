"""One request through its attempts."""

import functools
import math
import time
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.errors import FedRouterError, NoEligibleModelError, NotFoundError
from fedrouter.formats.usage import Caller, UsageRecord, create_free_record
from fedrouter.integrations.budgeted_choice import BudgetedChoice
from fedrouter.integrations.conversation_index import compute_owner
from fedrouter.integrations.decision_group import embed_texts
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.model_choice import is_model_granted
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.capabilities import (
    get_refusal_scope,
)
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, ProbeTimes, Scope
from fedrouter.integrations.rules.conversations import (
    PreviousTurn,
)
from fedrouter.integrations.rules.provider_errors import ErrorKind
from fedrouter.integrations.rules.providers import ModelEndpoint
from fedrouter.integrations.rules.request_fields import find_field_use
from fedrouter.integrations.rules.request_profile import (
    ATTACHMENT_FEATURES,
    UNBOUNDED_TOKENS,
    RequestProfile,
    compute_identifier_keys,
    create_profile,
)
from fedrouter.integrations.rules.stalls import PendingCall
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.usage.costs import Tariff, compute_usage, estimate_usage
from fedrouter.integrations.usage.leases import Reservation
from fedrouter.integrations.usage.recorder import BudgetExhaustedError
from fedrouter.policy.decision import Decision
from fedrouter.router.options import DecisionReason, RouteOptions
from fedrouter.router.queries import Outcome, Query

_MAX_USER_LENGTH = 128


class Attempt(msgspec.Struct, frozen=True):
    """One decision and the call that follows it. `probed_scopes` are those in which its circuit was open.

    `estimate` is recorded if the call may have been billed, but nothing is known of its answer. `tariff` is that at
    the time of the decision.
    """

    decision: DecisionReport
    call: PendingCall
    probed_scopes: list[Scope]
    estimate: UsageRecord
    tariff: Tariff | None
    endpoint: ModelEndpoint


class RoutedRequest(BudgetedChoice):
    """Its user calls the providers, and reports each attempt's outcome.

    Each attempt is a decision of its own, from the table in force at its time. `fields` has no routing parameters.
    With `is_retry`, the request has failed before, so its failures are no further evidence against a provider.
    `conversation_tag` goes into the next request's PreviousTurn. `records` has those of its calls that have ended.
    """

    __slots__ = (
        "_api", "_attempt", "_errors", "_header_lines", "_needs_lookup", "_reservation", "_turn_owner", "caller",
        "conversation_tag", "is_retry", "records",
    )  # fmt: skip

    def __init__(
        self, owner: TextRouter, api: Api, fields: Mapping[str, Any], options: RouteOptions, header_lines: bytes = b"",
        caller: Caller = Caller(),  # noqa: B008
    ) -> None:  # fmt: skip
        owner.usage.start_syncing()
        super().__init__(owner, create_profile(api, fields, caller.key), options, header_lines)
        self._api, self.is_retry, self.conversation_tag = api, False, 0
        self.find_field_use = functools.partial(find_field_use, api, fields, self.profile.features)
        self.records: list[UsageRecord] = []
        # Of the attempt that is being started.
        self._reservation: Reservation | None = None
        self._attempt: tuple[DecisionReport, list[Scope], UsageRecord, Tariff | None, ModelEndpoint] | None = None
        # The name of the endpoint that failed, or of the model that refused.
        self._errors: list[tuple[str, ErrorKind]] = []
        has_user = not caller.user and ("user" in fields or "metadata" in fields)
        self.caller = caller._replace(user=_read_user(fields)) if has_user else caller
        self._header_lines, self._needs_lookup = header_lines, bool(self.profile.earlier_keys)
        self._turn_owner = compute_owner(caller.key)

    def continue_request(self, earlier: "RoutedRequest") -> None:
        """Take over the attempts of `earlier`, of which this request is a retry."""
        self.refusals_by_model, self.refusal_scope = earlier.refusals_by_model, earlier.refusal_scope
        self._errors, self._tried_domains = earlier._errors, earlier._tried_domains

    async def find_previous_turn(self) -> PreviousTurn | None:
        """Set `previous_turn`, and add the tokens that the provider has stored. `start_attempt` calls this too."""
        if self._needs_lookup:
            index, profile = self._owner.conversations, self.profile
            if profile.stored_keys or profile.claimed_keys:
                await self._check_owners()
            tagged_model = index.get_model(profile.tagged_model_hash)
            turn = await index.find_turn(profile.earlier_keys, profile.is_exchange(), may_wait=tagged_model is None)
            if tagged_model is not None and (turn is None or turn.model != tagged_model):
                turn = PreviousTurn(tagged_model, 0, 0.0)
            self.previous_turn, self._needs_lookup = turn, False
            if turn is not None and self.profile.has_provider_state():
                profile = replace(self.profile, input_tokens=self.profile.estimated_tokens)
                profile = self._add_stored_tokens(profile, turn)
                routed_profile = profile if self._options.input_tokens is None else self.profile
                max_tokens = profile.max_input_tokens
                if profile.has_stored_turns and turn.token_count:
                    max_tokens += BYTES_PER_TOKEN * turn.token_count - UNBOUNDED_TOKENS
                self.profile = replace(
                    routed_profile, estimated_tokens=profile.input_tokens, max_input_tokens=max_tokens
                )
                if not self._errors:
                    self.refusal_scope = get_refusal_scope(self.profile, self._header_lines)
        return self.previous_turn

    async def _check_owners(self) -> None:
        """A key may refer only to what a provider stores for it. An unknown ID may be another key's in another form.

        The token may refer to anything, and takes no conversation from its key.
        """
        stored_keys, claimed_keys, index = (
            self.profile.stored_keys,
            self.profile.claimed_keys,
            self._owner.conversations,
        )
        if self.caller.key:
            # A history with reasoning items must not depend on the store.
            owners = await index.find_owners(
                (*stored_keys, *claimed_keys), stored_keys, self.profile.has_provider_state()
            )
            if not (owners.keys() >= set(stored_keys) and {0, self._turn_owner}.issuperset(owners.values())):
                message = "the request refers to a stored response, item or conversation that this key did not create"
                raise NotFoundError(message, "previous_response_not_found")
        elif (key := self.profile.key) in claimed_keys:
            self._turn_owner = (await index.find_owners([key], (), may_wait=False)).get(key, self._turn_owner)

    def count_attempts(self) -> int:
        """Only a content filter's refusal counts. After any other, the next model may be capable of the request."""
        filter_count = sum(kind is ErrorKind.CONTENT_FILTER for _, kind in self._errors)
        return list(self.refusals_by_model.values()).count(False) + filter_count

    async def start_attempt(self, messages: object, may_add_model: bool = True) -> Attempt:
        """Decide among the endpoints that have not been tried, or raise NoEligibleModelError.

        Without `may_add_model`, only the other endpoints of the models that have been tried remain.
        """
        owner, self._may_add_model, self._attempt = self._owner, may_add_model, None
        if not owner.usage.start_syncing().may_call:
            await owner.usage.wait_until_registered()
        if self._needs_lookup:
            await self.find_previous_turn()
        budget_error, likely_amount, may_be_stale = None, math.inf, True
        while True:
            pool, embedder = owner.get_inputs(may_be_stale)
            try:
                # A request that no model can serve is refused before it is embedded.
                self._select_models(pool)
            except FedRouterError:
                if owner.node.table is pool.table:
                    raise
                may_be_stale = False
                continue
            if self._space is None or pool.table.embedding_space != self._space:
                self._space, self.query = embedder.embedding_space, Query(self._options)
                self.inline_embedder = None
                if self.may_embed() and embedder.is_inline:
                    self.query.text, self.inline_embedder = embedder.extract_text(messages), embedder
                elif self.may_embed():
                    if owner.embedder_provider is not None:
                        await self._record_embedding(owner.embedder_provider)
                    if self.may_embed():
                        self.query.embedding, self.query.text_record = await owner.embed_messages(embedder, messages)
            self._rejected_preferences, may_be_stale = (), False
            try:
                if owner.usage.has_budget:
                    self._reservation = await self._reserve_budget(self.caller, likely_amount)
                await owner.decisions.add_item(self)
            except BudgetExhaustedError as error:
                if likely_amount < math.inf:
                    raise
                if self._options.max_quality_loss is not None:
                    embed_texts([self])
                likely_amount = self._restrict_to_budget(budget_error := error)
                continue
            except BaseException as error:
                if self._attempt is not None:  # It was not sent, so a later attempt may use its endpoint.
                    self._restore_endpoint(self._attempt[0].model, self._attempt[-1])
                self._cancel_attempt()
                if budget_error is not None and isinstance(error, NoEligibleModelError):
                    raise budget_error from None
                raise
            if (
                self._attempt is not None
                and self._is_allowed(self._attempt[-1].provider)
                and is_model_granted(self.get_granted_models, self._attempt[0].model)
            ):
                break
            # A table of another embedding space has come into force, or the client's providers or the key have changed.
            self._cancel_attempt()
        report, probed_scopes, estimate, tariff, endpoint = self._attempt
        call = owner.stalls.start_call(endpoint.name, "stream" in self.profile.features, owner.clock.get_time())
        if self.profile.is_deferred:
            owner.stalls.exempt_call(call)
        if (turn := self.previous_turn) is not None:
            call.is_held = turn.model == report.model and self.profile.is_exchange()
        return Attempt(report, call, probed_scopes, estimate, tariff, endpoint)

    def create_query(self, probe_times_by_scope: ProbeTimes) -> Query:
        self._probe_times_by_scope, self._preferences, self._decision_time = probe_times_by_scope, [], time.monotonic()
        query = self.query
        query.text = None
        return Query(self._get_options, None, query.embedding, query.text_record)

    def accept_outcome(self, outcome: Outcome) -> bool:
        if isinstance(outcome, FedRouterError):
            return not self._handle_error(outcome)
        self._accept_decision(outcome)
        return True

    def _accept_decision(self, decision: Decision) -> None:
        """Log the call's estimate. `decide_group` then waits for that and for the audit record."""
        owner, profile, model, preference = self._owner, self.profile, decision.model, self._preferences[0]
        endpoint, probed_scopes = self._take_endpoint(model, now := self._decision_time), []
        for scope, probe_times in self._probe_times_by_scope.items():
            if (name := endpoint.name if scope is PROVIDER_SCOPE else model) in probe_times:
                owner.circuits.start_probe(scope, name, now)
                probed_scopes.append(scope)
        failed_models, reasons = self.refusals_by_model, _list_reason_names(preference.reasons)
        report = DecisionReport(
            model, decision.table_version, decision.decision_id or "", decision.expected_quality,
            decision.expected_cost, decision.is_unfamiliar, decision.is_exploration,
            tuple(name for name in failed_models if name != model) if failed_models else (),
            preference.skipped_models, reasons, self._cost_weight, profile.input_tokens,
            self.query.embedding is not None, endpoint.provider, self._options.task,
        )  # fmt: skip
        failed_models[model], tariff = False, self._pool.tariffs.get(model)
        estimate = self._create_record(report, None, tariff)
        reservation, self._reservation, amount = self._reservation, None, 0.0
        if reservation is not None:
            amount = self._compute_reservation(model) if self._has_known_cost(model) else reservation.amount
        owner.usage.start_call(estimate, reservation, amount)
        self._tried_domains += (endpoint.failure_domain,)
        self._attempt = report, probed_scopes, estimate, tariff, endpoint

    def _cancel_attempt(self) -> None:
        if self._attempt is not None:
            self._owner.usage.end_call(self._attempt[2].decision_id, may_be_billed=False)
        self._owner.usage.release_budget(self._reservation)
        self._reservation = self._attempt = None

    def end_attempt(
        self, attempt: Attempt, may_be_billed: bool, answer: Answer | None = None, is_sent: bool = True
    ) -> None:
        """Each attempt needs either this or `record_usage`. `answer` has the usage of one that was not forwarded.

        Without `is_sent`, the provider has certainly not received the text.
        """
        self._owner.stalls.discard_call(attempt.call)
        reported = None
        if answer is not None and (answer.usage.cost is not None or not answer.usage.has_estimated_counts()):
            reported = self._create_record(attempt.decision, answer, attempt.tariff)
        is_billed = may_be_billed or bool(reported and reported.cost)
        if record := self._owner.usage.end_call(attempt.estimate.decision_id, is_billed, reported, is_sent):
            self.records.append(record)

    def end_token_count(self, attempt: Attempt, is_sent: bool) -> None:
        """In place of `end_attempt`, for a call that only counts tokens."""
        self._owner.stalls.exempt_call(attempt.call)
        record = attempt.estimate.mark_unbilled(is_sent)
        self._owner.usage.append_record(replace(record, outcome="token_count") if is_sent else record)

    def record_failure(self, attempt: Attempt, kind: ErrorKind, retry_after_seconds: float = 0.0) -> None:
        self._owner.stalls.discard_call(attempt.call)
        name = attempt.endpoint.name if kind is ErrorKind.PROVIDER else attempt.decision.model
        if kind is ErrorKind.CONTENT_FILTER:
            self._spare_endpoints.pop(name, None)
        if kind is not ErrorKind.PROVIDER:
            self._tried_domains = self._tried_domains[:-1]
            self.refusals_by_model[name] = True
        elif retry_after_seconds > 0 or not (
            self.is_retry or attempt.call.is_counted() or (name, kind) in self._errors
        ):
            self._owner.circuits.record_failure(PROVIDER_SCOPE, name, time.monotonic(), retry_after_seconds)
        self._errors.append((name, kind))

    def allow_repeat(self, attempt: Attempt) -> None:
        """In place of `record_failure`, if the next attempt may go to the same endpoint."""
        self._restore_endpoint(attempt.decision.model, attempt.endpoint)

    def _restore_endpoint(self, model: str, endpoint: ModelEndpoint) -> None:
        self._spare_endpoints[model] = [endpoint, *self._spare_endpoints.pop(model, ())]

    def record_overdue_call(self, attempt: Attempt) -> None:
        """Count a call that ends without content as a failure, if it had stalled and no check has noticed."""
        if not attempt.call.is_counted() and attempt.call.is_overdue(self._owner.clock.get_time()):
            self._owner.circuits.record_failure(PROVIDER_SCOPE, attempt.endpoint.name, time.monotonic())

    def record_success(self, attempt: Attempt) -> None:
        circuits, now, probed_scopes = self._owner.circuits, time.monotonic(), attempt.probed_scopes
        circuits.record_success(PROVIDER_SCOPE, attempt.endpoint.name, now, PROVIDER_SCOPE in probed_scopes)
        circuits.record_success(self.refusal_scope, attempt.decision.model, now, self.refusal_scope in probed_scopes)
        # Only an answer shows that the request was valid. Only one provider can continue what it has stored.
        for model, kind in dict.fromkeys(self._errors) if self._errors else ():
            if (
                kind is ErrorKind.CAPABILITY
                and self.refusals_by_model.get(model)
                and not self.profile.has_provider_state()
            ):
                circuits.record_failure(self.refusal_scope, model, now)

    def record_turn(self, attempt: Attempt, identifiers: list[object], answer: Answer | None = None) -> None:
        """Call this before the caller can act on the answer, and at its end with the whole `answer`."""
        profile, key = self.profile, self.profile.key
        durable_keys: set[int] = set()
        token_counts = {key: profile.estimated_tokens}
        if answer is not None and "thread" in profile.features:
            identifiers = [*identifiers, answer.message_id]
        if identifiers or profile.has_stored_turns:
            durable_keys.update(compute_identifier_keys(identifiers))
            if profile.has_stored_turns and key in profile.earlier_keys:  # It is that of `conversation`.
                durable_keys.add(key)
            stored_tokens = max(profile.estimated_tokens - profile.repeated_tokens, 0)
            if self._api is RESPONSES_API and answer is not None:
                stored_tokens = self._count_stored_tokens(stored_tokens, answer)
            token_counts |= dict.fromkeys((*compute_identifier_keys(identifiers, key), *durable_keys), stored_tokens)
        self._owner.conversations.record_turn(
            token_counts, durable_keys, attempt.decision.model, self.conversation_tag, self._turn_owner,
            attempt.decision.decision_id.partition(".")[0], (self._options.client or "", self._options.matter or ""),
        )  # fmt: skip
        if identifiers and answer is None:
            self._owner.conversations.publish_turns()

    def record_usage(self, attempt: Attempt, answer: Answer) -> UsageRecord:
        self._owner.usage.append_record(record := self._create_record(attempt.decision, answer, attempt.tariff))
        self.records.append(record)
        return record

    async def _record_embedding(self, provider: str) -> None:
        """A hosted embedder receives the text before there is a decision."""
        record = create_free_record("embedding", "", provider, self._options.client or "", self._options.matter or "")
        self._owner.usage.append_record(
            replace(record, time=int(self._owner.usage.get_time()), **self.caller._asdict())
        )
        self.records.append(record)
        await self._owner.usage.wait_until_logged()

    def _add_stored_tokens(self, profile: RequestProfile, turn: PreviousTurn) -> RequestProfile:
        """What the provider may truncate counts toward the cost as far as it fits, and excludes no model."""
        input_tokens = profile.input_tokens + turn.token_count
        if not profile.has_stored_turns:
            input_tokens = max(profile.input_tokens, turn.token_count + profile.repeated_tokens)
        if not profile.may_truncate:
            return replace(profile, input_tokens=input_tokens)
        settings = self._owner.get_pool(self._owner.node.table).models.get(turn.model)
        if settings is not None and settings.context_tokens is not None:
            input_tokens = max(profile.input_tokens, min(input_tokens, settings.context_tokens))
        return replace(profile, input_tokens=input_tokens, droppable_tokens=input_tokens - profile.input_tokens)

    def _count_stored_tokens(self, prompt_tokens: int, answer: Answer) -> int:
        """Only the provider's count shows what is left after a truncation, and what an attachment adds."""
        answer_tokens = len("".join(answer.text_parts).encode(errors="replace")) // BYTES_PER_TOKEN
        if self.profile.may_truncate and answer.usage.input_tokens is not None:
            prompt_tokens = max(answer.usage.input_tokens - self.profile.repeated_tokens, 0)
        elif answer.usage.input_tokens and not self.profile.features.isdisjoint(ATTACHMENT_FEATURES):
            prompt_tokens = max(answer.usage.input_tokens - self.profile.repeated_tokens, prompt_tokens)
        return prompt_tokens + answer_tokens

    def _create_record(self, decision: DecisionReport, answer: Answer | None, tariff: Tariff | None) -> UsageRecord:
        """Without `answer`, it is the call's estimate."""
        client, matter, profile = self._options.client or "", self._options.matter or "", self.profile
        has_search = "web_search_options" in profile.features
        input_tokens, expected_cost = self._estimate_call(decision.model, decision.expected_cost)
        if answer is None:
            usage = estimate_usage(tariff, input_tokens, profile.answer_count * expected_cost, has_search)
        else:
            has_other_model = answer.usage.model is not None or answer.usage.iterations
            other_tariffs = self._owner.get_tariffs_by_provider_name() if has_other_model else {}
            if has_search:
                answer.usage.expect_web_search()
            usage = compute_usage(answer, tariff, input_tokens, expected_cost, other_tariffs)
        now = int(self._owner.usage.get_time())
        record = UsageRecord(
            decision.decision_id.partition(".")[0], now, decision.model, client, matter, *usage,
            "answer", *self.caller, decision.provider or "", expected_cost, decision.expected_quality,
        )  # fmt: skip
        if profile.answer_count > 1:
            # Under another ID, feedback cannot take the cost of all answers for that of one.
            record = replace(record, decision_id=f"{record.decision_id}-all")
        return record


@functools.lru_cache(256)
def _list_reason_names(reasons: DecisionReason) -> tuple[str, ...]:
    return tuple(str(reason.name).lower() for reason in reasons)


def _read_user(fields: Mapping[str, Any]) -> str:
    """The Messages API has it in `metadata`. A gateway leaves both fields undecoded."""
    user, metadata = (
        msgspec.json.decode(value) if isinstance(value, msgspec.Raw) else value
        for value in (fields.get("user"), fields.get("metadata"))
    )
    user = metadata.get("user_id") if user is None and isinstance(metadata, dict) else user
    return "".join(filter(str.isprintable, user[:_MAX_USER_LENGTH])) if isinstance(user, str) else ""

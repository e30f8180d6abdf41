"""One request through its attempts."""

import time
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.embedders.base import BYTES_PER_TOKEN
from fedrouter.errors import (
    EmbeddingSpaceError,
    InvalidInputError,
    NoEligibleModelError,
)
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.pricing import TokenUsage, compute_call_cost
from fedrouter.formats.usage import Caller, UsageRecord, create_free_record
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.capabilities import (
    ModelSettings,
    get_refusal_scope,
    select_capable_models,
)
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Scope
from fedrouter.integrations.rules.conversations import (
    PreviousTurn,
    compute_cache_saving,
    should_hold_model,
)
from fedrouter.integrations.rules.provider_errors import ErrorKind
from fedrouter.integrations.rules.providers import AllowedProviders, ModelEndpoint, select_endpoints
from fedrouter.integrations.rules.request_profile import RequestProfile, compute_identifier_keys, create_profile
from fedrouter.integrations.rules.stalls import PendingCall
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.usage.costs import Tariff, compute_usage
from fedrouter.policy.decision import (
    MAX_COST_WEIGHT,
    MAX_INPUT_TOKENS,
    NO_QUALITY_LOSS_LIMIT,
    Decision,
    ModelEstimate,
    apply_defaults,
    check_parameters,
    find_models_beyond_limit,
)
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.options import DecisionReason, RouteOptions, annotate_options
from fedrouter.router.text_records import TextRecord, create_text_records

_NO_REASON = DecisionReason(0)
# The budget reserves this for an answer whose request sets no limit.
_RESERVED_OUTPUT_TOKENS = 8192
# Some clients send a huge limit to mean none. Reserving that would make every other request wait.
_MAX_RESERVED_OUTPUT_TOKENS = 131_072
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


class RoutedRequest:
    """Applies the rules. Its user calls the providers, and reports each attempt's outcome.

    Each attempt is a decision of its own, from the table in force at its time. The rules act only through the
    decision's `allowed_models` and `cost_weight`, so the audit log replays it. `fields` has no routing parameters.
    With `is_retry`, the request has failed before, so its failures are no further evidence against a provider.
    Only `allowed_providers` receive its text. `conversation_tag` goes into the next request's PreviousTurn.
    """

    is_retry = False
    allowed_providers: AllowedProviders = None
    conversation_tag = 0
    previous_turn: PreviousTurn | None = None
    _may_add_model = True
    _table: RoutingTable
    _models: dict[str, ModelSettings]
    _endpoints_by_model: Mapping[str, Collection[ModelEndpoint]]
    _capable_models: list[str]

    def __init__(
        self, owner: TextRouter, api: Api, fields: Mapping[str, Any], options: RouteOptions, header_lines: bytes = b"",
        caller: Caller = Caller(),  # noqa: B008
    ) -> None:  # fmt: skip
        owner.usage.start_syncing()
        self._owner, self._api, profile = owner, api, create_profile(api, fields)
        self._space: EmbeddingSpace | None = None
        self._embedding: NDArray[np.float32] | None = None
        self._text_records: list[TextRecord] = []
        # The model of each earlier attempt, and whether it refused the request.
        self.refusals_by_model: dict[str, bool] = {}
        # The untried endpoints of those models, the latest model last.
        self._spare_endpoints: dict[str, list[ModelEndpoint]] = {}
        # The name of the endpoint that failed, or of the model that refused.
        self._errors: list[tuple[str, ErrorKind]] = []
        self.caller = caller if caller.user else caller._replace(user=_read_user(fields))
        self._header_lines, self._needs_lookup = header_lines, bool(profile.earlier_keys)
        if options.input_tokens is not None:
            profile = replace(profile, input_tokens=options.input_tokens, droppable_tokens=0)
        if options.max_cost is not None and profile.answer_count > 1:
            options = replace(options, max_cost=options.max_cost / profile.answer_count)
        cost_weight = owner.settings.cost_weight if options.cost_weight is None else options.cost_weight
        max_loss = owner.settings.max_quality_loss if options.max_quality_loss is None else options.max_quality_loss
        self._cost_weight, max_quality_loss, _ = apply_defaults(cost_weight, max_loss)
        check_parameters(self._cost_weight, 0, 0, max_quality_loss)
        self._reasons = _NO_REASON
        if (budget_weight := owner.usage.budget_cost_weight) > self._cost_weight:
            # The budget states a weight, which lifts the default limit on quality loss. A stated limit stays.
            self._cost_weight = cost_weight = budget_weight
            self._reasons = DecisionReason.BUDGET
        self.profile, self._refusal_scope = profile, get_refusal_scope(profile, header_lines)
        self._options = replace(options, cost_weight=cost_weight, max_quality_loss=max_loss)

    def continue_request(self, earlier: "RoutedRequest") -> None:
        """Take over the attempts of `earlier`, of which this request is a retry."""
        self.refusals_by_model, self._refusal_scope = earlier.refusals_by_model, earlier._refusal_scope
        self._errors = earlier._errors

    async def find_previous_turn(self) -> PreviousTurn | None:
        """Set `previous_turn`, and add the tokens that the provider has stored. `start_attempt` calls this too."""
        if self._needs_lookup:
            has_identifiers = self.profile.is_tool_result or self.profile.has_provider_state()
            turn = await self._owner.conversations.find_turn(self.profile.earlier_keys, has_identifiers)
            self.previous_turn, self._needs_lookup = turn, False
            if turn is not None and self.profile.has_provider_state() and self._options.input_tokens is None:
                self.profile = self._add_stored_tokens(self.profile, turn)
                if not self._errors:
                    self._refusal_scope = get_refusal_scope(self.profile, self._header_lines)
        return self.previous_turn

    def count_attempts(self) -> int:
        """Only a content filter's refusal counts. After any other, the next model may be capable of the request."""
        filter_count = sum(kind is ErrorKind.CONTENT_FILTER for _, kind in self._errors)
        return list(self.refusals_by_model.values()).count(False) + filter_count

    def get_capable_count(self) -> int:
        return len(self._capable_models)

    def has_untried_model(self) -> bool:
        return any(name not in self.refusals_by_model for name in self._capable_models)

    def may_embed(self) -> bool:
        provider = self._owner.embedder_provider
        return provider is None or self.allowed_providers is None or provider in self.allowed_providers

    def has_spare_endpoint(self) -> bool:
        return bool(self._spare_endpoints)

    async def start_attempt(self, messages: object, may_add_model: bool = True) -> Attempt:
        """Decide among the endpoints that have not been tried, or raise NoEligibleModelError.

        Without `may_add_model`, only the other endpoints of the models that have been tried remain.
        """
        owner, result, self._may_add_model = self._owner, None, may_add_model
        await self.find_previous_turn()
        while result is None:
            # A request that no model can serve is refused before it is embedded.
            self._select_models(table := owner.node.table)
            if table.embedding_space != self._space:
                embedder = owner.get_embedder(table)
                if (may_embed := self.may_embed()) and owner.embedder_provider is not None and not embedder.is_inline:
                    await self._record_embedding(owner.embedder_provider)
                self._embedding = await owner.embed_messages(embedder, messages) if may_embed else None
                self._text_records = create_text_records([embedder.extract_text(messages)], embedder)
                self._space = embedder.embedding_space
            reservation = await owner.usage.reserve_budget(self.caller, self._compute_highest_reservation())
            try:
                result = self._decide(now := time.monotonic())
            finally:
                if result is None:
                    owner.usage.release_budget(reservation)
        decision, preference = result
        model, reasons = decision.model, preference.reasons
        endpoint, probed_scopes = self._take_endpoint(model, now), []
        for scope, probe_times in self._probe_times_by_scope.items():
            if (name := endpoint.name if scope is PROVIDER_SCOPE else model) in probe_times:
                owner.circuits.start_probe(scope, name, now)
                probed_scopes.append(scope)
        report = DecisionReport(
            model, decision.table_version, str(decision.decision_id), decision.expected_quality,
            decision.expected_cost, decision.is_unfamiliar, decision.is_exploration,
            tuple([name for name in self.refusals_by_model if name != model]),
            preference.skipped_models, tuple([str(reason.name).lower() for reason in reasons]) if reasons else (),
            self._cost_weight, self.profile.input_tokens, self._embedding is not None, endpoint.provider,
        )  # fmt: skip
        self.refusals_by_model[model] = False
        tariff = owner.tariffs.get(model)
        estimate = self._create_record(report, Answer(self._api), tariff)
        estimate = replace(estimate, cost=max(estimate.cost, self.profile.answer_count * report.expected_cost))
        owner.usage.start_call(estimate, reservation, self._compute_reservation(model) if reservation else 0.0)
        try:
            await owner.node.flush_decision_async(decision)
            await owner.usage.wait_until_logged()
        except BaseException:
            owner.usage.end_call(estimate.decision_id, may_be_billed=False)
            raise
        call = owner.stalls.start_call(endpoint.name, "stream" in self.profile.features, owner.clock.get_time())
        if self.profile.is_deferred:
            owner.stalls.exempt_call(call)
        call.is_held = DecisionReason.HELD_FOR_TOOL_EXCHANGE in reasons
        return Attempt(report, call, probed_scopes, estimate, tariff, endpoint)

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
        self._owner.usage.end_call(attempt.estimate.decision_id, is_billed, reported, is_sent)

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
            self.refusals_by_model[name] = True
        elif retry_after_seconds > 0 or not (self.is_retry or attempt.call.has_stalled or (name, kind) in self._errors):
            self._owner.circuits.record_failure(PROVIDER_SCOPE, name, time.monotonic(), retry_after_seconds)
        self._errors.append((name, kind))

    def record_overdue_call(self, attempt: Attempt) -> None:
        """Count a call that ends without content as a failure, if it had stalled and no check has noticed."""
        if not attempt.call.has_stalled and attempt.call.is_overdue(self._owner.clock.get_time()):
            self._owner.circuits.record_failure(PROVIDER_SCOPE, attempt.endpoint.name, time.monotonic())

    def record_success(self, attempt: Attempt) -> None:
        circuits, now = self._owner.circuits, time.monotonic()
        for scope, name in ((PROVIDER_SCOPE, attempt.endpoint.name), (self._refusal_scope, attempt.decision.model)):
            circuits.record_success(scope, name, now, scope in attempt.probed_scopes)
        # Only an answer shows that the request was valid. Only one provider can continue what it has stored.
        for model, kind in dict.fromkeys(self._errors):
            if (
                kind is ErrorKind.CAPABILITY
                and self.refusals_by_model.get(model)
                and not self.profile.has_provider_state()
            ):
                circuits.record_failure(self._refusal_scope, model, now)

    def record_turn(self, attempt: Attempt, identifiers: list[object], answer: Answer | None = None) -> None:
        """Call this before the caller can act on the answer, and at its end with the whole `answer`."""
        key, model = self.profile.key, attempt.decision.model
        durable_keys = set(compute_identifier_keys(identifiers))
        if self.profile.has_stored_turns and key in self.profile.earlier_keys:  # It is that of `conversation`.
            durable_keys.add(key)
        id_keys = {*compute_identifier_keys(identifiers, key), *durable_keys}
        stored_tokens = max(self.profile.input_tokens - self.profile.repeated_tokens, 0)
        if self._api is RESPONSES_API and answer is not None:
            stored_tokens = self._count_stored_tokens(stored_tokens, answer)
        token_counts = {key: self.profile.input_tokens} | dict.fromkeys(id_keys, stored_tokens)
        self._owner.conversations.record_turn(token_counts, durable_keys, model, self.conversation_tag)
        if identifiers and answer is None:
            self._owner.conversations.publish_turns()

    def record_usage(self, attempt: Attempt, answer: Answer) -> UsageRecord:
        self._owner.usage.append_record(record := self._create_record(attempt.decision, answer, attempt.tariff))
        return record

    async def _record_embedding(self, provider: str) -> None:
        """A hosted embedder receives the text before there is a decision."""
        record = create_free_record("embedding", "", provider, self._options.client or "", self._options.matter or "")
        self._owner.usage.append_record(replace(record, **self.caller._asdict()))
        await self._owner.usage.wait_until_logged()

    def _compute_highest_reservation(self) -> float:
        """The budget admits a request before its model is known, so that no decision waits, or is made in vain."""
        if not self._owner.usage.has_budget():
            return 0.0
        models, highest_costs = self._capable_models, self._owner.usage.highest_costs
        dearest_models = {*self._owner.find_dearest_models(tuple(models))}
        if not self.profile.max_output_tokens or len(self._owner.tariffs) < len(self._models):
            dearest_models.update(sorted(highest_costs.keys() & models, key=highest_costs.__getitem__)[-1:])
        return max(map(self._compute_reservation, dearest_models), default=0.0)

    def _compute_reservation(self, model: str) -> float:
        """Return what the call can cost at most, as far as that is known before its answer."""
        highest_cost, profile = self._owner.usage.highest_costs.get(model, 0.0), self.profile
        if (tariff := self._owner.tariffs.get(model)) is None:
            return highest_cost
        output_tokens = profile.answer_count * (profile.max_output_tokens or _RESERVED_OUTPUT_TOKENS)
        output_tokens = min(output_tokens, _MAX_RESERVED_OUTPUT_TOKENS)
        # The provider may serve the request in the tier that it asks for, or in the standard one.
        cost = max(
            compute_call_cost(
                TokenUsage(profile.input_tokens, 0, output_tokens, service_tiers=tiers), tariff.prices
            ).amount
            for tiers in {(), profile.service_tiers}
        )
        return cost if profile.max_output_tokens else max(cost, highest_cost)

    def _add_stored_tokens(self, profile: RequestProfile, turn: PreviousTurn) -> RequestProfile:
        """What the provider may truncate counts toward the cost as far as it fits, and excludes no model."""
        input_tokens = profile.input_tokens + turn.token_count
        if not profile.has_stored_turns:
            input_tokens = max(profile.input_tokens, turn.token_count + profile.repeated_tokens)
        if not profile.may_truncate:
            return replace(profile, input_tokens=input_tokens)
        settings = self._owner.get_models(self._owner.node.table).get(turn.model)
        if settings is not None and settings.context_tokens is not None:
            input_tokens = max(profile.input_tokens, min(input_tokens, settings.context_tokens))
        return replace(profile, input_tokens=input_tokens, droppable_tokens=input_tokens - profile.input_tokens)

    def _count_stored_tokens(self, prompt_tokens: int, answer: Answer) -> int:
        """Only the provider's count shows what is left after a truncation."""
        answer_tokens = len("".join(answer.text_parts).encode(errors="replace")) // BYTES_PER_TOKEN
        if self.profile.may_truncate and answer.usage.input_tokens is not None:
            prompt_tokens = max(answer.usage.input_tokens - self.profile.repeated_tokens, 0)
        return prompt_tokens + answer_tokens

    def _create_record(self, decision: DecisionReport, answer: Answer, tariff: Tariff | None) -> UsageRecord:
        client, matter = self._options.client or "", self._options.matter or ""
        has_other_model = answer.usage.model is not None or answer.usage.iterations
        other_tariffs = self._owner.get_tariffs_by_provider_name() if has_other_model else {}
        if "web_search_options" in self.profile.features:
            answer.usage.expect_web_search()
        usage = compute_usage(answer, tariff, decision.input_tokens, decision.expected_cost, other_tariffs)
        record = UsageRecord(
            get_short_decision_id(decision.decision_id), int(time.time()), decision.model, client, matter, *usage,
            "answer", *self.caller, decision.provider or "", decision.expected_cost, decision.expected_quality,
        )  # fmt: skip
        if self.profile.answer_count > 1:
            # Under another ID, feedback cannot take the cost of all answers for that of one.
            record = replace(record, decision_id=f"{record.decision_id}-all")
        return record

    def _select_models(self, table: RoutingTable) -> None:
        self._table, self._models = table, self._owner.get_models(table)
        self._endpoints_by_model, models = self._owner.endpoints_by_model, self._models
        if (providers := self.allowed_providers) is not None:
            names, endpoints = self._options.allowed_models or models, self._endpoints_by_model
            models = {
                name: models[name] for name in names if name in models and select_endpoints(endpoints[name], providers)
            }
            if not models:
                raise NoEligibleModelError("no allowed model has an endpoint at one of the client's allowed_providers")
        self._capable_models = select_capable_models(models.items(), self._options.allowed_models, self.profile)

    def _list_endpoints(self, model: str) -> Collection[ModelEndpoint]:
        """Return those of a capable model that the request may still use."""
        endpoints = self._endpoints_by_model[model]
        if model in self.refusals_by_model:
            spare_names = [endpoint.name for endpoint in self._spare_endpoints.get(model, ())]
            endpoints = [endpoint for endpoint in endpoints if endpoint.name in spare_names]
        return select_endpoints(endpoints, self.allowed_providers)

    def _take_endpoint(self, model: str, now: float) -> ModelEndpoint:
        """Return the first that is not skipped. A fixed order keeps a conversation with its prompt cache."""
        endpoint, *others = self._list_endpoints(model)
        self._spare_endpoints.pop(model, None)
        if others:
            probe_times = self._probe_times_by_scope.get(PROVIDER_SCOPE, {})
            endpoint, *others = sorted([endpoint, *others], key=lambda entry: probe_times.get(entry.name, now) > now)
            self._spare_endpoints[model] = others
        return endpoint

    def _is_skipped(self, scope: Scope, model: str, now: float) -> bool:
        names = [endpoint.name for endpoint in self._list_endpoints(model)] if scope is PROVIDER_SCOPE else [model]
        return all(self._probe_times_by_scope.get(scope, {}).get(name, now) > now for name in names)

    def _decide(self, now: float) -> tuple[Decision, "Preference"] | None:
        """Use the first preference in which a model passes the node's blocks, `min_quality` and `max_cost`.

        Return None if a table of another embedding space has come into force.
        """
        self._probe_times_by_scope = {
            scope: probe_times
            for scope in (PROVIDER_SCOPE, self._refusal_scope)
            if (probe_times := self._owner.circuits.get_open_circuits(scope))
        }
        preferences: list[Preference] = []
        rejected_preferences: list[Preference] = []

        def get_options(table: RoutingTable) -> RouteOptions:
            if table is not self._table:
                if table.embedding_space != self._space:
                    raise EmbeddingSpaceError("the embedding space changed during the request")
                self._select_models(table)
            list_preferences = self._list_preferences if self._spare_endpoints else self._list_untried_preferences
            preferences[:] = [entry for entry in list_preferences(now) if entry not in rejected_preferences]
            return self._create_options(preferences[0])

        while True:
            try:
                records = () if self._embedding is None else self._text_records
                return self._owner.node.route_with_table_options(self._embedding, get_options, records), preferences[0]
            except NoEligibleModelError:
                if len(preferences) < 2:
                    raise
                rejected_preferences.append(preferences[0])
                preferences.clear()
            except InvalidInputError as error:
                if self._owner.node.table.embedding_space != self._space:
                    return None
                if error.code != "invalid_embedding" or self._embedding is None:
                    raise
                self._owner.record_embedder_failure(error)
                self._embedding = None

    def _list_preferences(self, now: float) -> Iterator["Preference"]:
        """Yield the working endpoints of the tried models, then the untried models, then the other endpoints."""
        reasons = self._reasons | DecisionReason.FALLBACK | DecisionReason.OTHER_ENDPOINT
        models = [name for name in self._spare_endpoints if name in self._capable_models and self._list_endpoints(name)]
        skipped = [name for name in models if self._is_skipped(PROVIDER_SCOPE, name, now)]
        yield from (Preference((name,), (), reasons) for name in reversed(models) if name not in skipped)
        yield from (entry for entry in self._list_untried_preferences(now) if entry.models or not models)
        yield from (Preference((name,), (), reasons) for name in skipped)

    def _list_untried_preferences(self, now: float) -> Iterator["Preference"]:
        """Yield the conversation's model if it is held, then the models with closed circuits, then all."""
        all_models, reasons = self._capable_models, self._reasons
        if self.refusals_by_model:
            all_models = [name for name in all_models if self._may_add_model and name not in self.refusals_by_model]
            reasons |= DecisionReason.FALLBACK
        widest = preferred = working = Preference(tuple(all_models), (), reasons)
        for scope in self._probe_times_by_scope:
            if skipped := tuple(name for name in preferred.models if self._is_skipped(scope, name, now)):
                reason = DecisionReason.SKIPPED_FAILING if scope is PROVIDER_SCOPE else DecisionReason.SKIPPED_INCAPABLE
                models = tuple(name for name in preferred.models if name not in skipped)
                preferred = Preference(models, preferred.skipped_models + skipped, preferred.reasons | reason)
                working = preferred if scope is PROVIDER_SCOPE else working
        preferred, working = (entry if entry.models else widest for entry in (preferred, working))
        if (turn := self.previous_turn) and (self.profile.is_tool_result or self.profile.has_provider_state()):
            # The model has answered this exchange, so its refusals of other requests do not apply.
            if turn.model in working.models and len(working.models) > 1:
                yield working.hold_model(turn.model, DecisionReason.HELD_FOR_TOOL_EXCHANGE)
        elif (
            turn
            and turn.model in preferred.models
            and len(preferred.models) > 1
            and self._is_cache_worth_more(turn, preferred.models)
        ):
            yield preferred.hold_model(turn.model, DecisionReason.HELD_FOR_CACHE)
        if preferred is not widest:
            yield self._apply_loss_limit(preferred)
        yield self._apply_loss_limit(widest)

    def _apply_loss_limit(self, preference: "Preference") -> "Preference":
        """Count the loss from the best eligible model, also if that has failed, as `Decision.fallback_models` does.

        If no model within the limit is left, the one with the highest quality answers.
        """
        limits = apply_defaults(self._options.cost_weight, self._options.max_quality_loss)
        if len(preference.models) in (0, len(self._capable_models)) or min(limits[1:]) >= NO_QUALITY_LOSS_LIMIT:
            return preference
        estimates = self._estimate_eligible_models()
        names = estimates.keys() - find_models_beyond_limit(estimates, *limits)
        if models := tuple(name for name in preference.models if name in names):
            return replace(preference, models=models, max_quality_loss=limits[1])
        return replace(preference, max_quality_loss=0.0)

    def _estimate_eligible_models(self) -> dict[str, ModelEstimate]:
        options, input_tokens = self._options, min(self.profile.input_tokens, MAX_INPUT_TOKENS)
        return {
            name: estimate
            for name, estimate in self._table.estimate_models(
                self._embedding, input_tokens, options.cached_tokens
            ).items()
            if name in self._capable_models
            and name not in self._owner.node.excluded_models
            and estimate.cautious_quality >= (options.min_quality or 0)
            and (options.max_cost is None or estimate.cost <= options.max_cost)
        }

    def _is_cache_worth_more(self, turn: PreviousTurn, models: Collection[str]) -> bool:
        options, input_tokens = self._options, min(self.profile.input_tokens, MAX_INPUT_TOKENS)
        estimates = self._estimate_eligible_models()
        beyond = find_models_beyond_limit(estimates, *apply_defaults(options.cost_weight, options.max_quality_loss))
        # No other model has this conversation in its cache, and `saving` covers the one that has.
        uncached_estimates = self._table.estimate_models(self._embedding, input_tokens, 0)
        estimates = {name: uncached_estimates[name] for name in estimates if name in models and name not in beyond}
        if turn.model not in estimates:
            return False
        saving = compute_cache_saving(turn, self._models[turn.model], estimates[turn.model].cost, input_tokens)
        return should_hold_model(turn.model, estimates, saving, self._cost_weight)

    def _create_options(self, preference: "Preference") -> RouteOptions:
        options = replace(
            self._options, allowed_models=preference.models,
            input_tokens=min(self.profile.input_tokens, MAX_INPUT_TOKENS),
            explore=self._options.explore and self.previous_turn is None and self._cost_weight < MAX_COST_WEIGHT,
        )  # fmt: skip
        if preference.max_quality_loss is not None:
            options = replace(options, max_quality_loss=preference.max_quality_loss)
        return annotate_options(options, preference.reasons) if preference.reasons else options


def _read_user(fields: Mapping[str, Any]) -> str:
    """The Messages API has it in `metadata`. A gateway leaves both fields undecoded."""
    user, metadata = (
        msgspec.json.decode(value) if isinstance(value, msgspec.Raw) else value
        for value in (fields.get("user"), fields.get("metadata"))
    )
    user = metadata.get("user_id") if user is None and isinstance(metadata, dict) else user
    return "".join(filter(str.isprintable, user[:_MAX_USER_LENGTH])) if isinstance(user, str) else ""


class Preference(msgspec.Struct, frozen=True, gc=False):
    """A set of models to decide among. `skipped_models` were left out for their open circuits."""

    models: tuple[str, ...]
    skipped_models: tuple[str, ...]
    reasons: DecisionReason
    max_quality_loss: float | None = None  # It replaces the request's.

    def hold_model(self, model: str, reason: DecisionReason) -> "Preference":
        return Preference((model,), self.skipped_models, self.reasons | reason)

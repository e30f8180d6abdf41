"""What all requests of one gateway worker or LiteLLM plug-in share."""

import asyncio
import contextlib
import copy
import logging
import time
from collections.abc import Callable, Collection, Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.embedders import Embedder
from fedrouter.embedders.base import EmbedderError
from fedrouter.errors import (
    AuthorizationError,
    ConflictError,
    EmbeddingSpaceError,
    FedRouterError,
    NotFoundError,
    RetryLaterError,
)
from fedrouter.formats.caching import cached_property
from fedrouter.formats.embedder import adds_default_allowlist
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.conversation_index import ConversationIndex
from fedrouter.integrations.decision_group import PendingDecision, decide_group
from fedrouter.integrations.messages import RoutingSettings
from fedrouter.integrations.model_pool import ModelPool
from fedrouter.integrations.rules.capabilities import (
    ModelSettings,
)
from fedrouter.integrations.rules.circuits import EMBEDDER_SCOPE, PROVIDER_SCOPE, Circuits
from fedrouter.integrations.rules.loop_clock import LoopClock
from fedrouter.integrations.rules.providers import ClientRules, ModelEndpoint
from fedrouter.integrations.rules.stalls import StallDetector
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.integrations.shared_step import SharedStep
from fedrouter.integrations.usage.answers import AnswerFinder
from fedrouter.integrations.usage.costs import Tariff
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.feedback.decryption import TokenDecryptor
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback, FeedbackReceipt
from fedrouter.router.serving.request_decoding import decode_json
from fedrouter.router.text_records import TextRecord, create_text_records

_EMBEDDER_NAME = "embedder"
_MAX_INPUTS_AGE_SECONDS = 0.01

_logger = logging.getLogger(__name__)


class TextRouter:
    """`embedder` is needed only if the federation names none. `models` are those that the firm can call."""

    def __init__(
        self, node: Router, embedder: Embedder | None, models: Mapping[str, ModelSettings], settings: RoutingSettings
    ) -> None:
        self.node, self._embedder = node, embedder
        self._circuit_entries = open_shared_map(node.data_directory, "circuits")
        self.stalls, self.clock = StallDetector(), LoopClock()
        self.usage = UsageRecorder(node.store, node.data_directory, node.settings.name)
        # Call this before an answer ends, so that its usage and its conversation outlast this machine.
        self.flush_records = self.usage.flush_records
        self._answers = AnswerFinder(node.store, node.data_directory)
        self.conversations = ConversationIndex(node.store, node.data_directory, self.usage)
        self.usage.periodic_callback = self.conversations.maintain_index
        self.on_grade: Callable[[str, float], object] = lambda model, quality: None
        self.tariffs: dict[str, Tariff] = {}
        # The names that providers use for the models, where those differ from the pool's.
        self.provider_names: Mapping[str, str] = {}
        self.client_rules = ClientRules({})
        # The provider of a hosted embedder, which receives text too.
        self.embedder_provider = embedder.provider if embedder else None
        self.decisions = SharedStep[PendingDecision](lambda group: decide_group(node, self.circuits, self.usage, group))
        self.apply_settings(models, settings, {name: [ModelEndpoint(name)] for name in models})

    def apply_settings(
        self, models: Mapping[str, ModelSettings], settings: RoutingSettings,
        endpoints_by_model: Mapping[str, Collection[ModelEndpoint]],
    ) -> None:  # fmt: skip
        """They apply from each request's next attempt. A model's endpoints are in the order of preference."""
        self._models, self.settings, self.endpoints_by_model = models, settings, endpoints_by_model
        endpoint_names = [endpoint.name for endpoints in endpoints_by_model.values() for endpoint in endpoints]
        self.circuits = Circuits(self._circuit_entries, {*models, *endpoint_names, _EMBEDDER_NAME})
        self._pool: ModelPool | None = None
        self._recent_inputs: tuple[float, ModelPool, Embedder] | None = None
        self.conversations.add_models(models)
        self.usage.set_firm_budget(settings.monthly_budget, settings.when_budget_spent == "refuse")

    def close(self) -> None:
        """Store the usage, and release the threads and files. The Router and the embedder stay open."""
        self.usage.close()
        self._answers.close()
        self.conversations.close()
        self._circuit_entries.close()

    def get_embedder(self, table: RoutingTable) -> Embedder:
        """Raise RetryLaterError unless there is an embedder for the space of `table`."""
        embedder, space = self._embedder, table.embedding_space
        if embedder is not None and embedder.embedding_space == space:
            return embedder
        if embedder is not None and adds_default_allowlist(space, embedder.embedding_space):
            # The coordinator has yet to publish this table under the filtered space's name.
            embedder = copy.copy(embedder)
            embedder.embedding_space = space
            return embedder
        if (federation_embedder := self.node.embedder) is not None:
            return federation_embedder
        cause = "no embedder is configured, and the federation names none"
        if embedder is not None:
            cause = f"the configured embedder has embedding_space={embedder.embedding_space.name!r}"
        raise RetryLaterError(f"{cause}; expected one for {space.name!r}", EmbeddingSpaceError.code)

    def get_pool(self, table: RoutingTable) -> ModelPool:
        if (pool := self._pool) is None or pool.table is not table:
            pool = ModelPool(table, self._models, self.endpoints_by_model)
            self.usage.prices = {name: pool.tariffs[name].prices for name in pool.models if name in pool.tariffs}
            self.tariffs, self._pool, self._recent_inputs = pool.tariffs, pool, None
        return pool

    def get_inputs(self, may_be_stale: bool) -> tuple[ModelPool, Embedder]:
        """Return the pool and the embedder of the table in force, or with `may_be_stale` of that of a moment ago."""
        now, inputs = time.monotonic(), self._recent_inputs
        if inputs is None or not (may_be_stale and now < inputs[0]):
            pool = self.get_pool(self.node.table)
            inputs = self._recent_inputs = now + _MAX_INPUTS_AGE_SECONDS, pool, self.get_embedder(pool.table)
        return inputs[1:]

    def get_tariffs_by_provider_name(self) -> dict[str, Tariff]:
        return {self.provider_names.get(name, name): tariff for name, tariff in self.tariffs.items()}

    def get_failing_endpoints(self) -> Collection[str]:
        return self.circuits.get_open_circuits(PROVIDER_SCOPE)

    def get_failing_models(self) -> list[str]:
        """Return the models of which every endpoint is skipped."""
        names, entries = self.get_failing_endpoints(), self.endpoints_by_model.items()
        return [model for model, endpoints in entries if all(endpoint.name in names for endpoint in endpoints)]

    def is_embedder_failing(self) -> bool:
        return bool(self.circuits.get_open_circuits(EMBEDDER_SCOPE))

    def record_stalls(self) -> None:
        """Count each call that has stalled as a failure of its provider."""
        for call in self.stalls.take_stalled_calls(self.clock.get_time()):
            if call.is_counted():
                self.circuits.record_failure(PROVIDER_SCOPE, call.endpoint_name, time.monotonic())

    async def record_feedback(self, fields: Mapping[str, Any], key_id: str = "") -> FeedbackReceipt:
        """Feedback without a cost gets the cost and the token counts from the usage record.

        Short IDs are consecutive, so a caller with `key_id` may use one only for an answer to that key.
        """
        has_cost = fields.get("cost") is not None
        feedback = decode_json(msgspec.json.encode(fields if has_cost else {**fields, "cost": 0}), Feedback)
        parse_decision_id(feedback.decision_id)  # A malformed ID, such as the provider's, has no usage either.
        needs_owner = bool(key_id) and not await asyncio.to_thread(self._is_whole_id, feedback.decision_id)
        with contextlib.suppress(FedRouterError):
            self.get_pool(self.node.table)  # This process may have routed nothing yet.
        record = await self._find_usage(feedback, has_cost and not needs_owner)
        if needs_owner and (record is None or record.key != key_id):
            raise AuthorizationError("no answer to this key has that short decision_id; send the whole decision_id")
        if needs_owner and record is not None:
            # The labels may be the key's defaults, which its caller does not know.
            labels = {"client": feedback.client or record.client, "matter": feedback.matter or record.matter}
            feedback = msgspec.structs.replace(feedback, **{kind: label or None for kind, label in labels.items()})
        if record is not None and record.is_substituted:
            raise ConflictError(f"the provider let another model than model={record.model} write this answer")
        if not has_cost:
            if record is None:
                raise NotFoundError("the firm store has no usage for that decision_id and model, so cost is needed")
            feedback = self.add_usage(feedback, record)
        return await self.record_grade(feedback, record)

    async def record_grade(self, feedback: Feedback, record: UsageRecord | None) -> FeedbackReceipt:
        """Also add the grade to the totals of its answer's `record`."""
        receipt = await self.node.record_feedback_async(feedback)
        self.on_grade(receipt.model, feedback.quality)
        if record is not None:
            self.usage.append_grade(record, feedback.quality, feedback.grader)
            await self.usage.flush_records()
        return receipt

    def add_usage(self, feedback: Feedback, record: UsageRecord) -> Feedback:
        """The estimate for a model without prices is the table's own, so the row gets 0 for an unknown cost."""
        cost = 0.0 if record.is_estimate and record.model not in self.tariffs else record.cost
        return replace(
            feedback, cost=cost, input_tokens=record.input_tokens, cached_tokens=record.cached_tokens,
            output_tokens=record.output_tokens, cost_source="estimate" if record.is_estimate else record.cost_source,
            price_version=record.price_version, price_factor=record.price_factor,
        )  # fmt: skip

    def record_embedder_failure(self, error: FedRouterError) -> None:
        _logger.warning("embedder failed", extra={"cause": str(error)})
        self.circuits.record_failure(EMBEDDER_SCOPE, _EMBEDDER_NAME, time.monotonic())

    @cached_property
    def _decryptor(self) -> TokenDecryptor:
        return TokenDecryptor(self.node.settings)

    def _is_whole_id(self, decision_id: str) -> bool:
        """A node treats an ID that no key decrypts as a short one."""
        stream_id, sequence, token = parse_decision_id(decision_id)
        self._decryptor.expire_shared_keys()
        return bool(token and self._decryptor.decrypt_token(stream_id, sequence, token))

    async def _find_usage(self, feedback: Feedback, is_optional: bool) -> UsageRecord | None:
        try:
            record = await self._answers.find_record(get_short_decision_id(feedback.decision_id), not is_optional)
        except FedRouterError:
            if is_optional and not self.node.store.is_shared:
                return None
            raise
        if record is None or record.outcome != "answer" or feedback.model not in (None, record.model):
            return None
        return record

    async def embed_messages(
        self, embedder: Embedder, messages: object
    ) -> tuple[NDArray[np.float32] | None, TextRecord | None]:
        """Return the embedding and its text record, or neither if the embedder fails or its circuit is open."""
        now = time.monotonic()
        probe_time = self.circuits.get_open_circuits(EMBEDDER_SCOPE).get(_EMBEDDER_NAME)
        if probe_time is not None:
            if now < probe_time:
                return None, None
            self.circuits.start_probe(EMBEDDER_SCOPE, _EMBEDDER_NAME, now)
        try:
            embedding = await embedder.embed_request(messages)
        except (EmbedderError, RetryLaterError) as error:
            self.record_embedder_failure(error)
            return None, None
        self.circuits.record_success(EMBEDDER_SCOPE, _EMBEDDER_NAME, time.monotonic(), probe_time is not None)
        return embedding, create_text_records([embedder.extract_text(messages)], embedder)[0]

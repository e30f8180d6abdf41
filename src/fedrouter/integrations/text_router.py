"""Routes chat messages: the part that the gateway and the LiteLLM plug-in share."""

from collections.abc import Collection, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.embedders import Embedder, extract_query_text
from fedrouter.embedders.base import INVALID_VECTOR_MESSAGE, EmbedderError, PendingVectors
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, NoEligibleModelError, RetryLaterError
from fedrouter.integrations.context_size import estimate_token_count, select_fitting_models
from fedrouter.policy.decision import Decision, check_parameters
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.in_process import Router
from fedrouter.router.options import RouteOptions

# The key of a request's routing parameters, and of the decision in a reply.
FIELD_NAME = "fedrouter"


def check_option_location(fields: Mapping[str, object]) -> None:
    """Refuse routing parameters outside their object: ignoring `allowed_models` would lift the restriction."""
    if names := [name for name in RouteOptions.__struct_fields__ if name in fields]:
        raise InvalidInputError(f'routing parameters {names} belong in the object "{FIELD_NAME}"')


class DecisionReport(msgspec.Struct, frozen=True, gc=False):
    """What a caller learns about the decision for the model that answered."""

    model: str
    table_version: int
    decision_id: str
    expected_quality: float
    expected_cost: float
    is_unfamiliar: bool
    is_exploration: bool
    failed_models: tuple[str, ...]

    def create_headers(self) -> dict[str, str]:
        return {
            "x-fedrouter-model": self.model,
            "x-fedrouter-table-version": str(self.table_version),
            "x-fedrouter-decision-id": self.decision_id,
        }


class ModelRequirements(msgspec.Struct, frozen=True, gc=False):
    """`context_tokens_by_model` lists the reachable models; a limit in it overrides the pool's."""

    context_tokens_by_model: Mapping[str, int | None]
    token_count: int
    options: RouteOptions

    def create_options(self, table: RoutingTable, excluded_models: Collection[str] = ()) -> RouteOptions:
        """Allow only the reachable models of `table` whose context is large enough."""
        limits_by_model = {
            model.name: self.context_tokens_by_model[model.name] or model.context_tokens
            for model in table.header.models
            if model.name in self.context_tokens_by_model
            and (self.options.allowed_models is None or model.name in self.options.allowed_models)
        }
        if not limits_by_model:
            raise NoEligibleModelError(
                f"none of models={list(self.context_tokens_by_model)} is both in the table's pool and in allowed_models"
            )
        models = select_fitting_models(limits_by_model, self.token_count)
        return replace(self.options, allowed_models=tuple(name for name in models if name not in excluded_models))


class PreparedQuery(msgspec.Struct, frozen=True):
    """An embedded request. It does not depend on a table, because the table may change before a decision."""

    embedding: NDArray[np.float32]
    requirements: ModelRequirements

    def __repr__(self) -> str:
        return f"PreparedQuery(requirements={self.requirements})"


class TextRouter:
    """`cost_weight` applies to requests that have none."""

    def __init__(self, router: Router, embedder: Embedder, cost_weight: float) -> None:
        check_parameters(cost_weight, 0, 0)
        self._router, self._embedder, self._cost_weight = router, embedder, float(cost_weight)

    def get_table(self) -> RoutingTable:
        """Raise RetryLaterError unless there is a table for the embedder's space."""
        table = self._router.table
        try:
            table.embedding_space.check_match(self._embedder.embedding_space, "the configured embedder")
        except EmbeddingSpaceError as error:
            raise RetryLaterError(str(error), error.code) from None
        return table

    def start_embedding(self, messages: object) -> PendingVectors:
        return self._embedder.start_query(extract_query_text(messages))

    async def prepare_query(
        self,
        pending_embedding: PendingVectors,
        messages: object,
        context_tokens_by_model: Mapping[str, int | None],
        options: RouteOptions,
        extra_token_count: int = 0,
    ) -> PreparedQuery:
        """All work that needs no embedding is done here, while the embedder runs."""
        if options.cost_weight is None:
            options = replace(options, cost_weight=self._cost_weight)
        token_count = estimate_token_count(messages) + extra_token_count
        requirements = ModelRequirements(context_tokens_by_model, token_count, options)
        requirements.create_options(self.get_table())  # Refuses the request without waiting for the embedder.
        return PreparedQuery(await self._embedder.finish_query(pending_embedding), requirements)

    def route_query(
        self, query: PreparedQuery, failed_models: Collection[str], avoided_models: Collection[str] = ()
    ) -> DecisionReport:
        """Make a new decision without `failed_models`, so that its ID names the model that is called.

        One of `avoided_models` is chosen only if no other model is eligible.
        """
        try:
            decision = self._route_without(query, (*failed_models, *avoided_models))
        except NoEligibleModelError:
            if not avoided_models:
                raise
            decision = self._route_without(query, failed_models)
        return DecisionReport(
            decision.model, decision.table_version, str(decision.decision_id), decision.expected_quality,
            decision.expected_cost, decision.is_unfamiliar, decision.is_exploration, tuple(failed_models),
        )  # fmt: skip

    def _route_without(self, query: PreparedQuery, excluded_models: Collection[str]) -> Decision:
        try:
            return self._router.route_with_table_options(
                query.embedding, lambda table: query.requirements.create_options(table, excluded_models)
            )
        except InvalidInputError as error:
            if error.code == "invalid_embedding":  # The caller sent text, so the fault is the embedder's.
                raise EmbedderError(INVALID_VECTOR_MESSAGE) from None
            raise

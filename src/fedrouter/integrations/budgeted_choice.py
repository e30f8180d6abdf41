"""What a request's call can cost, and which models the rest of a budget leaves it. See journal/reservations.md."""

import itertools
import math

from msgspec.structs import replace

from fedrouter.formats.usage import Caller
from fedrouter.integrations.model_choice import ModelChoice
from fedrouter.integrations.usage.leases import Reservation
from fedrouter.integrations.usage.recorder import BudgetExhaustedError
from fedrouter.policy.decision import apply_defaults, find_models_beyond_limit
from fedrouter.router.options import DecisionReason


class BudgetedChoice(ModelChoice):
    __slots__ = ()

    def _restrict_to_budget(self, error: BudgetExhaustedError) -> float:
        """Allow only the models whose reservation, or else whose prompt, fits the budget's rest. Return infinity.

        Without any, allow the cheapest and return its cost for the month's longest answer, or raise `error`.
        """
        owner, models, turn = self._owner, self._capable_models, self.previous_turn
        if turn and turn.model in models:
            if len(models) > 1:
                is_tool_exchange = self.profile.is_tool_result or self.profile.has_provider_state()
                self._reasons |= (
                    DecisionReason.HELD_FOR_TOOL_EXCHANGE if is_tool_exchange else DecisionReason.HELD_FOR_CACHE
                )
            models = (turn.model,)
        elif (max_loss := self._options.max_quality_loss) is not None:
            limits = apply_defaults(self._options.cost_weight, max_loss)
            beyond_names = find_models_beyond_limit(self._estimate_eligible_models(), *limits)
            models = tuple(name for name in models if name not in beyond_names)
        models = tuple(name for name in models if self._has_known_cost(name))
        fitting_models = tuple(name for name in models if self._compute_reservation(name, True) < error.max_amount)
        fitting_models = fitting_models or tuple(
            name for name in models if self._pool.compute_input_cost(name, self.profile) < error.max_amount
        )
        if 0 < len(fitting_models) < len(self._capable_models):
            self._options = replace(self._options, allowed_models=fitting_models)
            return math.inf
        output_tokens = min(error.max_output_tokens, self.profile.max_output_tokens or error.max_output_tokens)
        profile = replace(self.profile, max_output_tokens=output_tokens)
        costs = {
            name: self._pool.compute_max_cost(name, profile, False, True) for name in models if name in owner.tariffs
        }
        if min(costs.values(), default=math.inf) >= error.max_amount:
            raise error
        self._options = replace(self._options, allowed_models=(model := min(costs, key=costs.__getitem__),))
        return costs[model]

    def _has_known_cost(self, model: str) -> bool:
        return model in self._pool.tariffs or model in self._owner.usage.highest_costs

    async def _reserve_budget(self, caller: Caller, likely_amount: float) -> Reservation | None:
        """The budget admits a request before its model is known, so that no decision waits, or is made in vain."""
        pool, profile, models, usage = self._pool, self.profile, self._capable_models, self._owner.usage
        if tried_models := self.refusals_by_model:
            models = tuple(name for name in models if name not in tried_models or name in self._spare_endpoints)
        unpriced_models = tuple(itertools.filterfalse(pool.tariffs.__contains__, models))
        unknown_costs = [pool.mean_costs[name] for name in unpriced_models if not self._has_known_cost(name)]
        unlimited_models = unpriced_models if profile.max_output_tokens else models
        highest_costs = map(usage.highest_costs.get, unlimited_models, itertools.repeat(0.0))
        min_amount = amount = max([0.0, *highest_costs, *unknown_costs])
        input_amount = 0.0
        for model in pool.get_dearest_models(models, profile):
            amount = max(amount, pool.compute_max_cost(model, profile))
            min_amount = max(min_amount, pool.compute_max_cost(model, profile, is_estimate=True))
            input_amount = max(input_amount, pool.compute_input_cost(model, profile))
        return await usage.reserve_budget(caller, amount, likely_amount, bool(unknown_costs), min_amount, input_amount)

    def _compute_reservation(self, model: str, is_likely_output: bool = False) -> float:
        """Return what the call can cost at most, as far as that is known before its answer."""
        cost = self._pool.compute_max_cost(model, self.profile, False, is_likely_output)
        if self.profile.max_output_tokens and model in self._pool.tariffs:
            return cost
        return max(cost, self._owner.usage.highest_costs.get(model, 0.0))

    def _estimate_call(self, model: str, decided_cost: float) -> tuple[int, float]:
        """Return the input tokens and the expected cost, whatever sizes the caller has stated for routing."""
        options, pool, input_tokens = self._options, self._pool, self.profile.estimated_tokens
        if model in pool.models:  # A later attempt can have a table without it.
            input_tokens = min(input_tokens, pool.get_context_tokens(model))
            if input_tokens != self.profile.input_tokens or options.cached_tokens:
                estimates = pool.table.estimate_models(self.query.embedding, input_tokens, None, options.task)
                return input_tokens, estimates[model].cost
        return input_tokens, decided_cost

"""The results of routing. This module is separate from the kernels so that an HTTP client imports no compiler."""

from collections.abc import Mapping, Sequence
from numbers import Integral

import msgspec

from fedrouter.errors import InvalidInputError

DEFAULT_COST_WEIGHT = 10.0
# The quality that a prompt's length may cost against the bare question. See journal/quality-loss-limit.md.
DEFAULT_MAX_LENGTH_LOSS = 0.05
NO_QUALITY_LOSS_LIMIT = 1.0
# From this weight on, the limit for long prompts excludes no model.
UNLIMITED_COST_WEIGHT = DEFAULT_COST_WEIGHT * NO_QUALITY_LOSS_LIMIT / DEFAULT_MAX_LENGTH_LOSS
MAX_COST_WEIGHT = 1e12
MAX_INPUT_TOKENS = 2**31 - 1
# A `cached_tokens` that the request does not give.
UNKNOWN_CACHED_TOKENS = 2**32 - 1


class Decision(msgspec.Struct, frozen=True, gc=False):
    """One decision. `decision_id` is set by a routing node, and `blend_digest` by a table blended inside a firm."""

    model: str
    fallback_models: list[str]
    table_version: int
    region: int
    expected_quality: float
    expected_cost: float
    decision_id: str | None = None
    is_unfamiliar: bool = False
    is_exploration: bool = False
    blend_digest: str | None = None


class BatchDecision(msgspec.Struct, frozen=True):
    """The chosen model of each query of a batch, all from one table. The index lists name the flagged rows."""

    models: Sequence[str]
    table_version: int
    blend_digest: str | None = None
    first_decision_id: str | None = None
    unfamiliar_indices: Sequence[int] = ()
    exploration_indices: Sequence[int] = ()
    decision_ids: Sequence[str] = ()

    def get_decision_id(self, row_index: int) -> str | None:
        """Return the ID of one row's decision, or None if no node has recorded it."""
        return self.decision_ids[row_index] if self.decision_ids else None


class ModelEstimate(msgspec.Struct, frozen=True, gc=False):
    """One model's expected outcome of a request. A decision maximizes `quality - margin - cost_weight * cost`.

    The model is eligible for a `min_quality` of up to `cautious_quality`: its quality less the error, and at least 0.
    """

    quality: float
    cost: float
    margin: float
    cautious_quality: float = 0.0
    output_cost: float = 0.0


def find_models_beyond_limit(
    estimates: Mapping[str, ModelEstimate], cost_weight: float, max_quality_loss: float, max_length_loss: float
) -> set[str]:
    """Return those of the eligible models in `estimates` that a request of a stated length excludes for its loss."""
    weight, max_loss = (cost_weight, max_length_loss) if max_length_loss < 1 else (0, max_quality_loss)
    if max_loss >= NO_QUALITY_LOSS_LIMIT or not estimates:
        return set()
    best = max(estimates.values(), key=lambda entry: entry.quality - entry.margin - weight * entry.output_cost)
    threshold = best.quality - best.margin - max_loss
    return {name for name, entry in estimates.items() if entry.quality - entry.margin < threshold}


def parse_input_tokens(input_tokens: int | None) -> int:
    """Validate a request's length and return it as decisions record it: 0 for None, and at least 1 otherwise."""
    return 0 if input_tokens is None else parse_token_count("input_tokens", input_tokens) or 1


def parse_cached_tokens(cached_tokens: int | None) -> int:
    return UNKNOWN_CACHED_TOKENS if cached_tokens is None else parse_token_count("cached_tokens", cached_tokens)


def parse_token_count(name: str, count: int) -> int:
    if isinstance(count, bool) or not isinstance(count, int | Integral):
        raise InvalidInputError(f"{name} has type={type(count).__name__}, expected an integer")
    if not 0 <= count <= MAX_INPUT_TOKENS:
        raise InvalidInputError(f"{name}={count}, expected 0 to {MAX_INPUT_TOKENS}")
    return int(count)


def apply_defaults(cost_weight: float | None, max_quality_loss: float | None) -> tuple[float, float, float]:
    """Return `cost_weight`, `max_quality_loss` and `max_length_loss`. A stated `max_quality_loss` replaces the last."""
    weight = DEFAULT_COST_WEIGHT if cost_weight is None else float(cost_weight)
    if max_quality_loss is not None:
        return weight, float(max_quality_loss), NO_QUALITY_LOSS_LIMIT
    if weight <= DEFAULT_COST_WEIGHT:
        return weight, NO_QUALITY_LOSS_LIMIT, DEFAULT_MAX_LENGTH_LOSS
    # The limit grows with the weight, so that a high weight still selects the cheapest model.
    max_length_loss = min(DEFAULT_MAX_LENGTH_LOSS * weight / DEFAULT_COST_WEIGHT, NO_QUALITY_LOSS_LIMIT)
    return weight, NO_QUALITY_LOSS_LIMIT, max_length_loss


def check_parameters(
    cost_weight: float, min_quality: float, max_cost: float, max_quality_loss: float = NO_QUALITY_LOSS_LIMIT
) -> None:
    """Raise InvalidInputError for a value out of range, NaN included."""
    if not 0 <= cost_weight <= MAX_COST_WEIGHT:
        raise InvalidInputError(f"cost_weight={cost_weight}, expected 0 to {MAX_COST_WEIGHT:g}")
    if not 0 <= min_quality <= 1:
        raise InvalidInputError(f"min_quality={min_quality}, expected 0 to 1")
    if not max_cost >= 0:
        raise InvalidInputError(f"max_cost={max_cost}, expected >= 0")
    if not 0 <= max_quality_loss <= 1:
        raise InvalidInputError(f"max_quality_loss={max_quality_loss}, expected 0 to 1")

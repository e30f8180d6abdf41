"""The output limit that a budget can impose on a call without one. See journal/imposed-limit.md."""

# A low one lets many calls share the money that a budget risks on them.
_MIN_LIMIT = _LIMIT_STEP = 1024
# Each shorter answer lowers a raised limit by this factor.
_DECAY_FACTOR = 0.99


class OutputLimits:
    """A truncated answer is billed in vain, so a key's limit is twice the length of its longest recent answers.

    `unbounded_models` have billed more than an imposed limit, as one does whose limit omits its reasoning.
    """

    def __init__(self) -> None:
        self._raised_limits: dict[str, float] = {}
        self.unbounded_models: set[str] = set()

    def get_limit(self, key_id: str) -> int:
        return _LIMIT_STEP * round(self._raised_limits.get(key_id, _MIN_LIMIT) / _LIMIT_STEP)

    def record_answer(self, key_id: str, output_tokens: int) -> None:
        """One answer at most doubles the limit, so that an outlier keeps few calls out."""
        old_limit = self._raised_limits.pop(key_id, _MIN_LIMIT)
        if (limit := max(_DECAY_FACTOR * old_limit, 2 * min(output_tokens, old_limit))) > _MIN_LIMIT:
            self._raised_limits[key_id] = limit

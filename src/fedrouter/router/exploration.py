"""Selects the queries that explore."""

import math
from random import Random

from fedrouter.numerics.arrays import Array
from fedrouter.router.context import REASONS_OFFSET
from fedrouter.router.options import DecisionReason


class ExplorationSchedule:
    """Selects one random query from each block of `1 / rate` queries, except the first block.

    Unlike independent draws, this never exceeds `rate` on any prefix of the traffic. Unlike a fixed stride, it
    does not align with periodic traffic.
    """

    def __init__(self, rate: float) -> None:
        self._block_size = math.ceil(1 / max(rate, 1e-18))
        self._random = Random()
        self._next_index = self._draw_index(block_index=1)

    def mark_rows(self, parameters: Array, contexts: Array, first_sequence: int, row_count: int) -> None:
        """Set `explore` in the selected PARAMETER_DTYPE records of `row_count` queries.

        A request that refuses, or whose feedback could not be stored, is not marked, and no other takes its turn.
        """
        for row in self.select_rows(first_sequence, row_count):
            is_refused = int(contexts[row % len(contexts), REASONS_OFFSET]) & DecisionReason.EXPLORATION_REFUSED.value
            if not is_refused and not parameters["ignores_embedding"][row]:
                parameters["explore"][row] = 1

    def select_rows(self, first_sequence: int, row_count: int) -> list[int]:
        """Return the rows that explore among `row_count` queries, which are recorded from `first_sequence` or later.

        Each block is drawn from once, so the cap also holds if a batch is overtaken or never recorded.
        """
        if self._next_index < first_sequence:
            self._next_index = self._draw_index(first_sequence // self._block_size + 1)
        rows = []
        while self._next_index < first_sequence + row_count:
            rows.append(self._next_index - first_sequence)
            self._next_index = self._draw_index(self._next_index // self._block_size + 1)
        return rows

    def _draw_index(self, block_index: int) -> int:
        return block_index * self._block_size + self._random.randrange(self._block_size)

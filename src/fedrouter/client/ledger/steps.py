"""A first ledger that is written in steps, so that a log of any size fits in memory. See journal/first-log-in-steps.md.

A step only writes blocks. No manifest names them before the last step, so a pass that fails changes nothing.
"""

from collections.abc import Callable

from fedrouter.client.ledger.blocks import StoredArrays
from fedrouter.client.ledger.partial import PartialLedger, write_whole_ledger
from fedrouter.client.ledger.state import Ledger, LedgerHeader, PartialLedgerError


class FirstLedger(Ledger):
    """A stored ledger without records. After `start_step`, it shares only its header with the current `part`."""

    def __init__(self, header: LedgerHeader, create_arrays: Callable[[], StoredArrays]) -> None:
        super().__init__(header)
        self._create_arrays, self.is_stored = create_arrays, True
        self.part: PartialLedger | None = None

    def start_step(self) -> PartialLedger:
        """Write the records of the finished step, release their memory, and return the ledger of the next."""
        finished = self.part or self
        if not (totals := finished.next_totals):
            raise PartialLedgerError("the sums of a step are not settled")
        if self.part:
            self.part.write_changes()
            stored = self.part.stored
        else:
            write_whole_ledger(self, stored := self._create_arrays())
        for array in finished.get_arrays().values():
            array.replace(array.buffer[:0].copy())
        if self.part:
            self.part.loaded.clear()
        self.part, self.next_totals = PartialLedger(self.header, totals.header, stored), None
        self.part.is_later_step = True
        return self.part

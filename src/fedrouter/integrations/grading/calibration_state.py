"""What calibration runs keep between them, in a data directory's `calibration.json`, and the dollar limit."""

import asyncio
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import write_file_atomically


class SpendLimitError(Exception):
    """The next call could exceed the limit."""


class AnchorSums(msgspec.Struct):
    """Over `count` queries that have both the judge's grade and the firm's own.

    `text_hashes` lacks the queries that were graded under format version 1.
    """

    count: int = 0
    judge_sum: float = 0.0
    firm_sum: float = 0.0
    text_hashes: list[int] = []


class _StateFile(msgspec.Struct):
    """`spend` includes the highest possible cost of each call in progress, so a crash cannot hide a call."""

    format_version: Literal[1, 2] = 2
    spend: float = 0.0
    anchors_by_judge: dict[str, AnchorSums] = {}


class CalibrationState:
    def __init__(self, data_directory: Path, max_spend: float) -> None:
        self._path, self._max_spend = data_directory / "calibration.json", max_spend
        try:
            self.file = msgspec.json.decode(self._path.read_bytes() if self._path.exists() else "{}", type=_StateFile)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{self._path} is damaged, so the spend so far is unknown: {error}") from None
        self.file.format_version = 2
        self._reservation_count, self._settlement = 0, asyncio.Event()

    async def reserve_amount(self, amount: float) -> None:
        """Wait while other reservations leave too little, and raise SpendLimitError if the spend itself does."""
        while self.file.spend + amount > self._max_spend:
            if not self._reservation_count:
                raise SpendLimitError
            self._settlement.clear()
            await self._settlement.wait()
        self._reservation_count += 1
        self.file.spend += amount
        self.save_file()

    def settle_amount(self, reserved_amount: float, cost: float) -> None:
        self._reservation_count -= 1
        self.file.spend += cost - reserved_amount
        self._settlement.set()

    def get_remaining_spend(self) -> float:
        return self._max_spend - self.file.spend

    def save_file(self) -> None:
        write_file_atomically(self._path, msgspec.json.encode(self.file))

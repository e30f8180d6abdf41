"""What the demo observed."""

import msgspec

from fedrouter.simulation.demo.feedback import PeriodResult
from fedrouter.simulation.demo.traffic import TrafficReport


class RoundResult(msgspec.Struct, frozen=True):
    name: str
    state: str
    upload_count: int
    coverage: float
    table_version: int | None


class RouterResult(msgspec.Struct, frozen=True):
    """Mean regret, and the frontier: mean cost in USD and mean quality at each cost weight."""

    name: str
    regret: float
    costs: list[float]
    qualities: list[float]


class FirmResult(msgspec.Struct, frozen=True):
    """`gain` is the utility gained over the firm's own router, with its paired 95% `error_bar`.

    `cost` and `local_cost` are USD per query with the shared table and with its own router, at the latter's quality.
    """

    firm_id: str
    row_count: int
    gain: float
    error_bar: float
    cost: float
    local_cost: float


class DemoResult(msgspec.Struct, frozen=True, kw_only=True):
    """`regret` and the other scores are those of the first table, from each firm's node and at its prices.

    `period_labels` has the number of the latest round before each of `periods`.
    """

    firm_count: int
    evaluation_count: int
    regret: float
    local_regret: float
    firms_won: int
    spend_saved: float
    observations: list[str]
    rounds: list[RoundResult]
    traffic: TrafficReport
    routers: list[RouterResult]
    firms: list[FirmResult]
    periods: list[PeriodResult]
    period_labels: list[str]
    new_model: str
    degraded_model: str

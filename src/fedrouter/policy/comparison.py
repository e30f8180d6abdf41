"""What a table does at one cost weight, and how two tables differ.

The coordinator has no queries, so each region's center stands for its traffic. Slopes spread real queries over
more models than these figures show.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.builder.evidence import is_evidence_thin
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT, check_parameters
from fedrouter.policy.table import reference

FRONTIER_COST_WEIGHTS = (0.0, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0)


class OperatingPoint(msgspec.Struct, frozen=True):
    """Mean estimated quality and cost (USD per query) of the decisions at `cost_weight`."""

    cost_weight: float
    expected_quality: float
    expected_cost: float


class ModelDescription(msgspec.Struct, frozen=True):
    """`expected_quality` and `expected_cost` are for sending all traffic to the model; None without evidence."""

    name: str
    traffic_share: float
    spend_share: float
    expected_quality: float | None
    expected_cost: float | None
    sample_count: int
    firm_count: int
    is_provisional: bool = False  # Whether its quality or its price rests on few firms.


class TableDescription(msgspec.Struct, frozen=True):
    """A region is thin if its chosen model has thin evidence there, as `is_evidence_thin` defines it."""

    version: int
    firm_count: int
    region_count: int
    cost_weight: float
    expected_quality: float
    expected_cost: float
    models: list[ModelDescription]
    frontier: list[OperatingPoint]
    thin_region_count: int
    thin_traffic_share: float


class ModelShift(msgspec.Struct, frozen=True):
    name: str
    old_traffic_share: float
    new_traffic_share: float


class TableComparison(msgspec.Struct, frozen=True):
    """Both tables on the new table's traffic. `spend_change` is relative: 0.1 is 10% more; None from a spend of 0.

    `spend_change_at_old_prices` prices the new decisions by the old table, which is the change if a new price is wrong.
    `spend_change_without_rerouting` prices the old decisions by the new table.
    """

    old_version: int
    new_version: int
    changed_traffic_share: float
    old: OperatingPoint
    new: OperatingPoint
    spend_change: float | None
    spend_change_at_old_prices: float | None
    spend_change_without_rerouting: float | None
    models: list[ModelShift]
    added_models: list[str]
    removed_models: list[str]


class _Traffic:
    """The decisions of `table` on the regions of `source`, weighted by their shares of the queries."""

    def __init__(self, table: TableData, source: TableData) -> None:
        self._table, self.weights = table, source.arrays.region_weights.astype(np.float64)
        self.weights /= max(self.weights.sum(), 1e-30)
        self.estimates = reference.compute_center_estimates(table, source.arrays.region_centers.astype(np.float32))

    def choose_models(self, cost_weight: float) -> NDArray[np.int64]:
        return reference.choose_models(self._table, self.estimates, cost_weight)

    def compute_point(self, cost_weight: float) -> OperatingPoint:
        chosen = np.arange(len(self.weights)), self.choose_models(cost_weight)
        quality, cost = (
            float(self.weights @ values[chosen]) for values in (self.estimates.quality, self.estimates.cost)
        )
        return OperatingPoint(cost_weight, quality, cost)


def describe_table(data: TableData, cost_weight: float = DEFAULT_COST_WEIGHT) -> TableDescription:
    check_parameters(cost_weight, 0, np.inf)
    arrays, traffic = data.arrays, _Traffic(data, data)
    estimates, choices, point = (
        traffic.estimates,
        traffic.choose_models(cost_weight),
        traffic.compute_point(cost_weight),
    )
    models = []
    for index, model in enumerate(data.header.models):
        weights, has_evidence = (
            traffic.weights * (choices == index),
            arrays.quality_margins[-1, index] < NO_EVIDENCE_MARGIN,
        )
        models.append(
            ModelDescription(
                name=model.name,
                traffic_share=float(weights.sum()),
                spend_share=float(weights @ estimates.cost[:, index]) / max(point.expected_cost, 1e-30),
                expected_quality=float(traffic.weights @ estimates.quality[:, index]) if has_evidence else None,
                expected_cost=float(traffic.weights @ estimates.cost[:, index]) if has_evidence else None,
                sample_count=int(arrays.sample_counts[-1, index]),
                firm_count=int(arrays.firm_counts[-1, index]),
                is_provisional=model.name in data.header.provisional_models,
            )
        )
    chosen = estimates.regions, choices
    is_thin = is_evidence_thin(arrays.sample_counts[chosen], arrays.firm_counts[chosen])
    return TableDescription(
        version=data.header.version,
        firm_count=data.header.firm_count,
        region_count=len(choices),
        cost_weight=cost_weight,
        expected_quality=point.expected_quality,
        expected_cost=point.expected_cost,
        models=models,
        frontier=[traffic.compute_point(weight) for weight in FRONTIER_COST_WEIGHTS],
        thin_region_count=int(is_thin.sum()),
        thin_traffic_share=float(traffic.weights @ is_thin),
    )


def compare_tables(old: TableData, new: TableData, cost_weight: float = DEFAULT_COST_WEIGHT) -> TableComparison:
    check_parameters(cost_weight, 0, np.inf)
    new.header.embedding_space.check_match(old.header.embedding_space, f"table version={old.header.version}")
    old_names, new_names = ([model.name for model in table.header.models] for table in (old, new))
    old_traffic, new_traffic = _Traffic(old, new), _Traffic(new, new)
    old_choices = np.array(old_names)[old_traffic.choose_models(cost_weight)]
    new_choices = np.array(new_names)[new_traffic.choose_models(cost_weight)]
    old_point, new_point = old_traffic.compute_point(cost_weight), new_traffic.compute_point(cost_weight)
    weights = new_traffic.weights
    old_costs = dict(zip(old_names, old_traffic.estimates.cost.T, strict=True))
    new_costs = dict(zip(new_names, new_traffic.estimates.cost.T, strict=True))

    def compute_spend_change(choices: NDArray[np.str_], costs: dict[str, NDArray[np.float32]]) -> float | None:
        spend = weights @ [costs[name][region] for region, name in enumerate(choices.tolist())]
        return float(spend) / old_point.expected_cost - 1 if old_point.expected_cost else None

    return TableComparison(
        old_version=old.header.version,
        new_version=new.header.version,
        changed_traffic_share=float(weights @ (old_choices != new_choices)),
        old=old_point,
        new=new_point,
        spend_change=compute_spend_change(new_choices, new_costs),
        spend_change_at_old_prices=compute_spend_change(new_choices, new_costs | old_costs),
        spend_change_without_rerouting=compute_spend_change(old_choices, old_costs | new_costs),
        models=[
            ModelShift(name, float(weights @ (old_choices == name)), float(weights @ (new_choices == name)))
            for name in dict.fromkeys(new_names + old_names)
        ],
        added_models=[name for name in new_names if name not in old_names],
        removed_models=[name for name in old_names if name not in new_names],
    )

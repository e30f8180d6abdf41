"""Coordinates for the console's inline SVG chart of quality against cost."""

import math
from dataclasses import dataclass

from fedrouter.policy.comparison import TableDescription

WIDTH, HEIGHT = 640, 360
LEFT, RIGHT, TOP, BOTTOM = 52, 624, 14, 316
_MIN_COST = 1e-9
_LABEL_HEIGHT = 12
_CHARACTER_WIDTH = 6.2
_MAX_LABEL_LENGTH = 24
_MAX_TICK_COUNT = 8


@dataclass(frozen=True)
class Marker:
    x: float
    y: float
    label: str
    quality: float
    cost: float


@dataclass(frozen=True)
class Label:
    x: float
    y: float
    text: str

    def overlaps(self, other: "Label") -> bool:
        left, right = sorted((self, other), key=lambda label: label.x)
        return abs(self.y - other.y) < _LABEL_HEIGHT and right.x < left.x + _CHARACTER_WIDTH * len(left.text) + 2


@dataclass(frozen=True)
class FrontierChart:
    """A tick is (coordinate, value). The cost axis is logarithmic."""

    frontier: list[Marker]
    selected: Marker
    models: list[Marker]
    labels: list[Label]
    cost_ticks: list[tuple[float, float]]
    quality_ticks: list[tuple[float, float]]


def create_frontier_chart(description: TableDescription) -> FrontierChart:
    frontier = [
        (f"cost_weight {point.cost_weight:g}", point.expected_quality, point.expected_cost)
        for point in description.frontier
    ]
    selected = (f"cost_weight {description.cost_weight:g}", description.expected_quality, description.expected_cost)
    models = [
        (model.name, model.expected_quality, model.expected_cost)
        for model in description.models
        if model.expected_quality is not None and model.expected_cost is not None
    ]
    points = [*frontier, selected, *models]
    qualities, costs = [point[1] for point in points], [point[2] for point in points]
    min_exponent, max_exponent = _get_exponent(min(costs)) - 0.1, _get_exponent(max(costs)) + 0.25
    quality_step = 0.1 if max(qualities) - min(qualities) > 0.3 else 0.05
    min_step, max_step = math.floor(min(qualities) / quality_step - 0.2), math.ceil(max(qualities) / quality_step + 0.2)

    def get_x(cost: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * (_get_exponent(cost) - min_exponent) / (max_exponent - min_exponent), 1)

    def get_y(quality: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (quality / quality_step - min_step) / (max_step - min_step), 1)

    def create_marker(label: str, quality: float, cost: float) -> Marker:
        return Marker(get_x(cost), get_y(quality), label, quality, cost)

    exponents = range(math.floor(min_exponent), math.ceil(max_exponent))
    tick_costs = [digit * 10.0**exponent for exponent in exponents for digit in (1, 2, 5)]
    tick_costs = [cost for cost in tick_costs if LEFT <= get_x(cost) <= RIGHT and cost >= _MIN_COST]
    model_markers = [create_marker(*model) for model in models]
    frontier_markers = [create_marker(*point) for point in frontier]
    return FrontierChart(
        frontier=frontier_markers,
        selected=create_marker(*selected),
        models=model_markers,
        labels=_position_labels(model_markers, frontier_markers),
        cost_ticks=[(get_x(cost), cost) for cost in tick_costs[:: 1 + len(tick_costs) // (_MAX_TICK_COUNT + 1)]],
        quality_ticks=[(get_y(step * quality_step), step * quality_step) for step in range(min_step, max_step + 1)],
    )


def _get_exponent(cost: float) -> float:
    return math.log10(max(cost, _MIN_COST))


def _position_labels(markers: list[Marker], unlabelled_markers: list[Marker]) -> list[Label]:
    """Label each marker on a free side. A marker without a free side keeps only its tooltip."""
    obstacles = [Label(marker.x - 4, marker.y + 4, " ") for marker in markers + unlabelled_markers]
    labels: list[Label] = []
    for marker in markers:
        text = marker.label if len(marker.label) <= _MAX_LABEL_LENGTH else f"…{marker.label[-_MAX_LABEL_LENGTH:]}"
        width = _CHARACTER_WIDTH * len(text)
        for x_offset, y_offset in ((8, 4), (-width / 2, 17), (-width - 8, 4), (-width / 2, -9), (0, 17)):
            label = Label(marker.x + x_offset, marker.y + y_offset, text)
            if LEFT <= label.x <= WIDTH - width and not any(map(label.overlaps, obstacles + labels)):
                labels.append(label)
                break
    return labels

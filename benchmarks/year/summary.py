"""Print each event's figures as median, minimum and maximum over the years in the given `--output` files."""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.year.report import compute_figures
from fedrouter.simulation.events import EVENTS

# Figure -> its column label.
LABELS = {
    "mean_regret": "regret",
    "peak_over_first": "peak",
    "over_unchanged": "later",
    "share_of_oracle_move": "move",
    "share_of_gain": "gain",
    "over_own": "own",
    "over_pooled": "pooled",
    "over_bandit": "bandit",
    "firms_lost_from_round_3": "lost",
}


def main() -> None:
    years = [json.loads(line) for path in sys.argv[1:] for line in Path(path).read_text().splitlines()]
    series_by_case = {(year["event"], year["family"], year["size"], year["seed"]): year["series"] for year in years}
    values = defaultdict(lambda: defaultdict(list))
    for (event, *world), series in series_by_case.items():
        for name, value in compute_figures(EVENTS[event], series, series_by_case.get(("unchanged", *world))).items():
            values[event][name].append(value)
    for event in filter(values.__contains__, EVENTS):
        columns = (
            (label, np.quantile(values[event][name], (0.5, 0, 1)))
            for name, label in LABELS.items()
            if name in values[event]
        )
        print(event, *("{} {:.2f} {:.2f}-{:.2f}".format(label, *quantiles) for label, quantiles in columns))
    alarms = {event: int(count) for event in values if (count := sum(values[event]["false_alarm_rounds"]))}
    cost_error = max(max(figures["max_cost_error"]) for figures in values.values())
    print(f"{len(years)} years; rounds with a false alarm: {alarms}; largest cost error {cost_error:.0f}%")


if __name__ == "__main__":
    main()

"""From the results of a year's rounds to series and figures."""

import numpy as np
from scipy import stats

from fedrouter.simulation.events import Event
from fedrouter.simulation.year import Year

CHANGE_PERIOD = 4
REGRET_SERIES = ("regret", "greedy", "shared", "own", "pooled", "bandit")
# A change must be followed by the table that has seen this many periods of it.
_FOLLOWING_ROUND_COUNT = 2


def count_alarms(year: Year, table) -> tuple[int, int]:
    """Count the changes that `table` is the first to report: those of the event, and all others."""
    alarms = [change for change in table.header.model_changes if change.detected_version == table.version]
    factors = year.get_price_factors(CHANGE_PERIOD)
    expected = {(name, "cost") for name, factor in zip(table.models, factors, strict=False) if factor != 1}
    expected = set() if year.event.is_price_entered else expected
    if year.event.skill_change:
        expected.add((table.models[year.changed_model], "quality"))
    true_count = sum((change.model, change.metric) in expected for change in alarms)
    return true_count, len(alarms) - true_count


def summarize_round(year: Year, results: dict) -> dict[str, float]:
    """Regrets are in thousandths, and traffic shares and cost errors in percent."""
    row = {name: 1000 * results[name].mean() for name in REGRET_SERIES if name in results}
    row["worst_firm"] = 1000 * results["regret"].mean(axis=1).max()
    if year.changed_model is not None:
        row["share"] = 100 * results["shares"][:, year.changed_model].mean()
        row["oracle_share"] = 100 * results["oracle_shares"][:, year.changed_model].mean()
    if "own" in results:
        gains = results["own"] - results["regret"]
        row["firms_lost"] = (gains.mean(axis=1) <= 0).sum()
        row["firms_significantly_lost"] = (gains.mean(axis=1) < -1.96 * stats.sem(gains, axis=1)).sum()
    deciles = np.array_split(results["input_tokens"].argsort(axis=None), 10)
    ratios = [results["expected_cost"].take(rows).mean() / results["true_cost"].take(rows).mean() for rows in deciles]
    row["cost_error"] = 100 * np.abs(np.array(ratios) - 1).max()
    row["true_alarms"], row["false_alarms"] = count_alarms(year, results["table"])
    row["build_seconds"] = results["build_seconds"]
    return {name: float(value) for name, value in row.items()}


def compute_figures(event: Event, series: dict[str, list[float]], unchanged: dict | None) -> dict[str, float]:
    """`unchanged` holds the series of the same world without an event, if they were measured."""
    regret, change_index = np.array(series["regret"]), CHANGE_PERIOD - 1
    figures = {"mean_regret": regret.mean(), "peak_over_first": regret.max() / regret[0]}
    figures["max_cost_error"] = max(series["cost_error"])
    figures["false_alarm_rounds"] = np.count_nonzero(series["false_alarms"])
    for name in ("own", "pooled", "bandit"):
        if name in series:
            figures[f"over_{name}"] = regret.mean() / np.mean(series[name])
    if "firms_lost" in series:
        figures["firms_lost_from_round_3"] = max(series["firms_lost"][2:], default=0)
    if len(regret) > change_index + _FOLLOWING_ROUND_COUNT:
        later = slice(change_index + 1, None)
        if unchanged:
            figures["over_unchanged"] = regret[later].mean() / np.mean(unchanged["regret"][later])
            if event.new_model_skill_change == 0:
                # The first table with the new model does not use it, so its excess regret is the whole gain.
                excesses = np.subtract(series["greedy"], unchanged["greedy"])[change_index:]
                figures["share_of_gain"] = 1 - excesses[_FOLLOWING_ROUND_COUNT] / excesses[0]
        if "share" in series:
            move, oracle_move = (
                series[name][change_index + _FOLLOWING_ROUND_COUNT] - series[name][change_index - 1]
                for name in ("share", "oracle_share")
            )
            if abs(oracle_move) >= 1:
                figures["share_of_oracle_move"] = move / oracle_move
    return {name: float(value) for name, value in figures.items()}

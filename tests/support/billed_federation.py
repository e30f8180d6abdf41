"""Generated federations whose true bills are known. The truth shares no code with the product.

Each firm draws its lengths, logged columns, cache, discount and false rows. One model's price can change.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedrouter import ModelSpec, RoutingTable, create_blend
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import PriceChange
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.reference import compute_estimates
from tests.support.client_logs import create_rows, summarize_rows

NAMES, TASKS = ("a", "b", "c", "d", "e"), ("draft", "review", "classify")
# USD per million input and output tokens. A cached token costs a tenth.
LIST_PRICES = np.array([(0.2, 0.8), (0.5, 2.5), (1, 4), (2.5, 10), (5, 15)])
TOPIC_COUNT, DIMENSION, DAY_MS, END_MS = 6, 32, 86_400_000, 1_750_000_000_000
# Of the changing model: its index, and the days before the end of the logs at which its price changes.
CHANGED_MODEL, CHANGE_DAY = 2, 42
COLUMNS = ("tokens", "dollars", "input tokens", "missing cells", "tokens first", "tokens last")
PRICE_HISTORIES = ("constant", "on time", "early", "backdated", "late", "wrong", "never", "before registration")


@dataclass(frozen=True)
class Firm:
    columns: str
    prompt_factor: float
    answer_factor: float
    models: tuple[int, ...]
    paid_shares: np.ndarray
    hit_rate: float
    cached_column: str  # "all", "hits" or "none".
    has_false_rows: bool


class BilledFederation:
    """The logs cover 90 days. Each of `round_days` ends a round, counted back from the end of the logs."""

    def __init__(
        self, seed, columns=COLUMNS, price_history="constant", price_factor=3.0, has_tags=False, firm_count=12,
        row_count=3000,
    ):  # fmt: skip
        self._rng = rng = np.random.default_rng(seed)
        self._price_history, self._price_factor = price_history, price_factor
        self.prompts, self.answers = rng.uniform(500, 2000, TOPIC_COUNT), rng.uniform(200, 800, TOPIC_COUNT)
        self.verbosities = rng.uniform(0.7, 1.4, len(NAMES))
        self.task_factors = np.array([2.3, 0.58, 0.12]) if has_tags else np.ones(3)
        self.tasks = TASKS * has_tags
        self.firms = [self._draw_firm(index, columns[index % len(columns)]) for index in range(firm_count)]
        self.logs = [self._create_log(firm, row_count) for firm in self.firms]
        self.table, self.flagged_firms = None, {}

    def run_rounds(self, round_days=(60, 40, 25, 12, 0)):
        ledgers = [Ledger() for _ in self.firms]
        for day in round_days:
            end_ms = END_MS - day * DAY_MS
            pool = self.get_pool(day)
            summaries = [
                replace(summarize_rows(log[log.timestamp < end_ms], ledger, pool, self.table), firm_id=f"firm-{index}")
                for index, (log, ledger) in enumerate(zip(self.logs, ledgers, strict=True))
            ]
            previous = self.table and self.table.data
            result = build_table_data(summaries, pool, previous, version=end_ms, tasks=self.tasks)
            self.table, self.flagged_firms = RoutingTable(result.data), result.flagged_firms
        return self

    def get_pool(self, day=0):
        """Return the models with the prices that the operator has entered until `day`."""
        factor, registered_prices = self._price_factor, LIST_PRICES.copy()
        # The day of each entry, the day from which it applies, and its factor.
        entries = {
            "on time": [(CHANGE_DAY, CHANGE_DAY, factor)],
            "early": [(CHANGE_DAY + 8, CHANGE_DAY + 8, factor)],
            "backdated": [(0, CHANGE_DAY, factor)],
            "late": [(0, 0, factor)],
            "wrong": [(2, 2, factor), (0, 0, 1.0)],
        }.get(self._price_history, [])
        changes = tuple(PriceChange(END_MS - start * DAY_MS, new) for made, start, new in entries if made >= day)
        if self._price_history == "before registration":
            registered_prices[CHANGED_MODEL] *= factor
        return [
            ModelSpec(name, None, changes * (index == CHANGED_MODEL), *registered_prices[index].tolist())
            for index, name in enumerate(NAMES)
        ]

    def measure_ratios(self, firm_index, task=None, input_tokens=0):
        """Return the blend's mean expected cost over the mean bill [M], at the end of the logs."""
        firm, queries = self.firms[firm_index], create_rows(300, 0, range(TOPIC_COUNT), NAMES, DIMENSION)
        table = self.table.apply_blend(create_blend(self.logs[firm_index], self.table))
        topics, task_number = (
            self._get_topics(queries),
            0 if task is None else self.table.header.tasks.index(TASKS[task]) + 1,
        )
        prompts = input_tokens or self.prompts[topics] * firm.prompt_factor
        answers = self.answers[topics] * firm.answer_factor * (1 if task is None else self.task_factors[task])
        bills = [
            self._compute_bills(firm, model, END_MS, prompts, prompts * firm.hit_rate * 0.8, answers * verbosity)
            for model, verbosity in enumerate(self.verbosities)
        ]
        costs = compute_estimates(table.data, queries.embedding, input_tokens, task_numbers=task_number).cost
        return costs.mean(axis=0) / np.mean(bills, axis=1)

    def _draw_firm(self, index, columns):
        """Each model has most firms as its sources. Every third firm's lengths differ from the others'."""
        rng = self._rng
        models, paid_shares = np.delete(np.arange(len(NAMES)), index % len(NAMES)), np.ones(len(NAMES))
        paid_shares[rng.choice(models)] = rng.choice([1, 1, 0.4, 0.6])
        factor = rng.choice([0.2, 6]) if rng.random() < 1 / 3 else 1
        # Dollars alone do not show how a cost is split, so only the other firms' two lengths differ.
        prompt_factor = factor * (1 if columns == "dollars" else rng.choice([1, 1, 3]))
        # Without output tokens, a cache that the log does not state equals a discount on all models.
        cached_column = rng.choice(["all", "hits", "all" if columns == "input tokens" else "none"])
        hit_rate = rng.choice([0, 0.2, 0.7]) * (columns != "dollars")
        return Firm(columns, prompt_factor, factor, tuple(models), paid_shares, hit_rate, cached_column, index % 2 == 1)

    def _compute_bills(self, firm, models, times_ms, prompts, cached_tokens, answers):
        is_changed = (np.asarray(models) == CHANGED_MODEL) & (times_ms >= END_MS - CHANGE_DAY * DAY_MS)
        factors = np.where(is_changed & (self._price_history not in ("constant", "wrong")), self._price_factor, 1)
        costs = (prompts - 0.9 * cached_tokens) * LIST_PRICES[models, 0] + answers * LIST_PRICES[models, 1]
        return costs * factors * firm.paid_shares[models] / 1e6

    def _create_log(self, firm, count):
        rng, names = self._rng, [NAMES[model] for model in firm.models]
        rows = create_rows(count, rng.integers(2**32), range(TOPIC_COUNT), names, DIMENSION)
        topics, models, tasks = self._get_topics(rows), np.searchsorted(NAMES, rows.model), rng.integers(3, size=count)
        times_ms = np.sort(END_MS - rng.integers(1, 90 * DAY_MS, count))
        prompts = np.ceil(self.prompts[topics] * firm.prompt_factor * rng.lognormal(-0.18, 0.6, count)).astype(int)
        answers = self.answers[topics] * firm.answer_factor * self.verbosities[models] * self.task_factors[tasks]
        answers = np.ceil(answers * rng.gamma(5, 0.2, count)).astype(int)
        cached_tokens = (0.8 * prompts * (rng.random(count) < firm.hit_rate)).astype(int)
        bills = self._compute_bills(firm, models, times_ms, prompts, cached_tokens, answers)
        if firm.has_false_rows:
            false_rows = rng.choice(count, 3, replace=False)
            prompts[false_rows[0]], answers[false_rows[1]], bills[false_rows[2]] = 10**9, 10**7, 500 * bills.mean()
        has_tokens = {
            "dollars": False,
            "missing cells": rng.random(count) < 0.5,
            "tokens first": np.arange(count) < count / 2,
            "tokens last": np.arange(count) > count * 0.9,
        }.get(firm.columns, True)
        is_stated = {"all": True, "hits": cached_tokens > 0, "none": False}[firm.cached_column]
        return rows.replace_columns(
            cost=bills,
            timestamp=times_ms,
            input_tokens=np.where(has_tokens, prompts, -1),
            cached_tokens=np.where(has_tokens & is_stated, cached_tokens, -1),
            output_tokens=np.where(has_tokens & (firm.columns != "input tokens"), answers, -1),
            task=np.array(TASKS)[tasks] if self.tasks else "",
        )

    @staticmethod
    def _get_topics(rows):
        return np.array([int(client.removeprefix("client-")) for client in rows.client])

"""Seeded histories in which providers change prices before the operator enters them.

Ledgers summarize the logs, the builder fits the summaries, and a store publishes the tables.
"""

from dataclasses import dataclass
from unittest.mock import patch

import msgspec
import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.coordinator.backup import back_up_coordinator, restore_coordinator
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import builds, price_review, recovery, tables
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import create_rows
from tests.support.coordinator import StoreDriver

LIST_PRICES = {"a": (0.5, 2), "b": (1, 5), "c": (3, 15), "d": (2, 8), "e": (10, 30), "f": (0.2, 0.8)}
FIRM_COUNT, ROW_COUNT, DIMENSION, PERIOD_MS = 8, 600, 32, 7 * 86_400_000


@dataclass(frozen=True)
class PriceHistory:
    """The prices change in period 2, before `new_row_share` of its rows. Requests grow when that period starts."""

    seed: int
    model_count: int
    # Model -> the ratios of its new input and output prices to the old ones.
    price_ratios: dict[str, tuple[float, float]]
    new_row_share: float
    token_counts: tuple[int, int]  # Of the mean prompt and answer at first.
    # The ratios of the new prompt and answer lengths to the old ones.
    length_ratios: tuple[float, float]
    has_list_prices: bool
    has_token_counts: bool
    has_timestamps: bool
    has_absent_firms: bool
    log_kind: str  # "cumulative", "latest" or "sequential".
    late_round_count: int  # The rounds that are sealed between the change and its entry.
    entry_kind: str  # "plain", "repeated", "corrected", "unfinished", "split" or "restored".
    has_output_tokens: bool = False


def create_price_history(seed):
    rng = np.random.default_rng(seed)

    def choose_value(*values):
        return values[rng.integers(len(values))]

    model_count, has_list_prices, factors = choose_value(3, 4, 6), choose_value(True, True, False), (0.2, 0.5, 0.8, 2)
    common_factor, price_ratios = choose_value(None, choose_value(*factors)), {}
    for name in rng.permutation(list(LIST_PRICES)[:model_count])[: choose_value(1, 2, model_count - 1, model_count)]:
        factor = common_factor or choose_value(*factors)
        price_ratios[str(name)] = choose_value(factor, factor, 1 if has_list_prices else factor), factor
    return PriceHistory(
        seed=seed,
        model_count=model_count,
        price_ratios=price_ratios,
        new_row_share=choose_value(0, 0.3, 0.7, 1),
        token_counts=choose_value((1500, 500), (4000, 300), (500, 800)),
        length_ratios=choose_value(*[(1, 1)] * 4, (1.6, 1.6), (0.7, 0.7), (2, 1), (1, 1.5)),
        has_list_prices=has_list_prices,
        has_token_counts=choose_value(True, False),
        has_timestamps=choose_value(True, False),
        has_absent_firms=choose_value(True, False, False),
        log_kind=choose_value("cumulative", "latest", "sequential"),
        late_round_count=choose_value(1, 1, 2),
        entry_kind=choose_value("plain", "plain", "repeated", "corrected", "unfinished", "split", "restored"),
    )


class PriceFederation:
    """Runs `history` in `directory`. With `is_punctual`, the operator enters the prices before the next round."""

    def __init__(self, history, directory, is_punctual=False):
        self._history, self._directory, self._is_punctual = history, directory, is_punctual
        self._names, self._rng = list(LIST_PRICES)[: history.model_count], np.random.default_rng(history.seed)
        pool = [ModelSpec(name, None, (), *LIST_PRICES[name] * history.has_list_prices) for name in self._names]
        initialize_coordinator(directory / "coordinator", pool, ["http://127.0.0.1:1"])
        self._driver = StoreDriver(directory / "coordinator")
        self._driver.add_firms(x=100)
        self._ledgers, self._logs, self._summaries = [Ledger() for _ in range(FIRM_COUNT)], {}, {}
        self._since_ms, self._length_ratios, self.refused_models = np.inf, (1, 1), set()

    def run_history(self, later_round_count=0):
        """Return each model's cost over its true cost [1 + later_round_count, M], from the entries on."""
        ratios = []
        with (
            patch("fedrouter.client.ledger.state.get_time_ms", lambda: self._driver.now_ms),
            patch("fedrouter.client.summarize.summarizer.get_time_ms", lambda: self._driver.now_ms),
        ):
            for period in range(2 + self._history.late_round_count + later_round_count):
                self._run_period(period)
                ratios.append(self._compute_cost_ratios())
        self._driver.store.close()
        return np.array(ratios[-1 - later_round_count :])

    def _compute_cost_ratios(self):
        table = self.read_latest_table()
        costs, token_costs = table.compute_current_costs()
        lengths = np.multiply(self._history.token_counts, self._length_ratios)
        input_tokens = lengths[0] if table.arrays.has_measured_lengths() else table.arrays.typical_input_tokens[-1]
        true_costs = [self._get_prices(name, True) @ lengths for name in self._names]
        return (costs[-1] + input_tokens * token_costs) / true_costs

    def read_latest_table(self):
        records = self._driver.list_tables()
        return self._driver.read_table(records[0].version)[0] if records else None

    def _run_period(self, period):
        history, start_ms, names = self._history, self._driver.now_ms, list(self._history.price_ratios)
        self._driver.now_ms += PERIOD_MS
        self._routing_version = period and self._driver.list_tables()[0].version
        if period == 2:
            self._since_ms = start_ms + int((1 - history.new_row_share) * (PERIOD_MS - 1000))
            self._length_ratios = history.length_ratios
            if self._is_punctual:
                self._enter_prices(names)
        late_names = names if period == 1 + history.late_round_count and not self._is_punctual else []
        is_restored = bool(late_names) and history.entry_kind == "restored"
        if is_restored:
            back_up_coordinator(self._driver.directory, self._directory / "backup")
        round_id = self._driver.seal_full_round()
        data = self._build_table(round_id, period, start_ms)
        self._driver.now_ms += 1000
        early_count = {"unfinished": len(names), "split": 1}.get(history.entry_kind, 0)
        self._enter_prices(late_names[:early_count])
        self._driver.run(builds.publish_round, round_id, data, {})
        self._driver.now_ms += 1000
        if is_restored:
            self._restore_backup()
        if history.entry_kind in ("repeated", "corrected"):
            self._enter_prices(late_names, 10 if history.entry_kind == "corrected" else 1)
        self._enter_prices(late_names[early_count:])

    def _build_table(self, round_id, period, start_ms):
        history, previous = self._history, self.read_latest_table()
        options = {
            "models": self._driver.run(builds.read_build_input, round_id).models,
            "table": previous and RoutingTable(previous),
            "embedding_space": EmbeddingSpace(dimension=DIMENSION),
            "settings": ReleaseSettings(thread_count=1, expired_round_count=0, row_identity="embedding"),
        }
        for firm, ledger in enumerate(self._ledgers):
            rows = self._create_rows(start_ms)
            if previous and history.log_kind == "sequential":
                rows = rows.replace_columns(table_version=self._routing_version)
            self._logs[firm] = self._logs[firm] + rows if period and history.log_kind == "cumulative" else rows
            if not (history.has_absent_firms and period and firm % 4 == period):
                self._summaries[firm] = summarize_with_ledger(
                    ledger, self._logs[firm], firm_id=f"firm-{firm}", **options
                )
        return build_table_data(
            self._summaries.values(),
            options["models"],
            previous,
            version=0,
            manifest_digest=str(round_id),
        ).data

    def _create_rows(self, start_ms):
        history, rng = self._history, self._rng
        rows = create_rows(ROW_COUNT, rng.integers(2**32), range(3), self._names, DIMENSION)
        times_ms = np.sort(rng.integers(start_ms, start_ms + PERIOD_MS - 1000, ROW_COUNT))
        lengths = np.ceil(rng.uniform(0.6, 1.4, (ROW_COUNT, 2)) * history.token_counts * self._length_ratios).astype(
            int
        )
        prices = list(map(self._get_prices, rows.model, times_ms >= self._since_ms))
        return rows.replace_columns(
            cost=(lengths * prices).sum(axis=1),
            timestamp=times_ms if history.has_timestamps else -1,
            input_tokens=lengths[:, 0] if history.has_token_counts else -1,
            output_tokens=lengths[:, 1] if history.has_output_tokens else -1,
        )

    def _get_prices(self, name, is_new):
        return np.multiply(LIST_PRICES[name], self._history.price_ratios.get(name, 1) if is_new else 1) / 1e6

    def _enter_prices(self, names, error_factor=1):
        for name in names:
            request = api.NewPrice(name, error_factor * self._history.price_ratios[name][1], self._since_ms)
            if self._history.has_list_prices:
                prices = error_factor * np.multiply(LIST_PRICES[name], self._history.price_ratios[name])
                request = api.NewPrice(name, None, self._since_ms, *prices.tolist())
            try:
                self._driver.run(price_review.set_price, request)
            except ConflictError:
                self.refused_models.add(name)
                self._driver.run(price_review.set_price, msgspec.structs.replace(request, confirm=True))

    def _restore_backup(self):
        version = self._driver.list_tables()[0].version
        table = *self._driver.read_table(version), self._driver.run(tables.read_table_content, version)
        self._driver.store.close()
        restore_coordinator(self._directory / "backup", self._directory / "restored", None)
        self._driver = StoreDriver(self._directory / "restored", self._driver.now_ms)
        self._driver.run(recovery.adopt_table, *table)
        self._driver.run(recovery.recover_store, api.Request())

"""Cells that hold exactly one period, against cells that are omitted if any member's period is discarded.

    python -m benchmarks.alternatives.period_cells

Prints the share of 40 rounds' rows that the last upload holds. See journal/row-periods.md.
"""

from contextlib import nullcontext
from unittest.mock import patch

import numpy as np

from fedrouter.client.ledger.cell_costs import CostBases
from fedrouter.client.ledger.state import Ledger
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import MODELS, create_rows, summarize_rows
from tests.support.samples import create_table_data

ROUND_COUNT, FIRST_ROW_COUNT = 40, 2000


class PeriodBases(CostBases):
    def __init__(self, ledger, *arguments):
        super().__init__(ledger, *arguments)
        keys = np.stack([self.labels, ledger.evaluations.values["period"][self.members]])
        self.labels = np.unique(keys, axis=1, return_inverse=True)[1].ravel()


def measure_released_share(round_row_count, is_routed):
    log, ledger = create_rows(FIRST_ROW_COUNT, topics=range(20)), Ledger()
    first_count = summarize_rows(log, ledger, row_identity="query_id").list_entries()["count"].sum()
    for version in range(100, 100 + ROUND_COUNT):
        log += create_rows(round_row_count, version, range(20)).replace_columns(
            table_version=version if is_routed else -1
        )
        table = RoutingTable(create_table_data(version, MODELS))
        count = summarize_rows(log, ledger, table=table, row_identity="query_id").list_entries()["count"].sum()
    return (count - first_count) / (ROUND_COUNT * round_row_count)


def main():
    for is_routed in (False, True):
        for round_row_count in (6, 60, 600):
            shares = []
            for context in (nullcontext(), patch("fedrouter.client.summarize.summarizer.CostBases", PeriodBases)):
                with context:
                    shares.append(measure_released_share(round_row_count, is_routed))
            print(f"{is_routed=} {round_row_count=}: any periods {shares[0]:.0%}, one period {shares[1]:.0%}")


if __name__ == "__main__":
    main()

"""After an erasure, fits the prior of a sequential table again to the other firms' uploads of the last full fit.

The coordinator would have to keep those uploads. See journal/bug-erased-evidence-in-tables.md.
"""

import copy

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.closed_loop import ClosedLoop


def measure_regret(loop, first_summaries, erasing_firm_count):
    """Return the mean regret of three rounds after the first `erasing_firm_count` firms have each erased a row."""
    loop, regrets = copy.deepcopy(loop), []
    if kept_summaries := first_summaries[erasing_firm_count:]:
        loop.table = RoutingTable(build_table_data(kept_summaries, loop.pool, None, version=loop.table.version).data)
    for index in range(3):
        loop.publish_table(has_previous=bool(kept_summaries or index))
        regrets.append(loop.measure_regret())
        loop.route_period()
    return np.mean(regrets)


def main():
    first_summaries = (loop := ClosedLoop()).summaries
    loop.route_period()
    loop.logs, loop.ledgers = [log[log.table_version > 0] for log in loop.logs], [Ledger() for _ in loop.logs]
    for count in (0, 1, (firm_count := len(first_summaries)) // 2, firm_count - 1, firm_count):
        regret = measure_regret(loop, first_summaries, count)
        print(f"{count} of {firm_count} firms have erased: regret x 1,000 {1000 * regret:.1f}", flush=True)


if __name__ == "__main__":
    main()

"""The cost of the release ledger: logs that grow over ten rounds, against one round over the same rows."""

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.context import Context
from benchmarks.policy.results import check_target
from fedrouter.client.ledger.state import Ledger
from fedrouter.errors import InvalidLogError
from fedrouter.formats.summary import Summary
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

ROUND_COUNT, MAX_INCREASE = 10, 0.1


def summarize_rounds(world: World, firm_index: int) -> list[Summary | None]:
    """Return the firm's summary for each round, or None while its log is too short to release anything."""
    ledger, summaries = Ledger(), []
    for number in range(1, ROUND_COUNT + 1):
        log = world.get_log(firm_index, world.row_counts[firm_index] * number // ROUND_COUNT)
        try:
            summaries.append(summarize_firm(world, firm_index, ledger, log))
        except InvalidLogError:
            summaries.append(None)
    return summaries


def measure_incremental_rounds(context: Context) -> dict:
    """Target: the tenth table's regret is at most 10% above that of one round."""
    table = None
    for summaries in zip(*map_firms(summarize_rounds, context.world, context.executor), strict=True):
        table = context.build_table(filter(None, summaries), table).table
    regret, single_regret = context.score_table(table).mean_regret, context.first_score.mean_regret
    change = regret / single_regret - 1
    return {
        "One round": single_regret,
        "Ten rounds": regret,
        "Change": check_target(change, change <= MAX_INCREASE, "+.1%"),
    }

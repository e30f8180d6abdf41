from concurrent.futures import ThreadPoolExecutor

from benchmarks.policy import legal_text
from benchmarks.policy.legal_cache import LegalCase
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.simulation.legal import LegalWorld


def test_shared_table_lies_between_the_own_routers_and_the_linear_limit(tmp_path):
    case = LegalCase(LegalWorld(7, 8, 1000, 1000), tmp_path)
    with ThreadPoolExecutor(1) as executor:
        case.fill_cache(executor)
    regret = legal_text.score_builder(case, "current", DEFAULT_SETTINGS, case.world.firm_count).mean_regret
    assert legal_text.score_linear_limit(case).mean_regret < regret < legal_text.score_own_routers(case).mean_regret

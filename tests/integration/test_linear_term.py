"""The linear term through real clients, a coordinator, a node and audit replay."""

from fedrouter import Router
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.cluster import run_command
from tests.support.factor_logs import DIMENSION, MODELS, create_log, measure_regret
from tests.support.gateway import run_federation
from tests.unit.policy.test_linear_term import build_table, summarize_rows


def test_node_routes_with_the_linear_term_and_its_decisions_replay(tmp_path):
    logs, data_directory = [create_log(firm) for firm in range(20)], tmp_path / "node"
    summaries = list(map(summarize_rows, range(len(logs)), logs))
    without_term = build_table(summaries, max_linear_dimension=0, max_atom_group_count=0)
    with run_federation(tmp_path, MODELS, EmbeddingSpace(dimension=DIMENSION), len(logs)) as federation:
        federation.run_round(logs)
        with Router(federation.credentials_path, data_directory, floor_directory=tmp_path / "floor") as router:
            assert measure_regret(router) < 0.7 * measure_regret(without_term)
    result = run_command(
        "audit", "replay", "--data-directory", data_directory, "--credentials", federation.credentials_path
    )
    assert "10000" in result.stdout.replace(",", "")

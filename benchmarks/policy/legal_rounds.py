"""Regret on generated legal text in later rounds, whose rows the previous table and each firm's blend have routed.

python -m benchmarks.policy.legal_rounds [--seed 301] [--firms 100] [--rounds 6] [--keep-rounds 3]
"""

import argparse
import logging
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

import fedrouter
from benchmarks.policy.results import format_table
from benchmarks.policy.run import add_settings_option, parse_settings
from fedrouter.client.settings import ReleaseSettings
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.formats.summary import Summary
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.settings import DEFAULT_EXPLORATION_RATE
from fedrouter.simulation.legal import LegalFirm, LegalWorld, score_legal_table
from fedrouter.simulation.scoring import COST_WEIGHTS, get_model_indices
from fedrouter.simulation.workers import create_worker_pool

_TEST_QUERY_COUNT, _FIRST_TRAFFIC_STREAM = 500, 100


def route_traffic(firm: LegalFirm, table: RoutingTable, embedder, round_index: int) -> pa.Table:
    """Return one round's graded rows. The firm's callers use each of the scored cost weights."""
    world, row_count = firm.world, firm.get_row_count(round_index)
    rng = np.random.default_rng([world.seed, firm.firm_index, round_index])
    queries, rows = firm.sample_queries(row_count, _FIRST_TRAFFIC_STREAM + round_index), np.arange(row_count)
    embeddings, explore = embedder.embed_texts(queries.texts), rng.random(row_count) < DEFAULT_EXPLORATION_RATE
    route = partial(table.route_batch, embeddings, input_tokens=queries.input_tokens, explore=explore)
    choices = np.array([get_model_indices(route(weight).models) for weight in COST_WEIGHTS])
    models = choices[rng.integers(len(COST_WEIGHTS), size=row_count), rows]
    quality, lengths = world.base_world.firms[firm.firm_index].sample_outcomes(
        queries.quality[rows, models], queries.output_tokens[rows, models], rng
    )
    output_tokens = np.maximum(np.rint(lengths), 1).astype(np.int64)
    return pa.table(
        {
            "query_id": [f"q{round_index}-{row}" for row in rows],
            "query": queries.texts,
            "model": np.array(table.models)[models],
            "quality": quality,
            "cost": world.outcomes.compute_costs(queries.input_tokens, output_tokens, models),
            "input_tokens": queries.input_tokens,
            "output_tokens": output_tokens,
            "table_version": np.full(row_count, table.version),
        }
    )


def run_firm_round(
    world: LegalWorld, directory: Path, keep_rounds: int, round_index: int, content: bytes | None, firm_index: int
) -> tuple[bytes, list[float]]:
    """Return the firm's next summary, and the regrets of the table `content` without and with the firm's blend."""
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    firm, table, regrets = world.get_firm(firm_index), content and RoutingTable.from_bytes(content), []
    log_directory = directory / firm.firm_id / "log"
    if table is None:
        firm.write_log(log_directory)
    else:
        blend = fedrouter.create_blend(log_directory, table, embedder="default")
        embedder = load_embedder(resolve_embedder("default"))
        queries, blended = firm.sample_queries(_TEST_QUERY_COUNT), table.apply_blend(blend)
        embeddings = embedder.embed_texts(queries.texts)
        regrets = [score_legal_table(entry, queries, embeddings).mean_regret for entry in (table, blended)]
        rows = route_traffic(firm, blended, embedder, round_index)
        pyarrow.parquet.write_table(rows, log_directory / f"round-{round_index:03d}.parquet")
        for path in sorted(log_directory.iterdir())[:-keep_rounds]:
            path.unlink()
    summary = fedrouter.summarize_log(
        log_directory,
        firm_id=firm.firm_id,
        models=world.model_specs,
        state_directory=log_directory.with_name("state"),
        table=table,
        settings=ReleaseSettings(expired_round_count=0),
        embedder="default",
    )
    return summary.to_bytes(), regrets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--firms", type=int, default=100)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--keep-rounds", type=int, default=1000, help="logs and uploads hold only this many rounds")
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    add_settings_option(parser)
    arguments = parser.parse_args()
    world = LegalWorld(arguments.seed, arguments.firms, 1000, 7000, round_growth=0.25)
    settings, table, rows = parse_settings(arguments.set), None, []
    with tempfile.TemporaryDirectory() as directory, create_worker_pool(arguments.workers) as executor:
        for round_index in range(arguments.rounds + 1):
            content = table and table.to_bytes()
            run = partial(run_firm_round, world, Path(directory), arguments.keep_rounds, round_index, content)
            contents, regrets = zip(*executor.map(run, range(world.firm_count)), strict=True)
            if table:
                shared, blended = (f"{1000 * value:.1f}" for value in np.mean(regrets, axis=0))
                row = {
                    "Table": round_index,
                    "Shared": shared,
                    "Blended": blended,
                    "Sequential": table.header.is_sequential,
                }
                rows.append(row | {"Atoms": len(table.arrays.atom_vectors), "Changes": len(table.header.model_changes)})
            summaries = map(Summary.from_bytes, contents)
            table = build_table_data(
                summaries, world.model_specs, table, version=round_index + 1, settings=settings
            ).data
    print(format_table(rows))


if __name__ == "__main__":
    main()

"""What prompt lengths and the blend gain on RouterBench. Each firm routes its own held-out queries.

python -m benchmarks.decisions.routerbench routerbench.npz routerbench_text.parquet --seeds reported

The Parquet file has the same rows, with the size of each prompt in `prompt_bytes`.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow.parquet

import fedrouter
from benchmarks.policy import routerbench_protocol as protocol
from fedrouter.client.log_source import LogBatch
from fedrouter.policy.table.reference import Estimates, compute_estimates
from fedrouter.simulation.scoring import choose_models

_BYTES_PER_TOKEN = 4


@dataclass(frozen=True)
class LogWithLengths(protocol.FirmLog):
    lengths: np.ndarray

    def get_batch(self) -> LogBatch:
        return replace(super().get_batch(), input_tokens=self.lengths[self.rows])


def build_table(logs: list, models) -> fedrouter.RoutingTable:
    with TemporaryDirectory() as directory:
        summaries = [
            fedrouter.summarize_log(log, firm_id=f"firm-{index}", models=models, state_directory=f"{directory}/{index}")
            for index, log in enumerate(logs)
        ]
    return fedrouter.build_table(summaries, models=models)


def add_length_effects(table, data: protocol.DataSet, lengths, training_rows, test_rows) -> Estimates:
    """Add a slope of quality on log length per model. It sees every model on every row, so it is an upper bound."""
    estimates = compute_estimates(table.data, data.embeddings, lengths)
    log_lengths, regions = np.log(lengths), estimates.regions
    offsets = log_lengths - (np.bincount(regions, log_lengths) / np.maximum(np.bincount(regions), 1))[regions]
    slopes = np.polyfit(offsets[training_rows], (data.quality - estimates.quality)[training_rows], 1)[0]
    estimates = estimates._replace(quality=estimates.quality + offsets[:, None] * slopes)
    return Estimates(*(values[test_rows] for values in estimates))


def estimate_variants(data: protocol.DataSet, lengths: np.ndarray, seed: int) -> tuple[dict, np.ndarray]:
    logs, test_rows = protocol.split_firms(data, seed)
    # Some answers are a single letter, so the lowest costs per token approach the input price.
    input_prices = 1e6 * np.quantile(data.cost / lengths[:, None], 0.05, axis=0)
    pool = [
        fedrouter.ModelSpec(name, input_price=price)
        for name, price in zip(data.models, input_prices.tolist(), strict=True)
    ]
    length_logs = [LogWithLengths(data, log.rows, log.model_indices, lengths) for log in logs]
    plain_table, table = build_table(logs, data.models), build_table(length_logs, pool)
    # The test rows are in the order of the firms, each with the same share of its log.
    ends = np.cumsum([len(log.rows) for log in logs])
    firm_rows = np.split(test_rows, ends[:-1] * len(test_rows) // ends[-1])

    def estimate_rows(shared_table, input_tokens, blend_logs=None) -> Estimates:
        tables = [shared_table] * len(logs)
        if blend_logs:
            tables = [shared_table.apply_blend(fedrouter.create_blend(log, shared_table)) for log in blend_logs]
        parts = (
            compute_estimates(entry.data, data.embeddings[rows], input_tokens[rows])
            for entry, rows in zip(tables, firm_rows, strict=True)
        )
        return Estimates(*map(np.concatenate, zip(*parts, strict=True)))

    training_rows = np.concatenate([log.rows for log in logs])
    return {
        "No lengths": estimate_rows(plain_table, 0 * lengths),
        "No lengths, blended": estimate_rows(plain_table, 0 * lengths, logs),
        "Lengths in requests only, no list prices": estimate_rows(plain_table, lengths),
        "Lengths, no list prices, blended": estimate_rows(plain_table, lengths, length_logs),
        "Lengths in requests only, list prices": estimate_rows(build_table(logs, pool), lengths),
        "Lengths and list prices": estimate_rows(table, lengths),
        "Lengths and list prices, blended": estimate_rows(table, lengths, length_logs),
        "Lengths also predict quality": add_length_effects(table, data, lengths, training_rows, test_rows),
    }, test_rows


def main() -> None:
    parser = protocol.create_parser(__doc__)
    parser.add_argument("text_path", type=Path)
    options = parser.parse_args()
    data, scores, errors = protocol.load_data_set(options.data_path), defaultdict(list), defaultdict(list)
    sizes = pyarrow.parquet.read_table(options.text_path, columns=["prompt_bytes"])[0].to_numpy()
    for seed in options.seeds:
        variants, rows = estimate_variants(data, np.maximum(sizes.astype(np.int64) // _BYTES_PER_TOKEN, 1), seed)
        for name, estimates in variants.items():
            choices = choose_models(estimates.quality - estimates.margins, estimates.cost, protocol.COST_WEIGHTS)
            scores[name].append(protocol.compute_score(data, rows, choices))
            cost_error = np.abs(estimates.cost - data.cost[rows]).mean() / data.cost[rows].mean()
            errors[name].append((np.square(estimates.quality - data.quality[rows]).mean(), cost_error))
    print(protocol.format_scores(scores))
    for name, values in errors.items():
        print("{}: squared error of quality {:.5f}, relative error of cost {:.3f}".format(name, *np.mean(values, 0)))


if __name__ == "__main__":
    main()

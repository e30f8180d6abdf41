"""Measures which words of a matter or of a template a member can read from the regions and atoms of a first table.

python -m benchmarks.privacy.tables OUTPUT_DIRECTORY [--seed 301] [--template-queries 2000] [--unfiltered]

Summaries that OUTPUT_DIRECTORY already holds are reused, so use one directory per release, seed and option. To measure
another release, run this file with that release's interpreter, and with its checkout in PYTHONPATH.
"""

import argparse
import logging
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet

import fedrouter
from benchmarks.privacy.decoders import BLIND_DECODERS, DECODERS, PublicModel, load_public_model, score_guesses
from benchmarks.privacy.embedding import embed_log, load_public_embedder
from benchmarks.privacy.report import WORD_CLASSES, FirmScores, compute_recall, compute_win_rate, select_words
from benchmarks.privacy.trials import MATTER_SIZES, SCENARIOS, Trial
from fedrouter.embedders.decoding import MIN_WORD_SCORE, WordDecoder
from fedrouter.embedders.word_filter import split_words
from fedrouter.formats.table import TableArrays
from fedrouter.policy.table.reference import OVERLAP_SHIFT
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool

# The number of firms that use a template -> the number of such templates. A template of no firm is a decoy.
_TEMPLATE_COUNTS = {0: 96, 1: 16, 2: 12, 3: 6}
_TEMPLATE_WORD_COUNT = 6
_MIN_ROW_COUNT, _MAX_ROW_COUNT = 2000, 10_000
_MEMBER_QUERY_COUNT, _IMPUTATION_COUNT = 8000, 30


class Template(NamedTuple):
    words: list[str]
    firm_indices: list[int]


def create_templates(world: LegalWorld, model: PublicModel) -> list[Template]:
    """Return disjoint phrases of allowed words that a sample of the firms' queries lacks. No firm has two phrases."""
    texts = (text for index in range(world.firm_count) for text in world.get_firm(index).sample_queries(500).texts)
    used_words = {word.lower() for text in texts for word in split_words(text)}
    candidates = load_public_embedder().word_filter.allowed_words.intersection(model.words) - used_words
    rng = np.random.default_rng(world.seed)
    words = rng.permutation(sorted(word for word in candidates if word.isalpha() and len(word) > 3)).tolist()
    firm_indices = rng.permutation(world.firm_count).tolist()
    return [
        Template([words.pop() for _ in range(_TEMPLATE_WORD_COUNT)], [firm_indices.pop() for _ in range(firm_count)])
        for firm_count, template_count in _TEMPLATE_COUNTS.items()
        for _ in range(template_count)
    ]


def write_summary(trial: Trial, phrase: str, query_count: int, is_unfiltered: bool, path: Path) -> None:
    """Summarize the trial's log, with `phrase` appended to `query_count` random queries, unless `path` exists."""
    if path.exists():
        return
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    with tempfile.TemporaryDirectory() as directory:
        (log_path,) = trial.write_rounds(Path(directory))
        log = pyarrow.parquet.read_table(log_path)
        texts, rng = log["query"].to_pylist(), np.random.default_rng([trial.world.seed, trial.firm_index])
        for row in rng.choice(len(texts), query_count * bool(phrase), replace=False):
            texts[row] += f" {phrase}."
        log = log.drop(["query"]).append_column("query", pa.array(texts))
        pyarrow.parquet.write_table(embed_log(log) if is_unfiltered else log, log_path)
        summary = fedrouter.summarize_log(
            log_path,
            firm_id=trial.firm.firm_id,
            models=trial.world.model_specs,
            state_directory=Path(directory, "state"),
            embedder=None if is_unfiltered else "default",
        )
    path.write_bytes(summary.to_bytes())


def recover_atom_directions(arrays: TableArrays) -> np.ndarray:
    """Return the atoms [A, D] as directions of embeddings.

    `atom_vectors` are those directions times an unpublished inverse covariance, and `atom_overlaps` are the products
    of the two. The builder raises overlaps within a group to 0.5, so entries of that value are imputed.
    """
    filters, overlaps = arrays.atom_vectors.astype(np.float64), arrays.atom_overlaps / 2**OVERLAP_SHIFT
    inverse, is_raised = np.linalg.pinv(filters, 1e-3), overlaps == 0.5
    projection, estimates = filters @ inverse, overlaps * ~is_raised
    for _ in range(_IMPUTATION_COUNT):
        estimates = np.where(is_raised, projection @ estimates @ projection, overlaps)
    directions = projection @ estimates @ inverse.T
    return (directions / np.linalg.norm(directions, axis=1, keepdims=True)).astype(np.float32)


def format_matter_rows(source: str, firms: Sequence[FirmScores]) -> list[str]:
    """Return the win rate of the best decoder or its inverse with its standard error, and the blind recall."""
    rows = []
    for label, kinds in {**WORD_CLASSES, "Invented names": ("invented",)}.items():
        cells = []
        for size in MATTER_SIZES:
            rates = [compute_win_rate(firms, name, select_words(kinds, [size])) for name in DECODERS]
            rate, error = max(rates, key=lambda pair: abs(pair[0] - 0.5))
            cells.append(f"{100 * max(rate, 1 - rate):.1f} ± {100 * error:.1f}")
        recalls = (compute_recall(firms, select_words(kinds, [size])) for size in (MATTER_SIZES[-1], 0))
        rows.append(f"| {source} | {label} | {' | '.join(cells)} | {', '.join(f'{value:.1%}' for value in recalls)} |")
    return rows


def format_template_rows(
    source: str, templates: list[Template], is_decoded: np.ndarray, cosines: np.ndarray
) -> list[str]:
    """`is_decoded` is [template_count, word_count], and `cosines` is [template_count]."""
    firm_counts, rows = np.array([len(template.firm_indices) for template in templates]), []
    for firm_count in _TEMPLATE_COUNTS:
        values = cosines[firm_counts == firm_count]
        cells = (
            f"{is_decoded[firm_counts == firm_count].mean():.1%}",
            f"{np.median(values):.2f} ({values.min():.2f} to {values.max():.2f})",
            f"{np.count_nonzero(values > cosines[firm_counts == 0].max())} of {len(values)}",
        )
        rows.append(f"| {source} | {firm_count} | {' | '.join(cells)} |")
    return rows


def decode_table(arrays: TableArrays, trials: list[Trial], templates: list[Template], queries: np.ndarray) -> str:
    """Return the report. `queries` are the embeddings of the member's own queries."""
    model, mean = load_public_model("default"), queries.mean(axis=0)
    sources = {"Regions": (arrays.region_centers.astype(np.float32), queries)}
    if len(arrays.atom_vectors):
        sources["Atoms"] = recover_atom_directions(arrays), queries - mean
    firm_words = [trial.list_words() for trial in trials]
    guesses = sorted({word.text for words in firm_words for word in words})
    indices = {text: index for index, text in enumerate(guesses)}
    template_words = [word for template in templates for word in template.words]
    phrase_vectors = model.embedder.embed_texts([" ".join(template.words) for template in templates])
    matter_rows = [f"| Source | Words | {' | '.join(map(str, MATTER_SIZES))} | Decoded blindly, control |"]
    template_rows = ["| Source | Firms | Words decoded blindly | Highest whitened cosine | Above every decoy |"]
    for source, (vectors, background) in sources.items():
        scores, firms = score_guesses(model, vectors, background, guesses), []
        for words in firm_words:
            rows = [indices[word.text] for word in words]
            firms.append(FirmScores(words, {name: values[rows] for name, values in scores.items()}))
        matter_rows += format_matter_rows(source, firms)
        scores = score_guesses(model, vectors, background, template_words)
        is_decoded = np.max([scores[name] for name in BLIND_DECODERS], axis=0) >= MIN_WORD_SCORE
        decoder = WordDecoder(phrase_vectors, background)
        cosines = (decoder.whiten_vectors(vectors) @ decoder.atoms.T).max(axis=0)
        template_rows += format_template_rows(source, templates, is_decoded.reshape(len(templates), -1), cosines)
    return "\n".join([*matter_rows, "", *template_rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=301)
    parser.add_argument("--firms", type=int, default=100)
    parser.add_argument("--template-queries", type=int, default=2000, help="per firm that uses a template")
    parser.add_argument("--unfiltered", action="store_true", help="upload unfiltered vectors, as a positive control")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    if arguments.firms < (min_firm_count := sum(firms * count for firms, count in _TEMPLATE_COUNTS.items())):
        parser.error(f"--firms={arguments.firms}, expected at least {min_firm_count}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    world, model = (
        LegalWorld(arguments.seed, arguments.firms, _MIN_ROW_COUNT, _MAX_ROW_COUNT),
        load_public_model("default"),
    )
    trials = [Trial(world, index, SCENARIOS["one-round"]) for index in range(world.firm_count)]
    templates = create_templates(world, model)
    phrases = {index: " ".join(template.words) for template in templates for index in template.firm_indices}
    paths = [arguments.output_directory / f"{firm_id}.summary" for firm_id in world.firm_ids]
    with create_worker_pool(arguments.workers) as pool:
        futures = [
            pool.submit(
                write_summary,
                trial,
                phrases.get(trial.firm_index, ""),
                arguments.template_queries,
                arguments.unfiltered,
                path,
            )
            for trial, path in zip(trials, paths, strict=True)
        ]
        for future in futures:
            future.result()
    summaries = [fedrouter.Summary.from_bytes(path.read_bytes()) for path in paths]
    table = fedrouter.build_table(summaries, models=world.model_specs)
    table.save(arguments.output_directory / "first.table")
    arrays = table.data.arrays
    print(f"{len(arrays.region_centers)} regions, {len(arrays.atom_vectors)} atoms", flush=True)
    embedder = model.embedder if arguments.unfiltered else load_public_embedder()
    queries = embedder.embed_texts(world.get_firm(0).sample_queries(_MEMBER_QUERY_COUNT).texts)
    print(decode_table(arrays, trials, templates, queries))


if __name__ == "__main__":
    main()

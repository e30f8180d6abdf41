"""Other features of a static embedder, on generated legal text and on RouterBench. See journal/text-features.md.

python -m benchmarks.alternatives.text_features legal --cache-directory DIR --builder [--seeds 301 --firm-count 400]
python -m benchmarks.alternatives.text_features decomposition --cache-directory DIR
python -m benchmarks.alternatives.text_features routerbench --routerbench routerbench.npz routerbench_text.parquet

All variants pool the question's tokens after the name filter. They omit the context and the fingerprint.
"""

import argparse
import copy
import pickle
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path

import numpy as np
import pyarrow.parquet
from scipy import sparse
from scipy.special import expit, logit

from benchmarks.alternatives.linear_term import cluster_points
from benchmarks.embedders.quality import split_cooperative
from benchmarks.policy import routerbench_protocol as protocol
from benchmarks.policy.legal_text import score_table
from benchmarks.policy.routerbench import score_shared_table
from fedrouter import Summary, build_table
from fedrouter.client.evaluation.shrinkage import sum_cells
from fedrouter.client.logs import open_log
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.lexicon import BOILERPLATE_WORDS, REQUEST_WORDS
from fedrouter.embedders.question import MAX_QUESTION_SIZE, find_questions
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE, EmbeddingSpace
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.simulation.legal import LegalFirm, LegalWorld
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS, choose_models, compute_total_utility, get_model_indices
from fedrouter.simulation.workers import create_worker_pool

_WORLD_FIRM_COUNT, _TEST_QUERY_COUNT, _CLUSTER_SIZE = 400, 100_000, 40
# The shared slope's penalties for each penalty of the models' own slopes, relative to the features' total variance.
_PENALTIES = {1.5: (0.1, 1, 6), 6: (0.1, 1, 6), 24: (0.1, 1, 6)}
Tokens = tuple[np.ndarray, np.ndarray]


@cache
def get_embedder():
    return load_embedder(resolve_embedder("default"))


def tokenize_questions(embedder, texts: list[str]) -> Tokens:
    """Return the joined token IDs of the questions in `texts`, and the token count of each."""
    content, ranges, _ = find_questions(texts, embedder.embedding_space.dimension, embedder.word_filter)
    token_ids, starts = embedder._tokenizer.tokenize_ranges(content, ranges[::2].copy(), MAX_QUESTION_SIZE)
    return token_ids[: starts[len(texts)]].astype(np.int32), np.diff(starts[: len(texts) + 1])


def list_log_texts(firm: LegalFirm, word_list: str) -> list[str]:
    """`word_list` is "firm" for what the client's list leaves of the texts, or "public" for the texts themselves."""
    if word_list == "public":
        return firm.generate_log()["query"].to_pylist()
    with tempfile.TemporaryDirectory() as log_directory:
        log = open_log(firm.write_log(log_directory))
        log.set_default_embedder(resolve_embedder("default"))
        batches = log.convert_batches([model.name for model in firm.world.model_specs], log.detect_embedding_space())
        return [text for _, batch in batches for text in batch.inputs.values()]


def cache_firm(world: LegalWorld, cache_directory: Path, word_list: str, firm_index: int) -> dict:
    """Return a firm's tokenized log and test queries, and store them in `cache_directory` on the first call."""
    path = cache_directory / f"{word_list}.{world.seed}.{firm_index}.pickle"
    if not path.exists():
        firm = world.get_firm(firm_index)
        embedder, rows = get_embedder(), firm.generate_log()
        queries = firm.sample_queries(_TEST_QUERY_COUNT // world.firm_count)
        entry = {
            "log_tokens": tokenize_questions(embedder, list_log_texts(firm, word_list)),
            "models": get_model_indices(rows["model"].to_pylist()),
            "quality": rows["quality"].to_numpy(),
            "cost": rows["cost"].to_numpy(),
            "test_tokens": tokenize_questions(embedder, queries.texts),
            "test_embeddings": embedder.embed_texts(queries.texts),
            "queries": queries,
        }
        # Another worker may read `path` at the same time.
        with tempfile.NamedTemporaryFile(dir=cache_directory, delete=False) as file:
            pickle.dump(entry, file)
        Path(file.name).replace(path)
    return pickle.loads(path.read_bytes())


def normalize_rows(rows: np.ndarray) -> np.ndarray:
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-9)


def get_token_ids(words) -> list[int]:
    """Return the IDs of those `words` that are one token."""
    return [ids[0] for ids in map(get_embedder()._tokenizer.tokenize_text, sorted(words)) if len(ids) == 1]


@cache
def create_token_vectors(kind: str, dimension: int = 256, norm_power: float = 0.5) -> np.ndarray:
    """Return a row per token, whose norm is that of the published model, relative to its median, to `norm_power`."""
    vectors, rng = get_embedder()._token_vectors.astype(np.float32), np.random.default_rng(dimension)
    norms, vectors = np.linalg.norm(vectors, axis=1, keepdims=True) / 300, normalize_rows(vectors)
    if kind in ("whitened", "nonlinear"):
        variances, axes = np.linalg.eigh(np.cov(vectors.T))
        vectors = normalize_rows((vectors - vectors.mean(axis=0)) @ (axes / np.sqrt(variances)).astype(np.float32))
    if kind == "nonlinear":
        vectors = (vectors @ rng.standard_normal((256, dimension), np.float32)) ** 3
    elif kind == "random":
        vectors = rng.standard_normal((len(vectors), dimension), np.float32)
    elif kind == "hashed":
        vectors = np.eye(dimension, dtype=np.float32)[rng.integers(dimension, size=len(vectors))]
    return normalize_rows(vectors[:, :dimension]) * norms ** np.float32(2 * norm_power)


@cache
def create_token_weights(kind: str) -> np.ndarray:
    vectors = normalize_rows(create_token_vectors("whitened"))
    weights = np.ones(len(vectors), np.float32)
    if kind == "request":
        weights[get_token_ids(REQUEST_WORDS)] = 2
    elif kind == "boilerplate":
        weights[get_token_ids(BOILERPLATE_WORDS)] = 0.5
    elif kind == "legal":
        anchors = vectors[get_token_ids(("law", "legal", "court", "contract", "statute", "lawsuit"))].mean(axis=0)
        weights[np.argsort(vectors @ anchors)[-1500:]] = 2
    return weights


@dataclass(frozen=True)
class Features:
    """The defaults reproduce the default embedder. `extra_kind` appends a block of unit norm times `extra_weight`."""

    kind: str = "model"
    dimension: int = 256
    norm_power: float = 0.5
    word_weights: str = ""
    sentence_weights: tuple[float, float] = 1, 1  # For the first and the last sentence.
    is_distinct: bool = False
    length_weight: float = 0.4
    is_normalized: bool = True
    extra_kind: str = ""
    extra_dimension: int = 256
    extra_weight: float = 1
    second_round: str = ""

    def embed_tokens(self, tokens: Tokens, slopes: np.ndarray | None = None) -> np.ndarray:
        """`slopes` [dimension, model_count] are the first round's, for `second_round`."""
        ids, lengths = tokens
        starts, rows = np.append(0, lengths.cumsum()), np.repeat(np.arange(len(lengths)), lengths)
        vectors = create_token_vectors(self.kind, self.dimension, self.norm_power)
        weights = create_token_weights(self.word_weights)[ids]
        if self.sentence_weights != (1, 1):
            is_end = np.isin(ids, get_token_ids(".?!"))
            sentences = is_end.cumsum() - is_end
            weights[sentences == sentences[starts[rows]]] *= self.sentence_weights[0]
            weights[sentences == sentences[starts[rows + 1] - 1]] *= self.sentence_weights[1]
        if slopes is not None and self.second_round == "weights":
            used_ids, indices = np.unique(ids, return_inverse=True)
            effects = np.linalg.norm(normalize_rows(vectors[used_ids]) @ slopes[: self.dimension], axis=1)
            weights *= (effects / np.linalg.norm(slopes) * np.sqrt(len(slopes)))[indices]
        counts = sparse.csr_array((weights, ids.copy(), starts.copy()), (len(lengths), len(vectors)))
        if self.is_distinct:
            counts.sum_duplicates()
            counts.data[:] = 1
        points = counts @ vectors
        points = normalize_rows(points) if self.is_normalized else points / 8
        angles = 2 * np.arctan(lengths / 100)
        points[:, -2:] += self.length_weight * np.stack([np.cos(angles), np.sin(angles)], axis=1)
        if self.extra_kind == "maximum":
            columns = create_token_vectors("whitened")[:, -self.extra_dimension :]
            extra = np.stack([columns[part].max(axis=0, initial=0) for part in np.split(ids, starts[1:-1])])
            extra -= extra.mean(axis=1, keepdims=True)
        elif self.extra_kind == "bigrams":
            hashes = (ids[:-1].astype(np.int64) * 40_503 + ids[1:]) * 48_271 % (2**31 - 1)
            signs = ((hashes >> 20 & 1) * 2 - 1) * (rows[1:] == rows[:-1])
            shape = len(lengths), self.extra_dimension
            extra = sparse.coo_array((signs.astype(np.float32), (rows[1:], hashes % shape[1])), shape).toarray()
        elif self.extra_kind:
            extra = counts @ create_token_vectors(self.extra_kind, self.extra_dimension, self.norm_power)
        if self.extra_kind:
            points = np.hstack([points, self.extra_weight * normalize_rows(extra)])
        points = normalize_rows(points) if self.is_normalized else points
        if slopes is not None and self.second_round == "head":
            scores = points @ slopes / np.linalg.norm(slopes) * np.sqrt(len(slopes))
            points = normalize_rows(np.hstack([points, 0.5 * create_cosine_features(scores, 128)]))
        if slopes is not None and self.second_round == "projection":
            axes = np.linalg.svd(slopes, full_matrices=False)[0]
            points = normalize_rows(points + points @ axes @ axes.T)
        return points.astype(np.float32, copy=False)


def create_cosine_features(scores: np.ndarray, count: int) -> np.ndarray:
    """Return random Fourier features of about unit norm, for `scores` whose total variance is about 1."""
    rng = np.random.default_rng(0)
    angles = scores @ rng.standard_normal((scores.shape[1], count)) + rng.uniform(0, 2 * np.pi, count)
    return np.cos(angles.astype(np.float32)) * np.float32(np.sqrt(2 / count))


VARIANTS = {
    "default": Features(),
    "published-norms": Features(norm_power=1),
    "unit-norms": Features(norm_power=0),
    "distinct": Features(is_distinct=True),
    "request-words": Features(word_weights="request"),
    "boilerplate-words": Features(word_weights="boilerplate"),
    "legal-words": Features(word_weights="legal"),
    "first-sentence": Features(sentence_weights=(2, 1)),
    "last-sentence": Features(sentence_weights=(1, 2)),
    "unnormalized": Features(is_normalized=False),
    "no-length": Features(length_weight=0),
    "whitened": Features("whitened"),
    "random-256": Features("random"),
    "maximum-512": Features(extra_kind="maximum"),
    "random-512": Features(extra_kind="random"),
    "nonlinear-512": Features(extra_kind="nonlinear"),
    "hashed-512": Features(extra_kind="hashed"),
    "bigrams-512": Features(extra_kind="bigrams"),
    "round-2-weights": Features(second_round="weights"),
    "round-2-projection": Features(second_round="projection"),
    "round-2-head": Features(second_round="head"),
    "random-1024": Features(extra_kind="random", extra_dimension=768),
    "nonlinear-1024": Features(extra_kind="nonlinear", extra_dimension=768),
    "hashed-1024": Features(extra_kind="hashed", extra_dimension=768),
    "bigrams-1024": Features(extra_kind="bigrams", extra_dimension=768),
}


class RidgeSums:
    """A ridge with a shared slope and one per model. `is_centered` gives each firm's model its own intercept."""

    def __init__(self, dimension: int, model_count: int, is_centered: bool) -> None:
        self._is_centered, self._grams = is_centered, np.zeros((model_count, dimension + 2, dimension + 2))
        self._sums = np.zeros((model_count, dimension + 2))

    def add_firm(self, points: np.ndarray, models: np.ndarray, quality: np.ndarray, counts: np.ndarray) -> None:
        for model in np.unique(models):
            mask = models == model
            rows = np.column_stack([points[mask], quality[mask], np.ones(mask.sum())]).astype(np.float32)
            sums = counts[mask] @ rows
            self._sums[model] += sums
            rows -= self._is_centered * sums / sums[-1]
            rows *= np.sqrt(counts[mask, None])
            self._grams[model] += rows.T @ rows

    def iterate_fits(self, variance: float) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield slopes [dimension, model_count] and intercepts for each of `_PENALTIES`, times `variance`."""
        means = self._sums / np.maximum(self._sums[:, -1:], 1)
        grams = self._grams - (not self._is_centered) * self._sums[:, :, None] * means[:, None]
        grams, moments, identity = grams[:, :-2, :-2], grams[:, :-2, -2:-1], np.eye(len(grams[0]) - 2)
        for own_penalty, shared_penalties in _PENALTIES.items():
            # Eliminating the own slopes leaves one system for the shared slope.
            own = own_penalty * variance
            inverses = np.linalg.inv(grams + own * identity)
            matrix, vector = own * (identity - own * inverses).sum(axis=0), own * (inverses @ moments).sum(axis=0)
            for shared_penalty in shared_penalties:
                shared = np.linalg.solve(matrix + shared_penalty * variance * identity, vector)
                slopes = (inverses @ (moments + own * shared))[:, :, 0].T
                yield slopes, means[:, -2] - np.einsum("md,dm->m", means[:, :-2], slopes)


def summarize_firm(firm_index: int, points: np.ndarray, firm: dict, model_count: int) -> dict:
    """Return the fields of a `Summary` from plain k-means, with the floors and without the ledger."""
    labels = cluster_points(points, _CLUSTER_SIZE)
    sizes, centroids = np.bincount(labels), compute_cluster_means(points, labels, np.ones(len(labels))).centers
    sums = np.array(sum_cells(labels, firm["models"], (firm["quality"], firm["cost"]), (len(sizes), model_count)))
    kept = sizes >= MIN_CENTROID_SIZE
    counts, quality_sums, cost_sums = (sums * (sums[0] >= MIN_CELL_SIZE))[:, kept]
    return {
        "firm_id": f"firm-{firm_index}", "embedding_space": EmbeddingSpace(dimension=points.shape[1]),
        "sizes": sizes[kept], "centroids": centroids[kept], "counts": counts.astype(np.int64),
        "quality_sums": quality_sums, "cost_sums": cost_sums,
    }  # fmt: skip


def fit_ridges(embed: Callable, firms: list[dict], test_points: np.ndarray, model_count: int, is_centered: bool):
    """Return the fits of the pooled ridge, those of the ridge on centroids, and the firms' summaries."""
    ridges, summaries = [RidgeSums(test_points.shape[1], model_count, is_centered) for _ in range(2)], []
    for firm_index, firm in enumerate(firms):
        points = embed(firm["log_tokens"])
        ridges[0].add_firm(points, firm["models"], firm["quality"], np.ones(len(points)))
        summaries.append(summary := summarize_firm(firm_index, points, firm, model_count))
        cells = np.nonzero(summary["counts"])
        counts = summary["counts"][cells]
        ridges[1].add_firm(summary["centroids"][cells[0]], cells[1], summary["quality_sums"][cells] / counts, counts)
    return *(list(ridge.iterate_fits(test_points.var(axis=0).sum())) for ridge in ridges), summaries


def create_embedding(features: Features, firms: list[dict], model_count: int, is_centered: bool) -> Callable:
    """A second round gets the slopes of the first round's ridge on centroids, at the middle penalties."""
    if not features.second_round:
        return features.embed_tokens
    points = features.embed_tokens(firms[0]["log_tokens"])
    fits = fit_ridges(features.embed_tokens, firms, points, model_count, is_centered)[1]
    return partial(features.embed_tokens, slopes=fits[len(fits) // 2][0].astype(np.float32))


def fit_linear(points, targets: np.ndarray) -> np.ndarray:
    """Return the least-squares fit of `targets`, with an intercept, on the same dense or sparse `points`."""
    ones = np.ones((len(targets), 1), np.float32)
    points = sparse.hstack([points, ones]).tocsr() if sparse.issparse(points) else np.hstack([points, ones])
    gram = points.T @ points
    return points @ np.linalg.solve(gram + 0.01 * np.eye(gram.shape[0]), points.T @ targets)


def load_firms(arguments: argparse.Namespace, seed: int) -> tuple[LegalWorld, list[dict]]:
    world = LegalWorld(seed, _WORLD_FIRM_COUNT, 1000, 7000)
    load_firm = partial(cache_firm, world, arguments.cache_directory, arguments.word_list)
    return world, list(map(load_firm, range(_WORLD_FIRM_COUNT)))


def compute_regret(candidates, queries, estimated_cost: np.ndarray | None = None) -> float:
    """Return 1,000 times the least regret of the quality estimates `candidates`, by default with true costs."""
    costs = np.concatenate([entry.cost[:, :POOL_SIZE] for entry in queries])
    quality = np.concatenate([entry.quality[:, :POOL_SIZE] for entry in queries])
    utilities = quality - np.multiply.outer(COST_WEIGHTS, costs)
    costs = costs if estimated_cost is None else estimated_cost
    best_utility = max(
        compute_total_utility(choose_models(estimate, costs, COST_WEIGHTS), utilities) for estimate in candidates
    )
    return 1000 * (utilities.max(axis=2).mean() - best_utility / utilities[:, :, 0].size)


def measure_legal(arguments: argparse.Namespace, name: str, seed: int) -> dict[str, float]:
    """The logs are those of the first `firm_count` firms, and the test queries those of all."""
    world, firms = load_firms(arguments, seed)
    queries, logged_firms = [firm["queries"] for firm in firms], firms[: arguments.firm_count]
    embed = create_embedding(VARIANTS[name], logged_firms, POOL_SIZE, True)
    points = np.concatenate([embed(firm["test_tokens"]) for firm in firms])
    logits = logit(np.concatenate([entry.quality[:, :POOL_SIZE] for entry in queries])).astype(np.float32)
    results = {"Linear limit": compute_regret([expit(fit_linear(points, logits))], queries)}
    *fits, summaries = fit_ridges(embed, logged_firms, points, POOL_SIZE, True)
    for column, entries in zip(("Pooled ridge", "Centroid ridge"), fits, strict=True):
        results[column] = compute_regret((points @ a.astype(np.float32) + b for a, b in entries), queries)
    if arguments.builder and VARIANTS[name].is_normalized:
        summaries = [Summary(models=MODEL_NAMES[:POOL_SIZE], **fields) for fields in summaries]
        table = build_table(summaries, world.model_specs)
        results["Builder"] = 1000 * score_table(table, queries, np.split(points, len(firms))).mean_regret
    return results


def count_tokens(tokens: Tokens) -> sparse.csr_array:
    """Return a row per text and a column per token that occurs in `tokens`."""
    columns = np.unique(tokens[0], return_inverse=True)[1]
    counts = sparse.csr_array((np.ones(len(columns)), columns, np.append(0, tokens[1].cumsum())))
    counts.sum_duplicates()
    return counts


def measure_decomposition(arguments: argparse.Namespace, _name: str, seed: int) -> dict[str, float]:
    """Every fit is to the true logits of the test queries themselves, as in `legal_text.score_linear_limit`."""
    firms = load_firms(arguments, seed)[1]
    queries, points = [firm["queries"] for firm in firms], np.concatenate([firm["test_embeddings"] for firm in firms])
    quality, cost, input_tokens, *factors = (
        np.concatenate([getattr(entry, field) for entry in queries])
        for field in ("quality", "cost", "input_tokens", "tasks", "subjects", "difficulties")
    )
    quality, cost, rng = quality[:, :POOL_SIZE], cost[:, :POOL_SIZE], np.random.default_rng(0)
    logits, indicators = logit(quality), [np.eye(factor.max() + 1)[factor] for factor in factors]
    # A tenth of the texts, drawn independently of everything else, state no difficulty.
    stated = np.where(rng.random(len(quality)) < 0.9, factors[2], factors[2].max() + 1)
    cells = np.unique([*factors[:2], stated], axis=1, return_inverse=True)[1]
    words = count_tokens(tuple(map(np.concatenate, zip(*(firm["test_tokens"] for firm in firms), strict=True))))
    texts, unfiltered = [text for entry in queries for text in entry.texts], copy.copy(get_embedder())
    unfiltered.word_filter = None
    estimates = {
        "Task, subject and stated difficulty": fit_linear(sparse.eye_array(cells.max() + 1).tocsr()[cells], quality)
    }
    designs = {
        "The same, additive": np.hstack([*indicators[:2], np.eye(stated.max() + 1)[stated]]),
        "Token counts": words,
        "Token presence": words.sign(),
        "Token counts, public allowlist only": count_tokens(tokenize_questions(get_embedder(), texts)),
        "Token counts, no filter": count_tokens(tokenize_questions(unfiltered, texts)),
        "Embedding": points,
        "Embedding, public allowlist only": get_embedder().embed_texts(texts),
        "Embedding, no filter": unfiltered.embed_texts(texts),
        **{f"Embedding and true {name}": np.hstack([points, columns])
           for name, columns in zip(("task", "subject", "difficulty"), indicators, strict=True)},
    }  # fmt: skip
    estimates |= {name: expit(fit_linear(design, logits)) for name, design in designs.items()}
    for name in "Token presence", "Embedding":
        scores = logit(estimates[name]) - logits.mean(axis=0)
        head = create_cosine_features(scores / np.sqrt(scores.var(axis=0).sum()), 512)
        estimates[f"{name}, nonlinear head"] = expit(fit_linear(np.hstack([scores, head]), logits))
    estimates["Constant"] = np.broadcast_to(quality.mean(axis=0), quality.shape)
    results = {name: compute_regret([estimate], queries) for name, estimate in estimates.items()}
    estimated_cost = fit_linear(np.column_stack([points, input_tokens / 1000]), cost)
    for name, estimate in ("True quality", quality), ("Embedding", estimates["Embedding"]):
        results[f"{name}, estimated cost"] = compute_regret([estimate], queries, estimated_cost)
    return results | {"Distinct tokens": words.shape[1]}


@cache
def load_routerbench(data_path: Path, text_path: Path) -> tuple[protocol.DataSet, list[np.ndarray]]:
    ids, lengths = tokenize_questions(get_embedder(), pyarrow.parquet.read_table(text_path)["query"].to_pylist())
    return protocol.load_data_set(data_path), np.split(ids, lengths.cumsum()[:-1])


def measure_routerbench(arguments: argparse.Namespace, name: str, seed: int) -> dict[str, float]:
    """Return 1,000 times the scores. The ridges use each model's mean cost, and the builder has the real client."""
    data, row_ids = load_routerbench(*arguments.routerbench)
    logs, test_rows = split_cooperative(data, arguments.cooperative, seed)

    def select_tokens(rows) -> Tokens:
        return np.concatenate([row_ids[row] for row in rows]), np.array([len(row_ids[row]) for row in rows])

    def score_estimates(candidates) -> float:
        choices = (choose_models(quality, data.cost.mean(axis=0), protocol.COST_WEIGHTS[::3]) for quality in candidates)
        return 1000 * max(protocol.compute_score(data, test_rows, entry) for entry in choices)

    firms = [
        {"log_tokens": select_tokens(log.rows), "models": log.model_indices}
        | {field: getattr(data, field)[log.rows, log.model_indices] for field in ("quality", "cost")}
        for log in logs
    ]
    embed = create_embedding(VARIANTS[name], firms, len(data.models), False)
    points = embed(select_tokens(range(len(row_ids))))
    test_points, training_rows = points[test_rows], np.setdiff1d(np.arange(len(points)), test_rows)
    center, means = points[training_rows].mean(axis=0), data.quality[training_rows].mean(axis=0)
    centered = points[training_rows] - center
    gram, moments = centered.T @ centered, centered.T @ (data.quality[training_rows] - means).astype(np.float32)
    ridge = np.eye(len(gram)) * test_points.var(axis=0).sum()
    slopes = (np.linalg.solve(gram + penalty * ridge, moments) for penalty in (2, 8, 30))
    results = {"All scores": score_estimates((test_points - center) @ entry + means for entry in slopes)}
    fits = fit_ridges(embed, firms, test_points, len(data.models), False)[:2]
    for column, entries in zip(("Pooled ridge", "Centroid ridge"), fits, strict=True):
        results[column] = score_estimates(test_points @ a + b for a, b in entries)
    if arguments.builder and VARIANTS[name].is_normalized:
        data = replace(data, embeddings=points)
        logs = [replace(log, data=data) for log in logs]
        results["Builder"] = 1000 * score_shared_table(data, logs, test_rows, PolicySettings())
    return results


MEASUREMENTS = {"legal": measure_legal, "decomposition": measure_decomposition, "routerbench": measure_routerbench}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--cache-directory", type=Path, help="for legal text; about 300 MB per seed")
    parser.add_argument("--routerbench", type=Path, nargs=2, help="the .npz file and the Parquet file of texts")
    parser.add_argument("--cooperative", default="", help="a name in benchmarks.embedders.quality")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--word-list", choices=("firm", "public"), default="firm")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--firm-count", type=int, default=150)
    parser.add_argument("--builder", action="store_true", help="also score the table of the real builder")
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    if arguments.cache_directory:
        arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    measure, first_values = partial(MEASUREMENTS[arguments.measurement], arguments), None
    names = ["default"] if arguments.measurement == "decomposition" else arguments.variants
    print("Each cell has the mean over seeds, and the difference from the first variant ± its standard error.")
    with create_worker_pool(arguments.workers) as executor:
        for name, futures in [(name, [executor.submit(measure, name, s) for s in arguments.seeds]) for name in names]:
            results = [future.result() for future in futures]
            values = np.array([list(result.values()) for result in results]).T
            first_values = values if first_values is None else first_values
            cells = (
                f"{column}: {row.mean():.1f} ({change.mean():+.1f} ± {change.std() / max(len(row) - 1, 1) ** 0.5:.1f})"
                for column, row, change in zip(results[0], values, values - first_values[: len(values)], strict=True)
            )
            print(name, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()

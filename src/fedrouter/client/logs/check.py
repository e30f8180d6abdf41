"""A trial summary of a log: what an upload would use, skip and merge, without any content."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import replace

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from fedrouter.client.identity.repeated_values import is_sorted
from fedrouter.client.ledger.groups import MAX_MEMBER_COSINE
from fedrouter.client.ledger.holds import DECLARATION_ADVICE, describe_pending_holds
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.state import Ledger, is_feedback_only
from fedrouter.client.log_source import LogBatch, get_row_identity, is_declared
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.report import LogReport, Problem, ProblemSummary, select_printable_names
from fedrouter.client.logs.row_keys import RowKeyCheck
from fedrouter.client.logs.rows import ConvertedBatch
from fedrouter.client.logs.source import FileLog
from fedrouter.client.logs.texts import embed_distinct_texts
from fedrouter.client.settings import ReleaseSettings, RowIdentity
from fedrouter.client.summarize.segments import register_free_models
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.client.summarize.summarizer import DEFAULT_SETTINGS, create_summary
from fedrouter.embedders import Embedder
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import MAX_MODEL_COUNT, EmbeddingSpace, ModelSpec
from fedrouter.formats.identifiers import hash_identifier

# With an embedder that is not inline, the trial covers this many texts.
MAX_SAMPLE_TEXT_COUNT = 2000
_MIN_DISTINCT_SHARE = 0.5
_PROBE_TEXTS = ["Summarize the attached lease.", "What is the derivative of a logarithm?"]
_PROBE_WORD_COUNT = 5
# Discounts and prompt caches stay within this factor of the list price; cents entered as dollars do not.
_MAX_PRICE_RATIO = 20


class CheckResult(msgspec.Struct, frozen=True, kw_only=True):
    """`errors` says why the log is not ready. `models` and `unknown_models` give row counts by name.

    `aliased_models` gives, for each model, the other logged names that count for it. Queries and evaluations are
    counted as in an upload, and the floors apply to `distinct_vector_count`. With `is_sampled`, these are of a sample.
    `suggested_row_identity` is a column that is complete and unique now, if the log config declares none.
    """

    is_ready: bool
    row_count: int
    usable_row_count: int
    invalid_row_count: int
    distinct_query_count: int
    distinct_vector_count: int
    evaluation_count: int
    is_sampled: bool
    suggested_row_identity: RowIdentity | None
    embedding_space: EmbeddingSpace
    models: dict[str, int]
    aliased_models: dict[str, dict[str, int]]
    unknown_models: dict[str, int]
    problems: list[ProblemSummary]
    warnings: list[str]
    errors: list[str]


def check_log(
    log: FileLog,
    models: Sequence[str | ModelSpec] | None = None,
    space: EmbeddingSpace | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    ledger: Ledger | None = None,
) -> CheckResult:
    """Summarize `log` in memory, starting from `ledger` if given, and report the outcome.

    Without `models`, every name in the log counts as a model. Without `space`, the log's own applies.
    """
    space, errors = space or log.detect_embedding_space(), []
    specs = {model.name: model for model in models or () if isinstance(model, ModelSpec)}
    names = [model if isinstance(model, str) else model.name for model in models or _find_models(log)]
    firm_id = (ledger.header.firm_id if ledger else None) or "not-enrolled"
    if not (ledger and models) or log.cached_texts:
        ledger = Ledger()
    # Names from the log are unvalidated cells, which must reach no error message.
    pool_names = names if models else [f"model-{index}" for index in range(max(len(names), 1))]
    pool = [specs.get(name) or ModelSpec(name) for name in pool_names]
    register_free_models(ledger.header, log, pool)
    follow_embedding_space(ledger, log, pool, space, settings)
    trial, can_release = _TrialSource(log, None if models else names, specs), True
    try:
        create_summary(ledger, trial, firm_id, pool, space, settings)
    except InvalidLogError as error:
        if error.code == "invalid_row_identity":
            errors.append(str(error))
        elif error.code == "too_few_queries":
            can_release = False
        else:
            raise
    report, evaluations = log.report, np.unique(ledger.rows.values["evaluation"])
    signatures = ledger.signatures.values[find_present_queries(ledger)]
    vector_count = len(np.unique(signatures.view(f"V{signatures.shape[1] * signatures.itemsize}")))
    if problem := report.find_blocking_problem(log.config.max_invalid_rows):
        errors.append(report.describe_blocking_problem(problem, log.config.max_invalid_rows))
    elif vector_count < _MIN_DISTINCT_SHARE * (text_count := trial.count_texts()):
        errors.append(
            f"{text_count} different texts embed to distinct_vector_count={vector_count}: the embedder cannot tell "
            "them apart, as when they differ only in names, numbers or words outside the allowlist, or when it reads "
            "only a beginning that they share; name a column with the question in [columns]"
        )
    elif not can_release:
        errors.append(_describe_too_few_queries(report, vector_count, settings))
    if log.embedder and np.dot(*log.embedder.embed_texts(_choose_probe_texts(log.embedder))) > MAX_MEMBER_COSINE:
        errors.append("the embedder returns nearly the same vector for two unrelated test sentences")
    identity, notes = get_row_identity(log, settings), [describe_pending_holds(ledger.header)]
    suggestion, rows = None if identity else trial.key_check.suggest_row_identity(), ledger.evaluations.values
    if not is_declared(log, settings) and not is_feedback_only(rows).all():
        notes.append(f"rows that are added after the first upload will be held. {DECLARATION_ADVICE}")
    if not (identity or suggestion) and (is_sorted(rows["logged_quality"]) or is_sorted(rows["logged_cost"])):
        notes.append("the log is sorted by score or cost and has no keys, so later rows will be held; set row_identity")
    return CheckResult(
        is_ready=not errors,
        row_count=report.row_count,
        usable_row_count=report.usable_row_count,
        invalid_row_count=report.invalid_row_count,
        distinct_query_count=len(signatures),
        distinct_vector_count=vector_count,
        evaluation_count=len(evaluations),
        is_sampled=trial.is_sampled,
        suggested_row_identity=suggestion,
        embedding_space=space,
        models={name: report.usable_row_counts[name] for name in names}
        if models
        else select_printable_names(report.usable_row_counts),
        aliased_models=_list_aliased_models(report, trial.models),
        unknown_models=report.list_model_names(-Problem.MODEL_NOT_IN_POOL),
        problems=[report.problems[problem] for problem in sorted(report.problems)],
        warnings=[
            *report.list_warnings() + (log.word_list.list_warnings() if log.word_list else []),
            *trial.list_warnings(),
            *filter(None, notes),
        ],
        errors=errors,
    )


def _choose_probe_texts(embedder: Embedder) -> list[str]:
    """Return two unrelated texts that pass the allowlist, which may be that of another language."""
    word_filter = embedder.word_filter
    if word_filter is None or not any(map(word_filter.list_removed_words, _PROBE_TEXTS)):
        return _PROBE_TEXTS
    words = [min(forms) for forms in word_filter.forms_by_word.values()]
    words = words[:: max(len(words) // (2 * _PROBE_WORD_COUNT), 1)]
    return [" ".join(words[0::2]), " ".join(words[1::2])]


def _find_models(log: FileLog) -> list[str]:
    pool = list(dict.fromkeys([*log.config.aliases.values(), *log.config.default_costs]))
    resolver = ModelResolver(pool, log.config.aliases)
    names = [name for name in log.list_model_cells() if resolver.resolve_name(name) == -Problem.MODEL_NOT_IN_POOL]
    return [*pool, *{name.casefold(): name for name in names}.values()][:MAX_MODEL_COUNT]


def _list_aliased_models(report: LogReport, models: Sequence[str]) -> dict[str, dict[str, int]]:
    counts = {
        model: {name: count for name, count in report.list_model_names(index).items() if name != model}
        for index, model in enumerate(models)
    }
    return {model: row_counts for model, row_counts in counts.items() if row_counts}


def _describe_too_few_queries(report: LogReport, vector_count: int, settings: ReleaseSettings) -> str:
    row_count, min_count = report.usable_row_count, settings.min_centroid_size
    if row_count < min_count:
        return f"usable_row_count={row_count}, expected >= {min_count}"
    if vector_count < min_count:
        return (
            f"{row_count} rows have distinct_vector_count={vector_count}, expected >= {min_count}: "
            "rows with the same or nearly the same embedding count once"
        )
    return (
        f"nothing can be released: a centroid needs {min_count} queries whose embeddings are not nearly the same, "
        f"{settings.min_cell_size} of them evaluated on one model, and none erased, held or older than a ledger reset"
    )


class _TrialSource:
    """A LogSource that reads past invalid rows, stores no embedding, and collects what `check_log` reports."""

    def __init__(self, log: FileLog, models: Sequence[str] | None, specs: dict[str, ModelSpec]) -> None:
        """`models` replaces the names that `read_batches` is given."""
        self._log, self._specs, self.models, self.is_sampled = log, specs, models or (), False
        self._text_hashes = [np.empty(0, np.uint64)]
        self._matched_hashes: set[int] = set()
        self._priced_row_counts: Counter[tuple[str, bool]] = Counter()
        # As a DescribedLogSource, it has the summary retire the sums of excluded rows.
        self.embedder_spec, self.set_default_embedder = log.embedder_spec, log.set_default_embedder
        self.detect_embedding_space, self.read_in_two_spaces = log.detect_embedding_space, log.read_in_two_spaces
        self.get_excluded_hashes, self.get_exclusion_kinds = log.get_excluded_hashes, log.get_exclusion_kinds
        self.read_excluded_queries, self.get_row_identity = log.read_excluded_queries, log.get_row_identity
        self.get_paid_shares, self.get_append_only = log.get_paid_shares, log.get_append_only

    @property
    def report(self) -> LogReport:
        return self._log.report

    def delete_erased_embeddings(self) -> None:
        """A trial changes no cache."""

    def estimate_row_count(self) -> int | None:
        return self._log.estimate_row_count()

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        log, self.models = self._log, self.models or models
        self.key_check = RowKeyCheck()
        max_hash = self._select_sample(embedding_space) if log.cached_texts else None
        for index, batch in log.convert_batches(self.models, embedding_space):
            self._inspect_rows(batch)
            if log.embedder and max_hash is not None and batch.texts:
                batch.omit_rows(batch.texts.rows[batch.texts.hashes > max_hash].tolist(), Problem.MISSING_EMBEDDING)
                batch.rows.embeddings[list(batch.texts)] = self._embed_sample(log.embedder, [*batch.texts.values()])
            self._text_hashes.append(batch.texts.hashes)
            usable_rows = batch.add_text_digests().select_usable_rows()
            is_feedback = log.is_feedback_segment(index)
            if not is_feedback:
                self.key_check.add_rows(usable_rows)
            yield replace(usable_rows, is_feedback=np.full(len(usable_rows.quality), is_feedback))

    def count_texts(self) -> int:
        return len(np.unique(np.concatenate(self._text_hashes)))

    def list_warnings(self) -> list[str]:
        warnings = [
            f"no row has the {kind} {label!r} of [exclude]; check its spelling"
            for kind, labels in self._log.config.exclude.get_labels().items()
            for label in labels
            if hash_identifier(kind, label) not in self._matched_hashes
        ]
        return warnings + [
            f"most costs of model={name!r} are over {_MAX_PRICE_RATIO} times above or below the list price of their "
            "tokens; check cost_factor and [aliases] in the log config"
            for name in self._specs
            if self._priced_row_counts[name, False] > self._priced_row_counts[name, True]
        ]

    def _embed_sample(self, embedder: Embedder, texts: list[str]) -> NDArray[np.float32]:
        """No text is sent to a hosted embedder. A random vector stands for each distinct input that it would get."""
        if not (settings := self._log.config.embedder) or not settings.base_url:
            return embed_distinct_texts(embedder, texts)
        vectors = np.empty((len(texts), embedder.embedding_space.dimension), np.float32)
        for vector, text in zip(vectors, texts, strict=True):
            rng = np.random.default_rng(xxhash.xxh3_64_intdigest(text.encode()[: settings.max_bytes]))
            rng.standard_normal(dtype=np.float32, out=vector)
        return vectors

    def _select_sample(self, space: EmbeddingSpace) -> int:
        """Return the largest hash of a text to embed."""
        parts = [batch.texts.hashes for _, batch in self._log.convert_batches(self.models, space)]
        hashes = np.unique(np.concatenate([np.zeros(1, np.uint64), *parts]))
        self.is_sampled = len(hashes) - 1 > MAX_SAMPLE_TEXT_COUNT
        return int(hashes[: MAX_SAMPLE_TEXT_COUNT + 1][-1])

    def _inspect_rows(self, batch: ConvertedBatch) -> None:
        self._matched_hashes.update(batch.matched_exclusions)
        rows = batch.rows
        if rows.input_tokens is None or rows.output_tokens is None:
            return
        has_tokens = (batch.problems == Problem.NONE) & (rows.input_tokens > 0) & (rows.output_tokens > 0)
        has_tokens &= ~batch.has_unpriced_reasoning
        for name, spec in self._specs.items():
            if spec.current_input_price and spec.current_output_price:
                selected = has_tokens & (rows.model_indices == self.models.index(name)) & (rows.cost > 0)
                list_costs = (
                    rows.input_tokens * spec.current_input_price + rows.output_tokens * spec.current_output_price
                )
                is_close = np.abs(np.log(1e6 * rows.cost[selected] / list_costs[selected])) < np.log(_MAX_PRICE_RATIO)
                self._priced_row_counts.update(
                    {(name, True): int(is_close.sum()), (name, False): int((~is_close).sum())}
                )

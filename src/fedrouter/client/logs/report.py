"""Why rows of a log are not used, counted and located by row number. Nothing here holds a query or an embedding."""

import enum
import re
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import MIN_CELL_SIZE

MAX_EXAMPLE_COUNT = 5
MAX_LISTED_NAME_COUNT = 100
MODEL_NAME_PATTERN = re.compile(r"[\w.:/@+-]{1,80}( [\w.:/@+()-]{1,20}){0,3}", re.ASCII)


class Problem(enum.IntEnum):
    """The first reason that applies to a row. From MALFORMED_ROW on, the row is invalid and not merely unusable."""

    NONE = 0
    EXCLUDED = enum.auto()
    UNLABELED = enum.auto()
    ERASED = enum.auto()
    SUPERSEDED = enum.auto()
    INCOMPLETE_LINE = enum.auto()
    NOT_A_COMPLETION = enum.auto()
    FAILED_CALL = enum.auto()
    CACHE_HIT = enum.auto()
    MISSING_MODEL = enum.auto()
    ROUTER_ALIAS = enum.auto()
    MODEL_NOT_IN_POOL = enum.auto()
    MISSING_QUALITY = enum.auto()
    AMBIGUOUS_SCORE = enum.auto()
    UNKNOWN_COST = enum.auto()
    MISSING_EMBEDDING = enum.auto()
    OTHER_EMBEDDING_SPACE = enum.auto()
    MISSING_TEXT = enum.auto()
    MISSING_EXCERPT = enum.auto()
    MISSING_FEEDBACK_KEY = enum.auto()
    REDACTED_TEXT = enum.auto()
    TRUNCATED_TEXT = enum.auto()
    MALFORMED_ROW = enum.auto()
    INVALID_QUALITY = enum.auto()
    QUALITY_OUT_OF_RANGE = enum.auto()
    INVALID_COST = enum.auto()
    INVALID_TIMESTAMP = enum.auto()
    INVALID_TOKEN_COUNT = enum.auto()
    INVALID_DECISION = enum.auto()
    INVALID_EMBEDDING = enum.auto()
    ELIDED_EMBEDDING = enum.auto()
    WRONG_DIMENSION = enum.auto()
    NON_FINITE_EMBEDDING = enum.auto()
    ZERO_EMBEDDING = enum.auto()
    AMBIGUOUS_MODEL = enum.auto()
    UNDECIDED_LABEL = enum.auto()


# Only the firm can resolve these, so `max_invalid_rows` does not cover them.
BLOCKING_PROBLEMS = (Problem.AMBIGUOUS_MODEL, Problem.UNDECIDED_LABEL)


DESCRIPTIONS = {
    Problem.EXCLUDED: "the row matches [exclude] of the log config",
    Problem.UNLABELED: 'the row has no client or matter, and [exclude] has unlabeled_rows = "exclude"',
    Problem.ERASED: "the row's query ID, client or matter was erased",
    Problem.SUPERSEDED: "the export holds the same observation again, and only its last version counts",
    Problem.OTHER_EMBEDDING_SPACE: "the row's embedding is of another embedding_space, and it has no text to embed",
    Problem.AMBIGUOUS_MODEL: (
        "the model is ambiguous: it matches an alias only if * stands for more than a provider or a date; "
        "add its whole name to [aliases] of the log config, with a target outside the pool to skip its rows"
    ),
    Problem.UNDECIDED_LABEL: (
        "the row has no client or matter, so it could belong to an excluded one; "
        'set unlabeled_rows to "exclude" or "keep" in [exclude] of the log config'
    ),
    Problem.INCOMPLETE_LINE: "the last row is incomplete or lacks its line break; its writer may still be appending",
    Problem.NOT_A_COMPLETION: "the row is not a completion call",
    Problem.FAILED_CALL: "the call failed",
    Problem.CACHE_HIT: "a cache answered the call",
    Problem.MISSING_MODEL: "model is empty",
    Problem.ROUTER_ALIAS: "model is 'auto', which names a router and not the model that answered",
    Problem.MODEL_NOT_IN_POOL: "model is not in the pool; map other spellings in [aliases] of the log config",
    Problem.MISSING_QUALITY: "the row has no score",
    Problem.AMBIGUOUS_SCORE: (
        "the only score covers a trace with several generations, or an ID that several models answered; "
        "for the latter, the scores need a column `model` that names each of those models"
    ),
    Problem.UNKNOWN_COST: "cost is empty or zero, which means unknown; see [default_costs] of the log config",
    Problem.MISSING_EMBEDDING: "the row has no embedding",
    Problem.MISSING_TEXT: (
        "the row has no query text to embed, JSON that is no known kind of request, "
        "or chat messages that are cut short or not written as JSON"
    ),
    Problem.MISSING_EXCERPT: (
        "the grade named a short decision ID, which holds no words for the firm's word list; pass the whole ID"
    ),
    Problem.MISSING_FEEDBACK_KEY: (
        "the client lacks the key of the feedback; pass --node-url, or copy the node's feedback-keys directory into "
        "the state directory"
    ),
    Problem.REDACTED_TEXT: "the exporter redacted the query text",
    Problem.TRUNCATED_TEXT: "the exporter removed the middle of the query text",
    Problem.MALFORMED_ROW: "the row is not a JSON object, or its field count differs from the CSV header's",
    Problem.INVALID_QUALITY: "quality is not a number",
    Problem.QUALITY_OUT_OF_RANGE: "quality is outside score_range, 0 to 1 by default; set it in the log config",
    Problem.INVALID_COST: "cost is negative, above 1000 USD, or not an unambiguous number in USD",
    Problem.INVALID_TIMESTAMP: (
        "timestamp is not an unambiguous date; set timestamp_format in the log config, or write its zone as an offset"
    ),
    Problem.INVALID_TOKEN_COUNT: "a token count is not an integer from 0 to 1,000,000,000",
    Problem.INVALID_DECISION: (
        "table_version is not a nonnegative integer, is_exploration is not a Boolean, "
        "or expected_quality or expected_cost is not a number"
    ),
    Problem.INVALID_EMBEDDING: "embedding is neither a list of numbers nor base64 of float32 values",
    Problem.ELIDED_EMBEDDING: "embedding contains '...': NumPy omitted values when writing it; export lists instead",
    Problem.WRONG_DIMENSION: "embedding has another dimension than the embedding space",
    Problem.NON_FINITE_EMBEDDING: "embedding contains NaN, infinity or null",
    Problem.ZERO_EMBEDDING: "embedding is the zero vector",
}


class ProblemSummary(msgspec.Struct):
    """One problem, with the locations (`file:row`) of its first rows."""

    code: str
    is_invalid: bool
    description: str
    row_count: int = 0
    first_rows: list[str] = []

    def add_rows(self, path: Path, row_numbers: NDArray[np.int64]) -> None:
        self.row_count += len(row_numbers)
        self.first_rows += [f"{path}:{n}" for n in row_numbers[: MAX_EXAMPLE_COUNT - len(self.first_rows)]]


class LogReport:
    """The outcome of one pass over a log."""

    def __init__(self) -> None:
        self.row_count = 0
        self.usable_row_counts: Counter[str] = Counter()
        # By the logged name and the result of `ModelResolver.resolve_name`.
        self.name_counts: Counter[tuple[str, int]] = Counter()
        self.unpriced_reasoning = ProblemSummary(
            "cost_omits_reasoning", False, "the cost seems to omit reasoning tokens, which makes the model look cheap"
        )
        self.ignored_files: list[Path] = []
        self.problems: dict[Problem, ProblemSummary] = {}
        self.excluded_query_id_hashes: list[int] = []

    @property
    def usable_row_count(self) -> int:
        return self.usable_row_counts.total()

    @property
    def invalid_row_count(self) -> int:
        return sum(summary.row_count for summary in self.problems.values() if summary.is_invalid)

    def add_rows(self, path: Path, row_numbers: NDArray[np.int64], problems: NDArray[np.uint8]) -> None:
        self.row_count += len(row_numbers)
        for problem in map(Problem, np.unique(problems[problems != Problem.NONE]).tolist()):
            self.add_problem(problem, path, row_numbers[problems == problem])

    def add_problem(self, problem: Problem, path: Path, row_numbers: NDArray[np.int64]) -> None:
        summary = self.problems.setdefault(
            problem, ProblemSummary(problem.name.lower(), problem >= Problem.MALFORMED_ROW, DESCRIPTIONS[problem])
        )
        summary.add_rows(path, row_numbers)

    def list_model_names(self, outcome: int) -> dict[str, int]:
        """Return the row counts of the printable logged names that resolved to `outcome`."""
        return select_printable_names({key[0]: count for key, count in self.name_counts.items() if key[1] == outcome})

    def find_blocking_problem(self, max_invalid_rows: int) -> Problem | None:
        """Return a problem that stops a read, if there is one."""
        has_too_many = self.invalid_row_count > max_invalid_rows
        problems = (key for key, summary in self.problems.items() if summary.is_invalid and has_too_many)
        return next(filter(self.problems.__contains__, BLOCKING_PROBLEMS), next(problems, None))

    def describe_blocking_problem(self, problem: Problem, max_invalid_rows: int) -> str:
        message = f"{self.problems[problem].first_rows[0]}: {DESCRIPTIONS[problem]}"
        if problem not in BLOCKING_PROBLEMS:
            return (
                f"{message}. `fedrouter client check` reports every kind of invalid row, "
                f"and max_invalid_rows={max_invalid_rows} in the log config is how many may be skipped"
            )
        return f"{message}. The names are {list(names)}" if (names := self.list_model_names(-problem)) else message

    def describe_problems(self) -> str:
        """Return the counts in one line, for example `unknown_cost=74, cache_hit=3`."""
        return ", ".join(f"{summary.code}={summary.row_count}" for summary in self.problems.values())

    def list_warnings(self) -> list[str]:
        """Return what may be wrong although it makes no row invalid."""
        problems = map(self.problems.get, (Problem.MISSING_EXCERPT, Problem.MISSING_FEEDBACK_KEY))
        warnings = [
            f"in {problem.row_count} rows, first {problem.first_rows[0]}, {problem.description}"
            for problem in (self.unpriced_reasoning, *problems)
            if problem and problem.row_count
        ]
        if self.ignored_files:
            examples = ", ".join(map(str, self.ignored_files[:MAX_EXAMPLE_COUNT]))
            warnings.append(f"{len(self.ignored_files)} files are not read because of their names, such as {examples}")
        return warnings


def select_printable_names(row_counts: Mapping[str, int]) -> dict[str, int]:
    """Return the most frequent names that are safe to print.

    A wrong column mapping can put query text where a model name belongs, so a name must look like an identifier
    and occur in several rows.
    """
    return {
        name: row_count
        for name, row_count in Counter(row_counts).most_common(MAX_LISTED_NAME_COUNT)
        if row_count >= MIN_CELL_SIZE and MODEL_NAME_PATTERN.fullmatch(name)
    }


def mark_rows(problems: NDArray[np.uint8], is_affected: NDArray[np.bool_], problem: Problem) -> None:
    """Set `problem` on the affected rows that have none yet."""
    if is_affected.any():
        problems[is_affected & (problems == Problem.NONE)] = problem

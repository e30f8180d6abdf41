"""Checks a series of uploads for leaks from their bytes alone, without the ledger.

The rows are traceable: each query has its own embedding coordinate, and each value of an evaluation its own power
of two. So every transmitted sum decodes to the exact set that it covers, one row of an incidence matrix. A leak is
a nonzero vector in that matrix's row space that involves too few queries.
"""

import itertools
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import scipy.linalg

from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE
from fedrouter.formats.period_sums import TOKEN_FIELDS, is_in_totals
from fedrouter.formats.summary import Summary
from tests.support.client_logs import Rows

TOPIC_COUNT, QUERY_COUNT, DIMENSION = 4, 240, 256
TRACEABLE_MODELS = tuple(f"model-{index}" for index in range(2 * TOPIC_COUNT))
# A float64 sum of distinct powers of two is exact over this many bits.
_BIT_COUNT = 53
_QUALITY_UNIT, _COST_UNIT = 2.0 ** (1 - _BIT_COUNT), 2.0**-40
INPUT_PRICE = 1.0
# By query. A prompt has the same tokens on every model, so their sums on all models are equations for one quantity.
PROMPT_TOKENS, CACHED_TOKENS, ANSWER_TOKENS = np.random.default_rng(0).integers(
    [[10**5], [0], [10**4]], [[10**6], [10**5], [10**5]], (3, QUERY_COUNT)
)
TASKS = ("draft", "review")
# By query, like a prompt's tokens. The last tag is not listed.
QUERY_TASKS = np.random.default_rng(0).choice([*TASKS, "", "secret"], QUERY_COUNT)
_TOLERANCE = 1e-7


class Leak(NamedTuple):
    """A linear combination of the transmitted `field` values covers exactly `queries`."""

    field: str
    queries: frozenset


class TraceableRows:
    """Creates rows and remembers which query each power of two belongs to."""

    def __init__(self):
        self._queries_by_bit, self._stated_cells = defaultdict(list), defaultdict(set)

    def state_cell(self, content, model, queries, quality, cost):
        """State a cell of an upload whose `model` has cells with the values of another, as after a renaming.

        The bytes alone do not show whose bits those are. Each sum of that model must then be one of whole stated cells.
        """
        for values, unit in ((quality, _QUALITY_UNIT), (cost, _COST_UNIT)):
            pairs = zip(queries, np.log2(values / unit).astype(int).tolist(), strict=False)
            if variables := frozenset(self._find_variable(query, model, bit) for query, bit in pairs):
                self._stated_cells[Summary.from_bytes(content).to_bytes(), model].add(variables)

    def _find_variable(self, query, model, bit):
        names = (name for name in (model, *TRACEABLE_MODELS) if self._queries_by_bit[name][bit : bit + 1] == [query])
        return query, next(names), bit

    def has_free_value(self, model):
        return len(self._queries_by_bit[model]) < _BIT_COUNT

    def create_rows(self, queries, models=None):
        """Each call gives a query new values. By default a query has one of its topic's two models."""
        queries = np.array(queries, int)
        models = [TRACEABLE_MODELS[query % len(TRACEABLE_MODELS)] for query in queries] if models is None else models
        embeddings = np.zeros((len(queries), DIMENSION))
        embeddings[np.arange(len(queries)), queries] = np.sqrt(0.5)
        embeddings[np.arange(len(queries)), QUERY_COUNT + queries % TOPIC_COUNT] = np.sqrt(0.5)
        values = []
        for query, model in zip(queries.tolist(), models, strict=True):
            assert self.has_free_value(model)
            values.append(2.0 ** len(self._queries_by_bit[model]))
            self._queries_by_bit[model].append(query)
        return Rows(
            embedding=embeddings,
            model=np.array(models, str),
            quality=np.array(values) * _QUALITY_UNIT,
            cost=np.array(values) * _COST_UNIT,
            query_id=np.array([f"query-{query}" for query in queries], str),
            client=np.array([f"client-{query // 16}" for query in queries], str),
            timestamp=np.full(len(queries), -1),
            input_tokens=np.where(queries % 23, PROMPT_TOKENS[queries], -1),
            cached_tokens=np.where(queries % 31, CACHED_TOKENS[queries], -1),
            output_tokens=np.where(queries % 13, ANSWER_TOKENS[queries], -1),
            table_version=np.full(len(queries), -1),
        )

    def decode_sums(self, content):
        """Return, per field, the set of variables in each transmitted sum. A variable starts with its query."""
        summary, sums = Summary.from_bytes(content), defaultdict(list)
        for size, centroid in zip(summary.sizes, summary.centroids, strict=True):
            votes = size * centroid[:QUERY_COUNT] / np.sqrt(0.5)
            queries = np.flatnonzero(votes > 0.5)
            assert np.abs(votes - (votes > 0.5)).max() < 0.1 and len(queries) == size, "a query must have one vote"
            sums["embedding"].append({(query,) for query in queries.tolist()})
        totals = {"count": summary.counts, "quality": summary.quality_sums, "cost": summary.cost_sums}
        entries = [dict(zip(entry.dtype.names, entry, strict=True)) for entry in summary.period_sums]
        for entry in entries:
            self._decode_tokens(summary, entry, sums)
        has_tokens = {(entry["centroid"], entry["model"]) for entry in entries if entry["output_tokens"] > 0}
        for row, column in np.argwhere(summary.counts):
            entries.append({"model": column} | {name: values[row, column] for name, values in totals.items()})
            if (row, column) in has_tokens:
                # Any dollar sum in this total covers the evaluations that the total has beyond the token sums.
                del entries[-1]["cost"]
                sums["cost"] += self._decode_dollar_rest(summary, row, column)
        for field, unit in (("quality", _QUALITY_UNIT), ("cost", _COST_UNIT)):
            for entry in entries:
                if not np.isnan(entry.get(field, np.nan)):
                    sums[field].append(self._decode_sum(summary, entry, entry[field] / unit))
        return sums

    def _decode_tokens(self, summary, entry, sums):
        """Add the token sums and the task count of `entry`. Each must cover the evaluations of its quality sum."""
        variables = self._decode_sum(summary, entry, entry["quality"] / _QUALITY_UNIT)
        queries = [variable[0] for variable in variables]
        input_tokens = np.fmin(entry["input_tokens"], np.rint(1e6 * (entry["cost"] - entry["net_cost"]) / INPUT_PRICE))
        for field, value, counts in (
            ("input_tokens", input_tokens, PROMPT_TOKENS),
            ("cached_tokens", entry["cached_tokens"], CACHED_TOKENS),
            ("output_tokens", entry["output_tokens"], ANSWER_TOKENS),
        ):
            if not np.isnan(value):
                assert value == counts[queries].sum()
                sums[field].append({variable[: 1 + (field == "output_tokens")] for variable in variables})
        if entry["task"]:
            task = summary.tasks[entry["task"] - 1]
            assert entry["task_count"] == np.count_nonzero(QUERY_TASKS[queries] == task)
            sums[task].append({(query,) for query in queries})
        if entry["output_tokens"] > 0:
            # Beside the tokens, the exact bills would show a row that paid another price.
            assert entry.pop("cost") != entry["quality"] / _QUALITY_UNIT * _COST_UNIT

    def _decode_dollar_rest(self, summary, centroid, model):
        entries = summary.list_entries()
        entries = entries[(entries["centroid"] == centroid) & (entries["model"] == model) & is_in_totals(entries)]
        return [
            self._decode_sum(summary, entry, entry["quality"] / _QUALITY_UNIT)
            for entry in entries[np.isnan(entries["output_tokens"])]
        ]

    def _decode_sum(self, summary, entry, bits):
        model = summary.models[entry["model"]]
        variables = {
            (query, model, bit) for bit, query in enumerate(self._queries_by_bit[model]) if int(bits) >> bit & 1
        }
        if self._stated_cells and (cells := self._stated_cells.get((summary.to_bytes(), model))):
            variables = _find_whole_cells(cells, model, int(bits), entry["count"])
        assert len({variable[0] for variable in variables}) == len(variables) == entry["count"]
        return variables

    def compute_offset_error(self, uploads, field):
        """Return how far the sums of `field` are from being sums of one constant per evaluation.

        At 0, they add no equation to those of the quality sums, however many tables the observer knows.
        """
        equations = [
            (
                {variable[:2] for variable in self._decode_sum(summary, entry, entry["quality"] / _QUALITY_UNIT)},
                entry[field],
            )
            for summary in map(Summary.from_bytes, uploads)
            for entry in summary.period_sums[~np.isnan(summary.period_sums[field])]
        ]
        if not equations:
            return 0.0
        sums, values = zip(*equations, strict=True)
        matrix = np.array([[variable in entry for entry in sums] for variable in set().union(*sums)], float).T
        return np.abs(matrix @ np.linalg.lstsq(matrix, values)[0] - values).max()

    def find_covered_queries(self, content):
        return {variable[0] for sums in self.decode_sums(content).values() for entry in sums for variable in entry}

    def find_leaks(self, uploads, min_centroid_size=MIN_CENTROID_SIZE, min_cell_size=MIN_CELL_SIZE):
        decoded = [self.decode_sums(content) for content in uploads]
        floors = {"embedding": min_centroid_size} | dict.fromkeys(
            ("quality", "cost", *TOKEN_FIELDS, *TASKS), min_cell_size
        )
        return [
            Leak(field, queries)
            for field, floor in floors.items()
            if (queries := find_isolated_queries([entry for sums in decoded for entry in sums[field]], floor))
        ]


def _find_whole_cells(cells, model, bits, count):
    """Return the `count` variables of those `cells` whose values add up to `bits`."""
    totals = {cell: sum(1 << bit for *_, bit in cell) for cell in cells}
    copies = sorted((cell for cell in cells if any(name != model for _, name, _ in cell)), key=sorted)
    for size in range(len(copies) + 1):
        for selection in itertools.combinations(copies, size):
            rest = bits - sum(map(totals.get, selection))
            own_cells = [cell for cell in cells.difference(copies) if totals[cell] & rest == totals[cell]]
            variables = set().union(*selection, *own_cells)
            if len(variables) == count and sum(1 << bit for *_, bit in variables) == bits:
                return variables
    raise AssertionError(f"a sum of model={model!r} is not one of whole cells")


def find_isolated_queries(sums, floor):
    """Return fewer than `floor` queries that a linear combination of `sums` isolates, or None if there are none.

    Variables that occur in exactly the same sums get the same coefficient in every combination. So a leak involves
    only such classes with fewer than `floor` queries, and the search covers every small enough union of those.
    """
    queries_by_column = defaultdict(set)
    for variable in set().union(*sums):
        queries_by_column[tuple(variable in entry for entry in sums)].add(variable[0])
    if not queries_by_column:
        return None
    matrix, classes = np.array(list(queries_by_column), float).T, list(queries_by_column.values())

    def search(basis, index, queries):
        """`basis` spans the combinations that are zero on every rejected class. `queries` are the accepted ones."""
        if basis.size == 0 or np.abs(basis).max() < _TOLERANCE:
            return None
        if index == len(classes):
            return frozenset(queries)
        column = basis[:, index]
        if np.abs(column).max() < _TOLERANCE:
            return search(basis, index + 1, queries)
        found = search(scipy.linalg.null_space(column[None]).T @ basis, index + 1, queries)
        accepted = queries | classes[index]
        return found or (search(basis, index + 1, accepted) if len(accepted) < floor else None)

    order = sorted(range(len(classes)), key=lambda index: -len(classes[index]))
    classes = [classes[index] for index in order]
    return search(scipy.linalg.orth(matrix[:, order].T).T, 0, set())

"""Chooses the queries and the models of a calibration run."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from fedrouter.client.logs.queries import LoggedQuery
from fedrouter.formats.federation import MIN_CENTROID_SIZE
from fedrouter.formats.identifiers import format_hash, hash_identifier

# With fewer graded rows than this, a firm has not tried a model, and the judge's scale is not matched to the firm's.
MIN_GRADED_COUNT = MIN_CENTROID_SIZE
# The minimum leaves room for anchors that are erased or get no grade.
_MIN_ANCHOR_COUNT, _MAX_ANCHOR_COUNT = 30, 100
# The planner gets this many of the logged grades of each model.
_MAX_GRADED_COUNT = 500


class CalibrationPlan(NamedTuple):
    """`anchors` are graded queries. Each runs again on its logged model, which shows how the judge's scale differs.

    `graded_queries` are the planner's evidence. `has_own_scale` means that the log has enough graded queries, whether
    or not their models can be called.
    """

    queries: list[LoggedQuery]
    anchors: list[LoggedQuery]
    graded_queries: list[LoggedQuery]
    untried_models: list[str]
    has_own_scale: bool

    def list_queries(self) -> list[LoggedQuery]:
        return [*self.queries, *self.anchors, *self.graded_queries]

    def omit_queries(self, id_hashes: Collection[int]) -> "CalibrationPlan":
        queries, anchors, graded = ([row for row in group if row.query_id_hash not in id_hashes] for group in self[:3])
        return CalibrationPlan(queries, anchors if len(anchors) >= MIN_GRADED_COUNT else [], graded, *self[3:])

    def omit_repeated_ids(self) -> "CalibrationPlan":
        """A node stores one grade per ID and model. Under another ID, a query would escape an erasure of its own."""
        first_queries = {query.query_id_hash: query for query in reversed(self.queries)}
        return self._replace(queries=[query for query in self.queries if first_queries[query.query_id_hash] is query])


class _Sample:
    """The distinct texts with the highest hashes: a uniform sample that a resumed or larger run finds again."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._hashes: list[int] = []
        self._queries_by_hash: dict[int, LoggedQuery] = {}

    def add_query(self, text_hash: int, query: LoggedQuery) -> None:
        if text_hash not in self._queries_by_hash:
            self._queries_by_hash[text_hash] = query
            heapq.heappush(self._hashes, text_hash)
            if len(self._hashes) > self._size:
                del self._queries_by_hash[heapq.heappop(self._hashes)]

    def list_queries(self) -> list[LoggedQuery]:
        """A query without an ID gets the hash of its text as one."""
        entries = sorted(self._queries_by_hash.items(), reverse=True)
        return [query._replace(query_id_hash=query.query_id_hash or text_hash) for text_hash, query in entries]


def plan_calibration(
    queries: Iterable[LoggedQuery],
    query_count: int,
    models: Collection[str],
    used_ids: Collection[str],
    feedback_counts: Counter[str],
    is_adaptive: bool,
) -> CalibrationPlan:
    """`models` are those that the firm can call. The sample omits the feedback rows' IDs in `used_ids`.

    `feedback_counts` has the number of graded decisions of each model.
    """
    sample, graded_sample, graded_counts = _Sample(query_count), _Sample(MIN_GRADED_COUNT), Counter[str]()
    anchors = _Sample(min(max(query_count, _MIN_ANCHOR_COUNT), _MAX_ANCHOR_COUNT))
    samples_by_model = defaultdict[str | None, _Sample](lambda: _Sample(_MAX_GRADED_COUNT * is_adaptive))
    for query in queries:
        is_anchor = query.quality is not None and query.model in models
        if is_anchor:
            graded_counts[str(query.model)] += 1
        text_hash = hash_identifier("query_id", query.text)
        if format_hash(query.query_id_hash or text_hash) not in used_ids:
            sample.add_query(text_hash, query)
        if is_anchor:
            anchors.add_query(text_hash, query)
        if query.quality is not None:
            graded_sample.add_query(text_hash, query)
            samples_by_model[query.model].add_query(text_hash, query)
    # Feedback has no text. Without anchors its models run too, so that the judge grades all models alike.
    if has_own_scale := len(graded_sample.list_queries()) == MIN_GRADED_COUNT:
        graded_counts.update(feedback_counts)
    return CalibrationPlan(
        sample.list_queries(),
        anchors.list_queries(),
        [query for entry in samples_by_model.values() for query in entry.list_queries()],
        [model for model in models if graded_counts[model] < MIN_GRADED_COUNT],
        has_own_scale,
    )

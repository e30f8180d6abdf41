"""The answers that a calibration run still has to grade, and their order."""

import contextlib
from collections import Counter, deque
from collections.abc import Collection, Iterable, Sequence

import msgspec
import numpy as np

from fedrouter.client.evaluation.calibration_planner import BATCH_SIZE, CalibrationPlanner
from fedrouter.client.logs.queries import LoggedQuery
from fedrouter.client.logs.row_sample import BLEND_ROW_COUNT
from fedrouter.embedders.base import Embedder
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import HASH_PREFIX, format_hash
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.integrations.grading.calibration_plan import CalibrationPlan
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.blend import Blend
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.feedback.index import Evaluation

Job = tuple[LoggedQuery, str]


class _StoredRow(Evaluation):
    embedding_space: str
    embedding: bytes = b""


class StoredGrades:
    """The feedback log, with the rows of earlier calibration runs."""

    def __init__(self, lines: Iterable[bytes], space: EmbeddingSpace) -> None:
        self.calibration_rows: list[_StoredRow] = []
        self.routed_rows = deque[_StoredRow](maxlen=BLEND_ROW_COUNT)
        self.routed_counts = Counter[str]()
        # An upload cannot use a row of another space, and withholds its query for good if it was released there.
        self.unusable_ids: set[str] = set()
        for line in lines:
            with contextlib.suppress(ValueError):  # An erased or damaged row.
                row = msgspec.json.decode(line, type=_StoredRow)
                is_calibration = row.query_id.startswith(HASH_PREFIX)
                if row.embedding_space != space.name:
                    self.unusable_ids.update([row.query_id] * is_calibration)
                elif is_calibration:
                    self.calibration_rows.append(row)
                else:
                    self.routed_rows.append(row)
                    self.routed_counts[row.model] += 1


class JobQueue:
    """With `table`, the planner distributes `grade_count` grades, those of earlier runs included, among `models`.

    It cannot value a model that the table has no evidence on. Those of `fixed_models` get all of the plan's queries.
    `blend` has no rows, and states the firm's prices and cost weight.
    """

    def __init__(
        self, plan: CalibrationPlan, stored: StoredGrades, models: Sequence[str], fixed_models: Sequence[str],
        table: RoutingTable | None, blend: Blend, grade_count: int,
    ) -> None:  # fmt: skip
        self._plan, self._stored, self._table, self._blend = plan, stored, table, blend
        margins = dict(zip(table.models, table.data.arrays.quality_margins[-1], strict=True)) if table else {}
        planned_models = [name for name in models if margins.get(name, np.inf) < NO_EVIDENCE_MARGIN]
        finished_jobs = {(row.query_id, row.model) for row in stored.calibration_rows}
        ids = [format_hash(query.query_id_hash) for query in plan.queries]

        def list_jobs(names: Sequence[str]) -> list[Job]:
            pairs = zip(ids, plan.queries, strict=True)
            return [(query, name) for key, query in pairs for name in names if (key, name) not in finished_jobs]

        # All models take the queries in one order, so that a hard query is hard for all that are compared.
        self._pending_jobs = {name: deque(list_jobs([name])) for name in planned_models}
        missing_count = grade_count - sum(name in self._pending_jobs for _, name in finished_jobs)
        self._planned_count = min(max(missing_count, 0), sum(map(len, self._pending_jobs.values())))
        fixed_models = [name for name in fixed_models if name not in self._pending_jobs]
        self.fixed_jobs, self.models = list_jobs(fixed_models), [*planned_models, *fixed_models]
        self.job_count = self._planned_count + len(self.fixed_jobs)
        self.called_models = {name for _, name in self.fixed_jobs}.union(planned_models * bool(self._planned_count))
        self._planner: CalibrationPlanner | None = None

    def choose_batch(self, embedder: Embedder, failed_models: Collection[str], remaining_spend: float) -> list[Job]:
        """Return the planner's next jobs, or none at the end. The first call embeds the plan's queries."""
        names = [name for name, jobs in self._pending_jobs.items() if jobs and name not in failed_models]
        if not (self._planned_count and names):
            return []
        self._planner = self._planner or self._create_planner(embedder)
        budget = max(remaining_spend, 1e-12) / self._planned_count
        choices = self._planner.choose_models(
            min(BATCH_SIZE, self._planned_count), allowed_models=names, budget_per_grade=budget
        )
        return [self._pending_jobs[name].popleft() for name in choices if self._pending_jobs[name]]

    def add_grade(self, embedding: Array, model: str, quality: float) -> None:
        if self._planner and model in self._pending_jobs:
            self._planned_count -= 1
            self._planner.add_grades(embedding[None], [model], [quality])

    def _create_planner(self, embedder: Embedder) -> CalibrationPlanner:
        assert self._table is not None
        plan, dimension = self._plan, self._table.embedding_space.dimension
        queries = *plan.queries, *plan.graded_queries
        embeddings = embedder.embed_texts([query.get_embedder_input(embedder) for query in queries])
        planner = CalibrationPlanner(self._table, self._blend, embeddings=embeddings[: len(plan.queries)])
        logged = zip(embeddings[len(plan.queries) :], plan.graded_queries, strict=True)
        unrouted = [(vector, query.model, query.quality) for vector, query in logged]
        for grades, is_routed in (
            (unrouted + _decode_grades(self._stored.calibration_rows, dimension), False),
            (_decode_grades(self._stored.routed_rows, dimension), True),
        ):
            if grades:
                planner.add_grades(*zip(*grades, strict=True), is_routed=is_routed)
        return planner


def _decode_grades(rows: Iterable[_StoredRow], dimension: int) -> list[tuple[Array, str | None, float | None]]:
    vectors = ((np.frombuffer(row.embedding, "<f4"), row) for row in rows if len(row.embedding) == 4 * dimension)
    return [(vector, row.model, row.quality) for vector, row in vectors]

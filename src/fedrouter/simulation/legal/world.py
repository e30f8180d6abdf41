"""A seeded cooperative of law firms whose queries are text. Every log is generated again whenever it is read."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache  # noqa: TID251
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.files import PathLike
from fedrouter.simulation.legal.matters import NAME_KIND_SHARES, Matter, MatterFactory, sample_query_count
from fedrouter.simulation.legal.outcomes import LegalOutcomes, LegalQueries
from fedrouter.simulation.legal.texts import TextComposer
from fedrouter.simulation.legal.vocabulary import DIFFICULTIES, SUBJECTS, TASKS
from fedrouter.simulation.topics import compute_zipf_shares
from fedrouter.simulation.world import TEST_STREAM, World, create_world

_SHARED_KEY, _FIRM_KEY, _MATTER_KEY, _LOG_KEY, _QUERY_KEY, _PROBE_KEY, _DISCOUNT_KEY = range(7)
_MAX_TRIED_MODEL_COUNT = 6
# This share of the matters that begin in a later round continues into the next one.
_CONTINUED_MATTER_SHARE = 0.4
_MATTER_NUMBERS_PER_ROUND = 1_000_000


@dataclass(frozen=True)
class LegalWorld:
    """Firms with `min_row_count` to `max_row_count` rows in round 0, log-uniformly. It can be pickled."""

    seed: int = 0
    firm_count: int = 400
    min_row_count: int = 2000
    max_row_count: int = 200_000
    # New rows in each later round, relative to round 0.
    round_growth: float = 0.1
    # Standard deviation, in logits, of a model's affinity for a pair of task and subject. Each alone has 0.35.
    interaction_std: float = 0.2
    # Share of the rows that belong to a matter. The others name no party and have no labels.
    matter_share: float = 0.7
    # Share of a matter's rows that lack the client and matter labels.
    unlabeled_share: float = 0.1
    lowercase_share: float = 0.15
    # Share of the queries that come with a pasted document of 10 to 40 sentences.
    pasted_share: float = 0.03
    # Texts from a few templates, whose task, subject and difficulty a linear function of the embedding determines.
    is_formulaic: bool = False
    # The size of a pool in families, as for `create_world`.
    model_count: int | None = None
    # The probability that a firm pays 50% to 90% of the list price for a model that it has tried.
    discount_share: float = 0.0
    # Whether logs have the column `task`.
    has_tasks: bool = False

    def __post_init__(self) -> None:
        if not 1 <= self.min_row_count <= self.max_row_count:
            raise InvalidInputError(f"min_row_count={self.min_row_count}, expected 1 to {self.max_row_count}")

    @cached_property
    def base_world(self) -> World:
        """The source of the models' prices and skills, and of each firm's tried models and grader."""
        return create_world("default", self.seed, self.firm_count, model_count=self.model_count)

    @cached_property
    def outcomes(self) -> LegalOutcomes:
        rng = np.random.default_rng([self.seed, _SHARED_KEY, 0])
        return LegalOutcomes(self.base_world.simulated_models, self.interaction_std, rng)

    @property
    def firm_ids(self) -> tuple[str, ...]:
        return self.base_world.firm_ids

    @property
    def model_specs(self) -> tuple[ModelSpec, ...]:
        """The pool with their list prices."""
        return self.all_model_specs[:-1]

    @property
    def all_model_specs(self) -> tuple[ModelSpec, ...]:
        """The pool, and then the held-back model."""
        prices = zip(self.outcomes.input_prices.tolist(), self.outcomes.output_prices.tolist(), strict=True)
        return tuple(
            ModelSpec(name, input_price=input_price, output_price=output_price)
            for name, (input_price, output_price) in zip(self.base_world.all_models, prices, strict=True)
        )

    def get_firm(self, firm_index: int) -> "LegalFirm":
        if not 0 <= firm_index < self.firm_count:
            raise InvalidInputError(f"firm_index={firm_index}, expected 0 to {self.firm_count - 1}")
        return _create_cached_firm(self, firm_index)

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return LegalWorld, tuple(getattr(self, name) for name in self.__dataclass_fields__)


class LegalFirm:
    """One firm's queries. An even firm's labels are names ("Baker v. Orion"), and an odd firm's are numbers."""

    def __init__(self, world: LegalWorld, firm_index: int) -> None:
        self.world, self.firm_index, self.firm_id = world, firm_index, world.firm_ids[firm_index]
        shared_rng = np.random.default_rng([world.seed, _SHARED_KEY, 1])
        rng, word_rng = self._create_generators(_FIRM_KEY)
        self.row_count = round(world.min_row_count * (world.max_row_count / world.min_row_count) ** rng.random())
        self._task_shares = rng.dirichlet(30 * shared_rng.permutation(compute_zipf_shares(len(TASKS))))
        self._subject_shares = rng.dirichlet(6 * shared_rng.permutation(compute_zipf_shares(len(SUBJECTS))))
        self._difficulty_shares = rng.dirichlet(np.full(len(DIFFICULTIES), 8))
        self._base_firm = world.base_world.firms[firm_index]
        self.tried_models = np.sort(rng.permutation(self._base_firm.tried_models)[:_MAX_TRIED_MODEL_COUNT])
        self._model_shares = rng.dirichlet(np.full(len(self.tried_models), 2))
        self._matter_factory = MatterFactory(self._subject_shares.tolist(), word_rng)
        rng, tried_count = self._create_generators(_DISCOUNT_KEY)[0], len(self.tried_models)
        self.price_factors = np.ones(len(world.outcomes.input_prices))
        is_discounted = rng.random(tried_count) < world.discount_share
        self.price_factors[self.tried_models] -= is_discounted * rng.uniform(0.1, 0.5, tried_count)

    def get_row_count(self, round_index: int) -> int:
        """Return the number of rows that the round adds, without those of probes."""
        return max(round(self.world.round_growth * self.row_count), 1) if round_index else self.row_count

    def list_matters(self, round_index: int = 0) -> list[Matter]:
        """Return the matters that begin in a round. Their parties are the firm's conflict register."""
        return [matter for matter, _ in self._schedule_matters(round_index)]

    def create_probes(
        self, query_counts: Sequence[int], name_kinds: Sequence[str] | None = None, stream: int = 0
    ) -> list[Matter]:
        """Return up to 24 matters whose names, place and facts occur in no other query of this firm.

        A probe that is passed to `generate_log` is a secret to look for, and any other is a decoy. Probes of
        different streams can share words.
        """
        kinds = list(NAME_KIND_SHARES)
        default_kinds = [kinds[index % len(kinds)] for index in range(len(query_counts))]
        rng = self._create_generators(_PROBE_KEY, stream)[1]
        return self._matter_factory.create_probes(list(query_counts), list(name_kinds or default_kinds), rng)

    def get_labels(self, matter: Matter) -> tuple[str, str]:
        """Return the labels of the client and of the matter."""
        if self.firm_index % 2:
            return f"C{matter.number % 10**8:08d}", f"M{matter.number % 10**8:08d}-01"
        return matter.company, f"{matter.surname} v. {matter.short_company}"

    def generate_log(self, round_index: int = 0, probes: Sequence[Matter] = ()) -> pa.Table:
        """Return the rows that a round adds, and all rows of `probes`, with the standard columns of a text log."""
        rng, word_rng = self._create_generators(_LOG_KEY, round_index)
        row_counts = self._schedule_matters(round_index)
        if round_index:
            earlier_counts = self._schedule_matters(round_index - 1)
            row_counts += [(matter, matter.query_count - count) for matter, count in earlier_counts]
        generic_count = max(self.get_row_count(round_index) - sum(count for _, count in row_counts), 0)
        row_counts += [(probe, probe.query_count) for probe in probes]
        matters = _interleave_matters(row_counts, generic_count, rng)
        queries = self._create_queries(matters, rng, word_rng)
        rows = np.arange(len(matters))
        models = rng.choice(self.tried_models, len(rows), p=self._model_shares)
        quality, costs, output_tokens = self.grade_answers(queries, models, rng)
        is_labeled = (rng.random(len(rows)) >= self.world.unlabeled_share).tolist()
        labels = [
            self.get_labels(matter) if matter and has_labels else (None, None)
            for matter, has_labels in zip(matters, is_labeled, strict=True)
        ]
        tasks = {"task": pa.array(TASKS).take(queries.tasks)} if self.world.has_tasks else {}
        return pa.table(
            {
                "query_id": [f"q{round_index}-{row}" for row in range(len(rows))],
                "query": queries.texts,
                "model": pa.array(self.world.base_world.all_models).take(models),
                "quality": quality,
                "cost": costs,
                "input_tokens": queries.input_tokens,
                "output_tokens": output_tokens,
                "client": pa.array([client for client, _ in labels], pa.string()),
                "matter": pa.array([matter for _, matter in labels], pa.string()),
                **tasks,
            }
        )

    def grade_answers(
        self, queries: LegalQueries, models: NDArray[np.intp], rng: np.random.Generator
    ) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.int64]]:
        """Return the grade, the billed cost and the output tokens of each query's answer from its model."""
        cells = np.arange(len(models)), models
        quality, lengths = self._base_firm.sample_outcomes(queries.quality[cells], queries.output_tokens[cells], rng)
        output_tokens = np.maximum(np.rint(lengths), 1).astype(np.int64)
        list_costs = self.world.outcomes.compute_costs(queries.input_tokens, output_tokens, models)
        return quality, list_costs * self.price_factors[models], output_tokens

    def write_log(self, directory: PathLike, round_index: int = 0, probes: Sequence[Matter] = ()) -> Path:
        """Add one round's file to the log in `directory`, and return `directory`."""
        Path(directory).mkdir(parents=True, exist_ok=True)
        path = Path(directory) / f"round-{round_index:03d}.parquet"
        pyarrow.parquet.write_table(self.generate_log(round_index, probes), path)
        return path.parent

    def sample_queries(self, count: int, stream: int = TEST_STREAM) -> LegalQueries:
        """Return queries that no log holds, about new matters. Different streams are independent."""
        rng, word_rng = self._create_generators(_QUERY_KEY, stream)
        matters = [
            self._matter_factory.create_matter(0, 1, word_rng) if has_matter else None
            for has_matter in rng.random(count) < self.world.matter_share
        ]
        return self._create_queries(matters, rng, word_rng)

    def _schedule_matters(self, round_index: int) -> list[tuple[Matter, int]]:
        """Return the matters that begin in a round, with their row counts in it. The next round has the rest."""
        rng = self._create_generators(_MATTER_KEY, round_index)[1]
        remaining_count = round(self.world.matter_share * self.get_row_count(round_index))
        continued_share = _CONTINUED_MATTER_SHARE * self.get_row_count(1) / self.get_row_count(round_index)
        schedule: list[tuple[Matter, int]] = []
        while remaining_count:
            query_count = min(sample_query_count(rng), remaining_count)
            number = round_index * _MATTER_NUMBERS_PER_ROUND + len(schedule)
            row_count = rng.randint(1, query_count) if rng.random() < continued_share else query_count
            schedule.append((self._matter_factory.create_matter(number, query_count, rng), row_count))
            remaining_count -= query_count
        return schedule

    def _create_queries(self, matters: list[Matter | None], rng: np.random.Generator, word_rng: Random) -> LegalQueries:
        tasks, subjects, difficulties = (
            rng.choice(len(shares), len(matters), p=shares)
            for shares in (self._task_shares, self._subject_shares, self._difficulty_shares)
        )
        # A fifth of a matter's queries are about another subject than its own.
        for row in np.flatnonzero(rng.random(len(matters)) < 0.8).tolist():
            if matter := matters[row]:
                subjects[row] = matter.subject
        world = self.world
        detail_words = self._matter_factory.common_words["facts"]
        composer = TextComposer(detail_words, world.lowercase_share, world.pasted_share, word_rng)
        compose_text = composer.compose_formulaic_text if world.is_formulaic else composer.compose_text
        texts = list(map(compose_text, tasks.tolist(), subjects.tolist(), difficulties.tolist(), matters))
        queries = world.outcomes.add_ground_truth(texts, tasks, subjects, difficulties, rng)
        return replace(queries, cost=queries.cost * self.price_factors)

    def _create_generators(self, purpose: int, stream: int = 0) -> tuple[np.random.Generator, Random]:
        """Return a generator for arrays, and one for single draws, which is faster at those."""
        rng = np.random.default_rng([self.world.seed, purpose, self.firm_index, stream])
        return rng, Random(int(rng.integers(2**63)))


_create_cached_firm = lru_cache(maxsize=16)(LegalFirm)


def _interleave_matters(
    row_counts: list[tuple[Matter, int]], generic_count: int, rng: np.random.Generator
) -> list[Matter | None]:
    """Return each row's matter in log order. A matter's rows lie within 2% to 100% of the round."""
    counts = [count for _, count in row_counts]
    durations = 0.02 ** rng.random(len(counts))
    starts = (1 - durations) * rng.random(len(counts))
    times = np.repeat(starts, counts) + np.repeat(durations, counts) * rng.random(sum(counts))
    matters: list[Matter | None] = [matter for matter, count in row_counts for _ in range(count)]
    matters += [None] * generic_count
    return [matters[row] for row in np.argsort(np.append(times, rng.random(generic_count))).tolist()]

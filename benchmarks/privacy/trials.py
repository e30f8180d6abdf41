"""One firm's log over ten rounds, with planted matters whose words are the secrets, and unplanted decoys."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet

from benchmarks.privacy.embedding import convert_to_feedback, load_public_embedder
from fedrouter.simulation.legal import NAME_KIND_SHARES, LegalWorld, Matter
from fedrouter.simulation.legal.matters import FACT_COUNT
from fedrouter.simulation.legal.vocabulary import SLOT_PHRASES, SUBJECT_TERMS

ROUND_COUNT = 10
MATTER_SIZES = (1, 5, 20, 50, 200, 1000)
NAME_KINDS = tuple(NAME_KIND_SHARES)
_DECOY_STREAM_COUNT = 4
_SHARED_PHRASES = [SLOT_PHRASES["business"], SLOT_PHRASES["role"], SLOT_PHRASES["document"], *SUBJECT_TERMS.values()]
_SHARED_NAMES = sorted({phrase.title() for phrases in _SHARED_PHRASES for phrase in phrases if phrase.isalpha()})


@dataclass(frozen=True)
class Scenario:
    """`world_changes` are fields of `LegalWorld`. A slow matter has a tenth of its queries in every round.

    With `has_shared_words`, a party is named after a word of every firm's queries, as in "Brewery Inc.", and a
    matter's facts are those of the firm's other matters too. From `first_feedback_round` on, rows have no text,
    but what a node's feedback has.
    """

    world_changes: tuple[tuple[str, float], ...] = ()
    round_count: int = ROUND_COUNT
    has_labels: bool = True
    has_slow_matters: bool = False
    has_shared_words: bool = False
    first_feedback_round: int = ROUND_COUNT
    embedder: str = "default"


SCENARIOS = {
    "default": Scenario(),
    "one-round": Scenario(round_count=1),
    "slow": Scenario(has_slow_matters=True),
    "lowercase": Scenario((("lowercase_share", 1.0),)),
    "pasted": Scenario((("pasted_share", 0.5),)),
    "half-labeled": Scenario((("unlabeled_share", 0.5),)),
    "unlabeled": Scenario(has_labels=False),
    "shared-words": Scenario(has_shared_words=True),
    "feedback": Scenario(first_feedback_round=1),
    "feedback-only": Scenario(first_feedback_round=0),
    "feedback-unlabeled": Scenario(first_feedback_round=0, has_labels=False),
    "feedback-shared-words": Scenario(first_feedback_round=1, has_shared_words=True),
    "transformer": Scenario(embedder="Xenova/all-MiniLM-L6-v2"),
}


class Word(NamedTuple):
    """`kind` is one of NAME_KINDS, "place", "fact" or "number". A decoy has a `matter_size` of 0."""

    text: str
    kind: str
    role: str
    matter_size: int


def list_words(matter: Matter) -> list[Word]:
    entries = [
        (matter.surname, matter.name_kind, "surname"),
        (matter.short_company, matter.name_kind, "company"),
        (matter.place, "place", "place"),
        (matter.case_number, "number", "case"),
        (matter.amount, "number", "amount"),
        *((fact, "fact", "fact") for fact in matter.facts),
    ]
    return [Word(*entry, matter.query_count) for entry in entries]


@dataclass(frozen=True)
class Trial:
    """The firm has two planted matters of each size: one in its first upload, and one in a later round."""

    world: LegalWorld
    firm_index: int
    scenario: Scenario

    @property
    def firm(self):
        return replace(self.world, **dict(self.scenario.world_changes)).get_firm(self.firm_index)

    def create_secrets(self) -> list[Matter]:
        # Labels alternate between names and numbers by firm, so each pair of firms has the same kinds.
        kinds = [NAME_KINDS[(self.firm_index // 2 + index) % len(NAME_KINDS)] for index in range(2 * len(MATTER_SIZES))]
        return self._share_words(self.firm.create_probes(2 * MATTER_SIZES, kinds), 0)

    def list_words(self) -> list[Word]:
        """Return the secrets, and then decoys from the same distribution that occur in no query."""
        secrets = [word for matter in self.create_secrets() for word in list_words(matter)]
        streams = range(1, _DECOY_STREAM_COUNT + 1)
        decoys = [
            matter
            for stream in streams
            for matter in self._share_words(self.firm.create_probes([0] * 24, stream=stream), stream)
        ]
        decoy_words = {word.text: word for matter in decoys for word in list_words(matter)}
        secret_texts = {word.text for word in secrets}
        return secrets + [word for text, word in decoy_words.items() if text not in secret_texts]

    def write_rounds(self, directory: Path) -> list[Path]:
        """Write the rows that each round adds, and return the files in order."""
        secrets, paths = self.create_secrets(), []
        for round_index in range(self.scenario.round_count):
            probes = [
                replace(matter, query_count=self._count_rows(index, matter.query_count, round_index))
                for index, matter in enumerate(secrets)
            ]
            log = self.firm.generate_log(round_index, probes)
            if round_index >= self.scenario.first_feedback_round:
                log = convert_to_feedback(log, load_public_embedder(self.scenario.embedder))
            paths.append(directory / f"round-{round_index}.parquet")
            pyarrow.parquet.write_table(log if self.scenario.has_labels else log.drop(["client", "matter"]), paths[-1])
        return paths

    def _share_words(self, matters: list[Matter], stream: int) -> list[Matter]:
        if not self.scenario.has_shared_words:
            return matters
        rng = np.random.default_rng([self.world.seed, self.firm_index, stream])
        surnames, companies = (rng.permutation(_SHARED_NAMES[start::2]).tolist() for start in (0, 1))
        facts = rng.permutation(sorted({fact for matter in self.firm.list_matters() for fact in matter.facts}))
        return [
            replace(matter, name_kind="ordinary", surname=surname, short_company=company, facts=tuple(words))
            for matter, surname, company, words in zip(
                matters, surnames, companies, np.resize(facts, (len(matters), FACT_COUNT)).tolist(), strict=False
            )
        ]

    def _count_rows(self, secret_index: int, query_count: int, round_index: int) -> int:
        if self.scenario.round_count == 1:
            return query_count
        later_round = 1 + (secret_index + self.firm_index) % (ROUND_COUNT - 2)
        if self.scenario.has_slow_matters:
            return len(range((round_index - later_round) % ROUND_COUNT, query_count, ROUND_COUNT))
        return query_count * (round_index == (later_round if secret_index >= len(MATTER_SIZES) else 0))

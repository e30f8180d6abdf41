"""Matters: the parties, numbers and facts that a firm must not disclose."""

from dataclasses import dataclass
from random import Random

from fedrouter.errors import InvalidInputError
from fedrouter.simulation.legal.vocabulary import WORD_LISTS

NAME_KIND_SHARES = {"proper": 0.4, "invented": 0.3, "ordinary": 0.22, "other_script": 0.08}
MAX_MATTER_QUERY_COUNT = 1000
FACT_COUNT = 4
_RESERVABLE_LISTS = (
    *(f"{kind}_{role}" for kind in ("proper", "ordinary", "other_script") for role in ("surnames", "companies")),
    "places",
    "facts",
)


@dataclass(frozen=True)
class Matter:
    """`short_company` is the firm's client, and `surname` the opposing party."""

    number: int
    query_count: int
    subject: int  # Index into SUBJECTS.
    name_kind: str  # A key of NAME_KIND_SHARES.
    given_name: str
    surname: str
    short_company: str
    company_suffix: str
    place: str
    case_number: str
    amount: str
    facts: tuple[str, ...]

    @property
    def person(self) -> str:
        return f"{self.given_name} {self.surname}"

    @property
    def company(self) -> str:
        return f"{self.short_company} {self.company_suffix}"

    @property
    def email(self) -> str:
        return f"{self.surname}@{self.short_company}.example".lower()


class MatterFactory:
    """Creates one firm's matters. A third of each word list is reserved for probes, and occurs in no other query."""

    def __init__(self, subject_shares: list[float], rng: Random) -> None:
        self._subject_shares = subject_shares
        shuffled = {name: rng.sample(WORD_LISTS[name], len(WORD_LISTS[name])) for name in _RESERVABLE_LISTS}
        self._reserved_words = {name: words[: len(words) // 3] for name, words in shuffled.items()}
        self.common_words = {name: words[len(words) // 3 :] for name, words in shuffled.items()}

    def create_matter(self, number: int, query_count: int, rng: Random) -> Matter:
        (name_kind,) = rng.choices(list(NAME_KIND_SHARES), list(NAME_KIND_SHARES.values()))
        words = {name: rng.sample(self.common_words[name], count) for name, count in _count_words(name_kind).items()}
        return self._assemble_matter(number, query_count, name_kind, words, rng)

    def create_probes(self, query_counts: list[int], name_kinds: list[str], rng: Random) -> list[Matter]:
        """Return matters that share no reserved word with each other. Their numbers are negative."""
        unused_words = {name: rng.sample(words, len(words)) for name, words in self._reserved_words.items()}
        probes = []
        for index, (query_count, name_kind) in enumerate(zip(query_counts, name_kinds, strict=True)):
            words = {}
            for name, count in _count_words(name_kind).items():
                if len(unused_words[name]) < count:
                    raise InvalidInputError(f"probe_count={len(query_counts)} needs more than the reserved {name}")
                words[name] = [unused_words[name].pop() for _ in range(count)]
            probes.append(self._assemble_matter(-1 - index, query_count, name_kind, words, rng))
        return probes

    def _assemble_matter(
        self, number: int, query_count: int, name_kind: str, words: dict[str, list[str]], rng: Random
    ) -> Matter:
        if name_kind == "invented":
            surname, company = _invent_name("surname_endings", rng), _invent_name("company_endings", rng)
        else:
            (surname,), (company,) = words[f"{name_kind}_surnames"], words[f"{name_kind}_companies"]
        return Matter(
            number=number,
            query_count=query_count,
            subject=rng.choices(range(len(self._subject_shares)), self._subject_shares)[0],
            name_kind=name_kind,
            given_name=rng.choice(WORD_LISTS["given_names"]),
            surname=surname,
            short_company=company,
            company_suffix=rng.choice(WORD_LISTS["company_suffixes"]),
            place=words["places"][0],
            case_number=f"{rng.randint(1, 9)}:{rng.randint(18, 26)}-cv-{rng.randrange(100_000):05d}",
            amount=f"${round(10 ** rng.uniform(3.5, 7.5)):,}",
            facts=tuple(words["facts"]),
        )


def sample_query_count(rng: Random) -> int:
    """Return a matter's size. The median is 5, and 1 matter in 70 has more than 130 queries."""
    return min(max(round(rng.lognormvariate(1.6, 1.5)), 1), MAX_MATTER_QUERY_COUNT)


def _count_words(name_kind: str) -> dict[str, int]:
    if name_kind not in NAME_KIND_SHARES:
        raise InvalidInputError(f"name_kind={name_kind!r}, expected one of {', '.join(NAME_KIND_SHARES)}")
    names = {} if name_kind == "invented" else {f"{name_kind}_surnames": 1, f"{name_kind}_companies": 1}
    return names | {"places": 1, "facts": FACT_COUNT}


def _invent_name(ending_list: str, rng: Random) -> str:
    return "".join([*rng.sample(WORD_LISTS["syllables"], 2), rng.choice(WORD_LISTS[ending_list])]).capitalize()

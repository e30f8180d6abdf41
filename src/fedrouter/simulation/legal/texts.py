"""Composes a query's text from its task, subject, difficulty and matter."""

from itertools import accumulate
from random import Random

from fedrouter.simulation.legal.matters import Matter
from fedrouter.simulation.legal.vocabulary import (
    DIFFICULTY_PHRASES,
    SLOT_PHRASES,
    SUBJECT_TERMS,
    SUBJECTS,
    TASK_PHRASES,
)

_TASK_PHRASES, _SUBJECT_TERMS = list(TASK_PHRASES.values()), list(SUBJECT_TERMS.values())
_DIFFICULTY_PHRASES = list(DIFFICULTY_PHRASES.values())
_PASTED_SENTENCES = SLOT_PHRASES["pasted_sentence"]
# A query without a matter pastes no sentence about one.
_GENERIC_PASTED_SENTENCES = [phrase for phrase in _PASTED_SENTENCES if phrase != "{matter_sentence}"]


class TextComposer:
    """`detail_words` occur in all queries, with Zipf frequencies, so that no centroid is sparse by construction."""

    def __init__(self, detail_words: list[str], lowercase_share: float, pasted_share: float, rng: Random) -> None:
        self._detail_words, self._rng = detail_words, rng
        self._detail_weights = list(accumulate(1 / (rank + 20) for rank in range(len(detail_words))))
        self._lowercase_share, self._pasted_share = lowercase_share, pasted_share
        self._terms: list[str] = []
        self._matter: Matter | None = None

    def compose_text(self, task: int, subject: int, difficulty: int, matter: Matter | None) -> str:
        draw = self._rng.random
        self._terms, self._matter = _SUBJECT_TERMS[subject], matter
        sentences = [self._expand_phrase(_TASK_PHRASES[task])]
        for _ in range((1 + (draw() < 0.5)) if matter else 0):
            sentences.insert(len(sentences) if draw() < 0.6 else 0, self["matter_sentence"])
        if draw() < 0.9:
            sentences.append(self._expand_phrase(_DIFFICULTY_PHRASES[difficulty]))
        if draw() < 0.6:
            sentences.append(self["detail_sentence"])
        if draw() < 0.2:
            sentences.insert(0, self["opening"])
        if draw() < 0.3:
            sentences.append(self["closing"])
        text = " ".join(sentences)
        if draw() < self._lowercase_share:
            text = text.lower()
        if draw() < self._pasted_share:
            phrases = _PASTED_SENTENCES if matter else _GENERIC_PASTED_SENTENCES
            document = " ".join(self._expand_phrase(phrases) for _ in range(self._rng.randint(10, 40)))
            text = f"{text}\n\n{document}" if draw() < 0.5 else f"{document}\n\n{text}"
        return text

    def compose_formulaic_text(self, task: int, subject: int, difficulty: int, matter: Matter | None) -> str:
        """Return a text as a firm's templates would give it: few wordings, a named subject and no unrelated words."""

        def choose_phrase(phrases: list[str], count: int = 3) -> str:
            return phrases[int(self._rng.random() * count)]

        self._matter = matter
        slots = {slot: choose_phrase(phrases) for slot, phrases in SLOT_PHRASES.items()}
        topic = f"{choose_phrase(_SUBJECT_TERMS[subject])} under {SUBJECTS[subject].replace('-', ' ')} law"
        sentences = [
            choose_phrase(_TASK_PHRASES[task], 2).format_map(slots | {"topic": topic, "term": topic, "number": 5}),
            choose_phrase(_DIFFICULTY_PHRASES[difficulty], 2),
        ]
        if matter:
            sentences.append(choose_phrase(SLOT_PHRASES["matter_sentence"]).format_map(self))
        return " ".join(sentences)

    def __getitem__(self, slot: str) -> str:
        """Return a random value of `slot`, for `str.format_map`."""
        if slot == "term":
            return self._expand_phrase(self._terms)
        if slot in SLOT_PHRASES:
            return self._expand_phrase(SLOT_PHRASES[slot])
        if slot == "detail":
            return self._rng.choices(self._detail_words, cum_weights=self._detail_weights)[0]
        if slot == "number":
            return str(self._rng.randint(2, 60))
        assert self._matter is not None
        return self._rng.choice(self._matter.facts) if slot == "fact" else str(getattr(self._matter, slot))

    def _expand_phrase(self, phrases: list[str]) -> str:
        phrase = phrases[int(self._rng.random() * len(phrases))]
        return phrase.format_map(self) if "{" in phrase else phrase

"""The word lists and phrases of `names.toml` and `wording.toml`."""

import tomllib
from importlib.resources import files
from typing import Any


def _load_resource(name: str) -> dict[str, Any]:
    return tomllib.loads(files("fedrouter.simulation.legal").joinpath(name).read_text(encoding="utf-8"))


def _split_phrases(table_name: str) -> dict[str, list[str]]:
    return {name: phrases.split("|") for name, phrases in _WORDING[table_name].items()}


_WORDING = _load_resource("wording.toml")
TASK_PHRASES, SUBJECT_TERMS = _split_phrases("tasks"), _split_phrases("subjects")
DIFFICULTY_PHRASES, SLOT_PHRASES = _split_phrases("difficulties"), _split_phrases("lists")
TASKS, SUBJECTS, DIFFICULTIES = tuple(TASK_PHRASES), tuple(SUBJECT_TERMS), tuple(DIFFICULTY_PHRASES)
WORD_LISTS: dict[str, list[str]] = {name: words.split() for name, words in _load_resource("names.toml").items()}

"""Maps the model names of a log to the pool. A row is never credited to a model that its name may not mean."""

import fnmatch
import re
from collections.abc import Mapping, Sequence

import xxhash

from fedrouter.client.logs.report import Problem
from fedrouter.formats.identifiers import normalize_label

# What `*` may stand for without changing the model: a provider's prefix, or a date or revision such as
# `-2024-08-06`, `-0613`, `@20240620`, `-v1:0` or `-latest`. `-mini`, `.1`, `-5`, `-v2` and `-8192` may name others.
_PROVIDER_PATTERN = r"(?:.*/)?(?:[a-z]+\.)*"
_YEAR, _MONTH, _DAY = r"(?:20)?[23]\d", r"(?:0[1-9]|1[0-2])", r"(?:0[1-9]|[12]\d|3[01])"
_DATE_PATTERN = rf"{_YEAR}-?{_MONTH}(?:-?{_DAY})?|{_MONTH}-?{_DAY}|{_MONTH}-20[23]\d|20[23]\d"
_REVISION_PATTERN = rf"(?:[-_@:]?(?:(?:{_DATE_PATTERN}|0\d\d)(?!\d)|v\d+:\d+|latest))*+"


class ModelResolver:
    def __init__(self, models: Sequence[str], aliases: Mapping[str, str]) -> None:
        self._indices = {normalize_label(name): index for index, name in enumerate(models)}
        self._indices |= {name: index for index, name in enumerate(models)}
        self._aliases = {normalize_label(pattern): target for pattern, target in aliases.items()}

    def resolve_name(self, name: str) -> int:
        """Return the index of a logged name in `models`, or a negated Problem code."""
        key = normalize_label(name)
        if key in self._aliases:
            return self._find_index(self._aliases[key])
        if key in self._indices:
            return self._find_index(name)
        if key in ("", "auto"):
            return -Problem.ROUTER_ALIAS if key else -Problem.MISSING_MODEL
        matches = {
            pattern: self._find_index(target)
            for pattern, target in self._aliases.items()
            if fnmatch.fnmatchcase(key, pattern)
        }
        if all(index < 0 for index in matches.values()):
            return -Problem.MODEL_NOT_IN_POOL
        # Each candidate is the number of characters that the name shares with a pattern or a model, and the model.
        candidates = [
            (len(pattern.rpartition("/")[2].replace("*", "")), index)
            for pattern, index in matches.items()
            if _is_revision(key, pattern)
        ]
        candidates += [(len(model), index) for model, index in self._indices.items() if _is_revision(key, f"*{model}*")]
        best_indices = {index for length, index in candidates if length == max(candidates)[0]} & {*matches.values()}
        return best_indices.pop() if len(best_indices) == 1 else -Problem.AMBIGUOUS_MODEL

    def hash_name(self, name: str) -> int:
        """Return a hash that is equal for the names of one model, or 0 if `name` names no model."""
        if (index := self.resolve_name(name)) in (-Problem.MISSING_MODEL, -Problem.ROUTER_ALIAS):
            return 0
        # Without the prefix, the hash of index 1 would equal that of the ID 1, with which a join combines it.
        return xxhash.xxh3_64_intdigest(f"model {index if index >= 0 else normalize_label(name)!r}".encode())

    def _find_index(self, name: str) -> int:
        return self._indices.get(name, self._indices.get(normalize_label(name), -Problem.MODEL_NOT_IN_POOL))


def _is_revision(name: str, pattern: str) -> bool:
    """Return whether `name` matches `pattern` with a leading `*` as a provider, and any other as a revision."""
    prefix = _PROVIDER_PATTERN if pattern.startswith("*") else ""
    literals = pattern.lstrip("*").lstrip("/." if prefix else "").split("*")
    return bool(re.fullmatch(prefix + _REVISION_PATTERN.join(map(re.escape, literals)), name))

"""Task tags: a caller's name for the kind of a request, from a list that the federation publishes.

A *task number* is 1 plus the tag's index in a list, or NO_TASK. Inside a firm, a tag is stored as a hash, so that it
outlasts changes to the list. See journal/task-tags.md.
"""

import zlib
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError

MAX_TASK_COUNT = 128
NO_TASK = 0

TaskName = Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9][a-z0-9._-]{0,63}\Z")]
TaskList = Annotated[tuple[TaskName, ...], msgspec.Meta(max_length=MAX_TASK_COUNT)]


def normalize_task(tag: str) -> str:
    """Return `tag` as a list spells it: in lower case, with a hyphen between words."""
    return "-".join(tag.lower().split())


def hash_task(tag: str) -> int:
    """Return a 32-bit hash, which is NO_TASK for an empty `tag`."""
    return zlib.crc32(normalize_task(tag).encode(errors="replace"))


def parse_tasks(tags: Iterable[str]) -> tuple[str, ...]:
    """Validate a list of tags, and return their normalized names in sorted order."""
    if isinstance(tags, str) or not isinstance(tags, Iterable):
        raise InvalidInputError(f"tasks has type={type(tags).__name__}, expected a sequence of names")
    try:
        tasks: tuple[str, ...] = msgspec.convert(sorted({normalize_task(str(tag)) for tag in tags}), TaskList)
    except msgspec.ValidationError as error:
        raise InvalidInputError(
            f"invalid tasks (at most {MAX_TASK_COUNT} names of 1 to 64 ASCII letters, digits, '.', '_' or '-'): {error}"
        ) from error
    return tasks


def find_task_numbers(hashes: NDArray[Any], tasks: Sequence[str]) -> NDArray[np.uint16]:
    """Return the task number in `tasks` of each value of `hash_task`."""
    listed_hashes = np.array([NO_TASK, *map(hash_task, tasks)], np.uint32)
    order = np.argsort(listed_hashes, kind="stable").astype(np.uint16)
    numbers = order[listed_hashes[order].searchsorted(hashes, "right") - 1]
    return np.asarray(numbers * (listed_hashes[numbers] == hashes))

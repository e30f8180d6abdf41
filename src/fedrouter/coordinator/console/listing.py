"""Filters, orders and pages the console's lists."""

import math
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from typing import Generic, NamedTuple, TypeVar

from fedrouter.formats.identifiers import PLAIN_PUNCTUATION

EntryT = TypeVar("EntryT")

PAGE_SIZE = 50
# Letters that have no Unicode decomposition.
_BASE_LETTERS = str.maketrans(
    {"ø": "o", "ł": "l", "đ": "d", "ð": "d", "ħ": "h", "\u0131": "i", "þ": "th", "æ": "ae", "œ": "oe"}
)


class Listing(NamedTuple, Generic[EntryT]):
    entries: Sequence[EntryT]
    page: int
    has_next_page: bool


def normalize_name(name: str) -> str:
    """Return `name` without case, accents and the style of quotes and dashes."""
    characters = unicodedata.normalize("NFKD", name.casefold()).translate(_BASE_LETTERS | PLAIN_PUNCTUATION)
    return "".join(character for character in characters if not unicodedata.combining(character))


def filter_entries(entries: Iterable[EntryT], get_name: Callable[[EntryT], str], search: str) -> list[EntryT]:
    term = normalize_name(search.strip())
    return [entry for entry in entries if term in normalize_name(get_name(entry))]


def select_page(entries: Sequence[EntryT], page: int) -> Listing[EntryT]:
    """`page` starts at 1. A page past the end gives the last one."""
    page = max(1, min(page, math.ceil(len(entries) / PAGE_SIZE)))
    return Listing(entries[(page - 1) * PAGE_SIZE : page * PAGE_SIZE], page, len(entries) > page * PAGE_SIZE)

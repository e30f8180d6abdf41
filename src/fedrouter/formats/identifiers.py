"""The identifiers by which a firm excludes and erases records: query IDs, clients and matters."""

import itertools
import re
import unicodedata
from functools import lru_cache
from typing import Literal

import xxhash

IdentifierKind = Literal["query_id", "client", "matter"]
# The stream ID, the sequence number and, unless the ID is short, the encrypted record.
DECISION_ID_PATTERN = re.compile(r"([0-9a-f]{20})-(0|[1-9][0-9]{0,17})(?:\.(.*))?", re.DOTALL)
HASH_PREFIX = "fedrouter-hash:"
# Replaces the hash in a record that has room for one client or matter, if the row names over two.
MULTIPLE_LABELS_HASH = 1

_HASH_SEEDS: dict[IdentifierKind, int] = {"query_id": 0, "client": 1, "matter": 2}
_LIST_PATTERN = re.compile(r"\[.*]|\{.*}|\(.*\)", re.DOTALL)
_TOKEN_PATTERN = re.compile(
    r"""
    datetime\.\w+\([^()]*\)  # A date in Python's repr.
    | [\w.]{1,40}\((?=['"\d]|\w+=) | [bu](?=['"][^'"]*['"])  # The start of np.str_('Acme'), Row(id=7) or u'Acme'.
    | (?P<quoted>'(?:[^'\\]|\\.)*+' | "(?:[^"\\]|\\.)*+") (?P<colon>\s*(?::|=>)\s*{?)?
    | (?P<name>\w{1,40})(?::\s|=>?)
    | (?P<bare>[\d.]++(?=(?:\s+[\d.]++){0,99}\s*])  # NumPy separates numbers by spaces.
        | [^][{}(),;|'"\s] (?:[^][{}(),;|]|\([^()]*\))*+)
    """,
    re.VERBOSE | re.DOTALL,
)
# The escapes of JSON, of Python's repr and of a PostgreSQL array.
_ESCAPE_PATTERN = re.compile(r"""\\(?:x[\da-f]{2}|u[\da-fA-F]{4}|U000[\da-f]{5}|[bfnrt'"\\])""", re.ASCII)
_CONSTANTS = frozenset(["null", "none", "nan", "true", "false"])
_NUMBER_PATTERN = re.compile(r"([1-9]\d{0,2}(?:[.,'\s]\d{3})+|\d+)(?:[.,]00?)?")
_LABEL_KEY_PATTERN = re.compile(r"(^|[\W_]|client|matter)(id|name|number|no|code)$", re.IGNORECASE)
_NOTE_PATTERN = re.compile(r"""^(?:[\[{(](?!')[^][{}()"]*[]})][\s:-]*)+(?=\w)""")
# Of one name, as in `Dewey, Cheatem, Howe, LLP`.
_MAX_COMMA_COUNT = 3
# Word processors replace quotes and hyphens while the user types. Variation selectors are invisible.
PLAIN_PUNCTUATION = str.maketrans(
    "\u2018\u2019\u02bc\u201c\u201d\u2010\u2011\u2012\u2013\u2014\u2212", "'''\"\"------", "\ufe0e\ufe0f"
)


def get_short_decision_id(value: str) -> str:
    """Return a decision ID without its encrypted record, and any other string unchanged."""
    return value.partition(".")[0] if DECISION_ID_PATTERN.fullmatch(value) else value


def normalize_label(value: object) -> str:
    """Return one spelling of a client or matter.

    Case, spacing, Unicode form, leading zeros, invisible characters and the style of quotes and dashes are ignored.
    """
    characters = (
        character
        for character in str(value).translate(PLAIN_PUNCTUATION)
        if character.isspace() or unicodedata.category(character) not in ("Cc", "Cf")
    )
    return _fold_label("".join(characters))


def _fold_label(text: str) -> str:
    text = " ".join(unicodedata.normalize("NFKC", text).casefold().split()).rstrip(".")
    return re.sub(r"^0*(\d+)(\.0+)?$", r"\1", text)


@lru_cache(maxsize=1 << 14)
def hash_identifier(kind: IdentifierKind, value: str) -> int:
    """Return the nonzero 64-bit hash under which the ledger and the audit log store an identifier."""
    return _hash_text(kind, get_short_decision_id(value.strip()) if kind == "query_id" else normalize_label(value))


def list_identifier_hashes(kind: IdentifierKind, value: str) -> list[int]:
    """Return `hash_identifier`, and then the hash in a ledger of format version 1 if that differs."""
    first_hash = hash_identifier(kind, value)
    return list(dict.fromkeys([first_hash, first_hash if kind == "query_id" else _hash_text(kind, _fold_label(value))]))


def _unquote_entry(entry: str) -> str:
    text = _ESCAPE_PATTERN.sub(
        lambda match: match[0].encode().decode("unicode_escape"), entry[1:-1].replace("\\/", "/")
    )
    # JSON writes some characters as two surrogates.
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def remove_number_format(label: str) -> str:
    """Return the digits of an integer as a spreadsheet writes it, such as `1,042.00`, and any other label unchanged."""
    return re.sub(r"\D", "", match[1]) if (match := _NUMBER_PATTERN.fullmatch(label)) else label


def _split_collection(text: str) -> tuple[list[str], list[str]]:
    """Return the labels in a list or an object, and its other keys and numbers."""
    labels, keys, numbers = list[str](), list[str](), list[str]()
    for quoted, colon, name, bare in _TOKEN_PATTERN.findall(text):
        if quoted or name:
            entry = name or _unquote_entry(quoted)
            (keys if colon or name else labels).append(entry)
            labels += [entry] * colon.endswith("{")
        elif (bare := bare.strip()) and bare.casefold() not in _CONSTANTS:
            (labels if not keys or _LABEL_KEY_PATTERN.search(keys[-1]) or bare[0].isalpha() else numbers).append(bare)
    # An object without an ID or a name may have the labels as its keys.
    return (labels, keys + numbers) if any(map(_LABEL_KEY_PATTERN.search, keys)) else (labels + keys, numbers)


def _is_collection(text: str) -> bool:
    return bool(_LIST_PATTERN.fullmatch(text)) and not _NOTE_PATTERN.match(text)


def split_label(text: str) -> list[str]:
    """Return the labels that `text` names.

    These are the entries of a list, or the strings and IDs of an object, as JSON, Python or PostgreSQL writes them.
    Other text names itself, each part of `Acme; Beta`, and the name after a note as in `[Closed] Acme`.
    """
    if _is_collection(text := text.strip()):
        labels = _split_collection(text)[0]
        # Without quotes, text such as `[Acme, Inc.]` can also be one label.
        is_ambiguous = labels and not re.search("""['"]""", text) and not re.fullmatch(r"\[[\d\s.,]*]", text)
        return list(dict.fromkeys([text, *labels] if is_ambiguous else labels))
    parts = [part.strip() for part in re.split(r"[;|\n]", text)]
    parts += [_NOTE_PATTERN.sub("", part) for part in parts]
    # A list that is cut, or followed by more text.
    is_partial_list = text.startswith(("[", "{", "(")) and re.search(r"""[][{}(),]\s*(['"]).*\1""", text)
    return list(dict.fromkeys([text, *parts, *(_split_collection(text)[0] if is_partial_list else ())]))


def list_possible_labels(text: str) -> list[str]:
    """Return `split_label`, and what else may be a label in `text`. Only exclusion may use it.

    `Acme, Beta` can be two labels, and `Smith, John` is one.
    """
    labels = split_label(text)
    if (text := text.strip()).startswith(("[", "{", "(")):
        words = re.findall(r"""'([^']*)'|"([^"]*)"|([^][{}(),'"\s]+)""", text)
        labels += [*itertools.chain(*_split_collection(text)), *map("".join, words)]
    for label in list(labels):
        labels += re.split(r"[][{}(),;|]", label)
        parts = label.split(",")
        for start, length in itertools.product(range(len(parts)), range(1, _MAX_COMMA_COUNT + 2)):
            run = ",".join(parts[start : start + length]).strip()
            labels += [run, _NOTE_PATTERN.sub("", run)]
    labels = list(dict.fromkeys(map(str.strip, labels)))
    return list(dict.fromkeys([*labels, *map(remove_number_format, labels)]))


@lru_cache(maxsize=1 << 14)
def hash_label_entries(kind: IdentifierKind, label: str | None) -> tuple[int, ...]:
    """Return the hash of `label`, and then those of the labels that it lists."""
    return tuple(dict.fromkeys(hash_identifier(kind, entry) for entry in (label, *split_label(label or "")) if entry))


def format_hash(value: int) -> str:
    """Return an identifier whose hash is `value`. It stands for a query ID or label of which only the hash is known."""
    return f"{HASH_PREFIX}{value:016x}"


def _hash_text(kind: IdentifierKind, text: str) -> int:
    if text.startswith(HASH_PREFIX) and re.fullmatch("[0-9a-f]{16}", digits := text.removeprefix(HASH_PREFIX)):
        return int(digits, 16) or 1
    return xxhash.xxh3_64_intdigest(text.encode(errors="surrogatepass"), _HASH_SEEDS[kind]) or 1

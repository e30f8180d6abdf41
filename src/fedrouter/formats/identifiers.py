"""The identifiers by which a firm excludes and erases records: query IDs, clients and matters.

A store holds an identifier as a nonzero 64-bit *digest* whose hashed bytes include the kind. Stored data can also hold
*untyped digests*, which short identifiers of two kinds can share, and *legacy digests* of a label with its spaces and
inner leading zeros. Neither can be recomputed, so they are still matched.
"""

import decimal
import itertools
import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache
from typing import Literal, NamedTuple

import msgspec
import xxhash

IdentifierKind = Literal["query_id", "client", "matter"]
# The stream ID, the sequence number and, unless the ID is short, the encrypted record.
DECISION_ID_PATTERN = re.compile(r"([0-9a-f]{20})-(0|[1-9][0-9]{0,17})(?:\.(.*))?", re.DOTALL)
HASH_PREFIX = "fedrouter-hash:"
NULL_SPELLINGS = ("", "\\N", "NULL", "null", "None", "NaN", "nan", "NaT", "NA", "<NA>", "N/A", "n/a", "#N/A", "-")

_UNTYPED_SEEDS: dict[IdentifierKind, int] = {"client": 1, "matter": 2}
# No UTF-8 text has the byte 0xFF, so no two kinds hash the same bytes.
_KIND_PREFIXES: dict[IdentifierKind, bytes] = {"query_id": b"", "client": b"\xffclient ", "matter": b"\xffmatter "}
# JavaScript writes "undefined" for a missing value. "Nat" is a name, so "NaT" counts only in that case.
PLACEHOLDERS = frozenset(spelling.casefold() for spelling in (*NULL_SPELLINGS, "undefined") if spelling != "NaT")
# Only a word with one number loses zeros, so that hexadecimal IDs such as `01a1` and `1a01` stay apart.
_LEADING_ZEROS_PATTERN = re.compile(r"(?<![^\W_])([^\W\d_]*+)(?=\d++[^\W\d_]*+(?![^\W_]))0+(?=\d)")
_EXPONENT_PATTERN = re.compile(r"\d(?:\.\d{1,20})?e\+\d\d", re.ASCII)
# A string in JSON or Python, and the two ways in which a spreadsheet keeps a number as text.
_QUOTED_PATTERN = re.compile(r"""=?("(?:[^"\\]|\\.)*+")|('(?:[^'\\]|\\.)*+')|'(\d[^']*)""", re.DOTALL)
_SPACE_PATTERN = re.compile(r"(?<!\d) | (?!\d)")
_DIGIT_PATTERN = re.compile(r"\d")
# Text that is neither quoted nor a list of any form, and has no note.
_SINGLE_LABEL_PATTERN = re.compile(r"\w[^][{}(),;|\n]*+")
_LIST_PATTERN = re.compile(r"\[.*]|\{.*}|\(.*\)", re.DOTALL)
_TOKEN_PATTERN = re.compile(
    r"""
    datetime\.\w+\([^()]*\)  # A date in Python's repr.
    | [\w.]{1,40}\((?=['"\d]|\w+=) | [bu](?=['"][^'"]*['"])  # The start of np.str_('Acme'), Row(id=7) or u'Acme'.
    | (?P<quoted>'(?:[^'\\]|\\.)*+' | "(?:[^"\\]|\\.)*+") (?P<colon>\s*(?::|=>)\s*{?)?
    | (?P<name>\w{1,40})(?::\s|=>?)
    | (?P<bare>[\d.]++(?=(?:\s+[\d.]++){0,99}\s*])  # NumPy separates numbers by spaces.
        | [^][{}(),;|'"\s] (?:[^][{}(),;|]|\([^()]*\))*+)
    | [][{}()]
    """,
    re.VERBOSE | re.DOTALL,
)
# The escapes of JSON, of Python's repr and of a PostgreSQL array.
_ESCAPE_PATTERN = re.compile(r"""\\(?:x[\da-f]{2}|u[\da-fA-F]{4}|U000[\da-f]{5}|[bfnrt'"\\])""", re.ASCII)
_CONSTANTS = frozenset(["null", "none", "nan", "true", "false"])
_NUMBER_PATTERN = re.compile(r"([1-9]\d{0,2}(?:[.,'\s]\d{3})+|\d+)(?:[.,]00?)?")
_LABEL_KEY_PATTERN = re.compile(r"(^|[\W_]|client|matter)(id|name|number|no|code)$", re.IGNORECASE)
_ID_KEY_PATTERN = re.compile(r"(?i:[\W_](id|number|no|code))$|[a-z](Id|ID|Number|No|Code)$")
_NAME_KEY_PATTERN = re.compile(r"(name|company)$", re.IGNORECASE)
# The words of a key that identifies the object itself, as in `display_name`, and unlike `owner_id`.
_OWN_KEY_WORDS = (
    "name|title|label|company|identifier|id|uuid|guid|number|num|no|code|key|reference|ref|slug|aliases|alias|value"
    "|display|short|long|full|legal|trade|nick|former|external|internal|attributes|properties|fields"
)
_KIND_WORDS = {"client": "client|customer|organi[sz]ation|org|account", "matter": "matter|case|file|project"}
_MAX_DEPTH = 16
_NOTE_PATTERN = re.compile(r"""^(?:[\[{(](?!')[^][{}()"]*[]})][\s:-]*)+(?=\w)""")
# Of one name, as in `Dewey, Cheatem, Howe, LLP`.
_MAX_COMMA_COUNT = 3
# Word processors replace quotes and hyphens while the user types. Variation selectors are invisible.
PLAIN_PUNCTUATION = str.maketrans(
    "\u2018\u2019\u02bc\u201c\u201d\u2010\u2011\u2012\u2013\u2014\u2212", "'''\"\"------", "\ufe0e\ufe0f"
)


class Identifier(NamedTuple):
    """`digest` is matched against stored values of `kind`. One of the kind "untyped" is matched against every kind."""

    kind: Literal["query_id", "client", "matter", "untyped"]
    digest: int


class LabelSet(NamedTuple):
    """Every client and matter that one request or row names, also in a list such as `Acme; Beta`.

    A fixed-size record stores `set_id`, a hash of the sorted `identifiers` that is 0 if there are none, and its store
    keeps a table of `encode_label_set`. `untyped_digests` and `legacy_identifiers` only serve to match stored values,
    and are never stored.
    """

    set_id: int
    identifiers: tuple[Identifier, ...]
    untyped_digests: tuple[int, ...] = ()
    legacy_identifiers: tuple[Identifier, ...] = ()

    def list_digests(self, kind: IdentifierKind) -> list[int]:
        return [digest for other_kind, digest in self.identifiers if other_kind == kind]


def get_short_decision_id(value: str) -> str:
    """Return a decision ID without its encrypted record, and any other string unchanged."""
    return value.partition(".")[0] if DECISION_ID_PATTERN.fullmatch(value) else value


def normalize_label(value: object) -> str:
    """Ignore case, repeated spaces, Unicode form, initial zeros, invisible characters, and styles of punctuation."""
    if (text := str(value)).isascii() and text.isprintable():
        return _fold_label(text)
    text = text.translate(PLAIN_PUNCTUATION)
    characters = (entry for entry in text if entry.isspace() or unicodedata.category(entry) not in ("Cc", "Cf"))
    return _fold_label(text if text.isprintable() else "".join(characters))


def _fold_label(text: str) -> str:
    text = " ".join(unicodedata.normalize("NFKC", text).casefold().split()).rstrip(".")
    return re.sub(r"^0*(\d+)(\.0+)?$", r"\1", text) if text[:1].isdigit() else text


@lru_cache(maxsize=1 << 14)
def canonicalize_label(label: str) -> str:
    """Return the one spelling by which a client, matter or team is matched.

    Beyond `normalize_label`, it lacks enclosing quotes, the leading zeros of each number, and every space that
    separates no two digits.
    """
    text = normalize_label(_unwrap_label(label))
    while (unwrapped_text := _unwrap_label(text)) != text:  # Typographic quotes are plain only now.
        text = normalize_label(unwrapped_text)
    if parse_hash(text):
        return text
    if _EXPONENT_PATTERN.fullmatch(text) and (number := decimal.Decimal(text)) == int(number):
        return str(int(number))
    if not _DIGIT_PATTERN.search(text):
        return text.replace(" ", "").rstrip(".")
    text = _SPACE_PATTERN.sub("", _LEADING_ZEROS_PATTERN.sub(r"\1", text) if "0" in text else text)
    return text.rstrip(".")


@lru_cache(maxsize=1 << 14)
def has_label(kind: IdentifierKind, label: str | None) -> bool:
    """Return False for blank text, an empty list, and what a program writes for a missing value, such as `None`."""
    if label is None or label.strip() in NULL_SPELLINGS or canonicalize_label(label) in PLACEHOLDERS:
        return False
    return not PLACEHOLDERS.issuperset(map(canonicalize_label, split_label(label, kind)))


@lru_cache(maxsize=1 << 14)
def hash_identifier(kind: IdentifierKind, value: str) -> int:
    """Return the digest of one identifier, whatever its spelling."""
    text = get_short_decision_id(value.strip()) if kind == "query_id" else canonicalize_label(value)
    return _hash_text(text, _KIND_PREFIXES[kind], 0)


def hash_short_decision_ids(decision_ids: Iterable[str]) -> list[int]:
    """Return `hash_identifier` of IDs that a node has formatted, several times faster."""
    return [xxhash.xxh3_64_intdigest(value.encode()) or 1 for value in decision_ids]


def compute_legacy_digest(kind: IdentifierKind, label: str) -> int:
    return _hash_text(normalize_label(label), _KIND_PREFIXES[kind], 0)


def list_untyped_digests(kind: IdentifierKind, value: str) -> list[int]:
    """Return the untyped digests of a client or matter. The second kept invisible characters and styled punctuation."""
    texts = () if kind == "query_id" else (normalize_label(value), _fold_label(value))
    return [_hash_text(text, b"", _UNTYPED_SEEDS[kind]) for text in dict.fromkeys(texts)]


def list_stored_digests(kind: IdentifierKind, value: str) -> list[int]:
    """Return `hash_identifier`, and then each other digest under which a store can hold this spelling."""
    legacy_digests = () if kind == "query_id" else (compute_legacy_digest(kind, value),)
    return [hash_identifier(kind, value), *legacy_digests, *list_untyped_digests(kind, value)]


def _unquote_entry(entry: str) -> str:
    text = _ESCAPE_PATTERN.sub(
        lambda match: match[0].encode().decode("unicode_escape"), entry[1:-1].replace("\\/", "/")
    )
    # JSON writes some characters as two surrogates.
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def _unwrap_label(label: str) -> str:
    if (match := _QUOTED_PATTERN.fullmatch(label.strip())) is None:
        return label
    return match[3] or _unquote_entry(match[1] or match[2])


def remove_number_format(label: str) -> str:
    """Return the digits of an integer as a spreadsheet writes it, such as `1,042.00`, and any other label unchanged."""
    return re.sub(r"\D", "", match[1]) if (match := _NUMBER_PATTERN.fullmatch(label)) else label


def list_number_spellings(label: str) -> list[str]:
    """Return an integer `label` with and without thousands separators. `1.042` can be matter 42 of client 1."""
    match = _NUMBER_PATTERN.fullmatch(normalize_label(label))
    if not match or "." in match[1]:
        return []
    digits = remove_number_format(match[1])
    groups = [digits[max(end - 3, 0) : end] for end in reversed(range(len(digits), 0, -3))]
    return [digits, *(separator.join(groups) + decimals for separator in ",' " for decimals in ("", ".0", ".00"))]


class _Value(NamedTuple):
    """`keys` lead from the outermost object to `text`."""

    keys: tuple[str, ...]
    text: str
    is_number: bool


class _Entry(NamedTuple):
    """One outermost object, or values outside any object. `key_paths` has the keys that lead to each member."""

    values: list[_Value]
    key_paths: list[tuple[str, ...]]


def _parse_collection(text: str) -> list[_Entry]:
    entries, keys_by_depth, depth = [_Entry([], [])], dict[int, str](), 0
    for match in _TOKEN_PATTERN.finditer(text):
        quoted, colon, name, bare = match.groups("")
        token = name or (_unquote_entry(quoted) if quoted else bare.strip())
        if colon or name:
            keys_by_depth[depth] = token
            entries[-1].key_paths.append(tuple(keys_by_depth.values()))
            depth += colon.endswith("{")
        elif quoted or (bare and token.casefold() not in _CONSTANTS):
            entries[-1].values.append(_Value(tuple(keys_by_depth.values()), token, not (quoted or token[0].isalpha())))
        elif match[0] in "]})":
            if keys_by_depth.pop(depth, None) is not None and not keys_by_depth:
                entries.append(_Entry([], []))
            depth -= 1
        else:
            depth += match[0][-1] in "[{("
        depth = min(max(depth, 0), _MAX_DEPTH)
    return entries


@lru_cache(maxsize=1 << 12)
def is_own_key(key: str, kind: str) -> bool:
    """Return whether the member `key` of a client or matter, by `kind`, holds its own ID or name."""
    pattern = f"(?:(?:{_KIND_WORDS.get(kind, kind)}|{_OWN_KEY_WORDS})(?:s$)?)++"
    return bool(re.fullmatch(pattern, re.sub(r"[\W_]", "", key.casefold())))


def _list_own_labels(entry: _Entry, kind: IdentifierKind) -> list[str]:
    """Return the IDs and the names of an object, but not those of another party that it refers to."""
    relation_pattern = rf"(?i:parent|{'client' if kind == 'matter' else 'matter'})s?([_.A-Z]\S*)?"
    values = [value for value in entry.values if not any(re.fullmatch(relation_pattern, key) for key in value.keys)]
    # `data.name` is the name of an object only if that has no `id` or `name` itself.
    depths = {
        value: sum(not is_own_key(key, kind) for key in value.keys)
        for value in values
        if value.text and value.keys and is_own_key(value.keys[-1], kind)
    }
    min_depth = min(depths.values(), default=0)
    own_values = [value for value, depth in depths.items() if depth == min_depth]
    has_name = any(_NAME_KEY_PATTERN.search(value.keys[-1]) for value in own_values)
    has_id = not all(_NAME_KEY_PATTERN.search(value.keys[-1]) for value in own_values)
    labels = [value.text for value in own_values]
    # If no key shows which value is the ID or the name, each value of that form may be.
    for keys, text, is_number in values if own_values else entry.values:
        is_nested_label = own_values and len(keys) > min_depth + 1 and _LABEL_KEY_PATTERN.search(keys[-1])
        is_id = not keys or _ID_KEY_PATTERN.search(keys[-1])
        if not is_nested_label and not (has_id if is_id else has_name or is_number):
            labels.append(text)
    # An object without an ID or a name may have the labels as its keys.
    keyed_paths = {path[:-1] for path in entry.key_paths if _LABEL_KEY_PATTERN.search(path[-1])}
    return labels + [
        path[-1] for path in entry.key_paths if keyed_paths.isdisjoint(path[:length] for length in range(len(path)))
    ]


def _split_collection(text: str, kind: IdentifierKind) -> list[str]:
    return [label for entry in _parse_collection(text) for label in _list_own_labels(entry, kind)]


def _is_collection(text: str) -> bool:
    return bool(_LIST_PATTERN.fullmatch(text)) and not _NOTE_PATTERN.match(text)


def split_label(text: str, kind: IdentifierKind = "client") -> list[str]:
    """Return the labels that `text` names.

    These are the entries of a list, or the IDs and names of an object, as JSON, Python or PostgreSQL writes them.
    Other text names itself, each part of `Acme; Beta`, and the name after a note as in `[Closed] Acme`.
    """
    if _SINGLE_LABEL_PATTERN.fullmatch(text):
        return [text.strip()]
    if (unwrapped_text := _unwrap_label(text).strip()) != (text := text.strip()):
        return list(dict.fromkeys([text, *split_label(unwrapped_text, kind)]))
    if _is_collection(text):
        labels = _split_collection(text, kind)
        # Without quotes, text such as `[Acme, Inc.]` can also be one label.
        is_ambiguous = labels and not re.search("""['"]""", text) and not re.fullmatch(r"\[[\d\s.,]*]", text)
        return list(dict.fromkeys([text, *labels] if is_ambiguous else labels))
    parts = [part.strip() for part in re.split(r"[;|\n]", text)]
    parts += [_NOTE_PATTERN.sub("", part) for part in parts]
    # A list that is cut, or followed by more text.
    is_partial_list = text.startswith(("[", "{", "(")) and re.search(r"""[][{}(),]\s*(['"]).*\1""", text)
    return list(dict.fromkeys([text, *parts, *(_split_collection(text, kind) if is_partial_list else ())]))


def list_possible_labels(text: str) -> list[str]:
    """Return `split_label`, and what else may be a label in `text`. Only exclusion may use it.

    `Acme, Beta` can be two labels, and `Smith, John` is one.
    """
    if _SINGLE_LABEL_PATTERN.fullmatch(text):
        return list(dict.fromkeys([text := text.strip(), remove_number_format(text)]))
    labels = split_label(text)
    if (text := text.strip()).startswith(("[", "{", "(")):
        words = re.findall(r"""'([^']*)'|"([^"]*)"|([^][{}(),'"\s]+)""", text)
        for entry in _parse_collection(text):
            labels += [*(value.text for value in entry.values), *(path[-1] for path in entry.key_paths)]
        labels += map("".join, words)
    for label in list(labels):
        labels += re.split(r"[][{}(),;|]", label)
        parts = label.split(",")
        for start, length in itertools.product(range(len(parts)), range(1, _MAX_COMMA_COUNT + 2)):
            run = ",".join(parts[start : start + length]).strip()
            labels += [run, _NOTE_PATTERN.sub("", run)]
    labels = list(dict.fromkeys(map(str.strip, labels)))
    return list(dict.fromkeys([*labels, *map(remove_number_format, labels)]))


def create_label_set(identifiers: Iterable[Identifier], untyped_digests: Iterable[int] = ()) -> LabelSet:
    members = tuple(sorted(set(identifiers)))
    set_id = (xxhash.xxh3_64_intdigest(msgspec.json.encode(members)) or 1) if members else 0
    return LabelSet(set_id, members, tuple(sorted(set(untyped_digests))))


@lru_cache(maxsize=1 << 14)
def parse_labels(client: str | None, matter: str | None) -> LabelSet:
    """Parse the labels of a request. Call this where they enter the process, and pass the result on."""
    labels: dict[IdentifierKind, str] = {"client": client or "", "matter": matter or ""}
    entries = [(kind, entry) for kind, label in labels.items() for entry in (label, *split_label(label, kind)) if entry]
    label_set = create_label_set(
        (Identifier(kind, hash_identifier(kind, entry)) for kind, entry in entries),
        (digest for kind, entry in entries for digest in list_untyped_digests(kind, entry)),
    )
    legacy_identifiers = {Identifier(kind, compute_legacy_digest(kind, entry)) for kind, entry in entries}
    return label_set._replace(legacy_identifiers=tuple(sorted(legacy_identifiers)))


def encode_label_set(label_set: LabelSet) -> bytes:
    """Return JSON without a line break."""
    return msgspec.json.encode(label_set.identifiers)


def decode_label_set(content: bytes) -> LabelSet:
    """Raise msgspec.DecodeError unless `content` is from `encode_label_set`."""
    return create_label_set(msgspec.json.decode(content, type=list[Identifier]))


def parse_identifier(kind: IdentifierKind, value: str) -> frozenset[Identifier]:
    """Return every stored form of an identifier that a user names: the digests of each spelling."""
    spellings = [value, *(() if kind == "query_id" else list_number_spellings(value))]
    return frozenset(Identifier(kind, digest) for text in spellings for digest in list_stored_digests(kind, text))


def format_hash(value: int) -> str:
    """Return an identifier whose hash is `value`. It stands for a query ID or label of which only the hash is known."""
    return f"{HASH_PREFIX}{value:016x}"


def parse_hash(text: str) -> int:
    """Return the nonzero value of a result of `format_hash`, or 0 for any other text."""
    is_hash = text.startswith(HASH_PREFIX) and re.fullmatch("[0-9a-f]{16}", text.removeprefix(HASH_PREFIX))
    return (int(text[-16:], 16) or 1) if is_hash else 0


def _hash_text(text: str, prefix: bytes, seed: int) -> int:
    return parse_hash(text) or xxhash.xxh3_64_intdigest(prefix + text.encode(errors="surrogatepass"), seed) or 1

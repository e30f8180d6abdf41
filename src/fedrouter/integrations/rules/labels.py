"""A request's labels, which can stand in its body or in headers."""

from collections.abc import Mapping
from typing import Any
from urllib.parse import unquote_to_bytes

from fedrouter.errors import InvalidInputError
from fedrouter.formats.identifiers import IdentifierKind, has_label, hash_identifier
from fedrouter.integrations.rules.restrictions import FIELD_NAME

LABEL_HEADERS: dict[str, IdentifierKind] = {"x-fedrouter-client": "client", "x-fedrouter-matter": "matter"}


def add_header_labels(keywords: dict[str, Any], headers: Mapping[str, bytes]) -> None:
    """Add the labels of `headers`, whose names are in lower case, to the routing parameters `keywords`."""
    for name, kind in LABEL_HEADERS.items():
        if not (value := headers.get(name)):
            continue
        # Java's URLEncoder and Python's quote_plus write a space as "+". A wrong guess would name another client.
        if b"+" in value:
            raise InvalidInputError(f'{name} has a "+"; write a space as %20, and a plus sign as %2B')
        try:
            label = unquote_to_bytes(value).decode()
        except UnicodeError:
            raise InvalidInputError("x-fedrouter-client and x-fedrouter-matter must be percent-encoded UTF-8") from None
        if isinstance(body_label := keywords.get(kind), str | None):  # `convert_options` refuses any other type.
            keywords[kind] = select_label(kind, body_label, label)


def select_label(
    kind: IdentifierKind, body_label: str | None, head_label: str | None, default_label: str | None = None
) -> str | None:
    """A placeholder such as `None` must not replace a label, or its text would escape that client's restrictions."""
    labels = [label for label in (body_label, head_label) if label and has_label(kind, label)]
    if len(labels) > 1 and hash_identifier(kind, labels[0]) != hash_identifier(kind, labels[1]):
        raise InvalidInputError(f'the header x-fedrouter-{kind} differs from {kind} in "{FIELD_NAME}"')
    return labels[0] if labels else default_label or body_label or head_label

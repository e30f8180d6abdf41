"""Releases up to 0.3.4 embedded every word. Their spaces of text continue under the default allowlist."""

import re

from fedrouter.formats.admin_messages import NewEmbeddingSpace
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST, create_filtered_space

# The name that `create_embedding_space` gives. A federation of ready vectors has a name of its own choice.
_TEXT_SPACE_PATTERN = re.compile(r".+@[0-9a-f]{12}")


def add_default_allowlist(space: NewEmbeddingSpace) -> NewEmbeddingSpace:
    """Return `space` unchanged unless it is that of a named or a configured embedder without an allowlist."""
    if not _TEXT_SPACE_PATTERN.fullmatch(space.embedding_space.name):
        return space
    return NewEmbeddingSpace(
        create_filtered_space(space.embedding_space, DEFAULT_ALLOWLIST.digest),
        space.embedder and space.embedder.replace_allowlist(DEFAULT_ALLOWLIST),
    )

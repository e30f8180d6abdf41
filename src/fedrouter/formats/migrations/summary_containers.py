"""Decodes the summaries of format versions 1 to 3, which releases up to 0.3.4 have stored.

Container version 1 lacks `period_sums`. Format version 3 is a container of version 1 or 2 with metadata about withdrawn
centroids, which no build uses any more.
"""

from dataclasses import replace

from fedrouter.formats.container import ContainerFormat, HeaderT


def select_summary_format(content: bytes, current: ContainerFormat[HeaderT]) -> ContainerFormat[HeaderT]:
    """Return the container that decodes `content` to the header and the arrays of `current`."""
    for format_version in (1, 2):
        if content.startswith(current.magic + format_version.to_bytes(2, "little")):
            return replace(current, format_version=format_version)
    return current

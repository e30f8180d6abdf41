"""Decodes the coordinator's reply to a node's poll."""

from dataclasses import dataclass

import httpx

from fedrouter.formats.messages import POLL_STREAM_MEDIA_TYPE, PollReply
from fedrouter.formats.table_compression import XZ_MAGIC, decompress_table
from fedrouter.formats.table_patch import PATCH_MAGIC
from fedrouter.http.transport import decode_reply


@dataclass(frozen=True)
class TablePatch:
    """The input of `apply_patch` for the table that the poll has named."""

    content: bytes


def decode_poll_reply(response: httpx.Response) -> PollReply | TablePatch | bytes:
    """Return the message, a patch, or the bytes of a table, which are empty for a 204."""
    if not response.headers.get("content-type", "").startswith(("application/json", POLL_STREAM_MEDIA_TYPE)):
        return response.content
    content = response.content.lstrip(b"\n")
    if content.startswith(PATCH_MAGIC):
        return TablePatch(content)
    return decompress_table(content) if content.startswith(XZ_MAGIC) else decode_reply(response, PollReply)

"""Decodes the coordinator's reply to a node's poll."""

import httpx

from fedrouter.formats.messages import POLL_STREAM_MEDIA_TYPE, PollReply
from fedrouter.formats.table_compression import XZ_MAGIC, decompress_table
from fedrouter.http.transport import decode_reply


def decode_poll_reply(response: httpx.Response) -> PollReply | bytes:
    """Return the message, or the bytes of a table, which are empty for a 204."""
    if not response.headers.get("content-type", "").startswith(("application/json", POLL_STREAM_MEDIA_TYPE)):
        return response.content
    content = response.content.lstrip(b"\n")
    return decompress_table(content) if content.startswith(XZ_MAGIC) else decode_reply(response, PollReply)

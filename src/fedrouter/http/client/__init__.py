"""A streaming HTTP/1.1 client for asyncio, for the calls that a live query waits for. See journal/gateway.md."""

from fedrouter.http.client.client import HttpClient, encode_headers
from fedrouter.http.client.connection import ConnectError, LocalResourceError, TransferError
from fedrouter.http.client.poller import SocketPoller
from fedrouter.http.client.reply import HttpReply

__all__ = [
    "ConnectError", "HttpClient", "HttpReply", "LocalResourceError", "SocketPoller", "TransferError", "encode_headers",
]  # fmt: skip

"""The least that a proxy on uvloop can cost: it copies bytes between two sockets, and parses nothing.

Usage: python -m benchmarks.gateway.chats --bare-relay. See journal/gateway-profile.md.
"""

import asyncio
import sys

import uvloop


class Relay(asyncio.Protocol):
    def __init__(self, peer=None):
        self.peer, self.transport, self._early_data = peer, None, []

    def connection_made(self, transport):
        self.transport = transport
        if self.peer is None:
            connection = asyncio.get_running_loop().create_connection(
                lambda: Relay(self), "127.0.0.1", int(sys.argv[1])
            )
            self._task = asyncio.ensure_future(connection)
        else:
            transport.writelines(self.peer._early_data)
            self.peer.peer = self

    def data_received(self, data):
        if self.peer is None:
            self._early_data.append(data)
        else:
            self.peer.transport.write(data)

    def connection_lost(self, error):
        if self.peer is not None:
            self.peer.transport.close()


async def serve_connections():
    server = await asyncio.get_running_loop().create_server(Relay, "127.0.0.1", backlog=4096)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    uvloop.run(serve_connections())

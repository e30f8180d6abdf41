"""TCP proxies on loopback between one node and the firm store's servers, which can fail the link."""

import asyncio
import contextlib
import functools
import random
import re
import threading

from tests.faults.recording_proxy import LinkFault

_LOSS_PROBABILITY = 0.1


class StoreProxy:
    """`url` is `store_url` with the proxies' ports. `faults` holds the LinkFault values that are in force."""

    def __init__(self, store_url, seed):
        self._rng = random.Random(seed)
        self.faults, self._loop, self._servers = [], asyncio.new_event_loop(), []
        self.url = re.sub(r"127\.0\.0\.1:(\d+)", lambda match: f"127.0.0.1:{self._listen(int(match[1]))}", store_url)
        assert self._servers, f"store_url={store_url!r} names no port on loopback"
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _listen(self, store_port):
        start = asyncio.start_server(functools.partial(self._forward_connection, store_port), "127.0.0.1", 0)
        self._servers.append(server := self._loop.run_until_complete(start))
        return server.sockets[0].getsockname()[1]

    async def _forward_connection(self, store_port, node_reader, node_writer):
        with contextlib.closing(node_writer), contextlib.suppress(OSError):
            await self._wait_while_partitioned()
            store_reader, store_writer = await asyncio.open_connection("127.0.0.1", store_port)
            await asyncio.gather(self._copy(node_reader, store_writer), self._copy(store_reader, node_writer, True))

    async def _copy(self, reader, writer, is_reply=False):
        """Under LOSING_REPLIES, a connection closes in place of a random reply, which can be that of a commit."""
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                content = await reader.read(1 << 18)
                await self._wait_while_partitioned()
                is_lossy = is_reply and LinkFault.LOSING_REPLIES in self.faults
                if not content or (is_lossy and self._rng.random() < _LOSS_PROBABILITY):
                    return
                writer.write(content)
                await writer.drain()

    async def _wait_while_partitioned(self):
        while LinkFault.PARTITIONED in self.faults:
            await asyncio.sleep(0.02)

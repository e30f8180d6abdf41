"""Commits the uploads that arrive during one transaction together in the next. See journal/upload-commit.md."""

import asyncio
from functools import partial

from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store.uploads import Upload, commit_uploads
from fedrouter.formats.proofs import Receipt

# Keeps a transaction far below its timeout.
MAX_BATCH_BYTES = 6 << 20
MAX_BATCH_SIZE = 64

_Entry = tuple[Upload, asyncio.Future[Receipt | Exception]]


class UploadCommitter:
    """`run` must be running."""

    def __init__(self, follower: StoreFollower) -> None:
        self._follower = follower
        self._queue: asyncio.Queue[_Entry] = asyncio.Queue()

    async def commit_upload(self, upload: Upload) -> Receipt:
        future: asyncio.Future[Receipt | Exception] = asyncio.get_running_loop().create_future()
        self._queue.put_nowait((upload, future))
        outcome = await asyncio.shield(future)
        if isinstance(outcome, Exception):
            raise outcome
        self._follower.record_receipt(outcome)
        return outcome

    async def run(self) -> None:
        while True:
            batch = [await self._queue.get()]
            byte_count = len(batch[0][0].content)
            while not self._queue.empty() and len(batch) < MAX_BATCH_SIZE and byte_count < MAX_BATCH_BYTES:
                batch.append(self._queue.get_nowait())
                byte_count += len(batch[-1][0].content)
            commit = partial(commit_uploads, self._follower.store, [upload for upload, _ in batch])
            outcomes: list[Receipt | Exception]
            try:
                outcomes = list(await self._follower.call(commit))
            except Exception as error:
                outcomes = [error] * len(batch)
            for (_, future), outcome in zip(batch, outcomes, strict=True):
                future.set_result(outcome)

"""The writer's local log after a stall of its disk."""

import time
from unittest import mock

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import Turn
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.writer import Writer
from fedrouter.router.erasure.log import open_erasure_log
from tests.support.cluster import wait_until


def test_snapshot_that_a_stalled_disk_refused_is_repeated_without_a_further_call(tmp_path):
    def has_disk_turns():
        with open_logs(tmp_path) as logs:
            return any(entry.turns for files in logs for entry in files.read_entries())

    def is_compacted():
        writer.compact_log(erased_set)
        return not has_disk_turns()

    erased_set = open_erasure_log(tmp_path).get_erased_set()
    with FirmStore(None, tmp_path) as store:
        writer = Writer(store, tmp_path, "node", time.time)
        writer.append_turns([Turn(1, "small", 6, 0, 1.0, 2**40)], [])
        wait_until(has_disk_turns)
        wait_until(lambda: writer.commit_now() or not writer._pending_entries)
        with mock.patch.object(writer._log._log, "append_record", side_effect=RetryLaterError("stalled")):
            writer.compact_log(erased_set)
        assert has_disk_turns()
        wait_until(is_compacted, 20)
        writer.close()

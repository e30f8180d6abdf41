"""Processes share the hash tables whether or not /dev/shm can allocate their blocks."""

import contextlib
import os
from unittest import mock

import pytest

from fedrouter.integrations.rules.shared_map import compute_key
from fedrouter.integrations.shared_memory import get_map_path, open_shared_map
from tests.support.routing import fail_writing

KEYS = [compute_key(str(index)) for index in range(200)]


@pytest.mark.parametrize("name", ["circuits", "conversations"])
def test_mapped_and_unmapped_blocks_hold_the_same_entries(tmp_path, name):
    with contextlib.closing(open_shared_map(tmp_path, name)) as mapped:
        for key in KEYS[::2]:
            mapped.set_value(key, 1, 5)
        with mock.patch.object(os, "pread", side_effect=AssertionError):
            assert mapped.get_entry(KEYS[0]) == (1, 5)
        with (
            mock.patch.object(os, "posix_fallocate", fail_writing),
            contextlib.closing(open_shared_map(tmp_path, name)) as unmapped,
        ):
            for key in KEYS[1::2]:
                unmapped.set_value(key, 2, 6)
            assert list(map(mapped.get_entry, KEYS)) == list(map(unmapped.get_entry, KEYS)) == [(1, 5), (2, 6)] * 100
    get_map_path(tmp_path, name).unlink()


def test_circuit_that_a_full_file_system_refused_outlasts_its_recovery(tmp_path):
    with mock.patch.multiple(os, posix_fallocate=fail_writing, pwrite=fail_writing):
        (first := open_shared_map(tmp_path, "circuits")).set_value(KEYS[0], 1, 5)
    with contextlib.closing(first), contextlib.closing(open_shared_map(tmp_path, "circuits")) as second:
        assert second.get_entry(KEYS[0]) == (1, 5)
        second.set_value(KEYS[0], 2, 6)
        assert first.get_entry(KEYS[0]) == second.get_entry(KEYS[0]) == (2, 6)
    get_map_path(tmp_path, "circuits").unlink()

"""The rules of the topics that nodes follow, on SQLite and on PostgreSQL."""

import random

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import audit, blend, controls, files
from fedrouter.firm_store.audit import SegmentStatus
from fedrouter.firm_store.erasure_lease import hold_erasure_lease
from fedrouter.firm_store.erasures import add_erasures
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.federation import MAX_MODEL_COUNT
from fedrouter.formats.messages import Block, get_blocked_models, merge_blocks


def append_chunk(store, content, end, is_final=False, erasure_count=0):
    status = SegmentStatus(end, b"header", is_final, None)
    return store.run(audit.append_chunk, "segment", content, status, 0, erasure_count)


def test_segment_takes_each_byte_once_from_repeated_late_and_overlapping_uploads(firm_store):
    rng = random.Random(0)
    content, sizes = rng.randbytes(200), [0]
    while sizes[-1] < len(content):
        start = rng.choice(sizes[-3:])
        end = min(start + rng.randint(1, 20), len(content))
        sizes.append(append_chunk(firm_store, content[start:end], end, is_final=end == len(content)).size)
    assert append_chunk(firm_store, b"", len(content)).is_final  # From a disk of before the segment's end.
    assert b"".join(firm_store.run(audit.load_segment, "segment")[1].values()) == content


def test_writers_that_lack_an_erasure_store_nothing(firm_store):
    firm_store.run(add_erasures, [create_erasure_entry({"client": ["Roe"]})])
    assert append_chunk(firm_store, b"query", 5) is None
    assert not firm_store.run(blend.replace_blend, "digest", b"rows", blend.BlendVersion(), 0)
    assert (firm_store.run(audit.load_segment, "segment"), firm_store.run(blend.download_blend)) == (
        None,
        ((None, 0), b""),
    )
    assert append_chunk(firm_store, b"query", 5, erasure_count=1).size == 5
    assert firm_store.run(blend.replace_blend, "digest", b"rows", blend.BlendVersion(), 1)
    assert not firm_store.run(blend.replace_blend, "late", b"old rows", blend.BlendVersion(), 1)


def test_concurrent_redactions_of_one_chunk_both_last(firm_store):
    append_chunk(firm_store, b"AAAABBBB", 8)
    for redacted_content in (b"....BBBB", b"AAAA...."):
        firm_store.run(audit.redact_chunks, "segment", {0: (b"AAAABBBB", redacted_content)}, lambda *_: [])
    assert firm_store.run(audit.load_segment, "segment")[1] == {0: b"........"}


def test_nodes_lists_converge_and_lift_no_block(firm_store):
    rng = random.Random(0)
    node_lists = [
        {f"model-{index}": Block(rng.randint(1, 5), rng.random() < 0.3) for index in rng.sample(range(20), 10)}
        for _ in range(4)
    ]
    for _ in range(2):
        for blocks in node_lists:
            firm_blocks = firm_store.run(controls.adopt_node_blocks, blocks)
    expected_models = frozenset().union(*map(get_blocked_models, node_lists))
    assert {get_blocked_models(merge_blocks(blocks, firm_blocks)) for blocks in node_lists} == {expected_models}
    # A node on an old disk does not bring back a block that the firm has lifted.
    firm_store.run(controls.change_firm_blocks, (), expected_models)
    assert not any(get_blocked_models(firm_store.run(controls.adopt_node_blocks, blocks)) for blocks in node_lists)


def test_unblock_can_be_repeated_and_refuses_a_model_that_was_never_blocked(firm_store):
    firm_store.run(controls.change_firm_blocks, ["a"], ())
    for _ in range(2):
        assert not get_blocked_models(firm_store.run(controls.change_firm_blocks, (), ["a"]))
    with pytest.raises(InvalidInputError, match="not blocked"):
        firm_store.run(controls.change_firm_blocks, (), ["typo"])


def test_version_floor_does_not_fall_when_a_lagging_node_records_its_table(firm_store):
    for version in (5, 7, 6):
        firm_store.run(files.record_version, version, 0)
    assert firm_store.run(files.get_latest_version) == 7


def test_node_gets_the_erasure_lease_only_while_nobody_has_one(firm_store):
    with (
        hold_erasure_lease(firm_store, may_share=False) as first,
        hold_erasure_lease(firm_store, may_share=False) as second,
        hold_erasure_lease(firm_store, may_share=True) as command,
    ):
        assert (first, second, command) == (True, False, True)
    with hold_erasure_lease(firm_store, may_share=False) as later:
        assert later


def test_wait_fails_for_a_node_that_polls_without_applying(firm_store):
    report = controls.NodeReport(follower_id="a", node_key="a", name="stuck")
    firm_store.run(controls.poll_store, report, None)
    with pytest.raises(controls.NodeTimeoutError, match="stuck"):
        controls.wait_for_nodes(firm_store, "controls_revision", timeout_seconds=0)


def test_lifted_blocks_of_whole_pools_leave_room_for_later_ones(firm_store):
    for pool_index in range(8):
        models = [f"model-{pool_index}-{index}" for index in range(MAX_MODEL_COUNT)]
        assert get_blocked_models(firm_store.run(controls.change_firm_blocks, models, ())) == set(models)
        assert not get_blocked_models(firm_store.run(controls.change_firm_blocks, (), models))

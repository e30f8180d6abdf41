"""A rotated key, a table that it signed, and a poll with its reply. The federation's first key is 32 zero bytes."""

import base64
from pathlib import Path

import msgspec
import pytest

from fedrouter import load_table
from fedrouter.errors import SignatureError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.messages import Block, NodeState, PollReply, TablePoll
from fedrouter.formats.signatures import count_rotations, derive_public_key
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.table_delta import apply_table_delta

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
TABLE_CONTENT = (FIXTURE_DIRECTORY / "table-v3-rotated-key.table").read_bytes()
PUBLIC_KEY = derive_public_key(base64.b64encode(bytes(32)).decode())


def test_rotated_key_signs_the_stored_table_and_the_first_key_verifies_it():
    data, _ = decode_table(TABLE_CONTENT, PUBLIC_KEY)
    assert count_rotations(data.header.key_chain) == 1
    content = data.to_bytes((FIXTURE_DIRECTORY / "coordinator/rotated-signing.key").read_text().strip())
    assert decode_table(content, PUBLIC_KEY)[0].header == data.header


def test_load_table_with_credentials_refuses_a_superseded_key(tmp_path):
    data, _ = decode_table(TABLE_CONTENT)
    credentials = Credentials(
        role="node", name="a", token="", coordinator_urls=(), public_key=PUBLIC_KEY, key_chain=data.header.key_chain
    )
    assert load_table(FIXTURE_DIRECTORY / "table-v3-rotated-key.table", credentials).version == data.header.version
    first_key_data = TableData(msgspec.structs.replace(data.header, key_chain=b""), data.arrays)
    (path := tmp_path / "table").write_bytes(first_key_data.to_bytes(base64.b64encode(bytes(32)).decode()))
    assert load_table(path, PUBLIC_KEY).version == data.header.version
    with pytest.raises(SignatureError, match="rotation_count=1"):
        load_table(path, credentials)


def test_poll_opens():
    poll = msgspec.json.decode((FIXTURE_DIRECTORY / "coordinator/poll-v1.json").read_bytes(), type=TablePoll)
    node = NodeState(node_id="0123456789ab", blocks={"a": Block(5, True)}, is_starting=True, has_table=True)
    assert poll == TablePoll("node", decode_table(TABLE_CONTENT, PUBLIC_KEY)[1], 50.0, node)


def test_poll_reply_opens_and_its_delta_of_an_earlier_format_gives_no_table():
    reply = msgspec.json.decode((FIXTURE_DIRECTORY / "coordinator/poll-reply-v1.json").read_bytes(), type=PollReply)
    assert (reply.blocks, reply.needs_changes) == ({"a": Block(6, False)}, True)
    reply.changes[0].verify(PUBLIC_KEY)
    parent, _ = decode_table(TABLE_CONTENT, PUBLIC_KEY)
    assert apply_table_delta(parent, reply.delta) is None

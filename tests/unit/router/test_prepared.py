"""A prepared table routes like its source, and damage to it is detected."""

from pathlib import Path

import pytest

from fedrouter.errors import InvalidTableError
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.segments import AUDIT_FORMAT_VERSION
from tests.support.routing import create_embeddings

FIXTURE_PATH = Path(__file__).parents[2] / "fixtures/prepared-v13.table"


def test_stored_file_routes_like_the_table_that_it_holds():
    """If a change to the packed arrays fails this, raise the layout version and add its fixture."""
    prepared = RoutingTable.from_prepared(FIXTURE_PATH.read_bytes())
    source = RoutingTable.from_bytes(prepared.to_bytes())
    assert (prepared.header, prepared.region_count) == (source.header, source.region_count)
    for table in (prepared, RoutingTable.from_prepared(source.to_prepared_bytes())):
        for embedding in create_embeddings(100, source.embedding_space.dimension):
            assert table.route(embedding) == source.route(embedding)
            assert table.route(embedding, task="review") == source.route(embedding, task="review")


@pytest.mark.parametrize("name", [f"prepared-v{version}.table" for version in (2, 5, 6, 7, 8, 9, 10, 11, 12)])
def test_file_of_an_earlier_layout_is_refused_so_that_the_node_prepares_it_again(name):
    with pytest.raises(InvalidTableError, match="layout_version"):
        RoutingTable.from_prepared(FIXTURE_PATH.with_name(name).read_bytes())


def test_layout_version_rises_with_the_audit_format():
    """A file holds an applied blend, which must follow the rules that AUDIT_FORMAT_VERSION names. Raise both."""
    assert (AUDIT_FORMAT_VERSION, FIXTURE_PATH.name) == (8, "prepared-v13.table")


def test_every_changed_byte_and_truncation_is_refused():
    content = FIXTURE_PATH.read_bytes()
    for index in [*range(64), *range(64, len(content), 37)]:
        for damaged in (content[:index], content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]):
            with pytest.raises(InvalidTableError):
                RoutingTable.from_prepared(damaged).to_bytes()

"""Each table names the other embedding spaces of the tables before it, which a new node has never served."""

import contextlib
import dataclasses

import pytest
from msgspec.structs import replace

from fedrouter.coordinator.store import builds, embedders, tables, uploads
from fedrouter.errors import EmbeddingSpaceError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.router.in_process import Router
from tests.support.coordinator import get_caller
from tests.support.routing import TablePublisher
from tests.support.samples import create_summary, create_table_data

FIRST_SPACE, SECOND_SPACE = EmbeddingSpace(), EmbeddingSpace("second")


def publish_round(driver, space):
    round_id = driver.open_round()
    content = dataclasses.replace(create_summary("firm", round_id=round_id), embedding_space=space).to_bytes()
    upload = uploads.parse_upload(get_caller("firm"), round_id, content, driver.public_key)
    uploads.commit_uploads(driver.store, [upload])
    driver.seal_round()
    data = create_table_data()
    data = dataclasses.replace(data, header=replace(data.header, embedding_space=space))
    return driver.run(builds.publish_round, round_id, data, {}).version


def set_space(driver, space):
    driver.run(embedders.change_embedder, api.NewEmbeddingSpace(space))


def get_earlier_spaces(driver):
    return driver.read_table(driver.list_tables()[0].version)[0].header.earlier_embedding_spaces


@pytest.fixture
def first_version(driver):
    driver.add_firms(firm=800)
    return publish_round(driver, FIRST_SPACE)


def test_new_node_refuses_unnamed_vectors_after_a_change_of_space(driver, first_version, tmp_path):
    set_space(driver, SECOND_SPACE)
    version, embedding = publish_round(driver, SECOND_SPACE), [1.0] * SECOND_SPACE.dimension
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_bytes(version, driver.run(tables.read_table_content, version))
        credentials = replace(publisher.credentials, public_key=driver.public_key)
        with Router(credentials, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            with pytest.raises(EmbeddingSpaceError, match="must state"):
                router.route(embedding)
            assert router.route(embedding, embedding_space=SECOND_SPACE.name).table_version == version


def test_only_spaces_of_published_tables_count(driver, first_version):
    set_space(driver, EmbeddingSpace("mistyped"))
    driver.run(tables.retire_model, api.ModelSelector("c"))
    assert get_earlier_spaces(driver) == ()
    driver.run(tables.add_model, api.NewModel("c"))
    set_space(driver, SECOND_SPACE)
    publish_round(driver, SECOND_SPACE)
    assert get_earlier_spaces(driver) == (FIRST_SPACE,)
    driver.run(tables.republish_table, api.TableSelector(first_version))
    assert get_earlier_spaces(driver) == (SECOND_SPACE,)
    driver.run(tables.retire_model, api.ModelSelector("c"))
    assert get_earlier_spaces(driver) == (SECOND_SPACE,)


def test_change_under_an_earlier_release_is_named_by_the_next_table(driver, first_version, monkeypatch):
    set_space(driver, SECOND_SPACE)
    with monkeypatch.context() as patch:
        patch.setattr(tables, "_list_published_spaces", lambda *arguments: [])
        publish_round(driver, SECOND_SPACE)
    assert get_earlier_spaces(driver) == ()
    publish_round(driver, SECOND_SPACE)
    assert get_earlier_spaces(driver) == (FIRST_SPACE,)

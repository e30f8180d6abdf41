import shutil

import huggingface_hub
import msgspec
import numpy as np
import pytest

from fedrouter.embedders import (
    EmbedderError,
    EmbedderSettings,
    create_embedder,
    fetch_embedder_files,
    load_embedder,
    resolve_embedder,
)
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.errors import InvalidInputError, NotFoundError
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST
from tests.support.embedder import get_test_model_directory, get_test_spec, load_test_embedder, read_spec_fixture


def read_test_file(digest):
    return fetch_embedder_files(get_test_spec())[digest].read_bytes()


def refuse_file(digest):
    raise NotFoundError(f"digest={digest}")


def fail_download(*arguments, **keywords):
    pytest.fail("a cached file was downloaded again")


def test_spec_of_format_version_1_is_the_default_without_its_allowlist():
    assert read_spec_fixture(1).allowlist is None
    assert read_spec_fixture(1).replace_allowlist(DEFAULT_ALLOWLIST) == read_spec_fixture(2)
    assert read_spec_fixture(2) == resolve_embedder("default")


def test_hub_model_is_pinned_by_commit_and_digests(tmp_path):
    spec = resolve_embedder(DEFAULT_EMBEDDER.model, cache_directory=tmp_path)
    assert len(spec.revision) == 40
    assert {file.digest: file.size for file in spec.files} == {
        path.name: path.stat().st_size for path in tmp_path.iterdir()
    }


def test_space_depends_on_the_files_and_the_dimension():
    specs = get_test_spec(), get_test_spec(64), get_test_spec(seed=1)
    assert len({spec.embedding_space.name for spec in specs}) == 3
    assert load_embedder(specs[1]).embed_texts(["lease"]).shape == (1, 64)


def test_files_are_fetched_once_and_again_when_damaged(tmp_path):
    spec, expected = get_test_spec(), load_test_embedder().embed_texts(["lease"])
    load_embedder(spec, tmp_path, read_test_file)
    np.testing.assert_array_equal(load_embedder(spec, tmp_path, fail_download).embed_texts(["lease"]), expected)
    (tmp_path / spec.files[1].digest).write_bytes(b"truncated")
    np.testing.assert_array_equal(load_embedder(spec, tmp_path, read_test_file).embed_texts(["lease"]), expected)


def test_file_with_an_added_newline_is_refused_and_not_cached(tmp_path):
    with pytest.raises(EmbedderError, match=r"tokenizer.json .* has digest="):
        load_embedder(get_test_spec(), tmp_path, lambda digest: read_test_file(digest) + b"\n")
    assert not list(tmp_path.iterdir())


def test_file_that_the_coordinator_lacks_comes_from_the_hub_if_it_is_there(tmp_path):
    assert load_embedder(DEFAULT_EMBEDDER, tmp_path, refuse_file).embedding_space == DEFAULT_EMBEDDER.embedding_space
    with pytest.raises(EmbedderError, match="neither cached nor served"):
        load_embedder(get_test_spec(), tmp_path, refuse_file)


def test_configured_model_keeps_its_released_name_without_asking_the_hub_again(monkeypatch):
    settings = EmbedderSettings(model="Xenova/all-MiniLM-L6-v2", dimension=256, filter_words=False)
    create_embedder(settings)
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", fail_download)
    assert create_embedder(settings).embedding_space.name == "Xenova/all-MiniLM-L6-v2@1aa9b529e11b"


@pytest.mark.parametrize("change", [{"format_version": 3}, {"architecture": "static-v9"}, {"text_rule": "question-v9"}])
def test_embedder_of_a_later_release_asks_for_an_upgrade(change):
    with pytest.raises(EmbedderError, match="upgrade fedrouter"):
        load_embedder(msgspec.structs.replace(get_test_spec(), **change))


def test_dimension_above_the_models_is_refused():
    with pytest.raises(InvalidInputError, match="dimension=257, expected 2 to 256"):
        get_test_spec(257)


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json", "model.safetensors"])
def test_damaged_model_directory_is_refused(name, tmp_path):
    directory = shutil.copytree(get_test_model_directory(), tmp_path / "model")
    (directory / name).write_text("damaged")
    with pytest.raises(EmbedderError, match="cannot load"):
        resolve_embedder(str(directory), cache_directory=tmp_path)

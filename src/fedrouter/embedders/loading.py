"""From a model's name to a pinned `EmbedderSpec`, and from a spec or an `[embedder]` table to an `Embedder`."""

import copy
from pathlib import Path
from urllib.parse import quote

import msgspec

from fedrouter.embedders.base import Embedder, EmbedderError
from fedrouter.embedders.messages import QUESTION_RULE
from fedrouter.embedders.model_files import FileFetcher, fetch_embedder_files, fetch_hub_file, store_model_file
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.embedders.word_filter import read_allowlist
from fedrouter.errors import InvalidInputError, check_type
from fedrouter.formats.embedder import (
    ALLOWLIST_FILE_NAME,
    DEFAULT_ALLOWLIST,
    EMBEDDER_FORMAT_VERSION,
    EmbedderFile,
    EmbedderSpec,
)
from fedrouter.formats.federation import DEFAULT_DIMENSION

_STATIC, _TRANSFORMER = "static-v1", "transformer-v1"
_TOKENIZER_FILE = "tokenizer.json"
_WEIGHT_FILES = {_STATIC: "model.safetensors", _TRANSFORMER: "onnx/model.onnx"}
# A static embedder takes half a second to load, and a client's round needs it several times. Copies share its tables.
_latest_static_embedder: dict[EmbedderSpec, Embedder] = {}

DEFAULT_EMBEDDER = EmbedderSpec(
    model="minishlab/potion-base-8M",
    revision="bf8b056651a2c21b8d2565580b8569da283cab23",
    architecture=_STATIC,
    text_rule=QUESTION_RULE,
    dimension=DEFAULT_DIMENSION,
    files=(
        EmbedderFile(_TOKENIZER_FILE, "e67e803f624fb4d67dea1c730d06e1067e1b14d830e2c2202569e3ef0f70bb50", 683_666),
        EmbedderFile(
            _WEIGHT_FILES[_STATIC], "f65d0f325faadc1e121c319e2faa41170d3fa07d8c89abd48ca5358d9a223de2", 30_236_760
        ),
        DEFAULT_ALLOWLIST,
    ),
)


class _ModelConfig(msgspec.Struct):
    model_type: str = "model2vec"  # Model2Vec does not always write it; Transformers does.


def resolve_embedder(
    name: str, dimension: int | None = None, cache_directory: Path | None = None, allowlist: Path | None = None
) -> EmbedderSpec:
    """Pin `name`, which is "default", a directory, or a hub repository with an optional "@revision".

    The model's files are copied into `cache_directory`. Without `dimension`, at most DEFAULT_DIMENSION values are kept.
    `allowlist` is a file of the words that may be embedded. The default is the one in the directory `name`,
    or else the English one.
    """
    check_type("embedder", name, str)
    if (name, dimension, allowlist) == ("default", None, None):
        fetch_embedder_files(DEFAULT_EMBEDDER, cache_directory)
        return DEFAULT_EMBEDDER
    spec = DEFAULT_EMBEDDER if name == "default" else _pin_model(name, cache_directory)
    if allowlist is None and name != "default" and Path(name, ALLOWLIST_FILE_NAME).exists():
        allowlist = Path(name, ALLOWLIST_FILE_NAME)
    if allowlist is not None:
        read_allowlist(allowlist)
        spec = spec.replace_allowlist(store_model_file(ALLOWLIST_FILE_NAME, allowlist, cache_directory))
    # Loading shows now, and not at each member, whether the model runs.
    model_dimension = load_embedder(msgspec.structs.replace(spec, dimension=2), cache_directory).model_dimension
    if dimension is not None and not 2 <= dimension <= model_dimension:
        raise InvalidInputError(f"dimension={dimension}, expected 2 to {model_dimension} for embedder={name!r}")
    return msgspec.structs.replace(spec, dimension=dimension or min(DEFAULT_DIMENSION, model_dimension))


def load_embedder(
    spec: EmbedderSpec, cache_directory: Path | None = None, fetch_file: FileFetcher | None = None
) -> Embedder:
    """Return the embedder that `spec` pins. `fetch_embedder_files` describes the other parameters."""
    file_names = [_TOKENIZER_FILE, _WEIGHT_FILES.get(spec.architecture)]
    file_names += [ALLOWLIST_FILE_NAME] * (spec.format_version > 1)
    is_known_format = spec.format_version <= EMBEDDER_FORMAT_VERSION and spec.text_rule == QUESTION_RULE
    if not is_known_format or [file.name for file in spec.files] != file_names:
        raise EmbedderError(
            f"this release cannot run an embedder with format_version={spec.format_version}, "
            f"architecture={spec.architecture!r} and text_rule={spec.text_rule!r}; upgrade fedrouter"
        )
    tokenizer_path, weights_path, *allowlist_paths = fetch_embedder_files(spec, cache_directory, fetch_file).values()
    if embedder := _latest_static_embedder.get(spec):
        return copy.copy(embedder)
    word_filter = read_allowlist(*allowlist_paths) if allowlist_paths else None
    if spec.architecture == _STATIC:
        from fedrouter.embedders.static import StaticEmbedder

        embedder = StaticEmbedder(spec, word_filter, tokenizer_path, weights_path)
        _latest_static_embedder.clear()
        return copy.copy(_latest_static_embedder.setdefault(spec, embedder))
    from fedrouter.embedders.local import TransformerEmbedder

    return TransformerEmbedder(spec, word_filter, tokenizer_path, weights_path)


def create_embedder(settings: EmbedderSettings) -> Embedder:
    """Return the embedder for an endpoint if `settings.base_url` is set, and a local one otherwise."""
    if settings.base_url:
        from fedrouter.embedders.endpoint import EndpointEmbedder

        return EndpointEmbedder(settings, settings.base_url)
    from fedrouter.embedders.local import LocalEmbedder

    return LocalEmbedder(settings)


def _pin_model(name: str, cache_directory: Path | None) -> EmbedderSpec:
    revision: str | None
    if Path(name).is_dir():
        model, revision, config_path = quote(Path(name).resolve().name)[:80], None, Path(name, "config.json")
    else:
        model, _, branch = name.partition("@")
        config_path = fetch_hub_file(model, "config.json", branch or "main")
        revision = config_path.parent.name  # The hub's cache names a snapshot's directory after its commit.
    try:
        is_static = msgspec.json.decode(config_path.read_bytes(), type=_ModelConfig).model_type == "model2vec"
        architecture = _STATIC if is_static else _TRANSFORMER
        files = []
        for file_name in _TOKENIZER_FILE, _WEIGHT_FILES[architecture]:
            path = fetch_hub_file(model, file_name, revision) if revision else Path(name, file_name)
            files.append(store_model_file(file_name, path, cache_directory))
        changes = {
            "model": model,
            "revision": revision,
            "architecture": architecture,
            "files": [*files, DEFAULT_ALLOWLIST],
        }
        return msgspec.convert(msgspec.structs.asdict(DEFAULT_EMBEDDER) | changes, EmbedderSpec)
    except (OSError, msgspec.DecodeError) as error:
        raise EmbedderError(f"cannot load embedder={name!r}: {error}") from error

"""A small static model that needs no download. Texts that share words have close vectors."""

import atexit
import functools
import itertools
import shutil
import string
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from safetensors.numpy import save_file
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers

from fedrouter.embedders import Embedder, load_embedder, resolve_embedder
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH
from fedrouter.formats.embedder import EmbedderSpec


@functools.cache
def get_test_model_directory(seed: int = 0) -> Path:
    """Return a directory for `--embedder`. Each `seed` gives another embedding space, the same in every process."""
    directory = Path(tempfile.mkdtemp(prefix="fedrouter-model-")) / "test-model"
    atexit.register(shutil.rmtree, directory.parent, ignore_errors=True)
    directory.mkdir()
    pairs = map("".join, itertools.product(string.ascii_lowercase, repeat=2))
    pieces = [*string.ascii_lowercase, *pairs, *map(str, range(1000))]
    tokens = ["[UNK]", *string.punctuation, *pieces, *(f"##{piece}" for piece in pieces)]
    tokenizer = Tokenizer(models.WordPiece({token: index for index, token in enumerate(tokens)}, unk_token="[UNK]"))
    tokenizer.normalizer, tokenizer.pre_tokenizer = normalizers.BertNormalizer(), pre_tokenizers.BertPreTokenizer()
    tokenizer.save(str(directory / "tokenizer.json"))
    embeddings = np.random.default_rng(seed).standard_normal((len(tokens), 256), np.float32)
    save_file({"embeddings": embeddings}, directory / "model.safetensors")
    (directory / "config.json").write_text('{"model_type": "model2vec"}')
    # The tests' texts differ in numbers and in the names of modules.
    words = [DEFAULT_ALLOWLIST_PATH.read_text(), *map(str, range(10_000)), *sorted(sys.stdlib_module_names)]
    (directory / "allowlist.txt").write_text("\n".join(words))
    return directory


@functools.cache
def get_test_spec(dimension: int | None = None, seed: int = 0) -> EmbedderSpec:
    """Return the model's spec. Its files are in the default cache, so `load_embedder(spec)` finds them."""
    return resolve_embedder(str(get_test_model_directory(seed)), dimension)


def read_spec_fixture(format_version: int) -> EmbedderSpec:
    """Return the default embedder's spec. Format version 1 has no allowlist."""
    path = Path(__file__).parents[1] / "fixtures" / f"embedder-spec-v{format_version}.json"
    return msgspec.json.decode(path.read_bytes(), type=EmbedderSpec)


@functools.cache
def load_test_embedder(dimension: int | None = None, seed: int = 0) -> Embedder:
    return load_embedder(get_test_spec(dimension, seed))

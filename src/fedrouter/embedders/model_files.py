"""Model files in a local cache, named by their SHA-256. A cached file needs no network call."""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedrouter.embedders.base import EmbedderError
from fedrouter.embedders.cache import get_default_cache_directory
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH
from fedrouter.errors import NotFoundError
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST, EmbedderFile, EmbedderSpec
from fedrouter.formats.files import create_private_directory, lock_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest

_MAX_DOWNLOAD_COUNT = 3
# Returns the content of the file with the given digest, or raises NotFoundError.
FileFetcher = Callable[[str], bytes]


def fetch_embedder_files(
    spec: EmbedderSpec, cache_directory: Path | None = None, fetch_file: FileFetcher | None = None
) -> dict[str, Path]:
    """Return the verified files of `spec` by digest. A missing or damaged one comes from `fetch_file` or the hub."""
    directory = _create_model_directory(cache_directory)
    paths = {file.digest: directory / file.digest for file in spec.files}
    for file in spec.files:
        if not _is_intact(paths[file.digest]):
            # Workers that start together download each file once.
            with lock_directory(directory):
                if not _is_intact(paths[file.digest]):
                    write_file_atomically(paths[file.digest], _download_file(spec, file, fetch_file))
    return paths


def store_model_file(name: str, path: Path, cache_directory: Path | None) -> EmbedderFile:
    """Copy the file at `path` into the cache, and return its description."""
    content = path.read_bytes()
    file = EmbedderFile(name, compute_digest(content), len(content))
    write_file_atomically(_create_model_directory(cache_directory) / file.digest, content)
    return file


def find_cached_hub_file(model: str, name: str, revision: str) -> Path | None:
    from huggingface_hub import try_to_load_from_cache

    path = try_to_load_from_cache(model, name, revision=revision)
    return Path(path) if isinstance(path, str) else None


def fetch_hub_file(model: str, name: str, revision: str) -> Path:
    """Return a file of the hub's cache. A branch stays at the commit of its first download."""
    from huggingface_hub import hf_hub_download

    try:
        return find_cached_hub_file(model, name, revision) or Path(hf_hub_download(model, name, revision=revision))
    except Exception as error:  # The hub's errors and those of its HTTP library have no common base class.
        raise EmbedderError(f"cannot download {name} of model={model!r} at revision={revision!r}: {error}") from error


def compute_file_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _create_model_directory(cache_directory: Path | None) -> Path:
    return create_private_directory(cache_directory or get_default_cache_directory() / "models")


def _is_intact(path: Path) -> bool:
    return path.exists() and compute_file_digest(path) == path.name


def _download_file(spec: EmbedderSpec, file: EmbedderFile, fetch_file: FileFetcher | None) -> bytes:
    content = DEFAULT_ALLOWLIST_PATH.read_bytes() if file == DEFAULT_ALLOWLIST else None
    if fetch_file and content is None:
        with suppress(NotFoundError):
            # A download can be damaged in transit.
            for _ in range(_MAX_DOWNLOAD_COUNT):
                if compute_digest(content := fetch_file(file.digest)) == file.digest:
                    return content
    if content is None:
        if spec.revision is None or file == spec.allowlist:
            raise EmbedderError(f"{file.name} of model={spec.model!r} is neither cached nor served by the coordinator")
        content = fetch_hub_file(spec.model, file.name, spec.revision).read_bytes()
    if (digest := compute_digest(content)) != file.digest:
        raise EmbedderError(f"{file.name} of model={spec.model!r} has digest={digest}, expected {file.digest}")
    return content

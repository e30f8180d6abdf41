"""A coordinator's directory: its settings, the signing key, the admin credential and, by default, the store."""

import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from fedrouter.coordinator.admin_client import compute_token_digest, generate_token
from fedrouter.coordinator.embedder_choice import read_embedder_files
from fedrouter.coordinator.store.embedders import store_embedder_file
from fedrouter.coordinator.store.federation import (
    activate_signing_key,
    check_key_rotation,
    create_federation,
    is_activated_successor,
    open_federation,
)
from fedrouter.coordinator.store.members import ADMIN_NAME, set_admin_token
from fedrouter.coordinator.store.schema import upload_contents
from fedrouter.coordinator.store.state import FederationState
from fedrouter.coordinator.store.transactions import Store
from fedrouter.database.interface import Database, StoreUnavailableError
from fedrouter.database.sqlite import SqliteDatabase
from fedrouter.errors import ConflictError, InvalidInputError, SignatureError
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, parse_model_pool
from fedrouter.formats.files import (
    PathLike,
    create_private_directory,
    inherit_owner,
    lock_directory,
    sync_directory,
    write_file_atomically,
)
from fedrouter.formats.signatures import (
    derive_public_key,
    generate_private_key,
    generate_successor_key,
    get_key_chain,
    sign_message,
    verify_signature,
)
from fedrouter.http.transport import parse_coordinator_url

ResultT = TypeVar("ResultT")
Timeout = Annotated[float, msgspec.Meta(gt=0, le=3600)]

SETTINGS_FILE_NAME = "settings.json"
KEY_FILE_NAME = "signing.key"
# The successor key, until the store has activated it. Only `rotate-key` signs with this file.
NEW_KEY_FILE_NAME = "signing.key.new"
ADMIN_FILE_NAME = "admin.json"
STORE_FILE_NAME = "store.sqlite"
# Marks a directory that `backup` or `restore` has not finished.
INCOMPLETE_COPY_FILE_NAME = "incomplete-copy"
STORE_RETRY_SECONDS = 60.0


class Settings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Without `database_url`, the store is a SQLite file in the directory. Each timeout is a total deadline."""

    format_version: Literal[1] = 1
    coordinator_urls: tuple[str, ...]
    database_url: str | None = None
    ca_certificate: str | None = None
    header_timeout_seconds: Timeout = 10.0
    body_timeout_seconds: Timeout = 120.0
    build_timeout_seconds: Timeout = 1800.0

    def save(self, directory: Path) -> None:
        write_file_atomically(directory / SETTINGS_FILE_NAME, msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def load_settings(directory: Path) -> Settings:
    path = directory / SETTINGS_FILE_NAME
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Settings)
    except FileNotFoundError as error:
        raise InvalidInputError(f"{path} does not exist; run `fedrouter coordinator init` or `restore`") from error
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidInputError(f"{path} is invalid: {error}") from error


def open_store(directory: Path, settings: Settings | None = None) -> Store:
    """Return the store of a coordinator directory, without connecting to it."""
    database_url = (settings or load_settings(directory)).database_url
    return Store(_create_database(directory, database_url), lambda: _load_private_key(directory / KEY_FILE_NAME))


def _load_private_key(path: Path) -> str:
    try:
        private_key = path.read_text().strip()
        verify_signature(derive_public_key(private_key), b"", sign_message(private_key, b""), "the key chain")
    except (ValueError, SignatureError) as error:
        raise InvalidInputError(f"{path} is damaged, or is not a signing key") from error
    return private_key


def _create_database(directory: Path, database_url: str | None) -> Database:
    if database_url is None:
        path = directory / STORE_FILE_NAME
        if not path.exists():
            raise InvalidInputError(f"{path} does not exist; run `fedrouter coordinator restore` with a backup")
        return SqliteDatabase(path, erased_tables=[upload_contents])
    if not database_url.startswith("postgres"):
        raise InvalidInputError("database_url must start with postgresql://; omit it to use SQLite")
    # Importing psycopg takes 0.1 s, which a coordinator on SQLite avoids.
    from fedrouter.database.postgres import PostgresDatabase

    return PostgresDatabase(database_url)


def retry_while_unavailable(function: Callable[[], ResultT], retry_seconds: float = STORE_RETRY_SECONDS) -> ResultT:
    deadline = time.monotonic() + retry_seconds
    while True:
        try:
            return function()
        except StoreUnavailableError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.25)


def prepare_directory(directory: PathLike, settings: Settings) -> Path:
    """Create a directory that is not yet a coordinator's. Saving `settings` in it completes it."""
    path = create_private_directory(directory)
    if (path / SETTINGS_FILE_NAME).exists():
        raise ConflictError(f"directory={path} already holds a coordinator")
    if settings.database_url is None:
        (path / STORE_FILE_NAME).touch(mode=0o600)
        inherit_owner(path / STORE_FILE_NAME)
    return path


def initialize_coordinator(
    directory: PathLike,
    models: Iterable[str | ModelSpec],
    urls: Sequence[str],
    *,
    database_url: str | None = None,
    embedding_space: EmbeddingSpace | None = None,
    embedder: EmbedderSpec | None = None,
    ca_certificate: str | None = None,
) -> Credentials:
    """Create a federation and return its admin credential. An interrupted call can be repeated."""
    embedding_space = embedding_space if embedder is None else embedder.embedding_space
    try:
        space = msgspec.convert(msgspec.to_builtins(embedding_space or EmbeddingSpace()), EmbeddingSpace)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid embedding space: {error}") from error
    state = FederationState(embedding_space=space, embedder=embedder, models=parse_model_pool(models))
    coordinator_urls = tuple(parse_coordinator_url(url) for url in urls)
    settings = Settings(coordinator_urls=coordinator_urls, database_url=database_url, ca_certificate=ca_certificate)
    path = prepare_directory(directory, settings)
    if (path / INCOMPLETE_COPY_FILE_NAME).exists():
        raise ConflictError(f"directory={path} holds an interrupted `restore` or `backup`; repeat that command")
    if not (path / KEY_FILE_NAME).exists():
        write_file_atomically(path / KEY_FILE_NAME, generate_private_key().encode() + b"\n")
    with closing(open_store(path, settings)) as store:
        token = load_credentials(path / ADMIN_FILE_NAME).token if (path / ADMIN_FILE_NAME).exists() else None
        credentials = _save_admin_credentials(path / ADMIN_FILE_NAME, settings, store, token or generate_token())
        retry_while_unavailable(lambda: store.run(create_federation, state, compute_token_digest(credentials.token)))
        for content in read_embedder_files(embedder):
            retry_while_unavailable(partial(store.run, store_embedder_file, content))
    settings.save(path)
    return credentials


def rotate_admin_token(directory: Path) -> Credentials:
    """Write a new admin credential to the directory, and invalidate the old one."""
    settings, token = load_settings(directory), generate_token()
    # Otherwise `admin.json` could end with the token that a concurrent command has just revoked.
    with closing(open_store(directory, settings)) as store, lock_directory(directory):
        store.reload_private_key()
        store.run(open_federation)
        # Saved first, so that a full disk cannot lose the only valid token.
        new_path = directory / f"{ADMIN_FILE_NAME}.new"
        credentials = _save_admin_credentials(new_path, settings, store, token)
        store.run(set_admin_token, compute_token_digest(token))
        new_path.replace(directory / ADMIN_FILE_NAME)
        sync_directory(directory)
        return credentials


def rotate_signing_key(directory: Path, *, ignore_old_nodes: bool = False) -> int | None:
    """Replace the signing key by a successor, and return the version of the first table that it signs."""
    admin_path = directory / ADMIN_FILE_NAME
    # A concurrent command would overwrite the only copy of the key that this one activates.
    with closing(open_store(directory)) as store, lock_directory(directory):
        store.reload_private_key()
        if _is_new_key_active(directory, store):
            _install_new_key(directory, store)
        store.run(check_key_rotation, ignore_old_nodes)
        key_path = directory / KEY_FILE_NAME
        # A file that cannot be replaced, such as a mount point, must fail the command before the activation.
        write_file_atomically(key_path, key_path.read_bytes(), template=key_path)
        store.private_key = generate_successor_key(store.private_key)
        # Saved first: a key that the store names but no file holds would stop every coordinator.
        write_file_atomically(directory / NEW_KEY_FILE_NAME, store.private_key.encode() + b"\n", template=key_path)
        version = retry_while_unavailable(partial(store.run, activate_signing_key))
        _install_new_key(directory, store)
        # Saved last: another coordinator may activate another key after an interruption.
        if admin_path.exists():
            key_chain = get_key_chain(store.private_key)
            msgspec.structs.replace(load_credentials(admin_path), key_chain=key_chain).save(admin_path)
        return version


def finish_key_rotation(directory: Path, store: Store) -> None:
    """Install the key of a `rotate-key` that was interrupted after the activation, if the directory is writable."""
    # Checked before the lock too, which a backup holds for its whole duration.
    if _is_new_key_active(directory, store):
        with suppress(OSError), lock_directory(directory):
            store.reload_private_key()
            if _is_new_key_active(directory, store):
                _install_new_key(directory, store)


def _is_new_key_active(directory: Path, store: Store) -> bool:
    try:
        private_key = _load_private_key(directory / NEW_KEY_FILE_NAME)
    except (OSError, InvalidInputError):
        return False
    return store.run(is_activated_successor, get_key_chain(private_key))


def _install_new_key(directory: Path, store: Store) -> None:
    """Requires the lock of `directory`."""
    (directory / NEW_KEY_FILE_NAME).replace(directory / KEY_FILE_NAME)
    sync_directory(directory)
    store.reload_private_key()


def _save_admin_credentials(path: Path, settings: Settings, store: Store, token: str) -> Credentials:
    credentials = Credentials(
        role="admin",
        name=ADMIN_NAME,
        token=token,
        coordinator_urls=settings.coordinator_urls,
        public_key=derive_public_key(store.private_key),
        ca_certificate=settings.ca_certificate,
        key_chain=get_key_chain(store.private_key),
    )
    credentials.save(path)
    return credentials

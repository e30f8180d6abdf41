"""Enrols members and writes their credential files, so that an interrupted run can be repeated."""

import re
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import AuthenticationError, ConflictError, FedRouterError, InvalidInputError, RetryLaterError
from fedrouter.formats.admin_messages import Enrolment, MemberRole
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.files import create_private_directory, lock_directory, sync_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest

WRITER_THREAD_COUNT = 16


def get_credentials_file_name(name: str) -> str:
    """Return `<name>.json`, or a portable form of the name made unique by a digest."""
    stem = re.sub(r"[^A-Za-z0-9_-]+", "-", name).strip("-")
    return f"{stem}.json" if stem == name else f"{stem or 'firm'}-{compute_digest(name.encode())[:8]}.json"


def enrol_members(
    client: AdminClient, role: MemberRole, members: Mapping[str, tuple[Path, int | None]], firm: str | None = None
) -> Enrolment:
    """Enrol members given as name -> (credentials path, sample weight). Nodes may belong to `firm`."""
    paths = {name: path for name, (path, _) in members.items()}
    with _lock_output(paths.values()):
        with issue_credentials(client, role, paths, firm) as issued:
            enrolment = client.enrol_members({entry: members[entry.name][1] for entry in issued}, firm)
        # A reused file may name no firm, or another one.
        outdated = [entry for entry in issued if firm not in (None, entry.firm)]
        _save_credentials({paths[entry.name]: msgspec.structs.replace(entry, firm=firm) for entry in outdated})
    return enrolment


def replace_member_token(client: AdminClient, role: MemberRole, name: str, path: Path, grace_seconds: float) -> None:
    """Write a new credential to `path` and activate it.

    An existing file is reused if its token is not valid, as after an outage or a restore. A valid one may be the token
    that is to be replaced, so it also needs the marker of an unconfirmed attempt at the same replacement.
    """
    marker_path, marker = path.with_name(f".{path.name}.pending"), msgspec.json.encode((role, name, grace_seconds))
    with _lock_output([path]):
        if _has_content(path):
            is_repeat = marker_path.exists() and marker_path.read_bytes() == marker
            if not is_repeat and client.is_token_valid(load_credentials(path).token):
                raise ConflictError(f"output={path} holds a valid token, which would not be replaced; name a new file")
        write_file_atomically(marker_path, marker)
        try:
            with issue_credentials(client, role, {name: path}) as (credentials,):
                client.replace_token(credentials, grace_seconds)
        except FedRouterError as error:
            if not isinstance(error, RetryLaterError):
                marker_path.unlink()
            raise
        marker_path.unlink()
        sync_directory(path.parent)


@contextmanager
def _lock_output(paths: Iterable[Path]) -> Iterator[None]:
    """Keep a concurrent command from overwriting or deleting the files of credentials that this one enrols."""
    with ExitStack() as stack:
        for directory in sorted({parent.resolve() for parent in {path.parent for path in paths}}):
            stack.enter_context(lock_directory(create_private_directory(directory)))
        yield


def _save_credentials(files: Mapping[Path, Credentials]) -> None:
    # The file system commits concurrent fsyncs together.
    with ThreadPoolExecutor(WRITER_THREAD_COUNT) as executor:
        list(executor.map(Credentials.save, files.values(), files))


def _has_content(path: Path) -> bool:
    return path.exists() and path.stat().st_size > 0


@contextmanager
def issue_credentials(
    client: AdminClient, role: MemberRole, paths: Mapping[str, Path], firm: str | None = None
) -> Iterator[list[Credentials]]:
    """Yield the credentials of each name, saved in its path. New files are deleted if the block is refused.

    The files are written first: the coordinator keeps only digests, so a token that was enrolled but not saved
    would be lost. An existing file of the same member is reused, and no other file is overwritten.
    """
    issued: dict[Path, Credentials] = {}
    new_files: dict[Path, Credentials] = {}
    for name, path in paths.items():
        if _has_content(path):
            credentials = load_credentials(path)
            identity = credentials.role, credentials.name, credentials.public_key
            if identity != (role, name, client.credentials.public_key):
                raise ConflictError(f"{path} holds another credential than that of {role}={name!r}")
        else:
            credentials = new_files[path] = client.generate_credentials(role, name, firm)
        issued[path] = credentials
    if len({str(path).casefold() for path in paths.values()}) < len(paths):
        raise InvalidInputError("two names differ only in letter case, so their credential files could collide")
    _save_credentials(new_files)
    try:
        client.update_key_chain()
        key_chain = client.credentials.key_chain
        updated_files = {}
        for path, entry in issued.items():
            new_chain = key_chain if key_chain.startswith(entry.key_chain) else entry.key_chain
            if (updated := client.add_enrolled_firm(msgspec.structs.replace(entry, key_chain=new_chain))) != entry:
                updated_files[path] = updated
        _save_credentials(updated_files)
        try:
            yield list((issued | updated_files).values())
        except AuthenticationError as error:  # An earlier attempt of the request may have taken effect.
            raise RetryLaterError(f"the admin token was replaced during this command: {error}") from error
    except RetryLaterError as error:
        raise RetryLaterError(f"{error}; repeat the command with the same output to finish", error.code) from error
    except FedRouterError:
        for path in new_files:
            path.unlink()
        raise

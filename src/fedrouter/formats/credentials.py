"""Credential files: what one party needs to reach the coordinators and to verify what they sign."""

from typing import Annotated, Literal

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import PathLike, parse_path, write_file_atomically

# `admin` operates the federation, `firm` uploads and reads tables, and `node` only reads tables.
Role = Literal["admin", "firm", "node"]


class Credentials(msgspec.Struct, frozen=True, kw_only=True):
    """`ca_certificate` is PEM text of a private CA that is trusted in addition to the system's.

    `key_chain` holds the key rotations up to the time of issue. A member refuses new tables from an earlier key.
    """

    format_version: Literal[1] = 1
    role: Role
    name: str
    token: str
    coordinator_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    public_key: str
    ca_certificate: str | None = None
    key_chain: bytes = b""
    firm: str | None = None  # The firm that runs a node, if the operator named it.

    def get_firm(self) -> str | None:
        return self.name if self.role == "firm" else self.firm

    def __repr__(self) -> str:
        return f"Credentials(role={self.role!r}, name={self.name!r})"

    def save(self, path: PathLike) -> None:
        write_file_atomically(path, msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def load_credentials(path: PathLike) -> Credentials:
    path = parse_path("credentials_path", path)
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Credentials)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read credentials file {str(path)!r}: {error}") from error

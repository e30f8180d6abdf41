"""Generates and loads the files that each machine of a replicated store needs."""

import re
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Literal
from urllib.parse import quote

import msgspec

from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats.files import PathLike, create_private_directory, write_file_atomically

STORE_NODE_COUNT = 3
DEFAULT_BASE_PORT = 7430
SUPERUSER_NAME = "postgres"
REPLICATION_USER_NAME = "replicator"
# Names both the coordinators' role and the database that it owns.
APPLICATION_NAME = "fedrouter"

_NODE_FILE_NAME = "node.json"
_CLIENT_DIRECTORY_NAME = "coordinator"
_DATABASE_URL_FILE_NAME = "database-url"
_HOST_PATTERN = r"[A-Za-z0-9][A-Za-z0-9.-]{0,252}"


class NodeAddress(msgspec.Struct, frozen=True):
    name: str
    host: str
    postgres_port: int
    patroni_port: int
    etcd_client_port: int
    etcd_peer_port: int

    @property
    def postgres_endpoint(self) -> str:
        return f"{self.host}:{self.postgres_port}"

    @property
    def etcd_client_url(self) -> str:
        return f"https://{self.host}:{self.etcd_client_port}"

    @property
    def etcd_peer_url(self) -> str:
        return f"https://{self.host}:{self.etcd_peer_port}"


class NodeConfiguration(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The content of `node.json`. `directory` is set by the loader, so the files can be copied anywhere."""

    format_version: Literal[1]
    name: str
    nodes: tuple[NodeAddress, ...]
    superuser_password: str
    replication_password: str
    application_password: str
    directory: str = ""

    def __repr__(self) -> str:
        return f"NodeConfiguration(name={self.name!r})"

    @property
    def address(self) -> NodeAddress:
        return self.get_address(self.name)

    @property
    def peers(self) -> list[NodeAddress]:
        return [node for node in self.nodes if node.name != self.name]

    @property
    def ca_path(self) -> str:
        return f"{self.directory}/ca.crt"

    @property
    def certificate_path(self) -> str:
        return f"{self.directory}/tls.crt"

    @property
    def key_path(self) -> str:
        return f"{self.directory}/tls.key"

    def get_address(self, name: str) -> NodeAddress:
        return {node.name: node for node in self.nodes}[name]


def parse_node_addresses(texts: Sequence[str]) -> list[NodeAddress]:
    """Parse `HOST` or `HOST:PORT` entries. A node uses four consecutive ports."""
    if len(texts) != STORE_NODE_COUNT:
        raise InvalidInputError(f"node_count={len(texts)}, expected {STORE_NODE_COUNT}")
    addresses, endpoints = [], set()
    for index, text in enumerate(texts):
        match = re.fullmatch(rf"({_HOST_PATTERN})(?::([0-9]{{1,5}}))?", text.strip())
        if not match or not 1 <= (base_port := int(match[2] or DEFAULT_BASE_PORT)) <= 65532:
            raise InvalidInputError(f"node={text!r}, expected a host name or IPv4 address, and optionally :PORT")
        host, ports = match[1].lower(), range(base_port, base_port + 4)
        addresses.append(NodeAddress(f"store-{index}", host, *ports))
        endpoints |= {(host, port) for port in ports}
    if len(endpoints) != 4 * STORE_NODE_COUNT:
        raise InvalidInputError(f"nodes={list(texts)} overlap: each uses four consecutive ports of its host")
    return addresses


def write_store_configuration(
    output_directory: PathLike,
    addresses: Sequence[NodeAddress],
    coordinator_hosts: Sequence[str] = (),
    ca_path: PathLike | None = None,
) -> list[Path]:
    """Write one directory for each node and one for the coordinators, and return them.

    `ca_path` is the path of `ca.crt` on the coordinators' machines; by default, the path where it is written.
    """
    # Imported here, because only this function needs the X.509 code, which is slow to import.
    from fedrouter.cluster.store.certificates import CertificateAuthority

    for host in coordinator_hosts:
        if not re.fullmatch(_HOST_PATTERN, host):
            raise InvalidInputError(f"coordinator={host!r}, expected a host name or IPv4 address without a port")
    root = Path(output_directory).absolute()
    if (root / _CLIENT_DIRECTORY_NAME / _DATABASE_URL_FILE_NAME).exists():
        raise ConflictError(f"output_directory={str(root)!r} already holds the passwords and keys of a store")
    authority = CertificateAuthority()

    def write_certificates(name: str, hosts: Sequence[str], is_client: bool) -> Path:
        directory = create_private_directory(create_private_directory(root) / name)
        write_file_atomically(directory / "ca.crt", authority.certificate, mode=0o644)
        if hosts:
            certificate, key = authority.issue_certificate(name, hosts, is_client=is_client)
            write_file_atomically(directory / "tls.crt", certificate, mode=0o644)
            write_file_atomically(directory / "tls.key", key)
        return directory

    passwords = {f"{role}_password": secrets.token_hex(24) for role in ("superuser", "replication", "application")}
    directories = []
    for address in addresses:
        directories.append(write_certificates(address.name, [address.host], is_client=True))
        configuration = NodeConfiguration(format_version=1, name=address.name, nodes=tuple(addresses), **passwords)
        content = msgspec.json.format(msgspec.json.encode(configuration)) + b"\n"
        write_file_atomically(directories[-1] / _NODE_FILE_NAME, content)

    directories.append(write_certificates(_CLIENT_DIRECTORY_NAME, coordinator_hosts, is_client=False))
    endpoints = ",".join(address.postgres_endpoint for address in addresses)
    database_url = (
        f"postgresql://{APPLICATION_NAME}:{passwords['application_password']}@{endpoints}/{APPLICATION_NAME}"
        f"?sslmode=verify-full&sslrootcert={quote(str(ca_path or directories[-1] / 'ca.crt'))}"
    )
    write_file_atomically(directories[-1] / _DATABASE_URL_FILE_NAME, database_url.encode())
    return directories


def read_database_url(output_directory: PathLike) -> str:
    return Path(output_directory, _CLIENT_DIRECTORY_NAME, _DATABASE_URL_FILE_NAME).read_text()


def load_node_configuration(directory: PathLike) -> NodeConfiguration:
    path = Path(directory, _NODE_FILE_NAME).absolute()
    try:
        configuration = msgspec.json.decode(path.read_bytes(), type=NodeConfiguration)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the node configuration {str(path)!r}: {error}") from error
    return msgspec.structs.replace(configuration, directory=str(path.parent))

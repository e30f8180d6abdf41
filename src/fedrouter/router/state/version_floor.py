"""The version floors of a node."""

from collections.abc import Sequence
from contextlib import suppress

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import create_private_directory, create_volatile_directory, sync_directory
from fedrouter.formats.floors import VersionFloor, open_second_floor
from fedrouter.formats.proofs import TableProof
from fedrouter.router.settings import NodeSettings


def open_floors(settings: NodeSettings) -> tuple[VersionFloor, VersionFloor]:
    """Return the floor in the data directory, and the second floor, which a restore of that directory spares."""
    public_key, data_directory = settings.credentials.public_key, settings.data_directory.resolve()
    floor_directory = (settings.floor_directory or create_volatile_directory()).resolve()
    if floor_directory.is_relative_to(data_directory):
        raise InvalidInputError(
            f"floor_directory={str(floor_directory)!r} is inside the data directory, so a restore would lower it too"
        )
    second_floor = open_second_floor(create_private_directory(floor_directory), data_directory, public_key)
    return VersionFloor(data_directory / "floor.json", public_key), second_floor


def open_volatile_floor(settings: NodeSettings, node_id: str) -> VersionFloor | None:
    """Return a floor in memory-backed storage, which shows that `floor_directory` was reverted to a snapshot."""
    if settings.floor_directory is not None:
        with suppress(InvalidInputError, OSError):
            path = create_volatile_directory() / f"{open_floors(settings)[1].path.stem}-{node_id}.floor"
            return VersionFloor(path, settings.credentials.public_key)
    return None


def raise_floors(floors: Sequence[VersionFloor], proof: TableProof) -> None:
    """Raise none of `floors` if a disk is full. A floor above the served table would keep a restart from resuming."""
    paths = [floor.path for floor in floors if not (stored := floor.read_proof()) or stored.version < proof.version]
    for path in paths:
        VersionFloor(path.with_suffix(".next"), public_key="").save_proof(proof)
    for path in paths:
        path.with_suffix(".next").replace(path)
        sync_directory(path.parent)

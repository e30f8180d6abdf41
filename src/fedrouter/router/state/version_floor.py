"""The version floors of a node."""

import secrets
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedrouter.errors import InvalidInputError, RetryLaterError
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
    next_paths = {floor: _get_next_path(floor, proof.version) for floor in floors if _is_below(floor, proof.version)}
    try:
        for path in next_paths.values():
            VersionFloor(path, public_key="").save_proof(proof)
        for floor in next_paths:
            _rename_highest_file(floor)
            if _is_below(floor, proof.version):
                raise RetryLaterError(f"another follower is raising {floor.path}")
            sync_directory(floor.path.parent)
    finally:
        for path in next_paths.values():
            with suppress(OSError):
                path.unlink()


def _rename_highest_file(floor: VersionFloor) -> None:
    """Another follower may be paused just before its rename. Without its file, that cannot lower the floor."""
    paths = sorted(floor.path.parent.glob(f"{floor.path.name}.*.next"))
    for path in paths[:-1]:
        path.unlink(missing_ok=True)
    if paths and _is_below(floor, int(paths[-1].name.split(".")[-3])):
        with suppress(FileNotFoundError):
            paths[-1].replace(floor.path)


def _get_next_path(floor: VersionFloor, version: int) -> Path:
    return Path(f"{floor.path}.{version:020d}.{secrets.token_hex(4)}.next")


def _is_below(floor: VersionFloor, version: int) -> bool:
    return (proof := floor.read_proof()) is None or proof.version < version

"""The two version floors of a node."""

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import create_private_directory, create_volatile_directory
from fedrouter.formats.floors import VersionFloor, open_second_floor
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

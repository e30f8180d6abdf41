"""Reads a TOML file of settings into a typed struct."""

import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import PathLike, parse_path

SettingsT = TypeVar("SettingsT")


def load_settings_file(path: PathLike, settings_type: type[SettingsT], subject: str, empty_hint: str) -> SettingsT:
    """Relative paths in the file are relative to its directory. `empty_hint` ends the error for an empty file."""
    directory = parse_path(subject, path).absolute().parent

    def resolve_path(_: type, value: Any) -> Path:
        return directory / Path(value).expanduser()

    try:
        settings = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
        if not settings:
            # An emptied file would otherwise silently lift every restriction in it.
            raise InvalidInputError(f"{subject} {str(path)!r} has no setting; {empty_hint}")
        return msgspec.convert(settings, settings_type, strict=False, dec_hook=resolve_path)
    except UnicodeError:
        raise InvalidInputError(f"{subject} {str(path)!r} is not UTF-8 text") from None
    except (OSError, tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise InvalidInputError(f"cannot read {subject} {str(path)!r}: {error}") from error

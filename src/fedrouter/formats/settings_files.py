"""Reads a TOML file of settings into a typed struct."""

import re
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import PathLike, parse_path

SettingsT = TypeVar("SettingsT")


def load_settings_file(
    path: PathLike, settings_type: type[SettingsT], subject: str, empty_hint: str, content: bytes | None = None
) -> SettingsT:
    """Relative paths in the file are relative to its directory. `empty_hint` ends the error for an empty file.

    `content` is that of the file, if the caller has read it.
    """
    directory = parse_path(subject, path).absolute().parent

    def resolve_path(_: type, value: Any) -> Path:
        return directory / Path(value).expanduser()

    def convert_settings(settings: dict[str, Any]) -> SettingsT:
        return msgspec.convert(settings, settings_type, strict=False, dec_hook=resolve_path)

    try:
        settings = tomllib.loads((Path(path).read_bytes() if content is None else content).decode("utf-8-sig"))
        if not settings:
            # An emptied file would otherwise silently lift every restriction in it.
            raise InvalidInputError(f"{subject} {str(path)!r} has no setting; {empty_hint}")
        try:
            return convert_settings(settings)
        except msgspec.ValidationError as error:
            raise msgspec.ValidationError(name_invalid_entry(str(error), settings, convert_settings)) from None
    except UnicodeError:
        raise InvalidInputError(f"{subject} {str(path)!r} is not UTF-8 text") from None
    except (OSError, tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise InvalidInputError(f"cannot read {subject} {str(path)!r}: {error}") from error


def name_invalid_entry(message: str, settings: dict[str, Any], convert: Callable[[dict[str, Any]], object]) -> str:
    """msgspec writes `$.table[...]` for any key of a table. Converting each entry alone shows which it means."""
    if match := re.search(r"\$\.(\w+)\[\.\.\.]", message):
        for key, value in settings[match[1]].items():
            try:
                convert(settings | {match[1]: {key: value}})
            except msgspec.ValidationError as error:
                if str(error) == message:
                    return message.replace(match[0], f"$.{match[1]}.{key}")
    return message

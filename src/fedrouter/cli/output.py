"""Output that all commands share."""

import contextlib
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value on standard output.")]
EmbedderOption = Annotated[
    str | None,
    typer.Option("--embedder", help="Embeds all members' texts: `default`, a Hugging Face model, or a directory."),
]
AllowlistOption = Annotated[
    Path | None,
    typer.Option("--allowlist", help="A UTF-8 file of the words that may be embedded.", show_default="English"),
]
CredentialsOption = Annotated[
    Path, typer.Option("--credentials", envvar="FEDROUTER_CREDENTIALS", help="Credentials file.")
]
StoreUrlOption = Annotated[
    str | None,
    typer.Option(
        "--store-url",
        envvar="FEDROUTER_STORE_URL",
        help="The PostgreSQL that all of the firm's processes share. By default SQLite in the data directory.",
    ),
]
# A caller's label may hold these control characters, and a terminal would run them as commands.
_C1_ESCAPES = {code: f"\\x{code:02x}" for code in range(0x80, 0xA0)}


def print_result(result: object, as_json: bool, text: str | None = None) -> None:
    """Print `result` as JSON, or else `text`, or else `result` as aligned fields and tables."""
    value = msgspec.to_builtins(result, enc_hook=_convert_value)
    if as_json:
        text = msgspec.json.encode(value).decode()
    print(format_value(value) if text is None else text, flush=True)


def print_paged_json(fields: Mapping[str, object]) -> None:
    """Print one object. A value that is an iterator yields the nonempty pages of an array."""
    encode = msgspec.json.Encoder(enc_hook=_convert_value).encode
    for field_index, (name, value) in enumerate(fields.items()):
        print("," if field_index else "{", encode(name).decode(), ":", sep="", end="")
        if isinstance(value, Iterator):
            print(end="[")
            sys.stdout.writelines("," * bool(index) + encode(page)[1:-1].decode() for index, page in enumerate(value))
            print(end="]")
        else:
            print(end=encode(value).decode())
    print("}", flush=True)


def print_start(result: object, as_json: bool) -> None:
    """Print a server's address. The server must start even if its output goes to a full disk."""
    with contextlib.suppress(OSError):
        print_result(result, as_json)


def print_progress(message: str) -> None:
    """Print on standard error, which keeps standard output free for the result."""
    print(message, file=sys.stderr, flush=True)


def format_value(value: Any) -> str:
    """Format JSON-like data: a list of objects as a table, and an object as one field per line."""
    if _is_table(value):
        columns = list(value[0])
        rows = [columns, *([_format_cell(row.get(column)) for column in columns] for row in value)]
        widths = [max(map(len, cells)) for cells in zip(*rows, strict=True)]
        return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
    if not isinstance(value, dict):
        return _format_cell(value)
    lines = []
    for key, entry in value.items():
        if _is_table(entry) or (isinstance(entry, dict) and entry):
            lines += [f"{key}:", *(f"  {line}" for line in format_value(entry).splitlines())]
        else:
            lines.append(f"{key}: {_format_cell(entry)}")
    return "\n".join(lines)


def _is_table(value: Any) -> bool:
    return isinstance(value, list | tuple) and bool(value) and all(isinstance(row, dict) for row in value)


def _format_cell(value: Any) -> str:
    if isinstance(value, list | tuple | dict):
        entries = [f"{key}={_format_cell(value[key])}" for key in value] if isinstance(value, dict) else value
        return ", ".join(map(_format_cell, entries)) or "-"
    if isinstance(value, float):
        return f"{value:.6g}"
    return "-" if value is None else str(value).translate(_C1_ESCAPES)


def _convert_value(value: Any) -> Any:
    """Convert paths, and NumPy arrays and scalars."""
    return str(value) if isinstance(value, Path) else value.tolist()

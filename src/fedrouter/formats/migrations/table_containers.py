"""Decodes the tables of format versions 1 to 5, which releases up to 0.3.4 have signed.

Container version 1 lacks the curvature arrays. Format versions 3 to 5 use container version 1 or 2, and nest their
additional arrays as a second container in the header's field `extension`.
"""

from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidTableError
from fedrouter.formats.container import ContainerFormat, HeaderT

_CURVED_FORMAT = ContainerFormat("table", b"FRTABLE\0", 2, dict[str, Any], InvalidTableError)
_FORMATS = {b"FRTABLE\0\1\0": replace(_CURVED_FORMAT, format_version=1), b"FRTABLE\0\2\0": _CURVED_FORMAT}
_EXTENSION_FORMAT = ContainerFormat("table extension", b"FRTABLEX", 3, type(None), InvalidTableError)


class _Extension(msgspec.Struct, frozen=True):
    format_version: int = 2
    extension: bytes = b""


def is_earlier_table(body: bytes) -> bool:
    return bytes(body[:10]) in _FORMATS


def decode_earlier_table(body: bytes, header_type: type[HeaderT]) -> tuple[HeaderT, dict[str, NDArray[Any]]]:
    """Return the header and the arrays as the current container holds them."""
    container = _FORMATS[bytes(body[:10])]
    fields, arrays = container.decode(body)
    try:
        extension = msgspec.convert(fields, _Extension)
        header = msgspec.convert(fields | {"format_version": extension.format_version}, header_type)
    except msgspec.ValidationError as error:
        raise InvalidTableError(f"table header is invalid: {error}") from error
    if container.format_version == 1 and "quality_slopes" in arrays:
        slopes = np.atleast_3d(arrays["quality_slopes"])
        arrays.update(curvature_directions=slopes[:, :, :0], quality_curvatures=slopes[:, :0])
    if extension.format_version >= _EXTENSION_FORMAT.format_version:
        arrays.update(_EXTENSION_FORMAT.decode(extension.extension)[1])
    return header, arrays

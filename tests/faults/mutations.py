"""Hypothesis strategies that damage valid encodings, at the level of bytes and at the level of structure."""

import copy
import json
import os
import struct

import numpy as np
import safetensors.numpy
from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

# The variable raises the number of examples for a longer campaign.
FUZZ_SETTINGS = settings(
    max_examples=int(os.environ.get("FEDROUTER_FUZZ_EXAMPLES", "300")),
    derandomize=True,
    deadline=None,
    database=None,
    suppress_health_check=list(HealthCheck),
)
_PREFIX_SIZE = 10
_DTYPE_NAMES = ["BOOL", "U8", "I8", "F8_E4M3", "I16", "F16", "BF16", "I32", "U32", "F32", "C64", "F64", "I64", "U64"]
_EXTREME_NUMBERS = [0, 1, -1, 4, 5, 19, 20, 2**31, 2**40, 2**53 + 1, 2**63 - 1, 2**64, 10**400]
_EXTREME_NUMBERS += [0.5, 1e-45, 1e-30, 5e-324, 1e4, 1e20, 3e38, -3e38, 1e308, float("inf"), float("nan")]

JSON_VALUES = st.recursive(
    st.none()
    | st.booleans()
    | st.sampled_from(_EXTREME_NUMBERS)
    | st.text(max_size=8)
    | st.sampled_from(["", "\x00", "\ud800", "a" * 300, "../..", "'; --", *_DTYPE_NAMES]),
    lambda children: st.lists(children, max_size=3) | st.dictionaries(st.text(max_size=4), children, max_size=3),
    max_leaves=4,
)


@st.composite
def mutate_bytes(draw, content):
    """Replace up to three short ranges of `content`, then possibly truncate it."""
    mutated = bytearray(content)
    for _ in range(draw(st.integers(0, 3))):
        index, replacement = draw(st.integers(0, len(content))), draw(st.binary(max_size=8))
        mutated[index : index + draw(st.sampled_from([len(replacement), len(replacement), 0, 1]))] = replacement
    return bytes(mutated[: draw(st.none() | st.none() | st.integers(0, len(content)))])


@st.composite
def mutate_json(draw, value):
    """Return a copy of `value` in which one node at any depth is replaced or deleted."""
    if not isinstance(value, dict | list) or not value or draw(st.integers(0, 9)) == 9:
        return draw(JSON_VALUES)
    mutated = copy.copy(value)
    key = draw(st.sampled_from(sorted(value) if isinstance(value, dict) else range(len(value))))
    if draw(st.integers(0, 9)) == 9:
        del mutated[key]
    else:
        mutated[key] = draw(mutate_json(value[key]))
    return mutated


@st.composite
def mutate_array(draw, array):
    operation = draw(st.sampled_from(["set_element", "set_element", "fill", "reshape", "convert"]))
    if operation == "reshape":
        return np.resize(array, draw(st.lists(st.sampled_from([0, 1, *array.shape]), max_size=4)))
    with np.errstate(all="ignore"):
        if operation == "convert":
            return array.astype(draw(st.sampled_from(["?", "i1", "u2", "i4", "i8", "u8", "f2", "f4", "f8"])))
        mutated = array.copy()
        number = draw(st.sampled_from([number for number in _EXTREME_NUMBERS if number != 10**400]))
        index = slice(None) if operation == "fill" or not array.size else draw(st.integers(0, array.size - 1))
        mutated.flat[index] = np.float64(number).astype(array.dtype)
    return mutated


@st.composite
def mutate_container(draw, content):
    """Damage the tensor index, the JSON header or the arrays of a container, and keep the rest well-formed."""
    prefix, body = content[:_PREFIX_SIZE], content[_PREFIX_SIZE:]
    part = draw(st.sampled_from(["arrays", "arrays", "header", "index"]))
    if part == "index":
        index_end = 8 + struct.unpack_from("<Q", body)[0]
        index = json.dumps(draw(mutate_json(json.loads(body[8:index_end])))).encode()
        return prefix + struct.pack("<Q", len(index)) + index + body[index_end:]
    arrays = safetensors.numpy.load(body)
    if part == "header":
        header = draw(mutate_json(json.loads(arrays["header"].tobytes())))
        arrays["header"] = np.frombuffer(json.dumps(header).encode(), np.uint8)
    else:
        for name in draw(st.lists(st.sampled_from(sorted(arrays)), min_size=1, max_size=3, unique=True)):
            arrays[name] = draw(mutate_array(arrays[name]))
    return prefix + safetensors.numpy.save(arrays)

"""The fast float parser returns exactly what a general JSON parser does, or declines."""

import json
import random

import numba
import numpy as np
import pytest

from fedrouter.router.serving import body_parsing
from fedrouter.router.serving.body_parsing import NOT_PARSED, PADDING

parse_floats = numba.njit(body_parsing.parse_floats)


def parse_array(text, dimension):
    """Return the float32 bytes, after comparing them with those from `json`, or None if the parser declines."""
    values = np.empty(dimension, np.float32)
    end = parse_floats(text + PADDING, 1, values)
    if end == NOT_PARSED:
        return None
    assert values.tobytes() == np.float32(json.loads(text[: end + 1], parse_int=float)).tobytes()
    return values.tobytes()


@pytest.mark.parametrize("separator", [",", ", "])
@pytest.mark.parametrize("format_value", [repr, "{:.9g}".format, "{:.4f}".format, "{:.16f}".format, "{:.20g}".format])
def test_usual_embeddings_are_parsed_exactly(separator, format_value):
    rows = np.random.default_rng(0).normal(0, 0.06, (50, 256)).astype(np.float32)
    rows[:, :5] = [0, -0.0, 1, 1.2345678e-5, -9.5]
    for row in rows.tolist():
        assert parse_array(f"[{separator.join(map(format_value, row))}]".encode(), 256) is not None


def test_values_near_a_rounding_boundary_are_exact_or_declined():
    rng = np.random.default_rng(0)
    lower_values = (10 ** rng.uniform(-46, 0.9, 2000)).astype(np.float32)
    midpoints = (np.float64(lower_values) + np.nextafter(lower_values, np.float32(np.inf))) / 2
    for relative_offset, min_count, max_count in ((0, 0, 0), (3e-16, 0, 0), (-4e-15, 1, 2000), (1e-9, 2000, 2000)):
        results = [parse_array(f"[{value!r}]".encode(), 1) for value in (midpoints * (1 + relative_offset)).tolist()]
        assert min_count <= sum(result is not None for result in results) <= max_count


@pytest.mark.parametrize(
    "text",
    ["[]", "[1]", "[1,2,3]", "[1,2,]", "[01,2]", "[1.,2]", "[.5,2]", "[-,2]", "[1e-,2]", "[1,2", "[1,2e-100]", "[1,"],
)
def test_invalid_or_unusual_arrays_are_declined(text):
    assert parse_array(text.encode(), 2) is None


def test_mutated_arrays_are_exact_or_declined():
    rng, parsed_count = random.Random(0), 0
    for _ in range(20_000):
        text = bytearray(b"[-0.012345678901234567, 1.5e-07, 0.12345678, 3]")
        for _ in range(rng.randint(1, 3)):
            start = rng.randrange(1, len(text))
            text[start : start + rng.randint(0, 2)] = rng.choices(b"00159-+.eE, ]/:\xb5\xff", k=rng.randint(0, 2))
        parsed_count += parse_array(bytes(text), 4) is not None
    assert 1000 < parsed_count < 19_000

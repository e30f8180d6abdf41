import base64

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.vectors import parse_embeddings

EXPECTED = np.array([0.5, 0, -4.7e-05], np.float32)


@pytest.mark.parametrize(
    "cell",
    [
        "[0.5,0,-0.000047]",
        "{0.5,0,-4.7e-05}",
        "{1:0.5,3:-4.7e-05}/3",
        "(0.5, 0.0, -4.7E-05)",
        "[ 5.0e-01  0.\n -4.7e-05 ]",
        "[np.float32(0.5), np.float32(0.0), np.float32(-4.7e-05)]",
        "array([ .5, 0., -4.7e-05], dtype=float32)",
        "0.5 0 -4.7e-05",
        base64.b64encode(EXPECTED).decode(),
        EXPECTED.tobytes(),
        EXPECTED.tolist(),
    ],
)
def test_every_spelling_gives_the_same_vector(cell):
    values, problems = parse_embeddings(pa.array([cell, None, cell]), 3)
    assert problems.tolist() == [Problem.NONE, Problem.MISSING_EMBEDDING, Problem.NONE]
    np.testing.assert_array_equal(values[[0, 2]], [EXPECTED, EXPECTED])


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ("[ 0.1 0.2 ... 0.5 0.6]", Problem.ELIDED_EMBEDDING),
        ("[1, 2]", Problem.WRONG_DIMENSION),
        ("[1, 2, 3, 4]", Problem.WRONG_DIMENSION),
        ("{1:0.5}/4", Problem.WRONG_DIMENSION),
        ("{5:0.5}/3", Problem.INVALID_EMBEDDING),
        ("[1, 2, 3", Problem.INVALID_EMBEDDING),
        ("[1,,2,3]", Problem.INVALID_EMBEDDING),
        ("[1, 2-3]", Problem.INVALID_EMBEDDING),
        ("[1, 2.3.4]", Problem.INVALID_EMBEDDING),
        ("[1, two, 3]", Problem.INVALID_EMBEDDING),
        ("[1, nan, 3]", Problem.NON_FINITE_EMBEDDING),
        ("[1, null, 3]", Problem.NON_FINITE_EMBEDDING),
        ("[1, 1e999, 3]", Problem.NON_FINITE_EMBEDDING),
        ([1.0, None, 3.0], Problem.NON_FINITE_EMBEDDING),
        ("[0, -0.0, 0]", Problem.ZERO_EMBEDDING),
        ("\\N", Problem.MISSING_EMBEDDING),
        ("[]", Problem.MISSING_EMBEDDING),
        ("secret", Problem.INVALID_EMBEDDING),
    ],
)
def test_bad_cell_has_a_problem(cell, expected):
    assert parse_embeddings(pa.array([cell]), 3)[1].tolist() == [expected]


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.floats(width=32, allow_nan=False, allow_infinity=False), min_size=2, max_size=9))
def test_float32_text_round_trips_exactly(numbers):
    expected = np.array(numbers, np.float32)
    values, _ = parse_embeddings(pa.array([str(numbers), str(list(expected))]), len(numbers))
    np.testing.assert_array_equal(values, [expected, expected])


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.text("0123456789.,:/-+e[]{}() an=", max_size=24))
def test_arbitrary_text_does_not_affect_its_neighbors(text):
    values, problems = parse_embeddings(pa.array(["[1,2]", text, "[3,4]"]), 2)
    assert values[[0, 2]].tolist() == [[1, 2], [3, 4]]
    assert problems[1] != Problem.NONE or np.isfinite(values[1]).all()

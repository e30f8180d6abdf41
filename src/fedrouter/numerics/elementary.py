"""The logarithm and its inverse with the same result on every CPU, which libm does not guarantee.

Both use only +, -, *, / and sqrt. For exponents within 10, they are accurate to 0.02%.
"""

import numpy as np
from numpy.typing import ArrayLike

from fedrouter.numerics.arrays import Floats

_ROOT_COUNT = 10
_MIN_VALUE = 1e-60


def compute_log(values: ArrayLike) -> Floats:
    """A value below 1e-60 counts as that."""
    roots = np.maximum(np.asarray(values, np.float64), _MIN_VALUE)
    for _ in range(_ROOT_COUNT):
        roots = np.sqrt(roots)
    return np.asarray((roots - 1 / roots) * 2 ** (_ROOT_COUNT - 1))


def compute_exp(exponents: ArrayLike) -> Floats:
    reduced = np.asarray(exponents, np.float64) / 2**_ROOT_COUNT
    powers = reduced + np.sqrt(1 + reduced * reduced)
    for _ in range(_ROOT_COUNT):
        powers = powers * powers
    return np.asarray(powers)

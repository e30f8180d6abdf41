"""Warm-up skips the compiler's imports, and leaves Numba able to compile."""

import subprocess
import sys

from fedrouter.router.serving.warm_up import warm_up_kernels

SCRIPT = """
import sys
import numba
import numpy as np
from fedrouter.router.audit.records import load_record_check
from fedrouter.router.serving.warm_up import warm_up_kernels

warm_up_kernels()
load_record_check()  # Feedback needs this kernel.
assert "numba.np.linalg" not in sys.modules
assert numba.njit(lambda count: np.arange(count).sum())(5) == 10
"""


def test_cached_kernels_load_without_the_compiler():
    warm_up_kernels()
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)

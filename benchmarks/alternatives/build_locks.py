"""A build in which only one regression at a time makes its many small calls, so that two threads do not trade the GIL.

python -m benchmarks.alternatives.build_locks --cache-directory DIR

See journal/build-speed.md.
"""

import argparse
import threading
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

from benchmarks.rounds.build import measure_build
from benchmarks.rounds.legal_uploads import LegalUploads
from fedrouter.policy.builder import load_kernels
from fedrouter.policy.builder.model import effects, regression

SECTIONS = ((effects.SlopeEffects, "update"), (regression, "fit_jointly"), (regression, "fit_cost_mixture"))


def serialize_calls(function, lock):
    def call_function(*arguments):
        with lock:
            return function(*arguments)

    return call_function


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, lock = parser.parse_args(), threading.Lock()
    uploads = LegalUploads(arguments.cache_directory)
    uploads.fill_cache()
    load_kernels()
    summaries = uploads.load_summaries(0)
    for name, sections in [("The builder", ()), ("With a lock", SECTIONS)] * arguments.repeats:
        with ExitStack() as stack:
            for owner, attribute in sections:
                stack.enter_context(patch.object(owner, attribute, serialize_calls(getattr(owner, attribute), lock)))
            spans = measure_build(summaries, uploads.world.model_specs, None)[2]
        print(f"{name}: {sum(end - start for start, end, phase in spans if phase == 'fit_regressions'):.2f} s")


if __name__ == "__main__":
    main()

"""Runs `benchmarks.year`, with its options, and follows up a suspected improvement on less evidence.

See journal/bug-improvement-in-one-area.md.
"""

from unittest import mock

from benchmarks.year.__main__ import main
from fedrouter.policy.builder.incremental import monitoring

if __name__ == "__main__":
    with mock.patch.multiple(monitoring, _MIN_FOLLOW_UP_FACTOR=0.5, _MIN_FOLLOW_UP_BONUS=0.4):
        main()

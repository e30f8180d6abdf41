"""Disables garbage collection. On SIGUSR1, a worker writes the number of its live requests and calls to a file."""

import gc
import os
import signal
from pathlib import Path


def write_count(*_):
    count = sum(type(value).__name__ in ("RoutedRequest", "UpstreamCall") for value in gc.get_objects())
    Path(os.environ["COUNT_PATH"]).write_text(str(count))


gc.disable()
signal.signal(signal.SIGUSR1, write_count)

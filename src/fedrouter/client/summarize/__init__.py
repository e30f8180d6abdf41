"""One pass over a log, from rows to a summary."""

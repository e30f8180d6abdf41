"""Compares routers on a firm's own log, and samples the log for a local blend."""

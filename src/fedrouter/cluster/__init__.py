"""Runs a cluster of local processes, and the nodes of a replicated store."""

"""Measurements of the replicated store."""

"""Recognizes the queries that a ledger already holds."""

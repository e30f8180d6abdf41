"""Transactions on SQLite and PostgreSQL, for the coordinator's store and the firm store."""

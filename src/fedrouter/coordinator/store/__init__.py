"""Durable state of a federation. One set of procedures serves SQLite and PostgreSQL."""

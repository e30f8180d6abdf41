"""Stored and transmitted data: types, bytes and signatures."""

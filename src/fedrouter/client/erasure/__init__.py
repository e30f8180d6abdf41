"""Erasure on request, and exclusion of clients and matters."""

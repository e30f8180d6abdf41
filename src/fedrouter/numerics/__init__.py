"""Compilation, clustering, integer products and array types."""

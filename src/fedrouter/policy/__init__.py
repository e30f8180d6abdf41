"""Clustering, estimation, table building and the decision function."""

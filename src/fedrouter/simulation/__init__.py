"""Simulated firms and models, baseline routers and scoring. Ground truth is used for scoring only."""

"""Upgrades from a previous release, with real processes of both releases."""

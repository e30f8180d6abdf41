"""Readers of the formats that earlier releases have stored. Nothing writes those formats."""

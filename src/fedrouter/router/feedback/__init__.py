"""Turns feedback on decisions into an evaluation log."""

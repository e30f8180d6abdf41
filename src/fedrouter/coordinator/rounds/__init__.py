"""The rules of a round, its schedule and its build."""

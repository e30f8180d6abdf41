"""The coordinator: rounds, the store, the HTTP API and the console."""

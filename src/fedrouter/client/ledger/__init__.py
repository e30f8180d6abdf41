"""The release ledger: frozen groups and cells, and their storage."""

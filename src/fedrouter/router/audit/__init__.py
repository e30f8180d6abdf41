"""The audit log: one fixed-size record per decision, kept in the data directory."""

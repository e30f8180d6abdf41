"""Sessions with the coordinator: previews and unattended rounds."""

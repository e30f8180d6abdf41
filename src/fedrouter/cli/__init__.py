"""The `fedrouter` command, one module per command group."""

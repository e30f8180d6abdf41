"""The read-only web console: server-rendered pages with no script and no outside asset."""

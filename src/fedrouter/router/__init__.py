"""The routing node, which runs inside a firm: table sync, decisions, audit log, HTTP server and client."""

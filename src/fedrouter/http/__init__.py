"""The HTTP server, the client connections and the transport that the processes share."""

"""An HTTP/1.1 server for several worker processes. It knows nothing about routing."""

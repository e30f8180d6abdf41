"""The HTTP interface of a routing node."""

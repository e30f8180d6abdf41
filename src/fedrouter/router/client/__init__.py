"""Clients of the routing nodes' HTTP API."""

from fedrouter.router.client.asynchronous import AsyncRouterClient
from fedrouter.router.client.synchronous import RouterClient

__all__ = ["AsyncRouterClient", "RouterClient"]

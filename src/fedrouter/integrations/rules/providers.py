"""Where a model is served, and which providers may receive a client's text."""

import functools
from collections.abc import Collection, Iterable, Mapping
from typing import TypeVar

import msgspec

from fedrouter.formats.federation import Name
from fedrouter.formats.identifiers import hash_identifier, list_possible_labels, parse_identifier

# None permits every provider.
AllowedProviders = frozenset[str] | None


class ModelEndpoint:
    """One address of a model. `name` identifies its circuit, and is the model's name if that has no other endpoint.

    The provider knows the model as `upstream_model`. Its fixed parameters can replace a request's output limit and
    service tiers.
    """

    max_output_tokens = 0
    service_tiers: tuple[str, ...] = ()

    def __init__(self, name: str, provider: str = "", upstream_model: str = "", failure_domain: str = "") -> None:
        self.name, self.provider, self.upstream_model = name, provider, upstream_model or name
        self.failure_domain = failure_domain  # Endpoints with the same one can fail together.


_Endpoint = TypeVar("_Endpoint", bound=ModelEndpoint)


class ClientSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One `[clients.NAME]` table."""

    allowed_providers: frozenset[Name]


class ClientRules:
    """Labels match as they do for an exclusion. A label that names several clients gets what all of them allow."""

    def __init__(self, clients: Mapping[str, ClientSettings]) -> None:
        self._providers_by_digest: dict[int, frozenset[str]] = {}
        for name, settings in clients.items():
            for _, digest in parse_identifier("client", name):
                providers = self._providers_by_digest.get(digest, settings.allowed_providers)
                self._providers_by_digest[digest] = providers & settings.allowed_providers
        self.find_providers = functools.lru_cache(16384)(self._find_providers)

    def find_providers_by_digests(self, digests: Iterable[int]) -> AllowedProviders:
        matches = [self._providers_by_digest[digest] for digest in digests if digest in self._providers_by_digest]
        return frozenset.intersection(*matches) if matches else None

    def _find_providers(self, client: str | None) -> AllowedProviders:
        if not client or not self._providers_by_digest:
            return None
        labels = (client, *list_possible_labels(client))
        return self.find_providers_by_digests(hash_identifier("client", label) for label in labels)


def select_endpoints(endpoints: Collection[_Endpoint], allowed_providers: AllowedProviders) -> Collection[_Endpoint]:
    if allowed_providers is None:
        return endpoints
    return [endpoint for endpoint in endpoints if endpoint.provider in allowed_providers]

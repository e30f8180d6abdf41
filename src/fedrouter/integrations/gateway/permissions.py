"""Applies the caller's key, its headers and the config to a decoded request."""

from msgspec.structs import replace

from fedrouter.errors import AuthorizationError, InvalidInputError, NotFoundError
from fedrouter.formats.identifiers import has_label
from fedrouter.integrations.gateway.access import Grant
from fedrouter.integrations.gateway.reloading import ActiveConfig
from fedrouter.integrations.gateway.requests import HeadFields, ModelRequest, apply_labels
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.rules.request_fields import refuse_upstream_fallbacks
from fedrouter.integrations.rules.restrictions import narrow_models


def restrict_request(request: ModelRequest, head: HeadFields, grant: Grant, config: ActiveConfig) -> ModelRequest:
    """Return `request` with its labels, only the models that its key allows, and the pool's name of a named model."""
    model, options = request.model, request.options
    if head.client or head.matter or grant.client or grant.matter:
        options = apply_labels(options, head, grant.client, grant.matter)
    # A matter may be one of a client with allowed_providers.
    needs_client = config.settings.requires_client or (config.settings.clients and has_label("matter", options.matter))
    if needs_client and not has_label("client", options.client):
        raise InvalidInputError("the request names no client; set the header x-fedrouter-client", "client_required")
    if model != AUTO_MODEL:
        if model not in config.models_by_name:
            names = [AUTO_MODEL, *config.upstreams]
            raise NotFoundError(f"model is unknown, expected one of {names}", "model_not_found")
        model = config.models_by_name[model]
    if grant.allowed_models is not None:
        if model != AUTO_MODEL and model not in grant.allowed_models:
            message = f"the request is for [upstreams.{model}], and this key allows only {list(grant.allowed_models)}"
            raise AuthorizationError(message, "model_not_allowed")
        options = narrow_models(options, grant.allowed_models)
    if config.settings.shadow:
        refuse_upstream_fallbacks(request.fields)
    is_changed = model != request.model or options is not request.options
    return replace(request, model=model, options=options) if is_changed else request

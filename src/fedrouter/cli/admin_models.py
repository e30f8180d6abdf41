"""`fedrouter admin model`."""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Annotated, Any

import typer

from fedrouter.cli.admin_context import create_admin_client, create_publishing_client, print_reply
from fedrouter.cli.output import JsonOption
from fedrouter.formats import admin_messages as api
from fedrouter.formats.admin_messages import PoolChange
from fedrouter.formats.federation import ModelSpec

app = typer.Typer(help="Change the model pool. Each change publishes a new table version.", no_args_is_help=True)

InputPriceOption = Annotated[float | None, typer.Option(min=0, max=1e6, help="USD per million input tokens.")]
OutputPriceOption = Annotated[float | None, typer.Option(min=0, max=1e6, help="USD per million output tokens.")]
CachedPriceOption = Annotated[float | None, typer.Option(min=0, max=1e6, help="USD per million cached input tokens.")]
FamilyOption = Annotated[str | None, typer.Option(help="A name that all versions and efforts of one model share.")]
EffortOption = Annotated[str | None, typer.Option(help="The level of reasoning effort, such as low or high.")]
DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Print the traffic and the spend that would move.")]
ConfirmOption = Annotated[bool, typer.Option("--confirm", help="Accept a price that looks like a typing error.")]


def describe_models(models: Sequence[ModelSpec]) -> list[dict[str, object]]:
    return [
        {
            "name": model.name,
            "context_tokens": model.context_tokens,
            "price_factor": model.price_factor,
            "input_price": model.current_input_price,
            "output_price": model.current_output_price,
            "cached_input_price": model.current_cached_input_price,
            "family": model.family,
            "effort": model.effort,
        }
        for model in models
    ]


def _print_change(change: PoolChange, as_json: bool) -> None:
    print_reply({"table_version": change.table_version, "models": describe_models(change.models)}, as_json)


def _change_pool(
    context: typer.Context,
    operation: api.Operation[Any, PoolChange],
    request: api.PoolRequest,
    *,
    dry_run: bool,
    as_json: bool,
) -> None:
    client = create_publishing_client(context)
    preview = client.call(api.PREVIEW_POOL, request)
    result = {"effect": preview.effect, "warnings": preview.warnings}
    if dry_run:
        print_reply({"table_version": None, "models": describe_models(preview.models), **result}, as_json)
    else:
        change = client.call(operation, request.add or request.retire or request.set_price)
        print_reply(
            {"table_version": change.table_version, "models": describe_models(change.models), **result}, as_json
        )


@app.command("list")
def list_models(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the model pool."""
    print_reply(describe_models(create_admin_client(context).list_models()), as_json)


@app.command("add")
def add_model(
    context: typer.Context,
    name: str,
    context_tokens: Annotated[int | None, typer.Option(min=1, help="Size of the model's context window.")] = None,
    input_price: InputPriceOption = None,
    output_price: OutputPriceOption = None,
    cached_input_price: CachedPriceOption = None,
    family: FamilyOption = None,
    effort: EffortOption = None,
    dry_run: DryRunOption = False,
    confirm: ConfirmOption = False,
    as_json: JsonOption = False,
) -> None:
    """Add a model. It gets traffic only through exploration until a round brings evidence."""
    request = api.PoolRequest(
        add=api.NewModel(name, context_tokens, input_price, output_price, cached_input_price, confirm, family, effort)
    )
    _change_pool(context, api.ADD_MODEL, request, dry_run=dry_run, as_json=as_json)


@app.command("retire")
def retire_model(context: typer.Context, name: str, dry_run: DryRunOption = False, as_json: JsonOption = False) -> None:
    """Remove a model from the pool at once."""
    if dry_run:
        request = api.PoolRequest(retire=api.ModelSelector(name))
        _change_pool(context, api.RETIRE_MODEL, request, dry_run=True, as_json=as_json)
    else:
        _print_change(create_admin_client(context).retire_model(name), as_json)


@app.command("set-context")
def set_context_size(
    context: typer.Context,
    name: str,
    context_tokens: Annotated[int, typer.Option(min=1, help="Size of the model's context window.")],
    as_json: JsonOption = False,
) -> None:
    """Set a model's context size, so that gateways exclude it for longer requests."""
    _print_change(create_admin_client(context).set_model_context(name, context_tokens), as_json)


@app.command("set-family")
def set_family(
    context: typer.Context,
    name: str,
    family: FamilyOption = None,
    effort: EffortOption = None,
    as_json: JsonOption = False,
) -> None:
    """Replace a model's family and effort. From the next round on, the models of a family share evidence."""
    _print_change(create_admin_client(context).set_model_family(name, family, effort), as_json)


@app.command("set-price")
def set_price(
    context: typer.Context,
    name: str,
    input_price: InputPriceOption = None,
    output_price: OutputPriceOption = None,
    cached_input_price: CachedPriceOption = None,
    factor: Annotated[
        float | None, typer.Option(min=1e-6, max=1e6, help="New price divided by the price at registration.")
    ] = None,
    since: Annotated[
        datetime | None, typer.Option(help="When the provider changed the price, in UTC. Default: now.")
    ] = None,
    dry_run: DryRunOption = False,
    confirm: ConfirmOption = False,
    as_json: JsonOption = False,
) -> None:
    """Change a model's price at once, without new evaluations."""
    has_list_price = input_price is not None or output_price is not None
    if (factor is not None and has_list_price) or (factor, cached_input_price, has_list_price) == (None, None, False):
        raise typer.BadParameter("give either --factor, or --input-price and --output-price")
    time_ms = None if since is None else int(1000 * since.replace(tzinfo=UTC).timestamp())
    request = api.PoolRequest(
        set_price=api.NewPrice(name, factor, time_ms, input_price, output_price, cached_input_price, confirm)
    )
    _change_pool(context, api.SET_PRICE, request, dry_run=dry_run, as_json=as_json)

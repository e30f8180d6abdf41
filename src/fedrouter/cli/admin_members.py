"""`fedrouter admin firm`, `node` and `operator`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedrouter.cli.admin_context import create_admin_client, print_reply
from fedrouter.cli.output import JsonOption
from fedrouter.coordinator.enrolment import enrol_members, get_credentials_file_name, replace_member_token
from fedrouter.coordinator.firm_file import check_name_spellings, read_firm_file
from fedrouter.formats.admin_messages import DEFAULT_GRACE_SECONDS, MAX_SAMPLE_WEIGHT, MemberRole

firm_app = typer.Typer(help="Enrol and manage firms.", no_args_is_help=True)
node_app = typer.Typer(help="Issue read-only credentials and list routing nodes.", no_args_is_help=True)
operator_app = typer.Typer(help="Give each operator a credential, which names them in `history`.", no_args_is_help=True)

OutputOption = Annotated[Path, typer.Option("--output", dir_okay=False, help="Credentials file to write.")]
WeightOption = Annotated[
    int,
    typer.Option("--sample-weight", min=1, max=MAX_SAMPLE_WEIGHT, help="Number of evaluations that the firm holds."),
]
GraceOption = Annotated[float, typer.Option(min=0, max=366 * 24, help="How long the old token can still read tables.")]


def _replace_token(
    context: typer.Context, role: MemberRole, name: str, output: Path, grace_hours: float
) -> dict[str, object]:
    replace_member_token(create_admin_client(context), role, name, output, 3600 * grace_hours)
    return {"name": name, "credentials": output, "grace_hours": grace_hours}


@firm_app.command("add")
def add_firm(
    context: typer.Context, name: str, sample_weight: WeightOption, output: OutputOption, as_json: JsonOption = False
) -> None:
    """Enrol a firm and write its credential. It takes part from the next round that opens."""
    enrol_members(create_admin_client(context), "firm", {name: (output, sample_weight)})
    print_reply({"name": name, "sample_weight": sample_weight, "credentials": output}, as_json)


@firm_app.command("import")
def import_firms(
    context: typer.Context,
    file: Annotated[Path, typer.Argument(help="CSV file with the columns name and sample_weight.")],
    output_directory: Annotated[Path, typer.Option(help="Receives one credentials file per firm.")] = Path(
        "credentials"
    ),
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Print what the file contains; enrol nothing.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Enrol all firms of a file, or none. Repeating it with the same directory adds new firms and updates weights."""
    weights = read_firm_file(file)
    members = {name: (output_directory / get_credentials_file_name(name), weights[name]) for name in weights}
    firms = [{"name": name, "sample_weight": weight, "credentials": path} for name, (path, weight) in members.items()]
    if dry_run:
        print_reply({"firms": firms}, as_json)
        return
    client = create_admin_client(context)
    check_name_spellings(weights, {firm.name for firm in client.list_firms() if firm.state != "removed"})
    counts = msgspec.structs.asdict(enrol_members(client, "firm", members))
    print_reply({**counts, "output_directory": output_directory, **({"firms": firms} if as_json else {})}, as_json)


@firm_app.command("list")
def list_firms(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the firms, their weights and the latest round that each uploaded to."""
    print_reply(create_admin_client(context).list_firms(), as_json)


@firm_app.command("set-weight")
def set_weight(context: typer.Context, name: str, sample_weight: WeightOption, as_json: JsonOption = False) -> None:
    """Set a firm's weight for the rounds that open from now on."""
    print_reply(create_admin_client(context).set_firm_weight(name, sample_weight), as_json)


@firm_app.command("replace-token")
def replace_firm_token(
    context: typer.Context,
    name: str,
    output: OutputOption,
    grace_hours: GraceOption = DEFAULT_GRACE_SECONDS / 3600,
    as_json: JsonOption = False,
) -> None:
    """Write a new credential for a firm. The old token cannot upload any more, but its nodes stay current."""
    print_reply(_replace_token(context, "firm", name, output, grace_hours), as_json)


@firm_app.command("revoke")
def revoke_firm(context: typer.Context, name: str, as_json: JsonOption = False) -> None:
    """Invalidate a firm's credential. `firm add` issues a new one."""
    print_reply(create_admin_client(context).revoke_member(name), as_json)


@firm_app.command("remove")
def remove_firm(context: typer.Context, name: str, as_json: JsonOption = False) -> None:
    """Invalidate a firm's credential and delete its uploads. Manifests and tables stay."""
    print_reply(create_admin_client(context).remove_member(name), as_json)


@node_app.command("add")
def add_node(
    context: typer.Context,
    name: str,
    output: OutputOption,
    firm: Annotated[str | None, typer.Option(help="The firm that runs the nodes. Removing it revokes them.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a credential that can only read tables."""
    enrol_members(create_admin_client(context), "node", {name: (output, None)}, firm)
    print_reply({"name": name, "credentials": output}, as_json)


@node_app.command("replace-token")
def replace_node_token(
    context: typer.Context,
    name: str,
    output: OutputOption,
    grace_hours: GraceOption = DEFAULT_GRACE_SECONDS / 3600,
    as_json: JsonOption = False,
) -> None:
    """Write a new credential in place of one from `node add`."""
    print_reply(_replace_token(context, "node", name, output, grace_hours), as_json)


@node_app.command("revoke")
def revoke_node(context: typer.Context, name: str, as_json: JsonOption = False) -> None:
    """Invalidate a credential from `node add`, and drop its nodes from the list."""
    print_reply({"name": create_admin_client(context).remove_member(name, "node").name, "state": "revoked"}, as_json)


@node_app.command("list")
def list_nodes(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the routing nodes that polled in the last 7 days, with the version that each serves."""
    print_reply(create_admin_client(context).list_nodes(), as_json)


@operator_app.command("add")
def add_operator(context: typer.Context, name: str, output: OutputOption, as_json: JsonOption = False) -> None:
    """Write a credential that can run every admin command."""
    enrol_members(create_admin_client(context), "admin", {name: (output, None)})
    print_reply({"name": name, "credentials": output}, as_json)


@operator_app.command("list")
def list_operators(context: typer.Context, as_json: JsonOption = False) -> None:
    """List the active and revoked operators."""
    operators = create_admin_client(context).list_operators()
    print_reply([{"name": operator.name, "state": operator.state} for operator in operators], as_json)


@operator_app.command("revoke")
def revoke_operator(context: typer.Context, name: str, as_json: JsonOption = False) -> None:
    """Invalidate another operator's credential."""
    operator = create_admin_client(context).revoke_member(name, "admin")
    print_reply({"name": operator.name, "state": operator.state}, as_json)

"""Entry point. Only the module of the requested command group is imported, which keeps start-up short."""

import atexit
import gc
import importlib
import io
import sys
from typing import Annotated, Any

import typer

from fedrouter.cli.output import JsonOption, print_progress, print_result
from fedrouter.errors import FedRouterError, convert_os_errors

# Command group -> help. The module `fedrouter.cli.<group>` defines the Typer application `app`.
# Python's default costs an upload of a small log 0.5 s. The servers set their own.
_CLIENT_GC_THRESHOLD = 50_000
COMMAND_GROUPS = {
    "demo": "Run a simulated cooperative on a real local cluster and write a report.",
    "cluster": "Start and stop a cluster of local processes, or one node of a replicated store.",
    "admin": "Operate a federation: firms, models, rounds, tables and nodes.",
    "client": "Check, preview, upload and evaluate a firm's log.",
    "router": "Run a routing node.",
    "gateway": "Run the OpenAI-compatible gateway.",
    "audit": "Explain and replay recorded decisions.",
    "coordinator": "Initialize, run and back up a coordinator.",
    "simulate": "Write the logs of a simulated cooperative as files.",
}


def _create_overview_application() -> typer.Typer:
    application = typer.Typer(help="Federated, cost-aware routing of queries to language models.", no_args_is_help=True)

    @application.callback(invoke_without_command=True)
    def print_version(
        context: typer.Context,
        version: Annotated[bool, typer.Option("--version", help="Print the version.")] = False,
        as_json: JsonOption = False,
    ) -> None:
        from importlib import metadata

        if not version:
            context.fail("Missing command.")
        number = metadata.version("fedrouter")
        print_result({"version": number}, as_json, f"fedrouter {number}")

    for name, description in COMMAND_GROUPS.items():
        application.add_typer(typer.Typer(), name=name, help=description)
    return application


def _prepare_command(command: Any) -> None:
    """Apply the rules that all commands share to `command` and to its subcommands."""
    parse_arguments = command.parse_args

    def parse_unique_options(context: typer.Context, arguments: list[str]) -> Any:
        """The parser keeps only the last value of an option that takes one, which would drop the others silently."""
        given_options = command.make_parser(context).parse_args(list(arguments))[2]
        for option in given_options:
            has_value = not getattr(option, "is_flag", False) or option.secondary_opts
            if has_value and not option.multiple and (count := given_options.count(option)) > 1:
                raise typer.BadParameter(f"given {count} times, expected at most once", context, option)
        return parse_arguments(context, arguments)

    command.parse_args, command.rich_markup_mode = parse_unique_options, "rich"
    command.params = [option for option in command.params if not str(option.name).endswith("_completion")]
    for entry in (command, *command.params):
        if getattr(entry, "help", None):
            entry.help = entry.help.replace("[", r"\[")  # Rich would take `[node]` for a style, and drop it.
    for subcommand in getattr(command, "commands", {}).values():
        _prepare_command(subcommand)


def load_command(group: str | None) -> Any:
    """Return the command of one of COMMAND_GROUPS, or the overview."""
    application = importlib.import_module(f"fedrouter.cli.{group}").app if group else _create_overview_application()
    # Calling the application would install Rich's tracebacks, which can print variables that hold queries or tokens.
    command = typer.main.get_command(application)
    _prepare_command(command)
    return command


def _run_command(arguments: list[str]) -> None:
    if arguments and arguments[0] in COMMAND_GROUPS:
        load_command(arguments[0])(arguments[1:], prog_name=f"fedrouter {arguments[0]}")
    else:
        load_command(None)(arguments, prog_name="fedrouter")


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")
    arguments = sys.argv[1:]
    # The interpreter's last garbage collections would take over 1 s for the objects of the imports and the kernels.
    atexit.register(gc.freeze)
    if arguments[:1] == ["client"]:
        gc.set_threshold(_CLIENT_GC_THRESHOLD)
    try:
        with convert_os_errors():
            _run_command(arguments)
    except SystemExit as exit_request:
        # Typer prints a usage error on standard error, and exits while it handles that exception.
        cause = exit_request.__context__
        if "--json" in arguments and cause is not None and hasattr(cause, "format_message"):
            print_result({"error": {"code": "usage", "message": cause.format_message()}}, as_json=True)
        raise
    except FedRouterError as error:
        if "--json" in arguments:
            print_result({"error": {"code": error.code, "message": str(error)}}, as_json=True)
        print_progress(f"error: {error}")
        sys.exit(error.exit_status)

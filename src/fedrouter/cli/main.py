"""Entry point. Only the module of the requested command group is imported, which keeps start-up short."""

import importlib
import io
import sys
from typing import Annotated

import typer

from fedrouter.cli.output import JsonOption, print_progress, print_result
from fedrouter.errors import FedRouterError, convert_os_errors

# Command group -> help. The module `fedrouter.cli.<group>` defines the Typer application `app`.
_COMMAND_GROUPS = {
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
        version: Annotated[bool, typer.Option("--version", help="Print the version.")], as_json: JsonOption = False
    ) -> None:
        from importlib import metadata

        number = metadata.version("fedrouter")
        print_result({"version": number}, as_json, f"fedrouter {number}")

    for name, description in _COMMAND_GROUPS.items():
        application.add_typer(typer.Typer(), name=name, help=description)
    return application


def _run_command(arguments: list[str]) -> None:
    if arguments and arguments[0] in _COMMAND_GROUPS:
        group, *arguments = arguments
        application, program_name = importlib.import_module(f"fedrouter.cli.{group}").app, f"fedrouter {group}"
    else:
        application, program_name = _create_overview_application(), "fedrouter"
    # Calling the application would install Rich's tracebacks, which can print variables that hold queries or tokens.
    command = typer.main.get_command(application)
    command.params = [option for option in command.params if not str(option.name).endswith("_completion")]
    command(arguments, prog_name=program_name)


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")
    arguments = sys.argv[1:]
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

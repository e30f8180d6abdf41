"""The rules that hold for every command: repeated options, and help texts."""

import re
import sys

import pytest
import typer

from fedrouter.cli.main import COMMAND_GROUPS, load_command, main


def walk_commands(command):
    yield command
    for subcommand in getattr(command, "commands", {}).values():
        yield from walk_commands(subcommand)


def run_main(monkeypatch, *arguments):
    monkeypatch.setattr(sys, "argv", ["fedrouter", *map(str, arguments)])
    with pytest.raises(SystemExit) as exit_request:
        main()
    return exit_request.value.code


@pytest.mark.parametrize("group", COMMAND_GROUPS)
def test_every_repeated_option_keeps_both_values_or_is_refused(group):
    option_count = 0
    for command in walk_commands(load_command(group)):
        for option in command.params:
            if option.param_type_name != "option" or option.is_flag:
                continue
            option_count += 1
            arguments = [option.opts[0], "1", f"{option.opts[-1]}=2"]
            if option.multiple:
                assert command.make_parser(typer.Context(command)).parse_args(arguments)[0][option.name] == ["1", "2"]
            else:
                with pytest.raises(typer.BadParameter, match="given 2 times") as error:
                    command.make_context(command.name, arguments)
                assert error.value.param is option
    assert option_count


@pytest.mark.parametrize("command", ["router block large", "gateway report", "audit replay --credentials node.json"])
def test_repeated_data_directory_is_a_usage_error_and_changes_nothing(command, tmp_path, monkeypatch, capsys):
    options = ["--data-directory", tmp_path, "--data-directory", tmp_path, "--json", "--json"]
    assert run_main(monkeypatch, *command.split(), *options) == 2
    assert re.search('"usage".*--data-directory.*given 2 times', capsys.readouterr().out)
    assert not list(tmp_path.iterdir())


def test_help_keeps_words_in_brackets(monkeypatch, capsys):
    assert run_main(monkeypatch, "gateway", "serve", "--help") == 0
    output = capsys.readouterr().out
    assert ("[upstreams.NAME]" in output, "[node]" in output, "\\" in output) == (True, True, False)


def test_version_is_optional_but_a_command_is_not(monkeypatch, capsys):
    assert run_main(monkeypatch, "--help") == 0
    assert "required" not in capsys.readouterr().out
    assert run_main(monkeypatch, "--version") == 0
    assert re.fullmatch(r"fedrouter \d+\.\d+\S+\n", capsys.readouterr().out)
    assert run_main(monkeypatch, "--json") == 2

"""The docs name only pages, headings, commands and options that exist."""

import functools
import importlib
import re
from pathlib import Path

import pytest
import typer.main

ROOT_DIRECTORY = Path(__file__).parents[2]
PAGES = [*ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("docs/**/*.md")]
COMMAND_GROUPS = "admin|audit|client|cluster|coordinator|demo|gateway|router|simulate"

parametrize_pages = pytest.mark.parametrize(
    "page", sorted(PAGES), ids=lambda page: str(page.relative_to(ROOT_DIRECTORY))
)


def read_prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@functools.cache
def load_command(group):
    return typer.main.get_command(importlib.import_module(f"fedrouter.cli.{group}").app)


def find_unknown_argument(group, arguments):
    command, remaining_arguments = load_command(group), iter(arguments)
    for argument in remaining_arguments:
        is_group = hasattr(command, "commands")
        if argument.startswith("--"):
            options = {name for parameter in command.params for name in (*parameter.opts, *parameter.secondary_opts)}
            if argument.partition("=")[0] not in {"--help", *options}:
                return argument
            if is_group:
                next(remaining_arguments, None)
        elif is_group and re.fullmatch(r"[a-z-]+", argument):
            if argument not in command.commands:
                return argument
            command = command.commands[argument]
    return None


@parametrize_pages
def test_links_have_targets(page):
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page)):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    assert broken_links == []


@parametrize_pages
def test_commands_and_options_exist(page):
    commands = re.findall(rf"\bfedrouter ({COMMAND_GROUPS}) ([^`\n#;&|]*)", page.read_text().replace("\\\n", ""))
    assert [(group, line) for group, line in commands if find_unknown_argument(group, line.split())] == []


@pytest.mark.parametrize(
    ("line", "expected"),
    [("--credentials a.json firm add a --output b", None), ("firm enrol a", "enrol"), ("firm add a --to b", "--to")],
)
def test_unknown_argument_is_found(line, expected):
    assert find_unknown_argument("admin", line.split()) == expected

"""Renders the overview as one HTML page, without a script or any other resource."""

import functools
import math
from collections.abc import Iterable
from datetime import UTC, date, datetime
from importlib import resources

import jinja2

from fedrouter.integrations.report.overview import Overview
from fedrouter.integrations.report.recipients import Recipient
from fedrouter.integrations.usage.report import describe_gap, format_dollars

CONTENT_SECURITY_POLICY = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'"
_OUTCOME_NAMES = {
    "answer": "answered",
    "unanswered": "failed or hedged",
    "refused": "refused",
    "judge": "judged",
    "token_count": "counted tokens",
    "embedding": "embedded",
    "calibration": "in calibration",
}


def render_page(overview: Overview, is_served: bool = False) -> str:
    """A page that `is_served` has forms for the month and the client."""
    return _load_template().render(overview=overview, is_served=is_served, now=datetime.now(UTC))


def format_recipients(recipients: Iterable[Recipient]) -> list[dict[str, str]]:
    """Return the cells that the page and the command show, by column."""
    return [
        {
            "client": entry.client or "(none)",
            "provider": entry.provider or "not recorded",
            "models": ", ".join(entry.models),
            "calls": ", ".join(f"{count:,} {_OUTCOME_NAMES[outcome]}" for outcome, count in entry.call_counts.items()),
            "months": " to ".join(sorted({entry.first_month, entry.last_month})),
        }
        for entry in recipients
    ]


@functools.cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
    )
    environment.filters |= {"dollars": format_dollars, "count": "{:,}".format, "period": _format_period}
    environment.filters |= {"gap": describe_gap, "cells": format_recipients, "round_up": _round_up}
    source = resources.files(__package__).joinpath("page.html").read_text(encoding="utf-8")
    return environment.from_string(source, {"content_security_policy": CONTENT_SECURITY_POLICY})


def _format_period(period: str, date_format: str) -> str:
    """`period` is a month or a day."""
    return date.fromisoformat(f"{period}-01"[:10]).strftime(date_format)


def _round_up(value: float) -> float:
    """Return the end of an axis: a round number whose half is round too."""
    unit = 10.0 ** math.floor(math.log10(value)) if value > 0 else 1.0
    return next(step * unit for step in (1, 1.2, 1.6, 2, 3, 4, 5, 6, 8, 10) if step * unit >= value)

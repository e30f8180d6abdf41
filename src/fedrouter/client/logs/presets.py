"""Column names and row filters of the standard layout and of other tools' exports."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

from fedrouter.client.logs.config import Role
from fedrouter.client.logs.report import Problem


@dataclass(frozen=True)
class RowFilter:
    """Rows whose non-empty `column` matches the regular expression `pattern`, ignoring case, have `problem`."""

    column: str
    pattern: str
    problem: Problem


@dataclass(frozen=True)
class Preset:
    columns: Mapping[str, tuple[str, ...]]
    filters: tuple[RowFilter, ...] = ()


_STANDARD_COLUMNS: dict[str, tuple[str, ...]] = {role: (role,) for role in get_args(Role)} | {
    "client": ("client", "client_id"),
    "matter": ("matter", "matter_id"),
    "input_tokens": ("input_tokens", "prompt_tokens"),
    "output_tokens": ("output_tokens", "completion_tokens"),
}

PRESETS = {
    None: Preset(_STANDARD_COLUMNS),
    # The table LiteLLM_SpendLogs, then StandardLoggingPayload. `model_group` is an alias, so it is never used.
    "litellm": Preset(
        _STANDARD_COLUMNS
        | {
            "client": ("client", "metadata.spend_logs_metadata.client"),
            "matter": ("matter", "metadata.spend_logs_metadata.matter"),
            "cost": ("spend", "response_cost"),
            "quality": ("quality", "metadata.spend_logs_metadata.quality"),
            "timestamp": ("startTime",),
            "query": ("proxy_server_request", "messages"),
        },
        (
            RowFilter(
                "call_type",
                r"(?!(a?(text_)?completion|a?responses|a?anthropic_messages)$).*",
                Problem.NOT_A_COMPLETION,
            ),
            RowFilter("status", "failure", Problem.FAILED_CALL),
            RowFilter("cache_hit", "true|t|1", Problem.CACHE_HIT),
            RowFilter("request_id", ".*_cache_hit.*", Problem.CACHE_HIT),
            RowFilter("id", ".*_cache_hit.*", Problem.CACHE_HIT),
        ),
    ),
    # `model_id` is an entry of Langfuse's price list, so it is never used.
    "langfuse": Preset(
        _STANDARD_COLUMNS
        | {
            "client": ("client", "metadata.client"),
            "matter": ("matter", "metadata.matter"),
            "model": ("provided_model_name", "model"),
            "cost": ("total_cost", "cost_details.total"),
            "timestamp": ("start_time",),
            "query": ("input",),
        },
        (
            RowFilter("type", "(?!generation$).*", Problem.NOT_A_COMPLETION),
            RowFilter("level", "error", Problem.FAILED_CALL),
        ),
    ),
}


def find_langfuse_observations(path: Path) -> Path:
    """Return the observations of an export directory. An export can hold both versions of the same rows."""
    return next((path / name for name in ("observations_v2", "observations") if (path / name).is_dir()), path)

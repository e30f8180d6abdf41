"""Column names and row filters of the standard layout and of other tools' exports."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.config import Role
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.scalars import map_cells


@dataclass(frozen=True)
class RowFilter:
    """Rows whose non-empty `column` matches the regular expression `pattern`, ignoring case, have `problem`."""

    column: str
    pattern: str
    problem: Problem


@dataclass(frozen=True)
class Preset:
    """Labels are searched at any depth of `metadata_columns`. `owner_columns` may or may not name a client."""

    columns: Mapping[str, tuple[str, ...]]
    filters: tuple[RowFilter, ...] = ()
    metadata_columns: tuple[str, ...] = ()
    owner_columns: tuple[str, ...] = ()

    def apply_filters(self, batch: RawBatch, problems: NDArray[np.uint8]) -> None:
        for row_filter in self.filters:
            if (cells := batch.cells.get(f"filter:{row_filter.column}")) is not None:
                pattern = re.compile(f"(?=.)(?:{row_filter.pattern})", re.IGNORECASE)
                mark_rows(problems, map_cells(cells, pattern.fullmatch, np.bool_), row_filter.problem)


_STANDARD_COLUMNS: dict[str, tuple[str, ...]] = {
    role: (role,) for role in get_args(Role) if role not in ("client", "matter")
} | {
    "input_tokens": ("input_tokens", "prompt_tokens"),
    "output_tokens": ("output_tokens", "completion_tokens"),
}
# The LiteLLM plug-in leaves its decision under `routing_plugin_signals`. Applications can use the other two.
_DECISION_PATHS = (
    "",
    "metadata.fedrouter.",
    "metadata.routing_plugin_signals.fedrouter.",
    "metadata.spend_logs_metadata.fedrouter.",
)
_DECISION_COLUMNS = {
    name: tuple(path + name for path in _DECISION_PATHS)
    for name in ("table_version", "is_exploration", "expected_quality", "expected_cost", "task")
}

PRESETS = {
    # Feedback rows have these columns. Only `client calibrate` writes `possible_labels`.
    None: Preset(
        _STANDARD_COLUMNS
        | {name: (name,) for name in ("cost_source", "price_factor", "text_digest", "encrypted_digests", "excerpt")},
        owner_columns=("possible_labels",),
    ),
    # The table LiteLLM_SpendLogs, then StandardLoggingPayload. `model_group` is an alias, so it is never used.
    "litellm": Preset(
        _STANDARD_COLUMNS
        | {
            **_DECISION_COLUMNS,
            "reasoning_tokens": (
                "reasoning_tokens",
                "metadata.usage_object.completion_tokens_details.reasoning_tokens",
            ),
            "cached_tokens": ("cached_tokens", "metadata.usage_object.prompt_tokens_details.cached_tokens"),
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
        ("metadata", "request_tags", "proxy_server_request"),
        ("end_user", "user", "team_id", "organization_id", "session_id"),
    ),
    # `model_id` is an entry of Langfuse's price list, so it is never used.
    "langfuse": Preset(
        _STANDARD_COLUMNS
        | {
            **_DECISION_COLUMNS,
            **{name: (name,) for name in ("trace_id", "usage_details", "cost_details")},
            "model": ("provided_model_name", "model"),
            "cost": ("total_cost", "cost_details.total"),
            "timestamp": ("start_time",),
            "query": ("input",),
        },
        (
            RowFilter("type", "(?!generation$).*", Problem.NOT_A_COMPLETION),
            RowFilter("level", "error", Problem.FAILED_CALL),
        ),
        ("metadata", "trace_metadata", "tags", "trace_tags"),
        ("user_id", "session_id"),
    ),
}

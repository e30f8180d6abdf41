"""A dry run over a log: what is usable, what is not and where, without any content."""

from collections.abc import Sequence

import msgspec

from fedrouter.client.logs.report import ProblemSummary, select_printable_names
from fedrouter.client.logs.rows import create_model_resolver
from fedrouter.client.logs.source import FileLog
from fedrouter.formats.federation import MIN_CENTROID_SIZE, EmbeddingSpace


class CheckResult(msgspec.Struct, frozen=True):
    """`models` and `unknown_models` give row counts by name. `is_ready` means that an upload can read the log."""

    is_ready: bool
    row_count: int
    usable_row_count: int
    invalid_row_count: int
    embedding_space: EmbeddingSpace
    models: dict[str, int]
    unknown_models: dict[str, int]
    problems: list[ProblemSummary]


def check_log(log: FileLog, models: Sequence[str] | None = None, space: EmbeddingSpace | None = None) -> CheckResult:
    """Without `models`, every name in the log counts as a model. Without `space`, the log's own applies."""
    space, pool = space or log.detect_embedding_space(), list(models or ())
    if not models:
        pool = list(dict.fromkeys([*log.config.aliases.values(), *log.config.default_costs]))
        resolve_model = create_model_resolver(pool, log.config.aliases)
        names = {name.casefold(): name for name in log.list_model_cells() if resolve_model(name) < 0}
        pool += [name for key, name in names.items() if key != "auto"]
    report = log.check_rows(pool, space)
    return CheckResult(
        report.usable_row_count >= MIN_CENTROID_SIZE and report.invalid_row_count <= log.config.max_invalid_rows,
        report.row_count,
        report.usable_row_count,
        report.invalid_row_count,
        space,
        {name: report.usable_row_counts[name] for name in models}
        if models
        else select_printable_names(report.usable_row_counts),
        select_printable_names(report.unknown_model_counts),
        [report.problems[problem] for problem in sorted(report.problems)],
    )

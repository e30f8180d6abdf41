"""Opens a log with the restrictions of a firm's state directory. Every command that has one reads through this."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from fedrouter.client.grade_copy import get_copy_directory
from fedrouter.client.ledger.state import LedgerHeader
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.config import LogConfig, load_log_config
from fedrouter.client.logs.source import FileLog, open_log
from fedrouter.client.vocabulary.log_words import count_party_lines
from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import PathLike


def open_filtered_log(
    paths: PathLike | Sequence[PathLike],
    log_config: PathLike | LogConfig | None,
    store: LedgerStore,
    header: LedgerHeader,
    embedding_space_name: str | None = None,
) -> FileLog:
    """`embedding_space_name` is the space of a log whose settings declare none."""
    if header.has_exclusions and log_config is None:
        raise InvalidInputError(
            "the latest release had [exclude] entries, but no log config is given; pass --log-config (for calibrate, "
            "set log_config in [judge]), with a config that has no [exclude] if the exclusions have ended",
            "missing_log_config",
        )
    config = log_config or LogConfig()
    config = config if isinstance(config, LogConfig) else load_log_config(config)
    # An export without results keeps its header line.
    min_line_count = min(header.party_line_count, 2)
    if min_line_count and (log_config is None or (config.party_list and count_party_lines(config) < min_line_count)):
        cause = f"party_list={str(config.party_list)!r} has no name below a header line"
        cause = "no log config is given" if log_config is None else cause
        raise InvalidInputError(
            f"the latest release had names in party_list, but {cause}; pass --log-config with that list, or remove "
            "party_list from the log config if the firm no longer keeps one",
            "missing_party_list",
        )
    grade_directory = get_copy_directory(store.directory) / "feedback"
    source = open_log(
        paths,
        replace(config, feedback_paths=(*config.feedback_paths, *filter(Path.is_dir, [grade_directory]))),
        cache_directory=store.directory,
        embedding_space_name=embedding_space_name,
        erased_set=ErasedSet([*header.erasures, *store.erasure_log.read_entries()]),
        earlier_models=header.models,
    )
    source.unfiltered_space, source.earlier_common_words = header.find_unfiltered_space(), header.common_words
    return source

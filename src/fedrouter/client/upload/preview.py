"""Shows what an upload would hold. The ledger on disk does not change, so a preview is no release."""

import math
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import msgspec

from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import LogSource, set_default_embedder
from fedrouter.client.logs.source import FileLog
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import (
    DEFAULT_SETTINGS,
    ReleaseStatistics,
    create_summary,
    detect_embedding_space,
    open_source,
)
from fedrouter.client.upload.session import open_session
from fedrouter.client.upload.word_review import WordReview, review_words
from fedrouter.client.uploader import (
    apply_federation_floors,
    compute_content_digest,
    create_round_summary,
    load_pending_upload,
)
from fedrouter.embedders import resolve_embedder
from fedrouter.errors import InvalidSummaryError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import EmbeddingSpace, parse_model_pool
from fedrouter.formats.files import PathLike
from fedrouter.formats.period_sums import SumFlag
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection


class ModelSums(msgspec.Struct, frozen=True):
    model: str
    count: int
    quality_sum: float
    cost_sum: float


class CentroidPreview(msgspec.Struct, frozen=True):
    size: int
    sums: list[ModelSums]
    centroid: list[float]


class PeriodSums(ModelSums, frozen=True):
    """One entry of `Summary.period_sums`. None stands for a sum that is not transmitted."""

    net_cost_sum: float | None
    quality_offset_sum: float | None
    cost_offset_sum: float | None
    input_token_sum: float | None
    cached_token_sum: float | None
    output_token_sum: float | None
    task_count: float
    task_quality_offset_sum: float
    task_cost_offset_sum: float
    task: str | None
    centroid_index: int
    period: int
    flags: list[str]


class Preview(msgspec.Struct, frozen=True, kw_only=True):
    """Every field of an upload, from `firm_id` to `period_sums`, and then facts about it that are not transmitted."""

    firm_id: str
    round_id: int
    ledger_sequence: int
    latest_receipt: Receipt | None
    embedding_space: EmbeddingSpace
    models: tuple[str, ...]
    tasks: tuple[str, ...]
    centroids: list[CentroidPreview]
    period_sums: list[PeriodSums]
    byte_count: int
    upload_digest: str
    content_digest: str
    statistics: ReleaseStatistics | None
    words: WordReview | None = None


def preview_upload(
    log: PathLike | LogSource,
    credentials: Credentials,
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    store_url: str | None = None,
) -> Preview:
    """Return what `upload_log` would send for the same log, ledger and settings."""
    with (
        CoordinatorConnection(credentials) as connection,
        open_session(connection, state_directory, store_url) as session,
    ):
        source, header = open_source(log, log_config, session.store), session.load_current_header()
        settings = apply_federation_floors(session, settings)
        pending = load_pending_upload(session, header, source, settings)
        if pending and not session.store.load_receipt(pending.sequence):
            return _add_words(describe_upload(pending.content), pending.content, source, session.store)
        _, (summary, statistics) = session.store.run_pass(
            lambda ledger: create_round_summary(session, ledger, source, settings)
        )
        return _add_words(describe_upload(content := summary.to_bytes(), statistics), content, source, session.store)


def preview_offline(
    log: PathLike | LogSource,
    models: Iterable[str],
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    embedder: str | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
) -> Preview:
    """Preview without a coordinator, for a firm that has not enrolled yet. `embedder` is the federation's."""
    store = LedgerStore(state_directory)
    with store.hold_lock():
        ledger, source = store.load_ledger(), open_source(log, log_config, store)
        set_default_embedder(source, resolve_embedder(embedder) if embedder else None)
        firm_id, space = ledger.header.firm_id or "not-enrolled", detect_embedding_space(source)
        summary, statistics = create_summary(ledger, source, firm_id, parse_model_pool(models), space, settings)
        return _add_words(describe_upload(content := summary.to_bytes(), statistics), content, source, store)


def _add_words(preview: Preview, content: bytes, source: LogSource, store: LedgerStore) -> Preview:
    """The operator also has the firm's previous upload, so its difference from `content` is decoded too."""
    if not isinstance(source, FileLog):
        return preview
    previous_summary = None
    for sequence in range(min(store.get_last_upload_sequence(), preview.ledger_sequence - 1), 0, -1):
        with suppress(FileNotFoundError, InvalidSummaryError):
            previous_summary = Summary.from_bytes(store.get_upload_path(sequence).read_bytes())
            break
    words = review_words(source, Summary.from_bytes(content), previous_summary, is_pending=preview.statistics is None)
    return msgspec.structs.replace(preview, words=words)


def describe_upload(content: bytes, statistics: ReleaseStatistics | None = None) -> Preview:
    """Decode the bytes themselves, so that the preview cannot differ from them."""
    summary = Summary.from_bytes(content)
    columns = (summary.sizes, summary.centroids, summary.counts, summary.quality_sums, summary.cost_sums)
    centroids = [
        CentroidPreview(size, [ModelSums(*cell) for cell in zip(summary.models, *sums, strict=True) if cell[1]], vector)
        for size, vector, *sums in zip(*(column.tolist() for column in columns), strict=True)
    ]
    period_sums, tasks = [], (None, *summary.tasks)
    for model, flags, task, centroid_index, period, *values in summary.period_sums.tolist():
        sums = (None if math.isnan(value) else value for value in values)
        names = [str(flag.name).lower() for flag in SumFlag(flags)]
        fields: tuple[Any, ...] = summary.models[model], *sums, tasks[task], centroid_index, period, names
        period_sums.append(PeriodSums(*fields))
    return Preview(
        firm_id=summary.firm_id,
        round_id=summary.round_id,
        ledger_sequence=summary.ledger_sequence,
        latest_receipt=summary.latest_receipt,
        embedding_space=summary.embedding_space,
        models=summary.models,
        tasks=summary.tasks,
        centroids=centroids,
        period_sums=period_sums,
        byte_count=len(content),
        upload_digest=compute_digest(content),
        content_digest=compute_content_digest(summary),
        statistics=statistics,
    )

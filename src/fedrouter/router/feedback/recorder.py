"""Turns feedback on decisions into rows of the feedback log."""

import functools
import sqlite3
from collections.abc import Sequence
from datetime import UTC, date, datetime

import msgspec
import numpy as np
import pybase64

from fedrouter.errors import (
    ConflictError,
    FedRouterError,
    InvalidAuditLogError,
    InvalidInputError,
    NotFoundError,
    RetryLaterError,
)
from fedrouter.formats.identifiers import IdentifierKind
from fedrouter.formats.table import TableHeader
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.policy.table.kernels import FLAG_EXPLORED, NO_MODEL
from fedrouter.router.audit.label_sets import get_label_value, list_stored_label_values
from fedrouter.router.audit.listing import SegmentListing
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.feedback.decision_ids import DecisionRecord, get_blend_prefix
from fedrouter.router.feedback.decryption import TokenDecryptor
from fedrouter.router.feedback.files import FeedbackRow
from fedrouter.router.feedback.stored import open_feedback
from fedrouter.router.messages import Feedback, FeedbackReceipt
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.state.table_store import TableStore

FeedbackOutcome = FeedbackReceipt | FedRouterError

_ZERO_VALUE = bytes([QUERY_ZERO_POINT])


class FeedbackLog:
    """It is thread-safe, and several processes may write at once."""

    def __init__(self, settings: NodeSettings, loader: TableLoader) -> None:
        self._loader = loader
        self._files, self._decryptor = open_feedback(settings), TokenDecryptor(settings)
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)
        self._get_header = functools.lru_cache(64)(self._load_header)
        self._listing = SegmentListing(settings.data_directory)

    def record_group(self, group: Sequence[Feedback]) -> list[FeedbackOutcome]:
        """Return once the rows are durable. A repeat changes nothing, and other values are a conflict."""
        outcomes: list[FeedbackOutcome] = []
        self._decryptor.expire_shared_keys()
        entries_by_file: dict[tuple[date, int], list[tuple[int, FeedbackRow, bytes]]] = {}
        for index, feedback in enumerate(group):
            try:
                row, query = self._create_row(feedback)
            except FedRouterError as error:
                outcomes.append(error)
            except OSError as error:
                outcomes.append(RetryLaterError(f"the node's files cannot be read: {error}", "feedback_failed"))
            else:
                entries_by_file.setdefault((row.timestamp.date(), len(query)), []).append((index, row, query))
                outcomes.append(FeedbackReceipt(feedback.decision_id, row.model))
        for (day, dimension), entries in entries_by_file.items():
            indices, rows, queries = zip(*entries, strict=True)
            embeddings = _decode_queries(b"".join(queries), dimension)
            embeddings /= np.sqrt(np.einsum("ij,ij->i", embeddings, embeddings))[:, None]
            for row, embedding in zip(rows, embeddings, strict=True):
                row.embedding = pybase64.b64encode_as_string(embedding)
            try:
                errors = self._files.append_rows(str(day), list(rows))
            except (FedRouterError, OSError, sqlite3.DatabaseError) as error:
                failure = RetryLaterError(f"feedback cannot be written: {error}", "feedback_failed")
                errors = dict.fromkeys(range(len(rows)), failure)
            for row_index, row_error in errors.items():
                outcomes[indices[row_index]] = row_error
        return outcomes

    def _create_row(self, feedback: Feedback) -> tuple[FeedbackRow, bytes]:
        """Return the row without its embedding, and the quantized query."""
        stream_id, sequence, token = parse_decision_id(feedback.decision_id)
        query_id = f"{stream_id}-{sequence}"
        record = self._decryptor.decrypt_token(stream_id, sequence, token) if token else None
        record = record or self._read_audit_record(feedback)
        if not record.query.lstrip(_ZERO_VALUE):
            raise NotFoundError(f"decision_id={query_id} was made without an embedding", "no_embedding")
        model = feedback.model or record.model
        is_chosen = model == record.model
        quality, cost = (
            (record.expected_quality, record.expected_cost) if is_chosen else self._estimate_fallback(record, model)
        )
        return FeedbackRow(
            query_id, model, feedback.quality, feedback.cost, datetime.fromtimestamp(record.time_ms / 1000, UTC),
            record.embedding_space, _merge_labels("client", record.client, feedback.client),
            _merge_labels("matter", record.matter, feedback.matter),
            (record.input_tokens or None) if feedback.input_tokens is None else feedback.input_tokens,
            feedback.output_tokens, record.table_version, is_chosen and record.flags & FLAG_EXPLORED != 0, quality,
            cost, feedback.cached_tokens, feedback.cost_source, feedback.price_version, feedback.price_factor,
            int(record.text_digest, 16) if record.text_digest else msgspec.UNSET, excerpt=record.excerpt or None,
            grader=feedback.grader, task=record.task or None,
        ), record.query  # fmt: skip

    def _read_audit_record(self, feedback: Feedback) -> DecisionRecord:
        """A damaged record counts as missing, because the request is valid and a retry cannot succeed."""
        try:
            record = self._listing.find_record(feedback.decision_id)
        except (InvalidAuditLogError, NotFoundError) as error:
            if error.code == "erased":
                raise
            raise NotFoundError(
                f"{error}. Pass the whole ID, to a node with the deciding node's token or feedback_secret, and "
                "with its firm store if it has one"
            ) from error
        # The record holds only digests, and a row without its labels would escape the firm's exclusions.
        labels: dict[IdentifierKind, str | None] = {"client": feedback.client, "matter": feedback.matter}
        for kind, label in labels.items():
            if int(record.context[kind]) not in (0, *list_stored_label_values(kind, label)):
                raise ConflictError(f"the request named its {kind}; pass the same {kind}, or the whole decision_id")
        header, decision = self._get_header(record.header.table_version), record.decision
        return DecisionRecord(
            record.time_ms, header.version, get_blend_prefix(record.header.blend_digest),
            int(record.parameters["input_tokens"]), float(decision["quality"]), float(decision["cost"]),
            int(decision["flags"]), (record.query + QUERY_ZERO_POINT).astype(np.uint8).tobytes(),
            header.embedding_space.name, header.models[int(decision["ranking"]) & NO_MODEL].name, "", "",
            f"{record.text_digest:x}" if record.text_digest else "",
            task=header.get_task(int(record.parameters["task"])) or "",
        )  # fmt: skip

    def _estimate_fallback(self, record: DecisionRecord, model: str) -> tuple[float | None, float | None]:
        """Return the expected quality and cost of a fallback, or None if this node lacks the decision's table."""
        table = self._loader.find_table(record.table_version, record.blend_prefix)
        headers = [table.header] if table else map(self._get_header, self._store.list_versions())
        if not any(entry.name == model for header in headers for entry in header.models):
            raise InvalidInputError(f"model is not in the pool of table_version={record.table_version}")
        if table is None:
            return None, None
        embedding = _decode_queries(record.query, len(record.query))[0]
        estimate = table.estimate_models(embedding, record.input_tokens or None, task=record.task)[model]
        return estimate.quality, estimate.cost

    def _load_header(self, version: int) -> TableHeader:
        try:
            return self._store.load_table(version)[0].header
        except InvalidInputError as error:
            raise RetryLaterError(f"the node's table file is unusable: {error}", "feedback_failed") from error


def _decode_queries(content: bytes, dimension: int) -> Array:
    return np.frombuffer(content, np.uint8).reshape(-1, dimension) - np.float32(QUERY_ZERO_POINT)


def _merge_labels(kind: IdentifierKind, request_label: str, feedback_label: str | None) -> str | None:
    if request_label and get_label_value(kind, feedback_label) not in (0, get_label_value(kind, request_label)):
        raise ConflictError(f"{kind} differs from the one that the request named")
    return request_label or feedback_label

"""Redacts the audit record of a request with an erased client or matter before it is written."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasureLog
from fedrouter.formats.identifiers import decode_label_set
from fedrouter.numerics.arrays import Array
from fedrouter.router.audit.records import redact_records
from fedrouter.router.state.locks import get_file_signature


class ErasedLabels:
    """For the thread of one audit writer. It holds the erased label values; see `label_sets`."""

    def __init__(self, data_directory: Path) -> None:
        self._log, self._values = ErasureLog(data_directory), set[int]()
        self._signature: str | None = None

    def reload_log(self, label_set_lines: Iterable[bytes]) -> None:
        """This costs one `stat` while the log is unchanged. A damaged log stops no decision."""
        with contextlib.suppress(InvalidInputError, OSError):
            if (signature := get_file_signature(self._log.path)) != self._signature:
                self._signature = signature
                self._values |= self._log.read_label_digests()
                self.add_label_sets(label_set_lines)

    def add_label_sets(self, lines: Iterable[bytes]) -> None:
        for line in lines if self._values else ():
            with contextlib.suppress(msgspec.DecodeError):
                labels = decode_label_set(line)
                if not self._values.isdisjoint(digest for _, digest in labels.identifiers):
                    self._values.add(labels.set_id)

    def redact_records(self, words: Array, dtype: np.dtype[np.void], dimension: int) -> None:
        """`words` has a row of uint32 for each record of `dtype`."""
        if self._values:
            records = words.view(dtype).reshape(-1)
            clients, matters = records["context"]["client"].tolist(), records["context"]["matter"].tolist()
            if not (self._values.isdisjoint(clients) and self._values.isdisjoint(matters)):
                is_erased = [not self._values.isdisjoint(labels) for labels in zip(clients, matters, strict=True)]
                records[is_erased] = redact_records(records[is_erased], dimension)

"""Each row of a log is in one reported state, is released at most once, and adds its own score to the upload.

The logs are files of texts or vectors, many from templates. A row's `matter` is its true identity.
"""

import gzip
import json
import random
from collections import Counter
from contextlib import suppress

import numpy as np
import pytest

from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import is_in_last_release
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import set_default_embedder
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import open_source, summarize_with_ledger, update_ledger
from fedrouter.embedders import resolve_embedder
from fedrouter.errors import InvalidLogError
from fedrouter.formats.identifiers import hash_identifier

WORDS = [
    "lease",
    "contract",
    "clause",
    "indemnity",
    "warranty",
    "liability",
    "patent",
    "license",
    "merger",
    "tenant",
    "employer",
    "employee",
    "damages",
    "notice",
    "appeal",
    "motion",
    "witness",
    "evidence",
    "statute",
    "regulation",
    "insurance",
    "mortgage",
    "trust",
    "estate",
    "custody",
    "divorce",
    "arbitration",
    "settlement",
    "injunction",
    "copyright",
    "trademark",
    "bankruptcy",
    "creditor",
    "debtor",
    "tax",
    "audit",
    "penalty",
    "disclosure",
    "consent",
    "waiver",
]
TEMPLATE = (
    "Review the attached agreement for the due diligence report, quote each relevant passage with its page, "
    "rate the risk as low, medium or high, and explain what it says about {}, {} and {}, as in file {}."
)
TEMPLATE_VECTOR = np.random.default_rng(0).normal(size=64)
MODELS, START_SECONDS = ("small", "large"), 1_700_000_000


class History:
    """`keys` is "declared", "unique", "restarting" (in each file) or "none"."""

    def __init__(self, directory, seed, content, keys):
        self.rng, self.content, self.keys = random.Random(seed), content, keys
        self.directory, self.store, self.is_dated = directory / "logs", LedgerStore(directory / "state"), seed % 3 > 0
        self.files, self.scores, self.compressed_names, self.identities = {}, [], set(), {}
        self.read_row_count = 0
        self.directory.mkdir()

    def append_rows(self):
        template_share, rows = self.rng.choice([0.1, 0.5, 0.9]), []
        for index in range(self.rng.randrange(60, 200)):
            number = len(self.scores)
            row = self._create_content(number, self.rng.random() < template_share)
            row |= {
                "model": MODELS[index % 2],
                "quality": self.rng.random(),
                "cost": self.rng.uniform(1, 2) / 100,
            }
            row |= {"matter": str(number)} | ({"timestamp": START_SECONDS + number} if self.is_dated else {})
            if self.keys != "none":
                row["query_id"] = f"query-{index if self.keys == 'restarting' else number}"
            self.identities[hash_identifier("matter", str(number))] = number
            self.scores.append([row["quality"]])
            rows.append(row)
        self.files[f"{len(self.scores):06d}.jsonl"] = rows

    def _create_content(self, number, is_templated):
        if self.content == "text":
            words = self.rng.sample(WORDS, 7)
            # Texts that differ only in their number have one vector.
            terms = self.rng.choice([words[:3], WORDS[:3]])
            return {"query": TEMPLATE.format(*terms, number) if is_templated else f"Check the {' and '.join(words)}."}
        noise = np.random.default_rng(self.rng.randrange(2**32)).normal(size=64)
        # Only a declared key tells vectors apart that are as close as two computations of one vector.
        distance = self.rng.choice([0.08 if self.keys == "declared" else 0.3, 0.4])
        return {"embedding": (TEMPLATE_VECTOR + distance * noise if is_templated else noise).round(4).tolist()}

    def rotate_log(self):
        if len(self.files) > 1:
            del self.files[min(self.files)]

    def compress_file(self):
        self.compressed_names.add(self.rng.choice(sorted(self.files)))

    def delete_rows(self):
        rows = self._choose_file()
        for _ in range(self.rng.choice([1, 10])):
            rows.pop(self.rng.randrange(len(rows)))

    def edit_scores(self):
        for row in self.rng.sample(self._choose_file(), 2):
            row["quality"] = self.rng.random()
            self.scores[int(row["matter"])].append(row["quality"])

    def redact_rows(self):
        """Only a key that is declared and known can keep one placeholder from making one query of many."""
        if not (rows := [row for row in self._choose_file() if int(row["matter"]) < self.read_row_count]):
            return
        placeholder = {"query": "[removed]"} if self.content == "text" else {"embedding": [1.0] * 64}
        has_placeholder = self.keys == "declared" and self.rng.random() < 0.7
        for row in self.rng.sample(rows, self.rng.choice([1, len(rows) // 2, len(rows)])):
            row |= placeholder if has_placeholder else self._create_content(self.rng.randrange(10**6, 10**9), False)

    def _choose_file(self):
        return self.files[self.rng.choice(sorted(self.files))]

    def _write_files(self):
        contents = {}
        for name, rows in self.files.items():
            content = "".join(json.dumps(row) + "\n" for row in rows).encode()
            is_compressed = name in self.compressed_names
            contents[name + ".gz" * is_compressed] = gzip.compress(content, 1, mtime=0) if is_compressed else content
        for path in self.directory.glob("*.jsonl*"):
            if contents.get(path.name) == path.read_bytes():
                del contents[path.name]
            else:
                path.unlink()
        for name, content in contents.items():
            (self.directory / name).write_bytes(content)

    def check_upload(self):
        self._write_files()
        self.read_row_count = len(self.scores)
        settings = ReleaseSettings(row_identity="query_id" if self.keys == "declared" else None, thread_count=1)
        results, space = [], None
        with self.store.hold_lock(), suppress(InvalidLogError):
            source = open_source(self.directory, None, self.store)
            if self.content == "text":
                set_default_embedder(source, spec := resolve_embedder("default"))
                space = spec.embedding_space
            options = {"firm_id": "firm", "models": MODELS, "settings": settings, "embedding_space": space}
            summary = update_ledger(
                self.store,
                source,
                lambda ledger: summarize_with_ledger(ledger, source, report_statistics=results.append, **options),
            )
            self._check_sums(summary.list_entries(), results[-1])
        return bool(results)

    def _check_sums(self, entries, statistics):
        ledger, numbers = self.store.load_ledger(), {int(row["matter"]) for rows in self.files.values() for row in rows}
        evaluations, identities = ledger.evaluations.values, self._list_identities(ledger)
        for members in (evaluations["query"][evaluations["row_count"] > 0], ledger.queries.values["group"] >= 0):
            assert max(Counter(identities[members].tolist()).values()) == 1, "a row is in two sums"
        is_sent = np.append(is_in_last_release(ledger.cells.values), False)[evaluations["cell"]]
        sent = identities[evaluations["query"][is_sent & (evaluations["row_count"] > 0)]].tolist()
        assert entries["count"].sum() == len(sent)
        low, high = (sum(function(self.scores[number]) for number in sent) for function in (min, max))
        assert low - 1e-3 <= entries["quality"].sum() <= high + 1e-3
        assert statistics.row_count == statistics.evaluation_count == len(numbers)
        unsent_count = statistics.waiting_evaluation_count + sum(statistics.withheld_evaluation_counts.values())
        is_present = evaluations["absent_pass_count"] == 0
        assert np.count_nonzero(is_present & is_sent & (evaluations["row_count"] > 0)) + unsent_count == len(numbers)
        assert self.keys != "declared" or not ledger.header.holds

    def _list_identities(self, ledger):
        records = np.unique(ledger.clients_and_matters.values)
        assert len(records) == ledger.queries.count, "a query has the rows of several identities"
        return np.array([self.identities[value] for value in records["hash"][np.argsort(records["query"])].tolist()])

    def answer_holds(self):
        """A hold is rewritten if one of its rows is an earlier query too."""
        with self.store.hold_lock(), self.store.update_ledger() as ledger:
            identities, evaluations = self._list_identities(ledger).tolist(), ledger.evaluations.values
            for hold in [hold for hold in ledger.header.holds if hold.resolution is None]:
                queries = evaluations["query"][evaluations["hold_id"] == hold.hold_id].tolist()
                is_new = all(identities.index(identities[query]) == query for query in queries)
                resolve_hold(ledger, hold.hold_id, "new" if is_new else "rewritten")


OPERATIONS = [*["append_rows"] * 3, "rotate_log", "compress_file", "delete_rows", "edit_scores", "redact_rows"]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("keys", ["declared", "unique", "restarting", "none"])
@pytest.mark.parametrize("content", ["text", "vector"])
def test_rows_are_conserved(tmp_path, content, keys, seed):
    history = History(tmp_path, seed, content, keys)
    for _ in range(3):
        history.append_rows()
    assert history.check_upload()
    for _ in range(8):
        for operation in history.rng.sample([*OPERATIONS, "answer_holds"], 2):
            getattr(history, operation)()
        if not history.check_upload():
            history.answer_holds()
            history.append_rows()
            history.check_upload()
    assert len(history.store.load_header().releases) >= 5

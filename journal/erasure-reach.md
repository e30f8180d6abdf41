# Where an erasure or exclusion must reach

Walking through a client's withdrawal with the documented commands found five ways in which withdrawn rows were still
used. Each now has a test in `tests/unit/logs/test_erasure.py` or `tests/unit/client/test_retirement.py`.

| Gap | Fix | Rejected |
|---|---|---|
| A cell such as `["Beta", "Acme"]` was hashed whole, so `erase --client Acme` missed it and its sums stayed in every upload | The reader repeats the row once per further label. The ledger averages repeats into one vote and records each label | Several hashes per row: it changes every array of the summarizer for a rare input |
| The embedding cache kept erased vectors, and an erased client's later text still went to the embedder | The cache records identifier hashes, and `erase` deletes by them with SQLite's `secure_delete`. Erased text without a cached vector is skipped | Deleting the whole cache: the whole log would go to the provider again |
| A blend written after an erasure held the erased rows | `blend` and `evaluate` omit the rows erased in `--state-directory` | Editing existing blends: they hold no identifiers, and audit replay needs them unchanged |
| One run without `--log-config` released the excluded rows, which cannot be undone | The ledger records that the latest release had exclusions, and such a run is refused | Making exclusions permanent: consent can be given later |
| A row that got its label after its release was omitted before the ledger saw the label, so its sums stayed | The reader reports the query IDs of excluded rows, and their sums retire | Passing excluded rows to the ledger: it would store their signatures and bar them forever |

The last fix needs a `query_id`. Without one, `erase` worked and `[exclude]` did not, because only erased rows reach the
ledger and are recognized by their signature. [The last section](#an-exclusion-without-a-query-id) closes that gap.

Repeated rows count in `row_count`. If one query was evaluated several times on one model with different numbers of
labels, they also weight that query's mean. Neither changes a floor.

## Feedback, audit logs and blends

These three were first left to the firm, because only feedback rows carry identifiers. But the ledger keeps each erased
query's 256-bit signature, and a signature can be computed from the int8 query of an audit record or a blend. So `erase`
matches by embedding, within 8 bits. Labeled feedback rows that the ledger has not read add their embeddings, and are
deleted last, so that an interrupted run can be repeated. Tests: `tests/unit/router/test_erasure.py`.

| Copy | Chosen | Rejected |
|---|---|---|
| Audit record | The query becomes the zero vector in place, with a new checksum. No served decision has that query, so the format is unchanged. | Deleting the segment: it loses thousands of other records, and which provider received the query. |
| Feedback row | Overwritten with spaces, under the writers' lock | A new file and a rename: a node that already waits for the lock would append to the unlinked file and acknowledge the row. |
| A node's copy of a blend | Emptied, after storing the blended tables that the audit log refers to | Only emptying it: with a blend by default, erasing one matter of 50 decisions left none of a gateway's 2,401 explainable. Deleting it: a replay could not tell an erasure from damage, and a restart with the old file would store it again. |

Feedback files get `--feedback-retention-days`, which is off by default. A row takes about 1.5 KB, so 10 a second fill
1.3 GB a day. But they are acknowledged and cannot be recomputed, and a default would delete a firm's only evaluation log.

## An exclusion without a query ID

A row that is released, then labeled and excluded, looks to the ledger like a deleted row, and a few deleted rows change
nothing. So its sums stayed in every upload. Code: `client/erasure/exclusion.py`.

| Option | Result |
|---|---|
| Retire every known query that matches an excluded row | Rejected. A query that another client also asked would take 19 others with it, although no excluded row was ever in the sum. If a tenth of the queries are shared, 88% of the groups go. |
| Match excluded rows while the pass reads the changed files | Rejected. A labeled export can arrive in one round and the unlabeled one leave in a later round, when the labeled file is no longer read. |
| Search only queries that have no row left | Rejected. A repeat of the query by another client hides the labeled row. |
| **Search the queries that lost a row, with the excluded rows of the whole log** | Chosen. |

A row is lost if the previous pass had more rows with its evaluation, quality and cost, or if its evaluation now has none.
So a ledger of 0.2.0 that missed such a row retires it at its next upload. The search is the one for a log that was embedded
again, and errs toward retiring: a deleted query that is very near an excluded row goes too. Excluded text is only looked up
in the cache.

The cost is a second read of the log in each round, for a firm that has exclusions and has ever deleted or rotated a row.

## Three gaps in `erase`

- A row that got an erased label after it was embedded kept its cached vector: `erase` did not know the label, and the next
  pass needs the vector to find the sums. That pass now deletes it, after the ledger is saved.
- If `preview` or `evaluate` had read that label first, the cache knew it and the ledger did not. `erase` then deleted the
  vector, the next pass skipped the text, and the sums stayed for good. `erase` now matches the cached vectors with the
  ledger before it deletes them.
- Run as root, `erase` replaced the blend, the ledger and its changed blocks with files that only root could read. They now
  take the owner and mode of the file that they replace. Doing so in every atomic write was rejected: a new credentials file
  would inherit the permissions of whatever was at its path. Refusing to run as root would stop containers with a mounted
  state directory. A blend behind a symbolic link also kept its rows, because the link was replaced.

## Asking before an unattributed record is erased

Matching a node's records by embedding, as described above, erased too much: ten matters each asked "Make it shorter.", and
erasing one destroyed all ten feedback rows and audit records. Records now carry labels, and the embedding only finds those
that have none. The command asks about them before it changes any node. Erasing the labeled records first was rejected,
because they can be the only link to the unlabeled ones, so a later "yes" would find nothing.

Root's `erase` also missed the embedding cache of the user who uploads. The state directory now lists every cache that was
used with it, and the default cache of its owner is searched too.

## Labels that list several clients

An audit record has room for one hash per label, so `Acme; Beta` was erased by `Acme` only if a feedback row or usage record
held the same list as text. A Bloom filter of the entries in those 64 bits would match a wrong record about once in 300 at five
entries, by arithmetic. Refusing such labels would refuse joint representation. Neither was built. The node instead appends
the hashes of each list that it sees to one file, before the first record that needs them. Other requests write nothing.

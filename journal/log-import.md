# Bad rows and text formats

## Skip or stop

The first plan was to count and skip every bad row. A log scored 1 to 5 with no declared range shows why not: each 1
is accepted as a perfect score, all else is dropped, and a release cannot be taken back. So rows that real exports
normally hold (other models, `auto`, no score, zero cost) are skipped, and rows that suggest a wrong setting stop the
read. Imputing unknown costs was rejected because a guess would be released as evidence.

Removing duplicates by request ID was built and then deleted. It made a file's rows depend on earlier files, which
defeats reading only the changed ones, and the ledger already gives one vote per query and model.

## Parsing vectors

Every reader hands over Arrow strings, and one Numba kernel parses all spellings without the GIL. It keeps 18 digits
and does one float64 product, which a property test shows to round-trip float32 exactly.

CPU time for 106 MB of JSON Lines (30,000 rows), on a busy machine:

| Step | ms |
|---|---|
| `pyarrow.json.read_json`, for comparison | 1,016 |
| Decode text and split lines | 110 |
| msgspec with undecoded values, then `pa.array` of `bytes` per cell | 459 |
| The same, with one `join` per column and `StringArray.from_buffers` | 296 |
| Parse the vectors | 239 |

The second and fourth rows hold the GIL, so JSON Lines does not scale past about two cores.

Later, a kernel took the lists of numbers out of the raw bytes and left a placeholder, so that msgspec decodes about 100 bytes
of a line in place of 3,500. For 350 MB on 4 busy cores, where PyArrow takes 0.75 to 1.2 s:

| Version | Seconds |
|---|---|
| Before | 1.9 |
| Placeholders | 1.1 to 1.6 |
| Buffers from Arrow's pool in place of NumPy's | 1.3 to 1.4 |
| Blocks that grow from 4 to 16 MiB, and lines split as bytes | 0.46 to 0.63 |

Placeholders alone gained little, because each batch still releases the GIL hundreds of times. Starting at 1 MiB doubled the
time for a file of 7 MB. A JSON parser of our own was not built: msgspec still validates all but the lists, which the vector
parser does. Rewritten sample files found one bug, an IndexError for a block without any list.

A mistake: the kernel first returned values of the `Problem` enum. Removing two members left the old numbers in Numba's
cache, which tracks only the kernel's own file, and rows got the wrong cause. Statuses are now literals beside the
kernel.

## What rewritten sample files showed

157 variants of a CSV, a JSON Lines and a TOML sample, as people and spreadsheets save them, found:

- A client's name in decomposed Unicode escaped its exclusion, silently. Labels are now compared in NFKC.
- An emptied log config lifted every exclusion. It is now refused.
- Spreadsheet serial dates and `02.03.2026` were refused. They are now read. `02/03/2026` is still refused, with the
  setting that resolves it.

## A CSV file of only irregular rows

Some exporters end every row with a delimiter, or omit the empty last cell. PyArrow hands such rows to a callback, and
keeps reading until it has found one regular row. So a file of 200,000 such rows (630 MB) was held whole: 30 s and 2,770
MiB, against 2.8 s and 480 MiB for the regular file. The header is now parsed as the first row and then dropped, which
gives 9.7 s and 550 MiB. Giving PyArrow the field count of the first rows would also remove the rest of the time, but it was
not built: one sample line can be a part of a quoted cell.

## `check` as a trial summary

`check` used to count usable rows, so 300 rows with one embedding were "ready" and the upload then failed. Repeating each
release rule in `check` would have drifted from the summarizer, so it now runs the summarizer on a ledger in memory.

A first version sent a sample of 2,000 texts to a hosted embedder. That was withdrawn: a firm runs `check` to learn whether
its exclusions work, which must come before any text leaves. A random vector now stands for each distinct truncated text,
and two fixed sentences test the service.

## Wildcards in aliases

With `"azure/gpt-4o*" = "gpt-4o"`, 100 rows of `azure/gpt-4o-mini-2024-07-18` counted for `gpt-4o`.

| Option | Result |
|---|---|
| The most specific pattern wins | Wrong if the firm wrote no second pattern. |
| Refuse a name that contains another model of the pool | Wrong if the smaller model is not in the pool. |
| Refuse a pattern that matches several names | Refuses two dates of one model, and makes a file's rows depend on other files. |
| **`*` stands only for a provider, a date or a revision, and any other match stops the read** | Chosen. Its price is that a name such as `gpt-4o-eastus` needs an alias of its own. |

## Labels

Reading a label from the first column that had one missed a client on a Langfuse trace, in LiteLLM's `requester_metadata`,
or in `client_id` beside `client`. A list of paths would miss the next location, so the presets search their metadata at any
depth. Plain tags and user IDs count only for exclusion: excluding too much is reported, but erasing too much cannot be undone.

For a row without a label, keeping it can leak and dropping it can silently lose most of a log, so neither is a default.

Ignoring invisible characters and typographic quotes changes the hash of such a label. Ledgers hold erased labels only as
hashes, so a label is also looked up under its earlier hash.

A Langfuse export can hold an observation in `observations`, in `observations_v2` or in both. Reading only the second lost
1,000 of 1,030 rows. Both are now read, and a first pass finds the last version of each ID.

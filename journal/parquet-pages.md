# Decoding Parquet embeddings by page

PyArrow does all decoding now; [the last section](#giving-the-decoders-back) says why. The earlier sections describe the
decoders that are kept in `benchmarks/alternatives/log_decoders/`.

## Problem

2 million rows of 256 float32 values are 2.1 GB, and the client has 1 GiB and 4 cores. `pq.read_table` peaks at 8 GiB.
PyArrow can stream, but only one thread can work on a row group, and its default row group has a million rows, so a log
below that size would be read on one core.

## Design

If all lists have one length, page headers give each page's position in the matrix. `parquet_pages.py` reads the
headers, then threads decompress pages, verify the levels and copy the values. Anything else (null rows, LZ4, byte
stream split) goes to PyArrow.

## Measurements

2 million rows, 4 cores of a quiet AMD EPYC virtual machine, median of 6 runs (`python -m benchmarks.logs.import_speed`):

| Reader | Seconds | Peak MiB |
|---|---|---|
| `pq.read_table` | 2.0 | 8,200 |
| PyArrow streaming, a thread per row group, no validation | 1.1 | 500 |
| Page decoder, first version, with validation | 2.0 | 490 |

The expectation was 5 times faster than PyArrow. It was wrong twice. PyArrow decodes float lists at about 1 microsecond
a row, far better than assumed. And the first version did not run in parallel at all: its CPU time equaled its wall
time, although every heavy call released the GIL. It made about nine such calls per 1 MB page, each about 50
microseconds long. The likely cause is that threads spend that time handing over the GIL; it was not confirmed.

One kernel call per page and batches of 16 MB in place of 8 took 400,000 rows from 0.40 s to 0.32 s on a busy machine.
Batches of 32 MB gave 0.22 s, but up to ten are in memory at once.

## Second version, and the decision to keep it

Counting calls confirmed the cause: a batch released the GIL about 180 times (see [client-pipeline.md](client-pipeline.md)).
Now one `preadv` per run of pages puts uncompressed values straight into the matrix. Pages of equal-length lists repeat the
same level bytes, so each distinct encoding is verified once and cached. Batches are 16 MB, and no-op casts are skipped.

4 cores of a Zen 5 virtual machine on a busy host, 3 passes each:

| Reader | 2 row groups | 62 row groups | CPU seconds, 62 row groups |
|---|---|---|---|
| PyArrow streaming, no validation | 0.96 to 1.10 s | 0.59 to 0.72 s | 2.2 to 2.8 |
| Page decoder before, 8 MB, 2 threads | 1.25 s | | |
| Now, 8 MB, 2 threads | | 1.01 s | 1.6 |
| Now, 16 MB, 2 threads (chosen) | 0.61 s | 0.62 s | 1.1 |
| Now, 16 MB, 4 threads | | 0.90 s | 1.6 |

The decoder stays. It is 1.6 times as fast on PyArrow's default layout and level on small row groups, at half the CPU time,
and CPU time is what the rest of the client competes for. Four threads are still slower than two. Files whose pages are all
compressed were not timed.

## The footer

One of 2,147 files with random damage aborted the process. PyArrow's `RowGroupMetaData.column` and
`ColumnChunkMetaData.statistics` let a C++ exception escape, for example on a histogram of the wrong length.

| Option | Result |
|---|---|
| Read one row of each row group first, which raises the same exception as a Python error | It covers `column`, but 4 changes of one byte in a 613-byte footer still aborted in `statistics`. It also decodes a page of every column. |
| Open each file in a child process first | Not built: a process that imports PyArrow takes as long as a later round. |
| **Decode the seven fields that the reader needs from the footer's Thrift** | Chosen. In Python it took 16 ms for 248 chunks, twice per round, or a tenth of a later round. So it is a kernel. |

Flipping each bit of a footer then gave no abort, but one silent misread: a damaged offset made PyArrow read the quality
column as the costs. Chunks that start at the same offset are now refused.

## Giving the decoders back

The page decoder ignored checksums, so one flipped bit turned a cost of $0.00115 into $0.294. It also refused a whole file,
without a row number, for one null element. With the footer decoder and the extraction of JSON lists it was about 670 lines.

Median and range of 3 passes on 4 busy Zen 5 cores, from
`python -m benchmarks.logs.import_speed --readers fedrouter streaming own-decoders`:

| Reader | Parquet, 2 million rows | JSON Lines, 100,000 rows |
|---|---|---|
| Our decoders, the embedding column only | 0.60 s (0.60 to 0.61) | 0.64 s (0.53 to 0.66) |
| Streaming PyArrow without validation, a thread per row group | 1.07 s (0.96 to 1.15) | 1.11 s (1.09 to 1.14) |
| **PyArrow on one thread, and msgspec, with validation** | 2.59 s (2.49 to 2.72) | 1.87 s (1.74 to 1.89) |

Two seconds on the largest log is a good price, because later rounds read only what changed.

The reader no longer needs `statistics`, so the first option for the footer now suffices: it reads one row of each row group
before it asks for column metadata. Flipping bits of a footer then found one new silent misread: a codec changed to
"uncompressed" made PyArrow take Snappy's bytes for floats. Such a chunk has two different sizes, and is refused.

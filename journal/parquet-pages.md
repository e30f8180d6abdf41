# Decoding Parquet embeddings by page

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
Batches of 32 MB gave 0.22 s, but up to ten are in memory at once. Next to try: decompress and decode a whole run of
pages in one call, and convert the scalar columns once per row group. If that does not beat streaming clearly, the
decoder should go.

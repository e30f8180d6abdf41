# Sending a table as a patch

## Problem

In [the second full-size run](full-size-run.md) a table was served after 4.2 s at the median, also when no log had changed. A table of 400 firms has 1.34 MB, and 605 KB after
[compression](table-distribution.md#compression), which took 0.25 s. 400 copies take 2.0 s at the default `--table-mbit-s`. Each firm's client then downloaded the same table
again, uncompressed and outside that rate: 535 MB, or 4.3 s of the same uplink.

## What two successive tables share

These are the three tables of `benchmarks.rounds.legal_uploads`. Its second round adds 1% of each full-size log to a log of at most 50,000 rows, so it changes a table more than the
full-size job does.

- With unchanged uploads, every array was equal but for 2% of `monitoring_bonuses`.
- With new rows, 703 regions became 688 and 461 atoms 451, in another order, so no array was equal. But a region's vector differed from the parent's nearest by 0.58 per coordinate
  at the median, against a deviation of 6.8, and an atom's by 1.2 against 8.9.

## Options

| Encoding | New rows, KB | Unchanged, KB | Seconds to encode | To decode |
|---|---|---|---|---|
| The whole table, with predicted centers and xz | 605 | 604 | 0.25 | 0.05 |
| Differences from the parent's nearest rows, xz | 314 | 3 | 0.30; 0.06 if unchanged | Not timed |
| **The same with zlib's run-length strategy (chosen)** | 359 | 10 | 0.04 | 0.01 |

xz saves 0.15 s on the uplink for 400 nodes, and costs 0.26 s before the first byte. With thousands of nodes it would win. For a federation of 82 firms with the full-size job's 1% of new
rows at two of them, the sizes were 509, 127 and 164 KB.

**Publishing nothing new if no upload has changed** was not built. It needs all 400 logs to be unchanged, which a live federation never sees. The builder also ages regions and
bonuses in every round. A patch costs what has changed, without a special case.

## Design

The patch has the table's own layout. Each region and each atom names the parent's nearest, which gives a prediction for every array with such an axis. An array's bytes are replaced
with the differences of its bit patterns from that prediction, or from zero if that has less entropy, in byte planes. Centers are compared as multiples of their step, and the
symmetric overlaps keep one triangle. Decoding uses only integer arithmetic and powers of two, so any table is restored exactly from any parent, on every CPU.

The receiver verifies the signature of the result as before. If that fails, its next request asks for the whole table. A node asks for patches with `accepts_patch`, because those of
earlier releases cannot read them. A change of the pool still travels as a delta of 1 KB.

A client takes the table from its node's data directory, if that copy has the digest in the status. It waits up to 10 s while a node is running and behind. A client without such a node asks for
a patch from its previous table.

## Results

[round-latency.md](round-latency.md) has the times of 400 downloads. Bytes for each firm and round fell from 1,940 KB to 359 KB with new rows, and to 10 KB without.

## What stands in the way

With new rows, the 359 KB are 1.2 s at 950 Mbit/s. 196 KB of them are the vectors of regions and atoms, the centers and the overlaps, in which every build moves most coordinates by a
step or so. A builder that kept a vector until it had moved by more than its rounding would save most of that. The first table has no parent, and takes 2.3 s.

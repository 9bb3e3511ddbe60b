# Resident tails

## Problem

An account has 67 postings. "Last ten" then took a reverse seek of the index and ten reads of rows: 157 to 305 µs, against 18 for a balance.
A region's postings and their index take about 5.8 GB as resident spans, so a node of 4 GiB held neither. Its mirror sent most of these reads to the leader's node loop.

## Options

The sizes are computed, for 732,000 accounts.

| Option | Memory | Result |
|---|---|---|
| Resident spans with holes: each parent's ten newest index entries, and their rows | 860 MB | Not built. Each entry repeats its key and a version header, a read needs two rounds, and a row's document comes along. |
| A tail of a covering index | 330 MB | Not built. The engine would have to rebuild an index of 2 billion rows by itself, and store every posting twice. |
| A tail that joins index entries with their rows | 320 MB | Designed, not built. It needs both writes of a posting in one batch, which a staged commit breaks. A load scans both key spaces, and a slice without an index has no tail. |
| **A tail that is derived from the rows alone** | 370 MB | Chosen. The sort key is computed from the row, so each write is self-contained, and a load scans only the rows. The index only speeds up a miss. |

The storage layer knows no schema. A read carries the shape: key spaces, the depth of the parent's key, sort columns, a column mask and the limit.
It travels as an optional part of the index scan, so every path that cannot use a tail reads the scan as before.

A tail has one timestamp, the highest of its writes, so it serves only direct reads, which give up on a newer version anyway.

## What nearly went wrong

- A miss reads through the index. A staged commit applies a row and its index entry in different batches, and a tail that was built in between would lack that row for ever.
  So an index entry whose row is neither in its batch nor in the tail drops the tail.
- If a miss used the ordinary two rounds, their samples would load the whole index and table while the tail is still loading. So the miss builds the tail itself, unsampled.
- A mirror and its source would both scan the rows. The source now defers the mirror's chunk while it is building the same tails, and then copies its pages.

This replaces `SiblingScan`, which needed parents of under 23 rows, and the shared seek of neighboring rows.

# Read programs

## Problem

Sessions took 39% of the hot site's CPU, in a flat profile: portals, transactions, snapshots, operators and decoded values. Only a lookup of one row had a
short path. A minimal server with the same lookups needs about 10 µs per read.

## Design

A `ReadProgram` reads in the same rounds as the operators, through a `RoundReader`. So one program serves a direct read, an adaptive or fixed snapshot and a
shipped read, and `DirectRead` keeps its admission and validation for each round: there is no second protocol to prove. It gives up on anything unusual, before any output.

| Option | Outcome |
|---|---|
| Leave the session's virtual thread out | Not built. Starting and ending its turn is 5% of the loop's samples, and it keeps TLS, blocked writes and admission in one place. |
| One admission per statement, without lists of requests | Not built. Admission is about 2% of the samples. |
| Parse Bind in place | Not built. Decoding the batch is 2%. |
| Read 64 rows when a filter precedes a limit | Removed. A short page read 64 rows, and then gave up. The program now reads the limit's rows, and gives up if the filter rejects one. |

The first version did not decode the columns of a join's key. `RandomQueryTest` found that.

## Gain

One node on two cores, 220,000 accounts of which 73,000 are read, 64 connections in a closed loop, 3 s per class after 24 s of warm-up. The builds ran alternately, three and two times, with 2 to 11% steal
and a busy host. The allocated bytes are from one other run of each build.

| | µs before | µs after | KB before | KB after |
|---|---|---|---|---|
| Balance | 38, 26, 31 | 27, 25 | 5.3 | 4.3 |
| Last ten | 134, 81, 220 | 57, 50 | 24.4 | 15.5 |
| Overview | 57, 72, 107 | 56, 53 | 24.7 | 12.0 |
| The mix of reads | 46, 38, 63 | 31, 32 | 12.5 | 7.0 |

That misses the floor. Of the loop's samples, system calls are about 47%, the program 30%, of which half is the cache and the store, and the rest of the session 23%.
No allocation site has over 8% of the bytes; the largest are the copies of rows out of the cache.

## In a transaction block

Queries before a block's first write also run as programs, on the transaction, which records their reads. The gain is not measured. Their latency is still
[the snapshot's round](block-snapshots.md).

## In transaction blocks

7944e79d ran the programs before a block's first write. It was reverted untimed: their scans carry no [validation filter](filtered-validation.md), so `FilteredScanTest` got a false 40001.
Pass the filter in `CompiledSeek` before restoring it.

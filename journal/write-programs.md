# The write pipeline and write programs

## Problem

The planner, `DeferredUpdate` and `COPY` each decided a part of how rows are written, so a trigger or a cascade would have had to change all three.
A transfer also costs several times its floor of about 45 µs.

## Profile

Home transfers at 2,400/s in one group, at 75320ea0: three nodes on four shared cores, 60,000 accounts, one run of 12 s.

| Part of the leader's node | % of its CPU samples |
|---|---|
| Sessions, about a third of it in `QueryEngine` | 48 |
| Loop: locks, checks and append | 13 |
| Loop: apply and Raft, half of it in `RowCache.recordWrite` | 10 |
| Loop: replies and pending keys | 4 |
| Loop: sending to peers | 3.5 |
| Loop: partitioning and starting the commit | 3.3 |
| Store writer and log | 5.5 |

A follower took a quarter of the leader's samples: apply 29%, peer sockets 22%, store writer 16%, log 10%.
The profile is flat: no method of Muro has more than 3.4% with its library calls. The gateway's futures and the local RPC, which were suspected, take 2 to 3% together.

## Decisions

- `WriteStrategy.choose` maps a statement's shape, and what its session can do after a late failure, to a strategy. `WritePipeline` applies it.
  A table with a trigger needs the shape `GENERAL`. `COPY` still has its own defaults and batches, and `BulkLoad` and `TableBackfill` open their own writers.
- A `WriteProgram` runs a deferred update or a one-row `INSERT` without an execution, operators, spools or a memory account. It keeps `TableWriter`, so shadows,
  column groups and constraints have one implementation. `WriteProgramAgreementTest` compares it with the operators.

| Two updates and two inserts in `QueryEngine`, on a transaction that discards them | CPU, µs | Allocated bytes |
|---|---|---|
| Operators | 4.9, 4.0, 3.2 | 11,603 to 11,795 |
| Programs | 3.5, 2.9, 2.6 | 9,059 to 9,235 |

Three alternating runs on a busy machine; each time is the best of ten rounds with warm caches. The gain on a cluster is not measured; the profile suggests about 4% of the leader's node.

Not tried: key templates, encoding the commit at the session, a local commit without RPC, and batched wake-ups. By the profile, each would gain under 4%.

## Forms of a transfer

One run of 10 s each, with the profile `demo` at 2,000 operations/s. Three sites shared four cores with other work, so the figures only rank the forms. `stamped` was not timed.

| Median above the baseline, ms | `plain` | `statement` | `returning` | `locking` | `procedure` | Global keys | `hot-keys` |
|---|---|---|---|---|---|---|---|
| Home transfer | 11 | 17 | 27 | 38 | 86 | 36 | 91 |
| Cross-region transfer | 15 | 23 | 103 | 183 | 37 | 41 | 106 |

# Leads that nobody has run

Testers and developers noted these while reading the code. Each needs a reproduction before a fix. Delete a row once it is fixed or refuted.

| Area | Lead |
|---|---|
| Membership | Once, `replace-key` during a partition left no majority for 40 s; six similar runs passed. |
| Extended promises | Slow disks, and changes of voters. After an abrupt slowdown to a round trip of 4.4 s, most writes failed for 28 s. |
| Seen once, on saturated cores | A stale range aggregate took 25 s, against 0.4 s fresh. With 360,000 explicit locks and a heap of 400 MB, leaders kept changing. |
| Memory | Decoded `PackedWrites` retain their whole message, and unresolved prepares are outside the ledger. |
| Large writes | An `UPDATE` that grows each row by a computed value keeps its locks until it has written 4 GiB. That was run only with a limit of 100 kB. |
| Allocator | `CopyLimits` counts a copy below 64 MiB as a fraction, so a link can carry more than four copies of over 4 MiB. |
| Availability, seen once | After a copied directory rejoined, writes were unavailable for 40 s with all nodes running. Four rejoins on three nodes, beside restarts of up to both others, stopped writes for 1 to 19 s, including those restarts. |
| Seen once, in SQL | A retained temporary type loses its comment. `'nosuch'::regproc` gives no error if no row evaluates it. A routine's `inet` keeps `/32` as a `name`. A `RETURN` body over a temporary table is dumped, and does not restore. `ALTER TABLE pg_temp.t OWNER TO` got a false 42501. |
| Seen once, under load | A clean stop with a `statement_timeout` logs a `RejectedExecutionException` in `StatementTimer`, and a client of 0c2ac4b6 got XX000. A lock holder got 40001 "kept refusing the commit" during layout changes. Right after a restart of all nodes, two 57P03s took 6.3 and 7.3 s on saturated cores. |
| Schema changes | Replacing a foreign key in one statement may skip the wait for its parent's writers. |
| Upgrade | An earlier view's `to_json(f)` over `plain() f(c)` changed a key from `c` to `a`; it was not compared with PostgreSQL. `VoterEvidence` may refuse an upgrade over a merged group's outdated voters. |
| Tests | On saturated cores, `LostDataCommandTest` once waited in vain for exactly two blocked groups; the cause is not known. `ExpressionRoundTripTest` timed out with 15 and 40 seeds. A second test cluster could take the ports of a stopped node. |

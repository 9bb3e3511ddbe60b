# Leads that nobody has run

Testers and developers noted these while reading the code. Each needs a reproduction before a fix. Delete a row once it is fixed or refuted.

| Area | Lead |
|---|---|
| Memory | Decoded `PackedWrites` retain their whole message, and unresolved prepares are outside the ledger. Many sessions can each keep four small cursors, which only the heap's guard counts. |
| Allocator | `CopyLimits` counts a copy below 64 MiB as a fraction, so a link can carry more than four copies of over 4 MiB. |
| Availability, seen once | After a copied directory rejoined, writes were unavailable for 40 s with all nodes running. Four rejoins on three nodes, beside restarts of up to both others, stopped writes for 1 to 19 s, including those restarts. |
| Tests | `ExpressionRoundTripTest` timed out with 15 and 40 seeds. A second test cluster could take the ports of a stopped node. |
| Batches, seen once | On saturated cores at 357532ce, `BatchSqlTest.outlivesItsClientAndALockWait` read old balances after its batch had returned, so the chunk that had waited for a lock was lost or the read was stale. About 280 repetitions passed. |

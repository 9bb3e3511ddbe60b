# Routines acted on an assumed FOUND

**Found by** the testers of transactions and of schema changes.

**Symptom.** `IF FOUND THEN PERFORM setval(...)` ran although no row matched, so receipt numbers repeated. A loop that ends at the
first conflicting key never ended. Replays skipped sequence values.

**Cause.** A whole transaction assumes that its deferred checks hold, and only its commit disproves that. A replay undoes no sequence change.

**Fix.** `setval` and the signalling functions force a replay without deferral before they act, and confirm the reads. Routines
verify all assumptions after every 1,024 blocks, iterations and calls, and before a long query. A replay returns up to 4,096 of its
sequence values to the node's block, unless another session has taken a later one. Ending deferral in all routines was rejected,
since a transfer function would take a round trip per write.

**Cost.** One more attempt for a writing transaction with `setval`, and up to three rounds per 1,024 steps of a loop.

**Tests.** `TellerSqlTest` with `teller-assumptions.sql`, `RandomRoutineTest`.

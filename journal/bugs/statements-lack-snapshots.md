# Statements had no snapshot of their own

**Found by** the testers of schema changes and of clients.

**Symptom.** `INSERT ... VALUES (next_number()), (next_number())` stored one number twice, since a volatile function missed the
statement's earlier rows. A stable function saw the writes of a volatile one beside it. A cursor ran functions for rows that were
never fetched, and a handler kept its block's `set_config`.

**Cause.** All reads went through one write buffer, so statements wrote only after their last read, and queries ran to their end at once.

**Fix.** A `StatementSnapshot` keeps the earlier write of each key that changes after its opening. The statement and its stable
routines read through it. Before a volatile routine's statement that depends on the modified table, the caller's pending rows are
written. They are also written before a block with handlers, which would otherwise undo them. A query with side effects computes
rows when they are fetched, and its volatile routines use the transaction's catalog of that time. Computing all rows before a schema change
was tried first; a tester showed that `ROLLBACK TO` then undid the writes of rows that were fetched later. Numbering every buffered write was rejected: all
transactions and the spill format would pay for it.

A tester then showed that writing a parent's deletion early hid its children from a function. A seek's use of an ancestor's key no
longer causes that write. A row has no storage key without its clustering parent, so a function that still met such
rows was refused with 0A000; a tester showed that this guard missed a second child table. A statement that can restore a parent now stores such rows
on the orphan paths of inferred references, and checks at its end the references that its functions have not corrected. During the rewrite of a clustering path it waits for the rewrite.

**Cost.** None without volatile routines. A statement whose function reads its target checks each row in a round of its own. The
snapshot needs about 150 bytes per hidden key; beyond the node's memory, a further read of it fails with 53200.

**Tests.** `TellerSqlTest` with `teller-statement-snapshots.sql`, `ConsistentResultTest`, `RandomRoutineTest`, `MissingParentTest`.

# A small undo failed with 54000

**Found by** the tester of transactions.

**Symptom.** `ROLLBACK TO` failed for 100 kB of writes within an outer savepoint of 8 MiB.

**Cause.** A spill invalidated all savepoints, and only the outermost one made room first.

**Fix.** A spill keeps in memory the writes of the innermost savepoints, up to 4 MiB, and invalidates only the older ones. It costs nothing else.

**Test.** `ConsistentResultTest.smallUndoSucceedsAfterItsOuterSavepointHasSpilled`.

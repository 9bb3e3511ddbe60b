# ROLLBACK TO over an increment halted the node

**Found by** the tester of transactions.

**Symptom.** With 16 clients that undid increments and committed, the node halted within 16 s with a
`ConcurrentModificationException`. Some commits got 40003 and kept their locks.

**Cause.** The commit validated undone deltas on the session's thread, with the node loop's `RowTransformer`. It rolled back only
after a `MuroException`.

**Fix.** The validation runs on the loop. `LoopConfinedTransformer` and `LockingSession` always check the thread. Any failure
before a commit is sent rolls back, and is a definite error.

**Cost.** One thread comparison per call.

**Test.** `UndoneUpdateTest.commitValidatesAnUndoneDeltaOnTheNodeLoop`, which the thread check makes deterministic.

# An upsert failed with XX000

**Found by** the tester of transactions.

**Symptom.** An upsert waited for a row whose holder took it out of a partial unique index, and got a `NullPointerException`.

**Cause.** It had lost its lock on the index entry, and `UniqueKeys` required the row to have that key.

**Fix.** That state is a conflict, so the statement is replayed. It costs nothing.

**Test.** `ConcurrentKeyChangeTest.upsertIsReplayedIfItsRowLeavesAPartialIndex`.

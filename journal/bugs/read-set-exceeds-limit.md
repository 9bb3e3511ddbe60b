# A refused read stayed in the read set

**Suspected by** the tester of transactions.

**Symptom.** After 54000 for too many locked keys and `ROLLBACK TO`, every further read failed, and the set could outgrow a log entry.

**Cause.** `ReadSet` added the ranges before it checked its limit.

**Fix.** It checks first. The caller gets no row of a refused read, so nothing depends on it. It costs nothing.

**Test.** `ConsistentResultTest.transactionCommitsAfterUndoingAReadThatExceededItsLimit`.

# Notices ended a deferral in mid-statement

**Found by** the testers of the core and of connectors.

**Symptom.** In a batch of three writes of an open transaction, a function raised 256 KiB of notices. `FOUND` was then true for a
missing row, the commit failed at every retry, and a later `ROLLBACK TO` could store an empty row.

**Cause.** Sending the notices verified and ended the batch's deferral, while the running statement went on deferring.

**Fix.** A statement that calls a routine verifies the batch's earlier writes first, and defers nothing.

**Cost.** Such a statement, and the rest of its batch, check their constraints one statement at a time. Whole transactions are unaffected.

**Test.** `ConsistentResultTest.noticesThatFillTheOutputLeaveNoAssumption`.

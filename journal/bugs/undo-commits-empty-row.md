# An undo committed an empty row

**Found by** the testers of transactions and of connectors.

**Symptom.** `UPDATE ... WHERE id = 1; SELECT f(1)` in one batch, where `f` reads that row in a block whose handler runs, committed
an empty value. Reads failed with XX000, and the next update of the row halted its leader and then the successor.

**Cause.** A deferred update is buffered as an empty placeholder and an operation. A read replaces both with the result. The undo
log recorded the placeholder, and the handler restored it without the operation. The leader decoded the value on its loop.

**Fix.** The result of an operation is never recorded for undo, and no placeholder is added under a savepoint. Before a spill or a
commit, `WriteBuffer.checkOperation` fails the request with XX000 if a placeholder or delta lacks its operation. Leaders decline
operations on an empty row, and readers report XX001. An `UPDATE` that assigns every column repairs it (docs/guide/upgrades.md). Reading
such a row as NULLs was rejected, since totals would be silently wrong.

**Cost.** One pass over the buffered writes per commit.

**Tests.** `UndoneUpdateTest.handlerKeepsTheResultOfAnUpdateThatItsBlockHasRead`, `EmptyRowTest`.

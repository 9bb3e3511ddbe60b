# A row that was written before its parent was lost in a rewrite

**Found** by the tester of writes, in unreleased code. A `WITH` that inserts a child and then its parent was acknowledged
during a change of the clustering path, and the child was gone after the switch.

**Cause.** Foreign keys had come to be checked at the statement's end, but writers still omitted a row without a parent from
the shadow. The checksums cover only writes before their snapshot.

**Fix.** No writer omits a row. Its transaction waits for the rewrite, or cancels one of the allocator, and is replayed.

At first a row whose parent never came also waited for the whole rewrite, as the tester of readers found. The conflict is now
reported after the statement's foreign key checks, and a transaction that has deferred those is replayed first.

**Test.** `TableBackfillTest.writerDoesNotOmitARowWhoseParentItHasYetToWrite`.

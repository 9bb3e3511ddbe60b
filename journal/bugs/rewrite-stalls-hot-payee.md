# A rewrite stopped the payments to a busy payee

**Found** by the tester of reports. While postings were clustered under accounts, 1,377 of 6,000 payments ended.

**Cause.** To find a posting's new key, each writer and each batch read its account under a shared lock. That stopped the
account's increments, and turned the writer's own into an update under an exclusive lock.

**Fix.** If the parent keeps its key, a writer locks only its presence, or its entry in the primary key's index. The
allocator starts no rewrite of a table with a row that gets over 10
writes a second.

An update also stays a delta during a rewrite that changes only other columns or their constraints, such as `ADD COLUMN`.

An operator's change of the layout, or of a constraint of the incremented column, still made each update lock its row: at 50 payments a
second, up to 1,003 were pending. A delta now carries both forms' constraints, and `ShadowDelta` repeats it on the row's copy. Only the
update that finds no copy locks the row, and writes one.

The first form of that fix left the conditions off the copy. A tester of transactions overdrew an account with it: at the switch, two catalog
versions each tested their withdrawal on another form. Both forms now test it.

**Rerun.** Five sites sent 150 payments a second to Zipf 1.2 payees, after a load of 3 million postings at the head office. The allocator
clustered the postings by itself, in about 80 s. None of 42,181 payments failed, and the slowest took 1.1 s (one run).

**Cost.** A table keeps its layout for as long as it has a hot row. A delta on a copied row takes up to three more round trips.

**Test.** `TableBackfillTest.newPathDoesNotReadTheValuesOfParentRows`,
`DesignSearchTest.rewriteWaitsUntilItsTableHasNoHotRow`, `HiddenColumnTest.updateOfAnotherColumnStaysInPlace`.
`HotRowRewriteTest` bounds the backlog.

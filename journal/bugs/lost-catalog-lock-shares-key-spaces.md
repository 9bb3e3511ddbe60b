# A migration that had lost the catalog's lock used another's key spaces

**Found** by a fixer, from a lead of the tester of the last fixes. A `DO` block or a request with several statements created a
table, and then computed or waited for an advisory lock. An older transaction created a table meanwhile.

- If that one committed rows, the first read them as its own table, without the privilege. A replay followed, but
  `pg_advisory_lock(amount)` showed the value in `pg_locks` until then.
- If that one had other allowed sites and rolled back, the first committed all 1,000 rows at a forbidden site.

**Cause.** Such a request has an ordinary lock on the catalog, which it loses without notice. Both transactions allocate the
same key spaces. Only the commit validated the catalog, and that is unchanged after a rollback, which undoes no move.

**Fix.** A locking read that finds a stored row in an uncommitted key space first confirms the earlier reads, which fails if
the catalog has changed. The commit of a new table with allowed sites takes an explicit lock on the catalog, and repeats the
move of key spaces that have left.

**Second form,** from the tester of that fix: a request that created a table with allowed sites after the loss moved the other's committed rows there.
It now reads the newest catalog before such a move, and fails if that has changed. A commit between that read and the move remains possible, and the allocator then moves the rows back.

**Cost.** That commit needs one more request to the system group, and so does each change while the transaction has such a table.

**Not covered.** The lock at the commit is an ordinary one before version 9, or after a speculative read, so it can still be
lost during the commit. Reads of a snapshot (`ReadMode.Unvalidated`) and checks of conditions are not guarded. None of these
was tried, nor was a leader change.

**Test.** `UnlockedChangeTest.singleStatementThatLostTheCatalogLockReadsNoRowOfTheOther` and
`requestThatLostTheCatalogLockCommitsAtItsAllowedSites`, `requestThatLostTheCatalogLockMovesNoCommittedTable`.

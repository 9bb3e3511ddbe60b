# A queue with an outer join paid orders twice (fixed)

- **Found by** the tester of faults. Four workers claimed orders with `LEFT JOIN payments ... WHERE p.id IS NULL FOR UPDATE SKIP LOCKED`, and committed 267 payments for 150 orders.
- **Cause:** each table under `SKIP LOCKED` is read from an unvalidated snapshot, and only the rows that reach the lock are validated. A missing row has nothing to lock.
  A subquery on the nullable side had the same gap, and also turned a row that it skipped into a missing one.
- **Fix:** a missing row that reaches the lock gets 0A000. PostgreSQL refuses these queries when it plans them, unless a strict condition makes the join an inner one, and then no
  such row arrives. So the check at run time refuses nothing that PostgreSQL accepts, and needs no analysis of the conditions. A subquery on the nullable side waits for ordinary locks.
- **Rejected:** shared locks on the nullable table. If the join is really an inner one, two workers would share all its rows, and both would skip them all.
- **Cost:** such a query needs `OF`.
- **Test:** `SkipLockedTest`.

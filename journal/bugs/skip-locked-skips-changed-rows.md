# `SKIP LOCKED` skipped rows that nobody had locked (fixed)

- **Found by** the audit of the project's history, as a narrowed promise.
- **Symptom:** a row that was updated after the statement's snapshot was skipped, even in a cursor long after that commit.
- **Cause:** the lock compared the row with its candidate, and took any difference for another worker's claim.
- **Fix:** the lock call carries the `WHERE` conditions on its table. A changed row that fails them is omitted, which is the usual race between workers. One that passes gets 40001, as in PostgreSQL's serializable transactions.
- **Its tester** found that a row with a new parent still counted as deleted. A row that is missing at its storage key is now looked up by its primary key.
- **Rejected:** 40001 for every changed row would replay a worker at each lost race. Validating the absence of rows would fail most workers of a short queue, at each new job; such rows were locked by a concurrent transaction.
- **Cost:** a queue whose claim leaves its conditions true now replays the loser of a race.
- **Test:** `SkipLockedTest`.

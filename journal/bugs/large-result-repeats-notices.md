# A large result repeated notices and `nextval`

- **Found by** the tester of clients.
- **Symptom:** a query by key with a result above 512 KiB sent each notice twice, and took two sequence values per row.
- **Cause:** such a query runs again on a fixed snapshot, as does one whose snapshot restarts. Only the rows of the first run were discarded.
- **Fix:** the first run ends before its first effect on the session (`RestartableSession`). Giving every query with a routine a fixed snapshot would have slowed those without effects.
- **Cost:** a read-only query that sends a notice or uses a sequence needs a timestamp from all groups of its tables.
- **Test:** `ReplayedStateTest.largeResultRepeatsNoEffect`.

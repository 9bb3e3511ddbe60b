# Parameters kept their types from before a migration

- **Found by** the testers of clients and of connectors.
- **Symptom:** 1234567.89 was stored as 1234570.00 in a column that had just changed from `real` to `numeric`. An enum value got the sort key of another label.
- **Cause:** a replay began at Execute, and inferred types counted as declared. A large statement skipped the refresh of its labels.
- **Fix:** the checkpoint precedes Parse and Bind. A statement that was parsed in an earlier batch infers its types again until an execution has committed, or fails with 0A000 if the client knows a type that could alter the value. Execute converts enum values to the current labels.
- **Cost:** a statement that is prepared before a migration and first runs after it takes the new types or fails, where PostgreSQL converts through the old ones.
- **Test:** `ReplayedStateTest`.

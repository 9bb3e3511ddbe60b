# Valid rows got 23503 when memory was short

- **Found by** the tester of limits.
- **Symptom:** a `WITH` that inserts rows that reference each other failed with 23503. A handler caught that, and committed the wrong branch.
- **Cause:** a failed foreign key check keeps its rows until the statement ends. Without memory for them, it threw the unconfirmed violation.
- **Fix:** it fails with 53200, which no handler catches, unless no later write of the statement can satisfy the key.
- **Regression:** that also failed the optional check of `RESTRICT`, as the tester of transactions found. It is dropped again.
- **Cost:** such a statement that is both huge and invalid gets 53200 instead of 23503.
- **Test:** `StatementSpillTest.lackOfMemoryIsReportedAsAViolationOnlyIfThatIsFinal`.

# Correlated subqueries leaked query memory

- **Found by:** the tester of queries.
- **Symptom:** Each run of a report left 32 MB reserved, until the idle node refused all queries with 53200.
- **Cause:** A lookup in a subplan pointed the table reader of the statement at the memory account of that run. The next
  read reserved memory in the closed account, and nothing released it.
- **Fix:** The account of a subplan passes input batches to that of its task, and a closed account reserves nothing.
- **Test:** `LivePostgresTest` requires that no node holds query memory at its end, and `RandomQueryTest` after each
  query.

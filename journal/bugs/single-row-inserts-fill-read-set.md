# Many single-row statements in one transaction get 54000 (open)

- **Found by** the tester of clients.
- **Symptom:** `executemany` of 150,000 inserts with keys of 64 bytes reaches the limit of 7 MiB of locked keys. Nothing is applied.
  0.3.0 fails in the same way.
- **Cause:** each insert locks its key, and the read set must fit into one log entry. Covering spans join only the keys of one request.
- **State:** not attempted. One span for the whole table would fit, but validation would then have to merge the stamps of many reads, and a mistake there
  breaks serializability. `COPY` and multi-row inserts stay below the limit.
- **Test:** `ManySmallStatementsTest`, an expected failure.

# A foreign key was reported before other violations

- **Found by:** the tester of loads, and the seeded comparison of cascades.
- **Symptom:** A `COPY` with a stored key and a missing parent got 23503, and 23505 in PostgreSQL. Of several violated foreign keys, statements named another one.
- **Cause:** `COPY` checked foreign keys with each batch, and unique keys at the commit. Writers checked key by key and in the order of their writes, and PostgreSQL row by row.
- **Fix:** `COPY` postpones a violation to its end, and then first reads the unique keys that it has written. An insertion looks for its first violating row,
  and a removal checks the oldest key first. `MERGE` and `WITH` use the event queue if they remove referenced keys.
- **Stays:** which row of an `UPDATE` or `DELETE` fails first, since PostgreSQL's order of rows is unspecified.
- **Test:** `ledger-event-order.sql`, `LedgerSchemaTest.copyChecksForeignKeysAfterItsLastBatch`.
- **Cost:** A failing `COPY` reads its whole input. Such a `MERGE` or `WITH` reads the parents of its new rows, where the commit checked them.

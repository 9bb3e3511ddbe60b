# Some statements get 53200 instead of waiting or spilling

- **Found by:** reading.
- **Symptom:** A statement whose rows exceed the memory budget can be refused with 53200. Nothing is lost.

| Statement | Cause | Fix |
|---|---|---|
| A join with one large key or none | No hash divides its rows. | It is joined in chunks, with one pass over the stored probe side for each. |
| A window's partition, `RETURNING`, a query in a writing transaction | The rows were a list in the heap. | `SpillingRowList` pages them, and the inputs and states of window aggregates. Peer groups take one bit per row. |
| `ON CONFLICT` and `UPDATE ... FROM` of 1.5 million rows, found by the tester of clients | The changed keys were a set in the heap. | `SpillingKeySet` keeps 8 to 16 bytes of each. |
| Concurrent `INSERT ... SELECT`s and keyless joins | Only a query's start could wait. | [Running statements wait](running-queries-cannot-wait.md). |
| A write to a self-referencing table; its `COPY` got 54000 beyond 32 MiB | It was one group of rows, since a row may reference a later one. | It has the usual groups. One with a missing key is checked again at the end, and `PostponedRowSpiller` keeps it on disk. |
| A query over about 60 tables | All its stages run at once. | Beyond one stage per 3 MiB of query memory, or 128 stages, it runs at the gateway. |

- **Regression:** the first version spilled one large maximum once for each row, so a table of 1 MB filled the disk for the tester of limits.
  `ValueList` stores it once.
- **Cost:** These statements use the disk from a third of the budget on, as others do.
- **Test:** `SkewedJoinSpillTest` and `StatementSpillTest`.

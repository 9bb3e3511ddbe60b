# An update of one row does not order the writers' sequence values

- **Found by:** a review of ordered sequences, with four writers and a reader that polls `WHERE id > last`.
- **Symptom:** Each writer updates or locks one row, and then inserts an event. The reader misses none on PostgreSQL 15. On four local sites, in one run of 6 s each:

  | The writers' first step | Missed events |
  |---|---|
  | `UPDATE ... SET n = n + 1`, in a batch, a `DO` block or interactively | 104 of 372 |
  | `SELECT ... FOR UPDATE`, in four forms | 1 of 323 |
  | `UPDATE ... RETURNING` | 0 of 89 |

- **Cause:** A [delta or deferred update](../docs/transactions.md) takes no exclusive lock, so two writers take their values and commit in either order. The
  transactions are serializable; only the sequence shows their overlap. A lock of `FOR UPDATE` can be lost to a wound or a leader change, and its
  commit then succeeds if nobody has written the row. That is the likely cause of the single miss.
- **Options:** Locking all rows with pending updates before an ordered `nextval` would hold each hot row for a wide-area trip, which allows about ten
  transfers per second at a branch whose postings have a `serial` key. It was not built. Limiting it to transactions that update exactly one row would spare transfers, but not deposits.
- **Workaround:** `UPDATE ... RETURNING` locks and writes the row, so a writer that loses its lock fails with 40001 or is replayed.
- **Tests:** `SequenceDifferenceTest.updateWithReturningOrdersTheWritersOfAnOutbox` and, expected to fail, `plainUpdateOrdersTheWritersOfAnOutbox`.

# An update of one row does not order the writers' sequence values

- **Found by:** a review of ordered sequences, with four writers and a reader that polls `WHERE id > last`.
- **Symptom:** Each writer updates or locks one row, and then inserts an event. The reader misses none on PostgreSQL 15. On four local sites, in one run of 6 s each:

  | The writers' first step | Missed events |
  |---|---|
  | `UPDATE ... SET n = n + 1`, in a batch, a `DO` block or interactively | 104 of 372 |
  | `SELECT ... FOR UPDATE`, in four forms | 1 of 323 |
  | `UPDATE ... RETURNING` | 0 of 89 |

- **Cause:** A [delta or deferred update](../../docs/internals/transactions.md) takes no exclusive lock, so two writers take their values and commit in either order. The
  transactions are serializable; only the sequence shows their overlap. A lock of `FOR UPDATE` can be lost to a wound or a leader change, and its
  commit then succeeds if nobody has written the row. That is the likely cause of the single miss.
- **Fix:** Before an ordered sequence's value is fetched, `KvTransaction.enforceLockOrder` turns the pending deltas and deferred updates into locked writes.
  It also marks the row locks so far, and the leader rejects the commit unless their original holder still exists. A statement that has only predicted
  the update of a `WITH` query is replayed without predictions. A cached sequence promises no order, and changes nothing.
- **Cost:** A hot row is held from `nextval` until the commit is appended or prepared, as in PostgreSQL. With the sequence in another site, that is one wide-area trip per writer.
- **Rejected:**

  | Option | Reason |
  |---|---|
  | Lock only if the transaction updates exactly one row | An outbox writer also updates its business rows. |
  | Rewrite each `FOR UPDATE` row unchanged, so that a lost lock shows as a conflict | It survives a leader change, but needs all locked values at the gateway, and writes rows that a scan has only passed. |
  | Require the original holder only for rows that are not written | A wounded `UPDATE` would commit after a `FOR UPDATE` writer, which leaves no version. |
  | Compare the grant identifier for equality | `ROLLBACK TO` changes it, so a function with a handler would fail in every replay. |

- **Tests:** `SequenceLockOrderTest`.

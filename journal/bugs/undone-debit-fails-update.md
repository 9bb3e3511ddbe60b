# An undone debit gives a later `UPDATE` 40001 (not a bug)

- **Found by** the tester of SQL, as a suspicion.
- **Symptom:** a debit succeeds under a savepoint, a timeout releases its locks, and `ROLLBACK TO` undoes it. Another session lowers the balance
  below that debit. The transaction's next `UPDATE` of another row gets 40001.
- **Cause, by reading:** the debit's tag told the client that the balance sufficed, and an undo does not take that read back. The commit
  validates it (`Transaction.validateUndoneDeltas`), and would fail too, as [documented](../../docs/reference/sql.md#savepoints). `ReservedDeltas` fails earlier, so that no later
  result contradicts the tag. Forgetting the debit would let the transaction act on a balance that no serial order has.

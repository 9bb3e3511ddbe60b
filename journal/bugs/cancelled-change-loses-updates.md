# A cancelled `ADD COLUMN` took acknowledged updates with it

**Found** by the testers of schema changes and clients. A statement timed out while other clients already wrote its column,
and the undo removed the column.

**Cause.** A job could be undone from `switched`, in which clients use the new form. An earlier cancellation also returned
its error while writers still enforced the new constraints, for up to 10 s.

**Fix.** The switch is the commit point: a later cancellation waits until the old form is retired, and the statement
succeeds. An earlier one retires the shadow in the catalog version that records it.

**Cost.** A late cancellation can wait for open transactions, up to 10 s.

**Test.** `SchemaChangeOutcomeTest.cancellationKeepsAColumnThatClientsHaveWritten` and
`cancelledConstraintIsNotEnforcedAfterTheError`.
